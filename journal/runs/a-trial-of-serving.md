# A trial of serving, by someone who did not write it

Sixteen real nodes at 300 events a second, seed 77. Each question was asked directly, through the relay and through a warm gateway's API. Each answer was saved and checked offline.

| what was done | result |
|---|---|
| Three pauses of 9 s and a kill reset links inside the window. Then a withdrawal, and `why` and `why-not` at eight nodes. | Complete, with one digest by every way. |
| Twelve questions at once at one node | The same |
| One liar each rewrote its log, dripped and stonewalled. The prefix came back after the window. | The same digests, and every `why-not` showed the later change. |
| 300 bytes of an owner's blocks were flipped while it was down. | It fetched them again as it started. The same digests, and a clean audit. |
| Six askers were killed during `effects`. | The node's serving threads were idle within a second. |

No bug was found. The warm gateway did not name the node that rewrote its pages, and both commands did. The gateway had the true pages cached.
Replies of over 4 MB, and cold or archived blocks, were not tried.
