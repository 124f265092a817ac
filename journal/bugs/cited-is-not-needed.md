# What a step cites is not thereby needed

**Found by** an independent test with a pool of slots, and a review of the caps.

**How it showed.** `effects` of starting one task listed the start of another, which was allowed all along. In a sum of 130 members, a member of size 0 was credited with another's 5.

**Cause.** A record that cited an effect counted as one, unless the other inputs of its own proof gave it. That test tried no choice and no earlier value, and a proof of over 128 records counted as "needed".

**Fix.** A record that the input did not set off goes to a trial if what it cites had another value before, is one of a group, is itself there by a trial, or has a proof too large to test. A choice is tried by its `allow` rule, in the state just before it. The trial undoes the input, the choices that are its effects, and both.

Trying every such record was considered. It would mark a plain join as unverified beside any gap, and read a whole job for its `done`. So tables without trials keep the cheap test.

**The same mistake elsewhere.** A task that ended in a full pool was said to have ended because another had started, since "the rules no longer allowed it". A choice that would be allowed but for itself has not lost its grounds. The judge had the same mistake, which no drawn program had met.

A withdrawal that follows a later fallback is now tried too, as the loss of a derived tuple already was. That mends one of the known bystanders. And a removal that raced the input counts if it cited an earlier record of the same tuple, as when an input is dropped, put and dropped again (seed 3892205071).

**Tests.** `renewals.rs` in the checker's tests. The judge of random rules now draws quotas, and refuses a later tuple or choice that never needed the input: 11 wrong answers in 3,004 questions before the fix.

**Cost.** Such a trial reads what the record rests on, upstream. A log there that cannot be read is a gap.
