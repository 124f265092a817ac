# Open: answers that name the wrong causes

This bug showed on four correct nodes under custom rules, in answers that were complete and verified. Paths are under `crates/check/src`.

## The rules

```
input up(peer: node). input down(peer: node).
input a(k: text). input b(k: text). input c(k: text).
input v(k: text -> n: int). input w(k: text -> n: int).
input item(k: text, i: int). input ok(k: text, i: int).
message m(peer: node, k: text -> n: int). message m2(peer: node, k: text -> n: int).
message block(peer: node, k: text).
derived val(k: text -> n: int) prefer max n.
derived best(k: text -> n: int) prefer min n.
derived either(k: text). derived big(k: text). derived none(k: text). derived all(k: text).
derived fin(k: text -> n: int).
rule e1: either(K) :- a(K).
rule e2: either(K) :- b(K).
rule v1: val(K,N) :- v(K,N), not c(K).
rule v2: val(K,N) :- w(K,N), either(K).
rule s1: m(P,K,N) :- down(P), val(K,N).
rule s2: block(P,K) :- down(P), a(K), not b(K).
rule b1: best(K,N) :- up(P), m(P,K,N), not block(P,K).
rule g1: big(K) :- best(K,N), N > 3.
rule n1: none(K) :- a(K), not big(K).
rule a1: all(K) :- b(K), every item(K,I) has ok(K,I).
rule s3: m2(P,K,N) :- down(P), best(K,N), all(K), not none(K).
rule f1: fin(K,N) :- up(P), m2(P,K,N), v(K,L), N <= L + 2.
```

Put `down(r-2)` at r-0 and r-1, `up(r-0)`, `up(r-1)` and `down(r-3)` at r-2, and `up(r-2)` at r-3. Put a story's inputs, wait seven seconds, make its
changes, and wait six more. Ask `why-not` at the end, and `why` over a window that holds all the changes. The tables leave out the key: `w 5` is `w(k, 5)`.

## A why names too much or too little in a burst

With 2 to 5 changes in a burst, 13 of 372 `why` answers also named a change that does not bear on the final value, and 9 lacked a change that it needs.
3 of 154 `effects` answers lacked a key; no example of those is recorded. A change is needed if undoing it alone restores the old value. It bears on the value if undoing it makes
a difference with some subset of the others undone. The wrong answers that were read involve a passing value, or an equal value with new support.

| r-0 | r-1 | r-2 | r-3 | Changes | Question | Answer |
|---|---|---|---|---|---|---|
| v 6, w 5 | c, v 5, w 5 | b, item 2, ok 1, ok 2 | v 6 | At once, r-0 puts a, and r-2 puts a and drops ok 1 | `why r-3 fin(k)` | It also names r-2's `a`. |
| v 1, w 1 | a, b, v 5, w 2 | a, b, item 2, ok 1 | v 4 | r-0 puts c; 0.4 s later r-2 puts ok 2 | `why r-3 fin(k)` | It lacks r-0's `c`. |
| a, b, v 2, w 4 | a, b, v 5, w 4 | a, b, ok 1, ok 2 | v 2 | r-0 drops b, and 0.4 s later a; 0.05 s later r-1 puts w 5 | `why r-2 big(k)` | It lacks the drop of `b`. |
| b, v 2 | a, b, c, v 5, w 5 | a, b, item 2, ok 2 | | r-3 puts v 6; 0.4 s later r-2 puts ok 1 and r-0 puts c | `why r-3 fin(k)` | It lacks r-3's `v`. |

These depend on timing. In the first row, r-0's change reached r-2 a millisecond before r-2's own. No place was narrowed down; `verdict/bursts.rs` and
`verdict/trails.rs` are where to start.
