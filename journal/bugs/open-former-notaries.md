# Open: a true saved answer is not confirmed once its notaries are replaced

**How it shows.** `check` exits 3 with the latest roster once too few of the seal's signers keep their keys: `known_issue_a_saved_answer_is_confirmed_after_its_notaries_get_new_keys`.

In reach of the cluster, `check` now [asks again](a-wrong-older-answer-exited-0.md), and confirms it.

**Why no offline check can do better.** Take two runs with the same roster changes. In one, `r-0` originated P and an operator saved that answer. In the other it originated Q, and later `r-0` and the
holders of the replaced keys sign a log and a seal with P. The file and the roster are the same, byte for byte. A check that confirms the first confirms a past that never was.
`a_second_past_from_former_notaries_is_not_confirmed_…` builds both files. So the roster would have to depend on what was sealed.

| considered | why it fails |
|---|---|
| Confirm it if every log in it is under its node's present key | In that test both files are. One liar among those nodes is enough. |
| Confirm it if its saver is still an operator | A third party then trusts that operator, and not only the roster. This was [a forgery that passed](check-passed-false-files.md). |
| The root signs a hash over all earlier seals with each change | The path from a seal to that hash does not exist when the file is saved. Fetching it needs the cluster, as asking again does. |
| The root signs the list of all seals | At least 16 bytes for each, so 1.4 MB a day in every roster, from a history that nobody keeps. |
| More signers, or nodes that countersign | It takes more replacements, and rotating every key still ends it. |
| Keys that evolve, and erase their past | It would work for new files while few keys are stolen before their replacement. It changes every signature, and a backup undoes the erasure. |
