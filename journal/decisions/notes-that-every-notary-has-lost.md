# Notes that every notary has lost are not made again

Questions about those minutes read every log. This is from reading the builder, and no code was tried.

A volume is named by its hash, and later seals lead to its pages. So only the very same bytes can take its place.
Those depend on which seal took which head: a node that came late has a lag, and each has a debt of bytes. The logs do not record that, and old seals are not kept.

| way | what is in the way |
|---|---|
| Replay the logs, and check the hash | It can succeed only for a segment in which no node lagged, and needs the snapshot before it. |
| Seal a new volume for an old time | What the notes say about a sealed time must never change. |
| Keep volumes in the archive | Nothing but the work: a prefix for each notary in the policy, and one more source in `proto/src/volumes.rs`. It helps only a fleet with an archive. |
