# Older saved answers keep their own excuses

[A kernel that checks drafts](a-kernel-that-checks-drafts.md) has replaced this.

An earlier release's proof has only the pages that its search read. Today's search runs on those, and about 100 places say what to do without a page.
Each fix that reads more adds one.

| option | result |
|---|---|
| Prove the file's graph, and search nothing again | The aim. It needs a verifier that can prove an absence or an observed link without the search that found it, which does not exist yet. |
| One rule: a page that is missing during any search is no gap, unless a record of the file cites it | Built, in 25 lines. Five answers of 0.4.0 that are known to be wrong then checked with exit 0. Four of them hide a gap. |
| Each new lookup says for itself that an older proof may lack it (`since_checker`) | Chosen until the verifier is split from the search. No known wrong answer passes that did not before. |

The one rule, in `Graph::searching`, was this:

```rust
for gap in self.gaps.split_off(earlier) {
    let is_excused = gap.under.is_some()
        && gap.lacks_pages()
        && self.is_left_out_of_proof(gap.node)
        && !self.older.cited.contains(&gap);
    self.gaps.extend((!is_excused).then_some(gap));
}
```
