# Open: three simulated runs that break a promise

On `457d403`, 5500 seeds from 2100000000 and 2000 from 2200000000 ran, and three were red. None is traced, so the product or the judge may be at fault.
Each has a test in `lab/src/sim/seeds.rs` that is expected to fail. Repeat one with `inquest lab simulate --trace --runs 1 --seed SEED`.

| seed | lie | finding |
|---|---|---|
| 2100000022 | `equivocate` | Question 29, a `why`: `r-2@413` is verified in a partial answer, and is not in the complete one. |
| 2100000485 | `flood` | Question 15, a `why`: the same for `r-5@101`. |
| 2100003093 | `backdate` | Question 6, an `effects`: `r-0@54>` is shown on its way, had arrived, and nobody is named. |

Just before, 6,310 seeds from 2000000000 on slightly earlier commits had one red run, which is fixed.
