# Incidents under users' rules

29 outages were staged on real processes of a build of 0.6.0 from before `960efddc`: one to four nodes, and 20 once. They had 15 new rules files, two of them for feeds: a load balancer, DNS with overrides
and with a TTL, certificates, a staged rollout, feature flags, a pipeline, a rate limit, a lease, replica placement, a lock, a quorum, a route leak, pods and a config push. Most steps were 6 s apart.
The true causes, waits and effects were written down first.

Of 149 questions, 46 differed from that. Each was then read against [the definition](../../docs/causes.md).

| what differed | answers | now |
|---|---|---|
| `effects` omitted a change that came over 5 s later and needed the asked one without citing it: a drain that ended, a backup that went, a place in a queue. | 7 | Mended, but for one whose later step is two rules away. |
| `why-late` said "no time" of a named value that had waited behind a better one: an override, a stale primary, a TTL, a lock. | 5 | Mended |
| `why-late` dated a hold from before the release that it held up. | 2 | Mended by `960efddc`. With a window, one still counts the wait for that release, as the manual says. |
| Observed: after a rollback that a copy lagged behind, `why-not` blamed the write that had been undone, as tested. | 1 | Mended. The old removal had passed for a ground, so the true obstacle was taken for an echo. |
| Observed: a pod that was deleted and made anew had no trigger. `effects` omitted it, and `why` and `why-late` were marked. | 3 | Mended |
| `effects` marked what followed from a choice that it had allowed. | 1 | Mended |
| `why-late` had no wait for a service that came back on a new certificate. | 1 | [Open](../open-bugs.md#from-incidents-under-users-rules) |
| True by the definition, though some are poor, or the script's own mistake. | 26 | The poor ones are listed there too. |

So 17 answers were wrong with exit 0 and no mark, and 3 were marked needlessly. `why` and `--gone` had no unmarked wrong answer. Two of the 17 are left.

## Why the judge of random rules had missed them

- It demanded later effects only within the burst of the asked change. It now demands them in later bursts too, of the keys whose rules read the changed one.
  Its stories seldom have the case: without that last condition, 912 answers still had no find. A story that asks about an early change and then goes on around it would do better.
- It excuses every fallback from having waited, and every value that comes back.
- The observed systems of CI pass before and after, so they seem to draw neither a lag at the asked copy after a rollback, nor a copy that is dropped before it is renewed.

`counterfactuals/incidents.rs` and `observed/holds.rs` keep one story of each kind.
