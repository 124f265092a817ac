# Open: answers about nodes that have left, or not yet started

Each was staged on real processes. Paths are under `crates/check/src`. The first two have expected failures in `check/tests/lies/departures.rs`.

| how it shows | cause | fix to try |
|---|---|---|
| Put and drop a prefix at a node, and retire or quarantine it. `why-not` elsewhere says `never_originated`, complete. 0.2.0 said `withdrawn`, with a gap. | `Outset::fleet` and `senders` leave out excluded nodes, so `look_elsewhere` never asks them. | Ask each excluded node whose log reaches into the lookback, as far as that log goes. Asking about the window itself would make every such answer partial for good. |
| `find` about an instant just before `roster retire` is complete without that node. `changes` about a dead node turns complete once it is retired. So it was in 0.2.0. | `Graph::fleet` takes a log that ends before the window for a node that had retired by then. | Let the rosters that the other logs were under decide, as for a quarantine. |
| A node that is added and not started makes past `find`, `changes` and `effects NODE` partial. | The same list has every member of the latest roster. | The same. |
