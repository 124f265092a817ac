# Open: what restored notaries and founders still break

An independent test of the fixes found these. The first six were staged on real processes, mostly once, and each has its script in
`tools/known_issues/`. No fix has been tried. Paths are under `crates/`.

| script | where | fix to try |
|---|---|---|
| Only read: a liar that names an allowance before any send fixes its floor at 0, so a correct source is cut off at a quarter of the state. | proto `recorder/allowance.rs` | Take one only from a peer with standing sends. |
