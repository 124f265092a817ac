# `check` exited 0 for false files

Three files passed: true evidence with an invented answer's fields added, an answer without its pages that was labelled as
checker 1, and an answer made with replaced keys. A fourth of the kind: any operator could re-sign an answer with other notes and
sentences, which `show` then printed.

**Cause.** Exit 0 meant "nothing contradicts the proof", and the rest were warning lines.

**Fix.** `Checked::is_confirmed` decides the exit code. An answer needs an exact match and a vouched seal, and is otherwise exit 3. A file
that is both evidence and an answer is refused. `show` refuses an unknown verb, which it used to print as "no change".

**Test.** `check/tests/lies`: `true_evidence_does_not_carry_an_answer`, `an_older_label_does_not_pass_an_answer_without_its_pages`,
`former_notaries_speak_neither_…`, `other_wording_opens_only_under_its_savers_signature`.

**Cost.** A true answer exits 3 once most of its notaries have been replaced, or if it was worded by another release. Every saved answer
in the golden sets of 0.2.0 lacks pages that checker 3 reads, and exits 3. `stats` and the reasons for gaps stay the asker's word.
