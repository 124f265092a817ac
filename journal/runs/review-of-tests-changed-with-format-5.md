# Review of the tests that changed with roster format 5

Each part was read by somebody who had not written it. The points marked as weaker without leave were then mended, or listed in [known issues](../../docs/known-issues.md) or [open bugs](../open-bugs.md). The mends were [read again](#second-reading-of-the-mends) later.

## The reading of the fleet's notes

Reading the fleet's notes, reviewed from the diffs alone.

**Dropped check:** format 5 no longer compares notes with logs at idle links and filters. P57/P11 allow that, and the manual says so.

**Weaker by the table:** 12 `false_notes` stories about that comparison run only in format 4.

**Weaker without leave:**
- Five more run only in format 4, although they test P19 and P24: `notes_without_a_receiver…`, `a_liar_that_leaves_out_its_links…`, `a_link_that_is_half_set_up…`, `a_bystander_that_hides…`, `a_peer_that_hides…`. Add them to `in_both_formats!`.
- Of four `notes.rs` tests pinned to format 4, two lack a format-5 twin: a hidden log's notes, and a permanent gap for a whole lost log (P4). The job test's "reads only the logs that took part" should run in both.
- The simulator's regrouping check skips answers with withheld notes. That matches its rule for withheld logs, but the second walk has no notary and relies on cached pages. Give it notaries.

**As strict or stricter:** `ignored_inputs` (more seeds, and a comparison across seals), `without_each_page`, and the 16 stories in both formats. `scale.rs` only measures.

**Open promise:** after `recover`, a liar's differing headers could change a complete answer (P19). List it in known-issues.

## Cut-offs

Cut-offs, format 5 and abridged seals: diffs read, nothing run.

**Weaker without leave**
- `a_notary_that_passes_on_heads_without_notes…` skips the liar's row after a failure. A later rule seals heads only with notes: restore `all_are_in_step`, and run it.
- The simulator's `has_new_evidence` now excuses a changed answer by a second fault of one offence. It requires a newly sealed disproof, so it fits P19. Add a doctored case that it rejects.
- `Stage::finish` checks only abridged proofs. Check whole ones too.
- Races beside dead nodes use 20 seeds at two sizes, not 40 at one, with the same thresholds. Restore 40.

**Weaker by the table**
- P14: exit codes, in product and history judge. The simulator now imports `OFFENCES_IN_SERVING` from the product; give it its own list.
- P24: the dead-node `known_issue_` story gained a cut-off.

**As strict or stricter**
- Upgrade tests, the other former known issue, the gap's wording, and three judges of `cut_off`. The history check has met only doctored cases.

**Expects less**
- `a_node_that_passes_the_route_on…` now expects a gap until the cut-off; P19 needs it.

**Product:** the waived gap beside a cut-off peer is restored. I saw no other dropped check, but did not read the abridging code.

## Filed blocks

Filed blocks (95557f66), reviewed by reading only.

**Weaker without leave: a check was dropped (P15, P57).** Behind a fold, `check_batched` skips `Unbatched` for any receive whose `sent_at` rises. Two lies that were named now pass: a made-up receive with a high `sent_at`; and an old offer replayed after a withdrawal from before the span, because `initial()` has only live beliefs, so a peer's first receive always counts as new. The old check tested only adjacency, so a careful liar could already evade it. No shown vertex becomes false, but the liar goes unnamed. Mend: delete `is_new`, and test both lies in a folded hunt.

**Weaker without leave (P15).** Stray records and hidden flushes are two new unnamed lies. A header that hides flushes is now believed. Both are in trust.md, and neither is in the table of changed promises. Have them accepted, or list them as known issues.

**As strict.** `a_signer_that_mutates_a_page…`: a changed filed key makes another true log, so its own records are the right oracle. Replace `map_while(Result::ok)` with `unwrap`, since it hides unreadable records. The pinned hashes are unchanged. The link test of `effects` is stricter.

## The search and the benchmark

Read, not run.

| change | verdict |
|---|---|
| `by_chains` for `without_cells` in three cross-checks | As strict. Small answers now use no cells, so the same pair is compared. |
| New lead, prefix and job tests | Additions. |
| Benchmark: `is_hidden_by_a_longer_prefix` | **Weaker without leave.** Any longer prefix at the root excuses a missing lead, true or made up, and the answer itself supplies that fact. It has no test. Mend: require that the oracle has no such prefix, and test both cases. |
| Benchmark: `confirm_reach` | **Weaker**, though within the target's "if correct logs reach it". It uses nodes' live state, and stays strict without a reply. But it asks only the oracle's next hop, once, and another correct peer may have told the liar. Mend: ask all correct peers, and report how many liars it drops. |

Checks in the product:

- Upstream checks and the trace now follow only the beliefs that a claim rests on. That is narrower, and keeps P9 and P15.
- `why-not` omits prefixes that need two changes. P11 holds.
- `is_kept_after_its_cause` skips the trials pinned to logs, and trusts the notes. It has no test of its own.

## The listed wrong answers

The fixes of listed wrong answers, by reading only. I saw no product check dropped.

**Stricter:** bystanders in partial observed answers; the two gate seeds, 721997 and 22 cases must now pass.

**As strict:** `reconnect` for a message on that very link; a burst's own prefix; `effects` without what preceded the change; sequences judged at the present.

**Accepts more, without leave from the table:**
- `why` gains a third fallback: a needed change over a tick after the last that moved the value need only be a vertex. Mend: allow it only in the same round and after the burst's logged end; add a doctored answer.
- Observed `why --from` passes an untested change that lifted any ban that was read, so 8101886 passes partly through the judge. Mend: require that undoing it restores that ban then.
- `with_clocks` gives `why-not` the clock for free once one cause mattered, and takes the deadline from the answer's note. It tests that cause against the model, so it is probably sound. Mend: add a doctored answer that omits a cause.

**Changed seed:** the `--trust-tail` test went from 810655 to 810656, unexplained. Mend: say why, and pin 810655's present result.

## The relay, and the writing of the notes

Read from the diffs; nothing was run.

**The relay and the budget: as strict.**
- The digest, exit-code and bystander tests now run both near and far, which is stricter.
- The test of proofs in parts goes through a delay, and keeps its assertions.
- The forged-byte test runs in threads, with the same places and assertions. The memory tests were only renamed.
- The `replaying` mock hangs up on the relay, so its false gateways test only proofs. Forged bytes cover the relay. I saw no test of a relay that replays a true, older seal.
- Known lies are checked once for each roster fingerprint and piece of evidence. I found no dropped check.

**The log of the fleet's notes: as strict.**
- Two sealing tests run in formats 3 and 5. In format 5 one asserts that notaries keep no chain pages, as designed. It no longer shows there that each notary holds the notes; the simulator's test of volumes does.
- That test's period now starts at the horizon, which is earlier. Its assertion is unchanged.
- No judge changed.
- The fix for false `RECOVER` advice has no test. Add one with a notary that is only behind.

## The kernel

The kernel's changed tests, by reading `older.rs`, `files.rs` and the golden tests. `drafts.rs` and `confirmed.rs` were not read.

**Weaker without leave**
- `SHORT_PROOFS` shares no name with the old list. So seven true answers that were confirmed are now `REVISED` (P37), though twelve others pass. Mend: read no more than 0.4.0 did, or list the regression.
- The 0.5.0 sample omits the answers that failed. Mend: add them as expected failures.
- A forged `limits` line ("r-1 forged this route") now exits 0. P12's change excuses further causes, not unproven text that `show` prints. Mend: accept only known wordings.
- The table excuses causes that are omitted. It does not clearly excuse wrong ones, and `UNREFUTED = 23` counts both. Mend: pin the 23 by name, and refuse any that names a false cause.

**Weaker by the table**
- A withheld page gives `Unsearched` offline, and asking again still refutes it.
- The deleted test of a liar beyond the pages: its behaviour is still asserted next to it.

**As strict**
- Older-label tests in format 4, with a new test that format 5 cannot claim an older checker.
- The golden tests.

**Dropped in the product:** offline, a missing page no longer fails an older answer's search.

## Second reading of the mends

By a model that wrote none of them, from the diffs.

| mend | verdict |
|---|---|
| Notes (`4e2be803`) | Four of the five stories run in both formats. The fifth has a twin that expects a complete answer, as the changed promise allows. Both missing twins are there, and the regrouping check has its notaries. |
| Cut-offs (`018912f0`) | All five points are restored. The races have 40 seeds, and their thresholds doubled with them. |
| Filed blocks (`fa323597`, `10bebf6b`) | The dropped check is back, and both lies are tested. Stray records and hidden flushes are only listed as known issues. |
| The benchmark (`b6fc1caa`) | **Still too wide:** the answer's own word excused a missing lead, and the reach of a liar had no test. [Mended.](../bugs/the-last-wrong-answers-by-kind.md#where-the-judges-were-wrong) |
| The judges of causes (`a3d35510`) | Both are as narrow as asked. The third, about deadlines, had not been mended, and **hid an omitted cause**. All now have doctored answers. |
| The moved seed (`7390fc7d`) | Only explained in part. It is [pinned again](data-safety-on-format-5.md#sequence-810655). |
| The kernel (`f2b7dd87`) | The misjudged answers are pinned by name, and stay known issues. **A forged `LIMIT` line still passed,** since a number's place took any text without a plain space. That is mended. |
| `RECOVER` advice (`6abc6444`), checkpoints (`c4e9d19d`) | As asked, with a control. |

Still without a test: `is_kept_after_its_cause`, and a relay that replays an older seal.

## Older answers that were labelled anew, and the order of the benchmark's checks

By a model that wrote neither.

| change | verdict |
|---|---|
| Nine answers of 0.5.0 now count as wrong (`bee93fc1`) | Right. No file changed. Eight come from that release's own `known_issue_` tests. The ninth, `…any_system-448`, says `withdrawn` of a value that never stood, a bug that is mended since. |
| That ninth is now in `unrefuted.txt` (`0d0f7568`) | **Weaker.** It was `REVISED`, and now passes offline with its wrong outcome, since today's search reads more than its proof has. Its cause is true and marked, and the `CHECKS` line calls the outcome that release's word. It is a known issue with a test. |
| `refused.txt` went from 29 names to 4 | Nine by those labels. The other 16 must now pass, which is stricter. |
| A running node under `cut_off` is the benchmark's last check (`9327d1b1`) | As strict. Such an answer is still wrong and counts under `wrong`. Only the reason changes where it has a second mistake. |
