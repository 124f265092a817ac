# A roster change was dated into a node's absence

**How it showed.** An independent tester of the core paused a node for 30 s, or killed it for 14 s, and changed the rules or quarantined its neighbour shortly before it was back. A complete `get` about the
second after the stop showed the effects of that change, up to 24 s before the command.

**Cause.** A node that was away holds its log time back until its peers have renewed their sessions over the gap. They sign those under their latest version, and to log a batch under a later version
than one's own is a lie. So the node took up the new version first, at the time that it was holding.

**Fix.** If the rules or the members differ, the node keeps its version until it has caught up. It names that version when it asks for renewals, and peers sign under it, at the pace of the shorter hold time.
It does not wait for a peer that is now excluded. The test also showed that a node judged its absence by a longer hold time that its log did not have yet, and so asked for no renewals.

**Tests.** `new_rules_are_not_dated_into_an_absence` and `nor_is_an_exclusion` in `crates/proto/src/recorder/tests/absences.rs`.

**Cost.** One new link message. A peer whose key has changed as well cannot sign under the old version, so that link is reset.

**What failed.** The first idea was to log the newer renewals under the old version. Any witness would have proved that a lie.

**What is left.** An excluded peer renews nothing, so its link is reset as silent a hold time after the stop, like that of a peer which died. No later date would pass the checker.
Release 0.2.0 cannot read the new message, so in the first roster format a `retire` or `quarantine` is still dated early (`known_issue_nor_is_an_exclusion_in_the_first_format`).
