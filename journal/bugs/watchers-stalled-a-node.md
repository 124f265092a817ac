# Many watchers stalled a node

**How it showed.** A node held 400,000 routes. Sixty applications that began to watch together stopped its recorder for 10 s, so its peers reset their links and all
routes flipped. A script that sent `watch` and hung up, 1,500 times in 0.6 s, left it refusing writes, and it was later killed at a cap of 5 GiB.

**Cause.** The recorder copied the state for every waiting watch in one tick, also for watchers that had left. The limit of 64 connections did not bound those.

**Fix.** Subscribers queue for the state. The recorder is asked for one copy at a time, so it ticks between two, and a subscriber that leaves gives up its place.

**Tests.** The unit tests of `node/src/subscription.rs`.

**Cost.** Watchers that start together get their state a tick apart.

Each still held its own copy: see [watchers-held-their-own-copies.md](watchers-held-their-own-copies.md).
