# A notary that was behind never caught up, and `status` advised `recover`

**Found by** a run on 2,400 nodes at `89d485e1`, seed 7502111. Ten machines lost power for 8 s. For 30 s after their start, `status` said again and again that a notary had stopped sealing and needed `inquest recover`, while the fleet sealed on.

**Cause.** A notary that was more than one seal behind could only fetch the whole ledger. At that size the check of its notes took seconds, and by then the ledger was several seals old, so it fetched the next.
Such rounds lasted 8 to 13 s in the logs, and ledgers took a tenth of a restarted machine's CPU. A mere timeout fetched one too. After 3 s of this, the notary called the table missing.
`status` believed it unless enough others had seen the awaited seal, which was too new for that.

**Fix.**

- Notaries keep the changes of one seal for each 80 nodes, up to 32 MB. One that is no further behind follows them, and asks for the next at once.
- In such a fleet a suspicion asks for a certificate, and not for a ledger. A notary waits longer for a ledger before it asks another, and a peer gets only one in that time.
- A ledger's facts are built node by node, from sorted lists. The gain has not been timed.
- A table is not missing while later seals keep coming. `status` advises no recovery for a missing table while a quorum of notaries answer without a halt.

**Tests.** `a_notary_that_was_away_catches_up_although_ledgers_take_long` and `status_does_not_say_to_recover_for_a_notary_that_is_only_behind`.

**Cost.** About 20 MB of memory at each notary of 2,400 nodes. When a table is really lost, the advice comes 5 s later at that size, and only once a third of the notaries have halted.
