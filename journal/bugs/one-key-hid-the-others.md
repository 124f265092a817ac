# Where a rule picks among keys, one hid the others

**Found by** an independent test with public incidents.

| how it showed | cause | fix |
|---|---|---|
| A router refuses its backup path, and `why-not` missed the shutdown on the primary, or blamed an earlier one (`field_refused_backup_hides_shutdown`). | Other peers were followed only if no path at all was heard. The route's last removal stood in for them. | `alternatives.rs` also follows each key that was lost and would do, and each that the ground's own rules could give. A removal that came with one of those is no cause of the refusal. |
| `--gone` named one of two anycast sites (`field_gone_hides_second_anycast_site`). | Only the grounds of the standing value were followed. | `backups.rs` searches all ways that would give the key, and adds one to each further origin. |

**Tests.** `a_refused_backup_hides_no_shutdown`, `a_ground_that_a_condition_refuses_hides_none_that_would_do` and `each_origin_holds_a_route_up_and_a_second_way_to_one_adds_nothing`.

**Cost.** Both questions read more logs, so a dead feed on another way is now a gap. A second site is marked as untested, since `heard` is before import policy. The search for backups passes over blind sessions without a gap.
