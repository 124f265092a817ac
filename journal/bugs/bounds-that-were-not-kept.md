# Bounds that were stated and not kept

All were found by reading the code beside docs/limits.md.

| how it would show | fix | test |
|---|---|---|
| Only the sender kept a batch to 256 KiB. A liar could send 8 MB, and park 32 MB at each peer by dating it ahead. | The receiver checks the size, and parks 4 MiB at most. | `proto/src/link/receiver.rs` |
| An application that read no replies could make a node hold 1,024 of them, each quoting a line of 4 MiB or giving 16,384 reasons. | Errors are clipped, and rejections count against 131,072 open changes. | `inquest/tests/applications.rs`, which does not measure the memory |
| A replay reports an offence once, so evidence that met a full disk was gone. | It waits in memory and is saved later. | `node/src/faults.rs` |
| A node that went back past a block of over 512 MiB dropped the writes that were logged in it, in silence. | They are read and given again. | Staged with a node of 0.2.0; too large for the test suite. |
