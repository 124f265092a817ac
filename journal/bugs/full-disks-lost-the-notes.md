# Nearly full disks lost the fleet's notes

**Found by** an independent test of quorums: `quorum_full_disks_lose_the_notes`. Four disks had 4% free, and the nodes were restarted. A `why` that had been complete stayed partial.

**Cause.** Below the reserve, a notary kept a closed volume in memory only. It still emptied the journal from which the volume could be made again, since "others have it too". But disks fill together.

**Fix.** A volume may take the reserve, as votes do. If the disk is really full, the journal stays, and the notary does not vote until there is room. Any other failure is taken to be that notary's alone, and makes it unready.

**Test.** `disks_that_are_down_to_their_reserve_lose_no_volume_in_a_restart`.

**Cost.** A notary's reserve now also pays for notes: 10 to 45 kB a second on 2,400 nodes.
