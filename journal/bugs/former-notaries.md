# Former notaries

Seals name the roster version whose notaries signed them, and old answers must go on checking. But 5% of a fleet of 100
is a quorum of the seven notaries that it had at 20 nodes. Online askers refused such a seal. Reading every caller of
`certify` showed four that did not, and that the damage was the worst possible: nobody checked the heads in a seal, so
former notaries could make up a correct node's whole log.

| who | options | chosen |
|---|---|---|
| A gateway's client | It checked a proof against the roster version that the gateway named. | Demand a seal that is vouched in its own latest version. |
| `check` | Refuse: true old answers would stop checking once a fleet has grown. Date each version: a handover can come any time after the signing, and a forger picks an earlier time. Have the root sign the last seal: no history of seals is kept to link an older one to it. | Verify the heads that it reads, refuse a seal that is not vouched in the file's own version, and say when the notaries are former ones. |
| An asker with an old roster | Ask random nodes before each question: a cost to all, and a verdict that rests on a lot. | Verify every head. Correct nodes sign under the new version, so recent heads under the old one show that it is current. Ask around only if a third are missing. |
| A wiped notary | Refuse seals that are not vouched: a true handover from a tiny fleet is one, so no new committee could start. | Take it, show it to nobody, and start afresh on a vouched seal of later notaries. Before, one forged height of 1,000,000 put it out for good. |

"Vouched" first meant more than `f` signers. A wiped notary that sat in the old committee can be led to sign, so it now
means more than `f` and the slack.

None of the rejected options was built. docs/trust.md has the three cases that remain.

Found on the way: retiring, quarantining or rotating one of three nodes or fewer stopped the sealing for good, because the
outgoing notaries must seal the change. `inquest roster` now refuses that.
