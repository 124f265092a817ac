# An audit of dead code, and of the kernel's size

The sources under `crates/*/src` grew from 176,878 lines in 0.5.0 to 206,218 at `4ef9e61f`. The guess was that new mechanisms had left old ones behind, and that the split into crates hid them from the compiler. It was wrong.

## Method

A search by name misses a dead method that shares its name with a live one. So a scratch copy had `#[deprecated]` put on each function, constant, variant and public field, with its place as the note.
One `cargo check --workspace --all-targets` then listed 130,000 uses of 18,800 items, which also gives the graph of calls.

## What it found

| sought | found | done |
|---|---|---|
| Public functions that nothing calls | Four accessors, beside three `is_empty` that clippy demands | Deleted |
| Public functions that only tests call | About 30 outside the simulator, nearly all of them switches or liars' hooks for another crate's tests | Kept |
| Kinds of lookup or message that nothing makes | Only those that hold a number on the wire, or that old files have | Kept |
| Public items that no other crate uses, on types that other crates can name | 200 | Most are now `pub(crate)`. Those in `lookups`, `find` and `query`, and some in files that were being changed, are not. |
| Code only for peers before 0.5.0 | Five places, under 100 lines in all | A second request for a gateway of 0.2.0 is deleted. See below for the others. |
| Switches that are off by default and do not say why | None among the settings, the benchmarks' flags and the fields of a batch | |
| Runs of five or more identical lines | Signatures of trait methods, short lists of parameters, and the setting up of tests | Kept |
| Python and JavaScript functions that nothing names | None but two hooks that Dask calls | |

Four allowances for 0.3.0 and 0.4.0 stay. Three are in the repair of copies: the empty `Fetched` after `Lacking`, `lacks_block`, and the extension in `leads_to`. 0.5.0 has the same code, and a mistake there would cost data.
The fourth lets `changes` correct a node that counts every record. A few lines in `query/src/rollbacks.rs` and the roster's commands also take an unreadable request for an old node.

So the growth is features. The five crates that replace `check` have 12,900 of the 29,300 new lines, `log` 3,900, `query` 2,100, `lab` 1,800, `proto` 1,700 and `archive` 1,700.

## The kernel

Of the functions in `proof`, those that `Prover::check`, `Checked` and `Verifier` do not reach came to 560 of 6,962 lines.

| part | lines | done |
|---|---|---|
| Putting the fleet's notes together as the inputs of trials | 260 | Moved to `explain/src/notes/fleet.rs`. Like the trials, it bears on the causes and the gaps of a `why-not`, and on no status. |
| Checks that a search may ask for early, such as `settle_receive` and `verify_unbelieved`, and the retries of checks | about 120 | Kept. They are checks, or need private ones. |
| Accessors, and the rules that a node was under | about 180 | Kept. Moving them would open private fields, or save 40 lines. |

| aim | where it ends |
|---|---|
| A kernel under 5,000 lines | Missed: 6,700, or 5,500 without comments and blank lines. Moving all that it does not reach would leave 6,400. Less needs fewer kinds of check, and not another layout. |
| Only the kernel constructs "verified" | Holds for the vertices that searches work on: `Mark::settle` is private, and `Checked::status` is the one source of a rendered status. It does not hold for `Answer`, which is plain data that is also read from JSON. The compiler would let a renderer write `Status::Verified` into one. None does. |
| Five crates smaller than the 48,845 lines of `check` | Missed: 61,800 |
| No circle of over ten files | Missed: 33 files in `explain`. `Graph` holds the state of each search, and each search extends `Graph`. [A few moved types do not end that](../decisions/five-crates-for-the-checker.md#what-was-not-reached). |
