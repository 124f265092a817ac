# Two commands could fork the roster during an upgrade

**How it showed.** Found by reading. Beside a 0.2.0 node, two commands on two machines could each see a quorum, and each sign a first-format version of one number. The command of 0.2.0 could
do so at any time. Each side then judged the other's logs by its own rules.

**Cause.** A first-format signature names its version by number. The check for a quorum came before the signing, and reserved nothing.

**Fix.** Evidence depends on a version only through its rules, its intervals other than retention, and its nodes' keys. Keys count because a batch that does not verify convicts its receiver.
The command signs no first-format version that changes one of these, so two of its versions can still collide, but judge every log alike. An upgraded node refuses such a version from the old command.

**Tests.** `deploy/upgrades.rs`, and `only_rules_intervals_and_keys_…` in `roster/tests/chain.rs`.

**Cost.** `rules`, `hold`, `add`, `rotate` and `readmit` wait until no 0.2.0 node runs. A liar that poses as one must be quarantined first.

| considered | why it fails |
|---|---|
| Reserve the number at a quorum | 0.2.0 notaries know no such request, and pass on any version at once. |
| Refuse such a version from peers and files too | A node that was down must catch up on those that 0.2.0 rightly made. |
| Take no evidence under a first-format version after 0 | It clears every liar of an old cluster, and voids its saved evidence. |

**What is left.** The command of 0.2.0 can still sign one, and an old node, a liar or a file can bring it in. A checker cannot repair that. The log of a correct node on the other branch has the very bytes
of a liar's log in a cluster that never forked, and the checker has the same roster in both. `known_issue_two_versions_of_the_first_format_with_one_number_can_be_confused` shows it.
