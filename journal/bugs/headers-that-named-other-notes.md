# Headers that named other notes

**Symptom.** Found by reading. `recover` begins a new log of the fleet's notes, so earlier times are read from the nodes' own pages. A liar could then change a complete answer.

**Cause.** Notaries checked only that the *last* header of a head named the notes that they filed. A head of two blocks could name other notes in its first.
The row's chain pins what they filed, but a liar can make that chain start again, and the reader then goes by the header of the asked time.

| fix | verdict |
|---|---|
| Hold the notes against the records after a recovery | It changes the answers beside a liar whose false notes were always the same. |
| A gap at each node whose chain does not reach back | If no seal survives, that is every node. |
| The reader compares the following headers | A head can span any time, so there is no last header to compare. |
| **Notaries check every new header** | Chosen. It costs about 80 bytes for each block but the last, and most heads have one block. |

A head of over 32 blocks, or one after a head without notes, is not checked. Its node lags for that time, so both before and after a recovery its headers are read.
A leader cannot bring that about by dropping the fronts, since the head is then not valid.

A second find was mended with it. Notaries served the pages of a valid proposal, but not the volume that it closes. So a leader that had the seal first could withhold that volume.
