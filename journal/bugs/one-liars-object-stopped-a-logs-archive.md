# One liar's object stopped a log's archive

**Found by** a review of the product against Amazon's reference: `outside_one_odd_key_stops_a_logs_archive`. The other rows were found by reading.

| fault | fix |
|---|---|
| `object_store` fails a whole listing for one key with `//`, `..` or a control character. | Such names are taken out of the reply before it parses that. |
| It takes any reply with status 200 for an empty listing. | A reply that is no whole listing is an error. |
| A catalog that the store refuses, as in Glacier, failed `recover`, and kept a new disk from moving later files. | It is passed over, unless more nodes' are than may lie. What fails for one file holds up no other. |
| Any 400 on a read by version meant "no such object", also an expired token. The node's log then had the whole reply. | Only S3's own codes mean that, and the reply is cut after its code. |
| A listing had 15 s for all its pages, and a cut one passed for whole. | Each page has 15 s. A cut listing says so, and is then taken folder by folder. |
| A folder's listing skipped what it could not look at, and the drafts of killed puts stayed for good. | Errors count, and drafts expire with their file. |
| One slow upload kept questions from the archive. | Only reads and listings tell that the store hangs. |

**Tests.** `crates/archive/tests/amazon.rs`, `one_node_s_withheld_objects_stop_nothing_…` and `an_upload_that_times_out_…`.

**What is left.** A liar that fills over 65,536 folders of one log's catalogs makes that log's search fail. `recover` then exits 1 and names the folder. Nothing is given up.
