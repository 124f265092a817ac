# A run of bad leaders

## The problem

The horizon must never be 10 s behind, whichever 5% lie. Adding up the timeouts at 2,400 nodes showed three ways to break that.

- Liars can be 120 of the 397 notaries, so two in a row followed 9% of failed leaders.
- The order came from the last seal's hash. A lying leader could try versions of that seal until only liars followed.
- Each timeout started afresh. A leader that was late at every step and backdated its seals could hold the horizon 9.7 s
  behind for good, without ever failing.

## Options

Certainty is not among them: any agreement protocol has runs of `f+1` rounds. All but the last row were weighed on paper.

| option | why not |
|---|---|
| Several leaders at once | The best-ranked liar shows its proposal to half. A quorum needs 265 of 277 correct notaries, so it need mislead only 13. |
| Timeouts that follow the observed speed | A lying leader sets that speed. |
| A fixed order from the roster | Liars are picked with the roster in hand. |
| Each notary sends a random ticket with its wish | Notaries would disagree on who leads, and it leaves liars their 30%. |
| Seals without agreement, merged by their prefixes | Two processes with one key could wedge a row, and `late` would differ between askers. |
| **The leader's own verifiable lot; successors from all nodes; one deadline from the seal's time** | |

The lot uses the roster's Ed25519 keys, through the `vrf-rfc9381` crate. That crate is young and unaudited, so nothing but
the choice of leader rests on it. We had thought that a verifiable random function needed another kind of key.

Successors without a seat have to be ready, or they miss the reports and the lock that a new round starts with. So three
of them follow every seal, at a notary's cost.

We first gave each successor less time too (4800392), so that one more liar fitted in 10 s. On paper that broke the bound
for a fleet that is merely overloaded, and takes over 1.5 s to agree. That is the likelier case, so we took it back.

## Measured

200 nodes and 34 notaries in virtual time, over 200 seeds. All 10 liars are notaries, one of them leads, all report their
heads 2.4 s late, and each stalls its round. They do not try versions of a seal, which flatters the first row.

```
cargo test --release -p inquest-seal --test leaders -- --ignored --nocapture
```

| horizon at its worst | median | over 8 s | over 10 s | worst |
|---|---|---|---|---|
| before | 6.0 s | 12 runs | 2 runs | 11.6 s |
| after | 5.7 s | 0 | 0 | 7.1 s |

On 64 real processes, notaries and then guests were killed up to seven at a time, eight times. The horizon stayed within 4.4 s.
