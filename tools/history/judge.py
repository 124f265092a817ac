"""Holds a record to every promise. It reads nothing but the record."""

from collections import Counter

from .checks import (
    Check,
    answers,
    blame,
    bursts,
    gaps,
    jobs,
    operations,
    progress,
    repeats,
    routing,
    seals,
    streams,
    writes,
)
from .record import REBOOT_AHEAD, STREAM, WRITES, History

CHECKS: list[Check] = [
    writes.confirmed_writes_stay,
    writes.every_write_is_read_back,
    streams.logged_writes_stay,
    streams.a_watcher_sees_the_log,
    streams.overload_drops_nothing,
    writes.state_follows_writes,
    writes.the_present_has_every_write,
    writes.inputs_were_given,
    writes.recorded_time_is_true,
    writes.causes_are_the_writes,
    answers.verified_steps_follow,
    answers.verified_is_connected,
    bursts.bursts_match_history,
    bursts.route_causes_are_relevant,
    bursts.effects_are_of_the_write,
    bursts.waits_fit_the_trail,
    bursts.leads_are_kept_apart,
    jobs.job_inputs_were_given,
    jobs.a_done_job_is_explained_whole,
    jobs.an_eviction_is_the_cause,
    blame.no_correct_node_is_called_a_liar,
    blame.only_hurt_disks_lose_data,
    blame.distrust_has_a_name,
    blame.liars_spoil_no_correct_trail,
    blame.a_false_route_names_a_liar,
    blame.no_lie_is_verified,
    blame.liars_are_named,
    blame.lies_are_proven_as_they_arrive,
    blame.proven_liars_are_flagged,
    blame.saved_files_check,
    repeats.complete_answers_agree,
    repeats.leads_hold_still,
    repeats.causes_hold_still,
    repeats.statuses_hold_still,
    repeats.exit_codes_hold_still,
    answers.records_hold_still,
    seals.seals_never_fork,
    seals.the_horizon_is_not_in_the_future,
    seals.horizon_keeps_up,
    seals.a_stale_horizon_is_marked,
    seals.only_the_sealed_is_answered,
    seals.the_sealed_past_is_not_refused,
    seals.only_the_expired_is_too_old,
    answers.gaps_are_listed,
    repeats.asking_again_only_fills_in,
    gaps.gaps_fill_after_healing,
    gaps.only_the_silent_are_cut_off,
    gaps.an_accepted_loss_is_listed,
    answers.exit_codes_match,
    progress.service_goes_on,
    progress.writes_go_on,
    streams.logging_needs_no_other_node,
    gaps.the_past_stays_answerable,
    progress.nodes_come_back,
    progress.copies_return_to_three,
    operations.copies_stay_within_six,
    operations.silent_witnesses_add_no_seventh_copy,
    operations.a_pause_of_the_fleet_adds_no_copies,
    operations.operations_work,
    operations.no_process_dies_or_panics,
    operations.short_absences_reset_no_link,
    operations.guards_hold,
    routing.routing_converges,
]
#: A record in which one of these met no case shows nothing, and does not pass.
ESSENTIAL = {
    writes.confirmed_writes_stay,
    writes.inputs_were_given,
    blame.saved_files_check,
    repeats.complete_answers_agree,
    seals.horizon_keeps_up,
    gaps.gaps_fill_after_healing,
    routing.routing_converges,
}
#: The checks that the product is known to fail, in a record with one of some kinds of fault.
EXPECTED_TO_FAIL: dict[Check, set[str]] = {
    # Seven disks have a log once three of its witnesses have been silent together.
    operations.silent_witnesses_add_no_seventh_copy: operations.CROWDING,
    writes.recorded_time_is_true: {REBOOT_AHEAD},
    seals.the_horizon_is_not_in_the_future: {REBOOT_AHEAD},
}


def judge(history: History, shown: int) -> bool:
    """Prints a line for each check, with its first `shown` violations. True if all passed.

    The checks that failed come last.
    """
    print(_summary(history))
    failures, kinds = list[str](), {fault.kind for fault in history.faults}
    for check in CHECKS:
        findings = list(check(history))
        violations = [finding for finding in findings if finding]
        failed = bool(violations) or (not findings and check in ESSENTIAL)
        is_known = failed and not kinds.isdisjoint(EXPECTED_TO_FAIL.get(check, ()))
        word = "KNOWN" if is_known else "FAIL" if failed else "ok" if findings else "-"
        line = f"{word:5} {check.__name__:34} {len(findings):9,} cases {len(violations):7,} broken"
        report = "\n       ".join([line, *(violation[:700] for violation in violations[:shown])])
        if word == "FAIL":
            failures.append(report)
        else:
            print(report)
    for report in failures:
        print(report)
    return not failures


def _summary(history: History) -> str:
    setup, answered, written = history.setup, history.answers(), history.of(*WRITES)
    minutes = (max((call.end for call in history.calls), default=0) - setup.started) / 60
    machines = len(set(setup.machines.values()))
    faults = Counter(fault.kind for fault in history.faults)
    lines = [
        f"{len(setup.nodes)} nodes on {machines} machines for {minutes:.1f} minutes",
        f"liars: {setup.liars}",
        f"faults: {', '.join(f'{count} {kind}' for kind, count in sorted(faults.items()))}",
        f"writes: {len(written):,}, {sum(call.code == 0 for call in written):,} confirmed",
        f"sessions on sockets: {len(history.of(STREAM)):,}",
        f"answers: {len(answered):,}, {sum(not call.complete for call in answered):,} partial, "
        f"{sum(call.through_gateway for call in answered):,} through the gateway",
        f"audits: {len(history.of('audit')):,}",
    ]
    return "\n".join(lines)
