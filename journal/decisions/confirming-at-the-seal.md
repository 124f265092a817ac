# Confirmed writes that no seal had

**How it showed.** One lost disk and two witnesses that showed old copies outvoted a late third, and `get` exited 0 without a confirmed
write. And if the owner died or was retired before the seal, no answer ever showed the write, although no disk had failed.

**Cause.** A write was confirmed as soon as three witnesses held it. Only its owner can get a block sealed.

**Fix.** A write is confirmed once it is sealed. `logged` is unchanged. Witnesses still store a starting node's claim, which stops a
second process of release 0.2.0.

**Tests.** `nothing_is_promised_ahead_of_its_seal`, `a_write_is_logged_at_once_and_confirmed_only_once_it_is_sealed`, and
`crates/lab/src/sim/losses.rs`. The simulator's judge now demands a seal for every confirmed write, and no longer excuses a restored one.

**Cost.** `put` took 0.67 s at the median and 1.3 s at worst, on 20 loaded processes of a debug build. It took about 20 ms before.
Without a quorum, no write is confirmed.
