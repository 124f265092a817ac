# A notary was ready without the fleet's notes

**Found by** an independent test of quorums: `quorum_ready_without_the_notes` and `quorum_one_lost_file_takes_earlier_notes`. Disks were replaced one at a time, as the runbook says, and past answers became partial for good.

| cause | fix |
|---|---|
| `/ready` did not look at volumes. | A notary is unready until a new seal has named the last volume, and it has each one or has found it lost. |
| A notary asked for none with under a tenth of its disk free. | It asks while one fits above the reserve. |
| Only a volume names the one before, so a lost one hid all earlier ones. | A notary that lacks a volume names the last that it has before it. That counts once more notaries name it than may lie, or a liar could fill disks with a chain of its own. |
| Nobody dials a retired notary. | It offers itself, and is asked for the volumes that are lost. |

A volume counts as lost once every other notary has been asked and a quorum lacks it. To wait for all would let one silent liar keep every notary unready. The search still goes on.

**Tests.** `a_notary_on_a_new_disk_lacks_notes_until_…` and `a_retired_notary_gives_back_…` in `lab/src/sim/losses/fleet_notes.rs`, and the one in `node/src/board.rs`.

**Cost.** A new notary is ready only once it has copied the notes, at up to 16 MB/s. While a volume is lost, each start asks all notaries in turn, and waits 2 s for each silent one.
Two new messages, which 0.6.0 drops. Its notaries name no earlier volume.

**A regression of the fix.** A test of it started one notary 100 s before the others, where all lacked one file. That notary stayed at 503 for 226 s after the rest were ready: it had slowed to one try a minute while nobody could answer.
It now tries each second until a quorum has denied the file. `tries_slow_down_only_once_a_quorum_has_denied_the_volume` shows it. With hundreds of notaries, such an early start still costs minutes.
