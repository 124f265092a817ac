"""The judge passes a good record, and each check catches a record doctored against it."""

import contextlib
import io
import tempfile
import unittest
from dataclasses import replace
from pathlib import Path
from typing import Any
from unittest import mock

from ..judge import CHECKS, judge
from ..record import REBOOT_AHEAD, Call, Fault, History, Json, Recorder, rfc3339
from .sample import AT_ORIGIN, GAP, GIVEN, LEARNED, LIED, LOST, NODES, sample


class JudgeTest(unittest.TestCase):
    def setUp(self) -> None:
        self.history, self.calls = sample()

    def broken(self) -> set[str]:
        return {check.__name__ for check in CHECKS if any(check(self.history))}

    def caught_by(self, check: str) -> None:
        self.assertIn(check, self.broken())
        self.assertFalse(self.passes())

    def passes(self) -> bool:
        with contextlib.redirect_stdout(io.StringIO()):
            return judge(self.history, 1)

    def edit(self, name: str, index: int, **fields: Any) -> None:
        vertices = self.calls[name].vertices
        vertices[index] = vertices[index]._replace(**fields)

    def test_a_good_record_passes_and_meets_every_check(self) -> None:
        self.assertEqual(self.broken(), set())
        idle = [check.__name__ for check in CHECKS if not [*check(self.history)]]
        rare = ["only_the_silent_are_cut_off", "an_accepted_loss_is_listed"]
        self.assertEqual(idle, [*rare, "a_pause_of_the_fleet_adds_no_copies"])
        self.assertTrue(self.passes())

    def test_an_empty_record_does_not_pass(self) -> None:
        self.history.calls = []
        self.history.setup.liars = {}
        self.assertFalse(self.passes())

    def test_a_record_survives_its_files(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            recorder = Recorder(Path(folder), "one")
            recorder.setup(self.history.setup)
            recorder.fault(self.history.faults[0])
            for call in self.history.calls:
                recorder.call(call)
            self.assertEqual(History.read(Path(folder)), self.history)

    def test_a_lost_write(self) -> None:
        self.calls["ledger"].reply |= {"changes": [], "change_count": 0}
        self.caught_by("confirmed_writes_stay")

    def test_an_unconfirmed_write_may_be_there_or_not(self) -> None:
        self.calls["put"].code, self.calls["put"].reply = 1, {}
        self.assertEqual(self.broken(), {"writes_go_on"})
        self.calls["ledger"].reply |= {"changes": [], "change_count": 0}
        self.calls["get"].reply["tuples"] = []
        self.assertEqual(self.broken(), {"writes_go_on"})

    def test_without_a_quorum_a_write_need_not_be_confirmed_but_must_be_logged(self) -> None:
        self.calls["put"].code, self.calls["put"].reply = 1, {}
        self.history.faults.append(Fault("lost-quorum", 9, 13, ["r-1", "r-5", "r-6"]))
        self.assertEqual(self.broken(), set())
        self.calls["stream"].code = 1
        self.caught_by("logging_needs_no_other_node")

    def test_a_logged_write_that_is_lost_or_out_of_order(self) -> None:
        changes = self.calls["streamed"].reply["changes"]
        changes.reverse()
        self.caught_by("logged_writes_stay")
        self.calls["streamed"].reply |= {"changes": changes[:1], "change_count": 1}
        self.caught_by("logged_writes_stay")

    def test_a_flood_that_is_reordered_or_cut_short(self) -> None:
        (_, early), (_, late) = self.calls["flood"].reply["logged"]
        for name, wrong in (
            ("flood", {"logged": [[0, early]]}),
            ("flood", {"logged": [[1, early], [0, late]]}),
            ("flood", {"logged": [[0, late], [1, early]]}),
            ("flood", {"watched": 5}),
            ("counted", {"change_count": 1}),
        ):
            with mock.patch.dict(self.calls[name].reply, wrong):
                self.caught_by("overload_drops_nothing")

    def test_only_a_node_that_stood_still_has_a_wait_past_the_trail(self) -> None:
        wait = self.calls["late"].reply["waits"][0]
        wait |= {"ms": 5000, "self_reported": True}
        self.caught_by("waits_fit_the_trail")
        faults = self.history.faults
        for start, node in ((10, "r-2"), (13, "r-1")):
            self.history.faults = [*faults, Fault("pause", start, 15, [node])]
            self.caught_by("waits_fit_the_trail")
        self.history.faults = [*faults, Fault("pause", 10, 15, ["r-1"])]
        self.assertEqual(self.broken(), set())
        others = {"self_reported": False, "node": "r-0", "kind": "unsent", "from": rfc3339(9)}
        for name, value in (others | {"ms": 30_000}).items():
            with mock.patch.dict(wait, {name: value}):
                self.caught_by("waits_fit_the_trail")

    def test_a_liar_that_spoils_a_trail_in_which_it_has_no_part(self) -> None:
        self.calls["input"].code, self.calls["input"].reply["faults"] = 4, [dict(LIED)]
        self.edit("input", 0, status="unverified", reason="r-7 lied")
        self.caught_by("liars_spoil_no_correct_trail")

    def test_a_hurt_disk_excuses_only_a_write_that_was_neither_sealed_nor_confirmed(self) -> None:
        self.calls["streamed"].reply |= {"changes": [], "change_count": 0}
        for kind, start, is_caught in (("kill", 13, 1), ("old-copy", 50, 1), ("old-copy", 13, 0)):
            self.history.faults = [Fault(kind, start, start + 1, ["r-0"])]
            self.assertEqual("logged_writes_stay" in self.broken(), is_caught)
        self.calls["stream"].reply["confirmed"] = ["evict(stream, a)"]
        self.caught_by("logged_writes_stay")

    def test_a_watcher_that_sees_another_order(self) -> None:
        self.calls["stream"].reply["watched"].reverse()
        self.caught_by("a_watcher_sees_the_log")

    def test_a_lie_that_takes_long_to_prove(self) -> None:
        self.calls["status"].reply["faults"] = []
        self.caught_by("lies_are_proven_as_they_arrive")

    def test_an_effect_on_another_prefix(self) -> None:
        self.edit("effects", 0, tuple="advert(to r-1, 11.0.0.0/8, 0, [r-0])")
        self.caught_by("effects_are_of_the_write")

    def test_a_wait_that_outlasts_its_trail(self) -> None:
        self.calls["late"].reply["waits"][0]["ms"] = 2000
        self.caught_by("waits_fit_the_trail")

    def test_a_panic(self) -> None:
        self.calls["process"].error = "printed: panicked at"
        self.caught_by("no_process_dies_or_panics")

    def test_a_guard_that_lets_pass_or_refuses_all(self) -> None:
        self.calls["attempt"].code = 1
        self.caught_by("guards_hold")
        self.calls["attempt"].args["allowed"] = False
        self.assertEqual(self.broken(), set())
        self.calls["attempt"].code = 0
        self.caught_by("guards_hold")

    def test_a_seventh_copy(self) -> None:
        self.calls["copies"].reply["keepers"]["r-0"] = NODES[:7]
        self.assertEqual(self.broken(), {"copies_stay_within_six"})
        self.assertFalse(self.passes())
        self.history.faults.append(Fault("catching-up", 201, 209, NODES))
        self.caught_by("a_pause_of_the_fleet_adds_no_copies")

    def test_a_quarantine_excuses_a_seventh_copy_but_no_eighth(self) -> None:
        self.history.faults.append(Fault("quarantine", 300, 301, ["r-0"]))
        self.calls["copies"].start = 302
        self.calls["copies"].reply["keepers"]["r-0"] = NODES[:7]
        self.assertTrue(self.passes())
        self.calls["copies"].reply["keepers"]["r-0"] = NODES
        self.caught_by("copies_stay_within_six")

    def test_a_seventh_copy_is_known_only_soon_after_three_of_its_keepers_were_silent(self) -> None:
        self.calls["copies"].reply["keepers"]["r-0"] = NODES[:7]
        for kind, targets, counted, is_known in (
            ("pause", NODES[1:4], 302, True),
            ("pause", NODES[1:4], 299, False),
            ("pause", NODES[1:4], 702, False),
            ("pause", NODES[1:3], 302, False),
            ("pause", NODES[5:], 302, False),
            ("pause", NODES, 302, False),
            ("quarantine", ["r-1"], 302, False),
        ):
            self.history.faults[1:] = [Fault("overload", 290, 291), Fault(kind, 300, 301, targets)]
            self.calls["copies"].start = counted
            self.assertEqual(self.passes(), is_known, (kind, targets, counted))
            self.assertEqual("copies_stay_within_six" in self.broken(), not is_known)

    def test_a_reset_needs_a_long_absence_of_one_of_its_ends(self) -> None:
        for fault in (
            Fault("pause", 100, 104, ["r-3"]),
            Fault("restart", 100, 108, ["r-3"]),
            Fault("pause", 60, 104, NODES),
            Fault("kill", 100, 140, ["r-4"]),
        ):
            self.history.faults = [fault]
            self.caught_by("short_absences_reset_no_link")

    def test_a_lost_log_excuses_a_reset_only_of_a_link_that_went_with_it(self) -> None:
        check = "short_absences_reset_no_link"
        for node, start in (("r-1", 41), ("r-3", 150)):
            self.history.faults = [Fault("total-loss", start, start + 2, [node])]
            self.caught_by(check)
        self.history.faults = [Fault("total-loss", 41, 43, ["r-3"])]
        self.assertNotIn(check, self.broken())
        census = next(call for call in self.history.of("find") if call.args["tuple"] == "link(_)")
        census.reply |= {"nodes": ["r-3"], "tuples": ["link(r-1, 1)"]}
        self.caught_by(check)

    def test_a_lost_write_behind_a_gap(self) -> None:
        gap = {**GAP, "node": "r-0", "under": None}
        self.calls["last"].reply |= {"changes": [], "change_count": 0, "complete": False}
        self.calls["last"].reply["missing"] = [gap]
        self.caught_by("every_write_is_read_back")

    def test_a_cause_that_is_not_the_write(self) -> None:
        self.edit("input", 0, time=rfc3339(9))
        self.caught_by("causes_are_the_writes")

    def test_a_false_reason_for_an_absence(self) -> None:
        self.calls["why-not"].reply["outcome"] = "withdrawn"
        self.caught_by("causes_are_the_writes")

    def test_what_went_with_a_whole_log_no_longer_stands(self) -> None:
        asked = self.calls["why-not"]
        asked.args |= {"gone": True, "from": rfc3339(180), "to": rfc3339(180)}
        asked.reply["outcome"] = "never_held"
        self.caught_by("causes_are_the_writes")
        self.history.faults.append(Fault("total-loss", 150, 170, ["r-0"]))
        self.assertNotIn("causes_are_the_writes", self.broken())
        asked.reply["outcome"] = "never_retracted"
        self.caught_by("causes_are_the_writes")

    def test_only_a_node_that_had_just_stalled_leaves_its_routes_for_longer(self) -> None:
        for stalled, killed, is_caught in ((40, 54, 0), (20, 54, 1), (40, 47, 1)):
            pause = Fault("pause", stalled, stalled + 2, ["r-0"])
            self.history.faults = [pause, Fault("kill", killed, 90, ["r-0"])]
            self.assertEqual("routing_converges" in self.broken(), is_caught)

    def test_a_search_that_stopped_short_excuses_only_an_earlier_removal(self) -> None:
        args = {"node": "r-0", "tuples": GIVEN}
        drop = Call("drop", args, "mr-0", 15, 15, 0, {"time": rfc3339(15)})
        asked = self.calls["why-not"]
        self.history.calls = [self.calls["put"], drop, asked]
        asked.args |= {"from": rfc3339(20), "to": rfc3339(20)}
        asked.reply |= {"outcome": "not_originated", "searched_from": rfc3339(16)}
        self.assertNotIn("causes_are_the_writes", self.broken())
        asked.reply["searched_from"] = rfc3339(15)
        self.assertNotIn("causes_are_the_writes", self.broken())
        asked.reply["searched_from"] = rfc3339(14.999)
        self.caught_by("causes_are_the_writes")

    def test_a_lost_tuple(self) -> None:
        self.calls["get"].reply["tuples"] = []
        self.caught_by("state_follows_writes")

    def test_a_dropped_tuple_that_came_back(self) -> None:
        args = {"node": "r-0", "tuples": GIVEN}
        self.history.calls.append(Call("drop", args, "mr-0", 15, 15, 0, {"time": rfc3339(15)}))
        self.caught_by("state_follows_writes")

    def test_an_input_that_nobody_gave(self) -> None:
        self.calls["put"].args["node"] = "r-4"
        self.caught_by("inputs_were_given")

    def test_a_write_dated_by_a_wrong_clock(self) -> None:
        self.calls["put"].start = self.calls["put"].end = 5
        self.caught_by("recorded_time_is_true")

    def test_a_route_that_does_not_add_up(self) -> None:
        self.edit("why", 2, tuple="link(r-0, 4)")
        self.caught_by("verified_steps_follow")

    def test_the_asked_route_may_not_fold_its_causes(self) -> None:
        trigger, link = (vertex.id for vertex in self.calls["why"].vertices[1:3])
        self.edit("why", 0, kind="replace", trigger=trigger, causes=[trigger], folded_causes=[link])
        self.caught_by("verified_steps_follow")

    def test_a_passing_route_adds_up_whether_or_not_its_folded_causes_are_shown(self) -> None:
        route, trigger, link, *_ = vertices = self.calls["why"].vertices
        vertices.append(route._replace(id="r-1@9", kind="replace", causes=[trigger.id]))
        for folded in (link.id, "r-1@8"):
            self.edit("why", -1, tuple=LEARNED, folded_causes=[folded])
            self.assertNotIn("verified_steps_follow", self.broken())
            self.edit("why", -1, tuple=LEARNED.replace(" 5,", " 4,"))
            self.caught_by("verified_steps_follow")

    def test_a_receive_that_differs_from_its_send(self) -> None:
        self.edit("why", 3, tuple=self.calls["why"].vertices[3].tuple.replace(" 0,", " 1,"))
        self.caught_by("verified_steps_follow")

    def test_a_cause_verified_behind_an_unverified_step(self) -> None:
        self.edit("why", 3, status="unverified", reason="unsealed")
        self.caught_by("verified_is_connected")

    def test_a_bystander_behind_a_step_of_its_node(self) -> None:
        vertices = self.calls["why"].vertices
        vertices.append(vertices[2]._replace(id="r-1@9", behind="r-1@2"))
        for related in ("link(r-3, 1)", *GIVEN):
            self.edit("why", -1, tuple=related)
            self.assertNotIn("verified_is_connected", self.broken())
        for other in ("originate(10.0.0.2/32)", "deny(r-2, 10.0.0.2/32)", "job(client-0-1)"):
            self.edit("why", -1, tuple=other)
            self.caught_by("verified_is_connected")

    def test_a_bystander_at_another_node(self) -> None:
        answer = self.calls["bursts"]
        last = next(v for v in answer.vertices if v.id == answer.reply["bursts"][0]["last"])
        found = last._replace(
            id="r-7@9", node="r-7", kind="input", tuple="link(r-3, 1)", causes=[], behind=last.id
        )
        answer.vertices.append(found)
        self.assertNotIn("verified_is_connected", self.broken())
        for wrong in (
            found._replace(tuple="originate(10.0.0.2/32)"),
            found._replace(kind="appear"),
            found._replace(time=rfc3339(60)),
            found._replace(behind=last.trigger),
        ):
            answer.vertices[-1] = wrong
            self.caught_by("verified_is_connected")

    def test_a_far_cause_that_is_verified_beside_an_unverified_trail(self) -> None:
        answer = self.calls["bursts"]
        last = next(v for v in answer.vertices if v.id == answer.reply["bursts"][0]["last"])
        found = last._replace(
            id="r-7@9", node="r-7", kind="input", tuple="link(r-3, 1)", causes=[], behind=last.id
        )
        doubted = [v._replace(status="unverified") for v in answer.vertices if v != last]
        answer.vertices[:] = [last, *doubted]
        answer.reply["root_causes"] = []
        self.assertNotIn("verified_is_connected", self.broken())
        answer.vertices.append(found)
        self.assertIn("verified_is_connected", self.broken())

    def test_a_far_cause_lies_behind_a_first_change_only_in_a_flap(self) -> None:
        answer = self.calls["bursts"]
        burst, first = answer.reply["bursts"][0], answer.vertices[0]._replace(id="r-1@9")
        found = first._replace(
            id="r-7@9", node="r-7", kind="input", tuple="link(r-3, 1)", causes=[], behind=first.id
        )
        answer.vertices.extend([first, found])
        burst["first"] = first.id
        self.caught_by("verified_is_connected")
        burst["before"] = burst["after"]
        self.assertNotIn("verified_is_connected", self.broken())
        self.edit("bursts", -1, time=rfc3339(15.1))
        self.caught_by("verified_is_connected")

    def test_a_late_cause_counts_only_for_the_difference_of_a_window_that_has_it(self) -> None:
        answer = self.calls["bursts"]
        late = answer.vertices[2]._replace(id="r-2@9", node="r-2", behind="r-1@2", time=rfc3339(20))
        answer.vertices.append(late)
        self.assertNotIn("verified_is_connected", self.broken())
        for window in ({"to": rfc3339(19)}, {"from": rfc3339(11)}, {"from": rfc3339(20)}):
            with mock.patch.dict(answer.args, window):
                self.caught_by("verified_is_connected")
        with mock.patch.dict(answer.reply["bursts"][0], before=LEARNED):
            self.caught_by("verified_is_connected")
        self.edit("bursts", -1, tuple="originate(10.0.0.2/32)")
        self.caught_by("verified_is_connected")

    def test_a_net_change_must_be_of_the_asked_key_and_window(self) -> None:
        answer = self.calls["bursts"]
        first = answer.vertices[0]._replace(id="r-1@7", time=rfc3339(2), trigger=None, causes=[])
        answer.vertices.append(first)
        self.caught_by("verified_is_connected")
        net = answer.reply["bursts"][0] | {"first": first.id, "from": first.time}
        answer.reply["net_change"] = net
        self.assertNotIn("verified_is_connected", self.broken())
        for fields, wrong in (
            (answer.args, {"from": rfc3339(3)}),
            (answer.args, {"to": rfc3339(9)}),
            (net, {"from": rfc3339(3)}),
            (net, {"before": LEARNED}),
            (net, {"last": first.id, "to": first.time}),
            (net, {"last": "r-1@8"}),
        ):
            with mock.patch.dict(fields, wrong):
                self.caught_by("verified_is_connected")
        for other in (
            first._replace(node="r-2"),
            first._replace(kind="input"),
            first._replace(tuple=GIVEN[0]),
            first._replace(tuple=LEARNED.replace("10.0.0.1", "10.0.0.2")),
        ):
            answer.vertices[-1] = other
            self.caught_by("verified_is_connected")

    def test_the_checks_that_fail_are_printed_last(self) -> None:
        self.calls["put"].start = self.calls["put"].end = 5
        with contextlib.redirect_stdout(io.StringIO()) as printed:
            judge(self.history, 1)
        self.assertRegex(printed.getvalue().splitlines()[-2], "^FAIL +recorded_time_is_true")

    def test_a_false_accusation(self) -> None:
        self.calls["healed"].reply["faults"].append({**LIED, "node": "r-3"})
        self.caught_by("no_correct_node_is_called_a_liar")

    def test_data_lost_in_a_mere_crash(self) -> None:
        self.history.faults[0].kind = "power-loss"
        self.caught_by("only_hurt_disks_lose_data")

    def test_data_lost_before_the_disk_was(self) -> None:
        self.calls["status"].reply["faults"].append(LOST)
        self.caught_by("only_hurt_disks_lose_data")

    def test_a_faulty_vertex_without_a_name(self) -> None:
        self.calls["lie"].reply["faults"] = []
        self.caught_by("distrust_has_a_name")

    def test_a_faulty_vertex_at_a_node_that_only_lost_data(self) -> None:
        self.calls["lie"].reply["faults"][0]["kind"] = "lost_data"
        self.caught_by("distrust_has_a_name")

    def test_a_replaced_key_explains_distrust_only_of_a_rebuilt_node(self) -> None:
        self.edit("why", 2, status="unverified", reason="only a key that r-5 has replaced vouches")
        self.history.faults.append(Fault("rotate", 1, 2, ["r-5"]))
        self.assertIn("distrust_has_a_name", self.broken())
        self.history.faults[-1].kind = "quarantine"
        self.assertNotIn("distrust_has_a_name", self.broken())

    def test_a_false_cost_that_names_nobody(self) -> None:
        self.history.setup.costs["r-1"]["r-0"] = 6
        self.caught_by("a_false_route_names_a_liar")

    def test_a_lie_that_another_answer_verifies(self) -> None:
        self.calls["partial"].vertices.append(
            self.calls["lie"].vertices[0]._replace(status="verified")
        )
        self.caught_by("no_lie_is_verified")

    def test_a_route_that_does_not_add_up_in_a_partial_answer(self) -> None:
        self.edit("partial", 2, tuple="link(r-0, 4)")
        self.caught_by("verified_steps_follow")

    def test_a_vertex_that_comes_and_goes_outside_the_digest(self) -> None:
        again = self.calls["again"]
        again.reply["digested"] = len(again.vertices)
        again.vertices.append(again.vertices[-1]._replace(id="r-0@9"))
        self.caught_by("leads_hold_still")

    def test_an_exit_code_that_changes(self) -> None:
        self.calls["again"].code = 3
        self.caught_by("exit_codes_hold_still")

    def test_a_node_that_is_no_longer_named(self) -> None:
        self.calls["why"].code, self.calls["why"].reply["faults"] = 4, [LIED]
        self.caught_by("statuses_hold_still")
        self.history.faults.append(Fault("rotate", 55, 56, ["r-7"]))
        self.assertEqual(self.broken(), set())

    def test_an_edited_file_that_checks(self) -> None:
        self.calls["why"].checked[0]["edited"] = True
        self.caught_by("saved_files_check")

    def test_a_file_is_unconfirmed_only_under_keys_that_were_replaced(self) -> None:
        self.calls["why"].checked[0] |= {"code": 3, "former": True}
        self.caught_by("saved_files_check")
        self.history.faults.append(Fault("rotate", 45, 46, ["r-6"]))
        self.assertEqual(self.broken(), set())
        self.calls["why"].checked[0]["former"] = False
        self.caught_by("saved_files_check")

    def test_a_fault_excuses_no_gap_at_another_node(self) -> None:
        self.calls["partial"].reply["missing"][0]["node"] = "r-5"
        self.caught_by("gaps_fill_after_healing")

    def test_a_fault_excuses_no_gap_once_its_node_was_seen_sealed(self) -> None:
        self.history.faults[0].end = 195
        self.calls["partial"].start = self.calls["partial"].end = 202
        self.assertNotIn("gaps_fill_after_healing", self.broken())
        self.calls["partial"].start = self.calls["partial"].end = 204
        self.caught_by("gaps_fill_after_healing")

    def test_a_node_that_starts_may_wait_for_its_witnesses_alone(self) -> None:
        self.calls["healed"].reply["nodes"][3]["sealed_until"] = rfc3339(100)
        self.history.faults.append(Fault("pause", 135, 190, ["r-2"]))
        self.assertNotIn("nodes_come_back", self.broken())
        self.history.faults[-1].targets = ["r-5"]
        self.caught_by("nodes_come_back")

    def test_a_gap_at_a_retired_node_says_that_it_is_permanent(self) -> None:
        self.history.faults = [Fault("gone", 25, targets=["r-3"]), Fault("retire", 45, 46, ["r-3"])]
        self.caught_by("gaps_fill_after_healing")
        self.calls["partial"].reply["missing"][0]["retry"] = False
        self.assertNotIn("gaps_fill_after_healing", self.broken())

    def test_a_gap_outlasts_a_quarantine_only_for_a_window_that_ends_in_it(self) -> None:
        self.history.faults = [Fault("quarantine", 25, 40, ["r-3"])]
        partial = self.calls["partial"]
        partial.reply["missing"][0] |= {"retry": False, "reason": "the roster excludes it"}
        for end, stays in ((24, False), (30, True), (41, False)):
            partial.args = {**partial.args, "to": rfc3339(end)}
            self.assertEqual("gaps_fill_after_healing" not in self.broken(), stays)

    def test_an_accepted_loss_that_status_does_not_list(self) -> None:
        self.history.faults.append(Fault("total-loss", 150, 170, ["r-0"]))
        self.caught_by("an_accepted_loss_is_listed")

    def test_a_liar_that_is_never_named(self) -> None:
        for status in self.history.of("status"):
            status.reply["faults"] = []
        self.caught_by("liars_are_named")

    def test_a_file_that_does_not_check(self) -> None:
        self.calls["why"].checked[0]["code"] = 1
        self.caught_by("saved_files_check")

    def test_another_digest(self) -> None:
        self.calls["again"].reply["digest"] = "d2"
        self.caught_by("complete_answers_agree")

    def test_another_graph_under_one_digest(self) -> None:
        self.edit("again", 0, trigger="r-1@0")
        self.caught_by("complete_answers_agree")

    def test_a_status_that_falls_for_no_fault(self) -> None:
        self.edit("again", 2, status="unverified", reason="unsealed")
        self.caught_by("statuses_hold_still")

    def test_a_status_that_falls_for_a_fault_that_was_known(self) -> None:
        self.edit("again", 2, status="unverified", reason="unsealed")
        self.calls["again"].reply["faults"] = [LIED]
        self.assertNotIn("statuses_hold_still", self.broken())
        self.calls["why"].reply["faults"] = [LIED]
        self.caught_by("statuses_hold_still")
        self.edit("again", 3, status="faulty", reason="it was sent otherwise")
        self.assertNotIn("statuses_hold_still", self.broken())

    def test_a_record_that_changes(self) -> None:
        self.edit("partial", 2, time=rfc3339(11))
        self.caught_by("records_hold_still")

    def test_two_seals_at_one_height(self) -> None:
        self.calls["again"].reply["seal"]["height"] = 50
        self.caught_by("seals_never_fork")

    def test_a_horizon_that_goes_back(self) -> None:
        self.calls["again"].reply["seal"]["horizon"] = rfc3339(45)
        self.caught_by("seals_never_fork")

    def test_a_late_horizon_is_excused_only_until_10_s_after_a_quorum_returns(self) -> None:
        self.calls["healed"].reply |= {"horizon": rfc3339(189), "horizon_state": "stale"}
        self.calls["healed"].code = 5
        sides = [["mr-0", "mr-1", "mr-2", "mr-7"], ["mr-3", "mr-4", "mr-5", "mr-6"]]
        self.history.faults.append(Fault("partition", 180, 191, sides=sides))
        self.assertEqual(self.broken(), set())
        self.history.faults[-1].end = 189
        self.caught_by("horizon_keeps_up")

    def test_outages_that_follow_one_another_leave_a_quorum(self) -> None:
        self.calls["healed"].reply |= {"horizon": rfc3339(189), "horizon_state": "stale"}
        self.calls["healed"].code = 5
        self.history.faults += [
            Fault("kill", 191, 194, NODES[:2]),
            Fault("kill", 193, 197, ["r-2"]),
        ]
        self.assertNotIn("horizon_keeps_up", self.broken())
        self.history.faults[-1].start = 195
        self.caught_by("horizon_keeps_up")

    def test_a_committee_needs_its_quorum_only_until_it_has_handed_over(self) -> None:
        for name in ("outage", "healed"):
            self.calls[name].reply["roster_version"] = 1
            for row in self.calls[name].reply["nodes"]:
                row["notary"] = row["name"] != "r-0"
        self.history.setup.liars = {}
        self.history.faults.append(Fault("kill", 100, 300, NODES[:3]))
        self.calls["healed"].reply |= {"horizon": rfc3339(189), "horizon_state": "stale"}
        self.calls["healed"].code = 5
        self.assertNotIn("horizon_keeps_up", self.broken())
        handed_over = replace(self.calls["outage"], start=150, end=150)
        handed_over.reply = {**handed_over.reply, "horizon": rfc3339(148), "seal_height": 150}
        self.history.calls.append(handed_over)
        self.caught_by("horizon_keeps_up")

    def test_an_answer_beyond_the_horizon(self) -> None:
        self.calls["get"].reply["seal"] = {"height": 21, "horizon": rfc3339(19)}
        self.caught_by("only_the_sealed_is_answered")

    def test_a_window_expires_with_its_retention(self) -> None:
        self.history.setup.retention_s = 30
        self.caught_by("only_the_expired_is_too_old")
        self.history.calls = [self.calls["again"]]
        self.calls["again"].code, self.calls["again"].reply = 6, {}
        self.assertNotIn("only_the_expired_is_too_old", self.broken())
        self.history.setup.retention_s = 50
        self.caught_by("only_the_expired_is_too_old")

    def test_a_refusal_of_the_sealed_past(self) -> None:
        self.calls["again"].code, self.calls["again"].reply = 5, {}
        self.history.faults.append(Fault("lost-quorum", 55, 65, NODES[:3]))
        self.caught_by("the_sealed_past_is_not_refused")

    def test_a_partial_answer_without_gaps(self) -> None:
        self.calls["partial"].reply["missing"] = []
        self.caught_by("gaps_are_listed")

    def test_a_subtree_dropped_in_silence(self) -> None:
        self.calls["partial"].reply |= {"missing": [], "complete": True}
        self.caught_by("gaps_are_listed")

    def test_a_verified_vertex_that_the_complete_answer_lacks(self) -> None:
        self.edit("partial", 2, id="r-1@9")
        self.caught_by("asking_again_only_fills_in")

    def test_a_gap_that_stays(self) -> None:
        self.calls["partial"].start = self.calls["partial"].end = 161
        self.caught_by("gaps_fill_after_healing")

    def test_a_gap_for_good_needs_a_named_culprit_that_had_lost_its_tail_by_then(self) -> None:
        partial = self.calls["partial"]
        partial.start = partial.end = 161
        partial.args = {**partial.args, "to": rfc3339(99)}
        gap = {**GAP, "node": "r-1", "retry": False, "reason": "r-3 may have lost its disk"}
        partial.reply |= {"missing": [gap], "faults": [LOST]}
        self.assertEqual(self.broken(), set())
        for fields, name, wrong in (
            (gap, "reason", "r-4 may have lost its disk"),
            (partial.reply, "faults", []),
            (partial.args, "to", rfc3339(19)),
        ):
            with mock.patch.dict(fields, {name: wrong}):
                self.caught_by("gaps_fill_after_healing")

    def test_a_gap_for_good_needs_a_culprit_even_during_a_fault(self) -> None:
        self.calls["partial"].reply["missing"][0]["retry"] = False
        self.caught_by("gaps_fill_after_healing")

    def test_an_audit_may_stop_at_a_limit_only_in_the_log_of_a_liar_that_it_names(self) -> None:
        gap = {"node": "r-7", "reason": "block 9: the read is over a limit"}
        reply = {"complete": False, "missing": [gap], "faults": [LIED]}
        args = {**self.calls["why"].args, "node": "r-7"}
        self.history.calls.append(Call("audit", args, "mr-0", 170, 170, 4, reply))
        self.assertEqual(self.broken(), set())
        for fields, name, wrong in ((gap, "reason", "silent"), (reply, "faults", [])):
            with mock.patch.dict(fields, {name: wrong}):
                self.caught_by("gaps_fill_after_healing")

    def test_a_gap_may_stay_at_a_liar_only_if_it_hides_its_log(self) -> None:
        self.calls["partial"].start = self.calls["partial"].end = 161
        self.calls["partial"].reply["missing"] = [{**GAP, "node": "r-7"}]
        self.caught_by("gaps_fill_after_healing")
        self.history.setup.liars["r-7"].append("withhold-log")
        self.assertEqual(self.broken(), set())

    def test_a_liar_that_floods_may_seal_late_if_status_bears_that_out(self) -> None:
        def sealed(until: float) -> str:
            return f"it has sealed its log only up to {rfc3339(until)}"

        gap = {**GAP, "node": "r-7", "reason": sealed(155)}
        self.calls["partial"].start = self.calls["partial"].end = 161
        self.calls["partial"].reply["missing"] = [gap]
        self.caught_by("gaps_fill_after_healing")
        self.history.setup.liars["r-7"].append("flood")
        self.assertEqual(self.broken(), set())
        reasons = [{"reason": reason} for reason in (sealed(100), sealed(300), "silent")]
        for change in (*reasons, {"node": "r-6"}, {"retry": False}):
            with mock.patch.dict(gap, change):
                self.caught_by("gaps_fill_after_healing")

    def test_a_node_that_is_gone_for_good_is_a_gap_only_from_then_on(self) -> None:
        self.calls["partial"].start = self.calls["partial"].end = 161
        self.history.faults[0] = Fault("gone", 25, targets=["r-3"])
        self.assertNotIn("gaps_fill_after_healing", self.broken())
        self.history.faults[0].start = 31
        self.caught_by("gaps_fill_after_healing")

    def test_a_node_that_goes_before_it_is_sealed_again_is_a_gap_from_its_outage_on(self) -> None:
        self.calls["partial"].start = self.calls["partial"].end = 161
        outage, gone = Fault("pause", 19, 30, ["r-3"]), Fault("gone", 31, targets=["r-3"])
        self.history.faults = [outage, gone]
        self.caught_by("gaps_fill_after_healing")
        for status in self.history.of("status"):
            status.reply["nodes"][3]["sealed_until"] = rfc3339(19)
        self.assertNotIn("gaps_fill_after_healing", self.broken())
        for faults in ([gone], [outage, Fault("gone", 51, targets=["r-3"])]):
            self.history.faults = faults
            self.caught_by("gaps_fill_after_healing")

    def test_a_lost_quorum_can_keep_a_node_unsealed_until_it_goes(self) -> None:
        self.test_a_node_that_goes_before_it_is_sealed_again_is_a_gap_from_its_outage_on()
        own = [Fault("pause", 28, 30, ["r-3"]), Fault("gone", 31, targets=["r-3"])]
        for stopped, end, is_caught in ((3, 29, 0), (2, 29, 1), (3, 25, 1)):
            self.history.faults = [Fault("kill", 19, end, NODES[:stopped]), *own]
            self.assertEqual("gaps_fill_after_healing" in self.broken(), is_caught)

    def test_a_partial_answer_that_exits_0(self) -> None:
        self.calls["partial"].code = 0
        self.caught_by("exit_codes_match")

    def test_a_bad_page_changes_the_exit_code_only_if_its_node_is_shown(self) -> None:
        served = {**LIED, "offence": "false-reply"}
        self.calls["why"].reply["faults"] = [served]
        self.assertNotIn("exit_codes_match", self.broken())
        served["node"] = "r-0"
        self.caught_by("exit_codes_match")

    def test_a_node_that_was_sealing_is_listed_as_cut_off(self) -> None:
        self.calls["why"].reply |= {"cut_off": ["r-3"], "silent_since": {"r-3": rfc3339(30)}}
        self.assertEqual(self.broken(), set())
        self.calls["why"].reply["silent_since"] = {"r-3": rfc3339(29)}
        self.caught_by("only_the_silent_are_cut_off")

    def test_a_crash(self) -> None:
        self.calls["partial"].code, self.calls["partial"].reply = 101, {}
        self.caught_by("exit_codes_match")

    def test_a_question_that_fails_despite_a_quorum(self) -> None:
        self.calls["partial"].code, self.calls["partial"].reply = 1, {}
        self.caught_by("service_goes_on")

    def test_a_sealed_log_that_goes_with_its_machine(self) -> None:
        self.calls["status"].reply["nodes"][3]["sealed_until"] = rfc3339(39)
        self.caught_by("the_past_stays_answerable")

    def test_a_sealed_log_that_is_in_reach_on_a_small_side(self) -> None:
        self.calls["status"].reply["nodes"][3]["sealed_until"] = rfc3339(39)
        far = ["mr-0", "mr-1", "mr-2", "mr-3"]
        self.calls["partial"].machine = self.calls["status"].machine = "mr-4"
        self.history.faults = [Fault("partition", 100, 120, sides=[["mr-4"], far])]
        self.assertNotIn("the_past_stays_answerable", self.broken())
        for near in ("mr-3", "mr-2"):
            self.history.faults[0].sides = [["mr-4", near], [m for m in far if m != near]]
            self.caught_by("the_past_stays_answerable")

    def test_a_liar_may_lack_writes_only_if_all_of_its_witnesses_were_restored(self) -> None:
        doubt, gap = self.doubt_a_span()
        self.history.setup.liars = {gap["node"]: ["false-send"]}
        witnesses = self.calls["status"].reply["nodes"][3]["witnesses"]
        self.history.faults = [Fault("old-copy", 100, 120, targets=witnesses, doubts=[doubt])]
        for wrong in ({"from": rfc3339(90), "until": rfc3339(120)}, {"until": rfc3339(130)}):
            with mock.patch.dict(doubt, wrong):
                self.caught_by("gaps_fill_after_healing")
        self.assertNotIn("gaps_fill_after_healing", self.broken())
        self.history.faults[0].targets = witnesses[1:]
        self.caught_by("gaps_fill_after_healing")

    def doubt_a_span(self) -> tuple[Json, Json]:
        """`recover` doubts the time of a restore, which an answer needs. Gives its gap too."""
        doubt = {"node": "r-3", "from": rfc3339(18), "until": rfc3339(21)}
        self.history.faults.append(Fault("old-copy", 19, 22, ["r-3"], doubts=[doubt]))
        gap = self.calls["partial"].reply["missing"][0]
        gap |= {"reason": "it has lost a part of its log of that time", "retry": False}
        self.assertNotIn("gaps_fill_after_healing", self.broken())
        return doubt, gap

    def test_a_gap_that_is_longer_than_its_doubt(self) -> None:
        doubt, gap = self.doubt_a_span()
        gap["reason"] = f"it lacked writes from {doubt['from']} to {doubt['until']}"
        self.assertNotIn("gaps_fill_after_healing", self.broken())
        doubt["from"] = rfc3339(19)
        self.caught_by("gaps_fill_after_healing")

    def test_a_doubt_of_a_node_that_was_not_restored(self) -> None:
        self.doubt_a_span()
        self.history.faults[-1].targets = ["r-2"]
        self.history.faults.append(Fault("kill", 19, 22, ["r-3"]))
        self.caught_by("gaps_fill_after_healing")

    def test_a_doubt_of_a_time_when_its_node_ran(self) -> None:
        self.doubt_a_span()[0]["until"] = rfc3339(18.5)
        self.caught_by("gaps_fill_after_healing")

    def test_a_doubt_of_a_time_when_a_node_ran_that_was_restored_with_its_witnesses(self) -> None:
        doubt, _ = self.doubt_a_span()
        keepers = ["r-3", *self.calls["status"].reply["nodes"][3]["witnesses"]]
        self.history.faults = [Fault("old-copy", 100, 120, targets=keepers, doubts=[doubt])]
        self.caught_by("gaps_fill_after_healing")

    def test_a_doubt_that_the_answer_does_not_need(self) -> None:
        self.doubt_a_span()[0].update({"from": rfc3339(99), "until": rfc3339(101)})
        self.caught_by("gaps_fill_after_healing")

    def test_a_doubt_that_outlasts_its_nodes_return(self) -> None:
        self.doubt_a_span()[0]["until"] = rfc3339(60)
        self.caught_by("gaps_fill_after_healing")

    def test_a_doubt_of_what_was_sealed_before_the_restore(self) -> None:
        doubt, _ = self.doubt_a_span()
        self.history.faults[-1].start, self.history.faults[-1].end = 45, 47
        doubt |= {"from": rfc3339(30), "until": rfc3339(46)}
        self.assertNotIn("gaps_fill_after_healing", self.broken())
        doubt["from"] = rfc3339(20)
        self.caught_by("gaps_fill_after_healing")

    def test_a_file_is_in_doubt_only_for_a_doubt_of_its_node_and_time(self) -> None:
        gap = {**GAP, "reason": "it has lost a part of its log of that time", "retry": False}
        doubted: Json = {"gaps": [gap], "to": rfc3339(20)}
        self.calls["partial"].checked = [{"code": 3, "doubted": doubted}]
        self.caught_by("saved_files_check")
        self.doubt_a_span()
        self.assertNotIn("saved_files_check", self.broken())
        for wrong in ({"gaps": [GAP]}, {"gaps": [gap | {"node": "r-2"}]}, {"to": rfc3339(5)}):
            with mock.patch.dict(doubted, wrong):
                self.caught_by("saved_files_check")

    def test_a_lone_witness_is_no_excuse_for_a_gap(self) -> None:
        self.calls["status"].reply["nodes"][3]["sealed_until"] = rfc3339(39)
        gap = self.calls["partial"].reply["missing"][0]
        gap["reason"] = "too few notaries said whether it has lost writes"
        self.history.setup.notaries = ["r-0", "r-1", "r-2", "r-3"]
        self.history.setup.liars = {}
        self.history.faults = [Fault("kill", 100, 120, targets=["r-0", "r-1", "r-3"])]
        self.caught_by("the_past_stays_answerable")

    def test_a_node_that_stays_overdue(self) -> None:
        self.calls["healed"].reply["nodes"][3]["sealed_until"] = rfc3339(100)
        self.caught_by("nodes_come_back")

    def test_a_dead_witness_that_is_not_replaced(self) -> None:
        self.calls["outage"].reply["nodes"][0]["witnesses"] = ["r-1", "r-2", "r-3"]
        self.history.faults[0].undone = 131
        self.caught_by("copies_return_to_three")
        self.history.faults[0].undone = 129
        self.assertEqual(self.broken(), set())

    def test_a_node_that_does_not_start(self) -> None:
        self.history.faults[0].surprise = "`inquest lab start r-3` exited with 1"
        self.caught_by("operations_work")

    def test_a_route_that_is_not_learned(self) -> None:
        self.calls["routes"].reply |= {"nodes": ["r-0"], "tuples": [AT_ORIGIN]}
        self.caught_by("routing_converges")

    def test_a_route_across_a_partition(self) -> None:
        self.assertIn(LEARNED, self.calls["routes"].reply["tuples"])
        self.history.faults.append(Fault("partition", 50, 75, sides=[["mr-0"], ["mr-1"]]))
        self.caught_by("routing_converges")

    def test_the_present_lacks_a_confirmed_write(self) -> None:
        self.calls["read-back"].reply["tuples"] = []
        self.caught_by("the_present_has_every_write")

    def test_the_present_lacks_what_went_with_a_whole_log(self) -> None:
        self.history.faults.append(Fault("total-loss", 150, 170, ["r-0"]))
        self.history.calls.append(replace(self.calls["put"], verb="drop", start=180, end=180))
        self.calls["read-back"].start = self.calls["read-back"].end = 181
        self.caught_by("the_present_has_every_write")
        self.calls["read-back"].reply["tuples"] = []
        self.assertNotIn("the_present_has_every_write", self.broken())

    def test_an_outcome_that_changes_under_one_digest(self) -> None:
        self.calls["again"].reply["outcome"] = "withdrawn"
        self.caught_by("complete_answers_agree")

    def test_root_causes_that_change(self) -> None:
        self.calls["again"].reply["root_causes"] = ["r-1@0"]
        self.caught_by("causes_hold_still")

    def test_a_saved_file_with_another_digest(self) -> None:
        self.calls["why"].checked[0]["digest"] = "d2"
        self.caught_by("saved_files_check")

    def test_a_burst_that_leaves_out_a_change(self) -> None:
        listed = self.calls["changes"].reply
        later = {"id": "r-1@5", "time": rfc3339(14), "change": "flip", "before": LEARNED}
        listed |= {"changes": [*listed["changes"], {**later, "tuple": LEARNED}], "change_count": 2}
        self.assertEqual(self.broken(), set())
        listed["changes"][1]["change"] = "disappear"
        self.caught_by("bursts_match_history")

    def test_a_route_with_no_cause_or_another_prefix_as_its_cause(self) -> None:
        self.edit("bursts", 5, tuple="originate(11.0.0.0/8)")
        self.caught_by("route_causes_are_relevant")
        self.calls["bursts"].reply["root_causes"] = []
        self.caught_by("route_causes_are_relevant")

    def test_a_lead_that_passes_for_a_cause(self) -> None:
        self.calls["lie"].reply["root_causes"] = ["r-0@0"]
        self.caught_by("leads_are_kept_apart")

    def test_a_lead_that_frames_a_correct_node(self) -> None:
        self.edit("lie", 1, id="r-2@0", node="r-2")
        self.calls["lie"].reply["leads"] = ["r-2@0"]
        self.caught_by("inputs_were_given")

    def test_a_correct_node_among_the_known_liars(self) -> None:
        self.calls["known"].reply["known_liars"].append({**LIED, "node": "r-1"})
        self.caught_by("no_correct_node_is_called_a_liar")

    def test_an_answer_that_keeps_quiet_about_a_proven_liar(self) -> None:
        self.calls["known"].reply["known_liars"] = []
        self.caught_by("proven_liars_are_flagged")

    def test_an_eviction_that_nobody_gave(self) -> None:
        self.calls["evict"].args["node"] = "r-6"
        self.caught_by("job_inputs_were_given")

    def test_a_job_that_is_done_without_a_task(self) -> None:
        self.calls["submit"].args["workers"]["u"] = "r-6"
        self.caught_by("a_done_job_is_explained_whole")

    def test_an_eviction_that_is_not_blamed(self) -> None:
        self.calls["stuck"].reply["root_causes"] = []
        self.caught_by("an_eviction_is_the_cause")

    def test_an_old_seal_that_passes_for_the_present(self) -> None:
        self.calls["healed"].reply["horizon"] = rfc3339(150)
        self.caught_by("a_stale_horizon_is_marked")

    def test_the_horizon_follows_a_clock_step_only_at_a_tenth(self) -> None:
        self.history.faults.append(Fault("clock", 180, 200, offset_s=60))
        self.calls["healed"].reply["horizon"] = rfc3339(202.5)
        self.calls["known"].reply["seal"]["horizon"] = rfc3339(202.5)
        self.assertEqual(self.broken(), set())
        step = self.history.faults[-1]
        backward, at_one_node = replace(step, offset_s=-60), Fault("clock", 180, 200, ["r-1"])
        for other in (replace(step, start=195), backward, at_one_node):
            self.history.faults[-1] = other
            self.caught_by("the_horizon_is_not_in_the_future")

    def test_time_that_leaps_ahead_is_a_known_failure_only_after_a_reboot(self) -> None:
        self.calls["evict"].reply["time"] = self.calls["healed"].reply["horizon"] = rfc3339(249)
        checks = {"recorded_time_is_true", "the_horizon_is_not_in_the_future"}
        for call in self.history.of("history", "get"):
            if call.start > 200:
                call.reply["seal"] = {"height": 200, "horizon": rfc3339(249)}
        self.history.faults += [Fault("clock", 1, 3, offset_s=60), Fault("kill", 1, 2, NODES)]
        self.assertEqual(self.broken(), checks)
        self.assertFalse(self.passes())
        self.history.faults.append(Fault(REBOOT_AHEAD, 300, 301, NODES))
        self.assertEqual(self.broken(), checks)
        self.assertTrue(self.passes())

    def test_routes_are_judged_after_a_leap_ahead(self) -> None:
        self.history.faults += [Fault(REBOOT_AHEAD, 1, 2, NODES)]
        self.calls["routes"].reply |= {"nodes": ["r-0"], "tuples": [AT_ORIGIN]}
        self.assertNotIn("routing_converges", self.broken())
        for name in ("links", "routes"):
            self.calls[name].args |= {"from": rfc3339(3663), "to": rfc3339(3663)}
        dated = {"time": rfc3339(3662)}
        self.history.calls.append(replace(self.calls["evict"], start=69, end=69.1, reply=dated))
        self.caught_by("routing_converges")

    def test_a_leap_ahead_excuses_no_lost_write_other_digest_or_accusation(self) -> None:
        self.history.faults += [Fault(REBOOT_AHEAD, 1, 2, NODES)]
        self.test_a_lost_write()
        self.test_a_lost_tuple()
        self.test_another_digest()
        self.test_a_false_accusation()

    def test_an_accepted_loss_excuses_no_gap_in_a_later_state(self) -> None:
        self.history.faults.append(Fault("total-loss", 150, 170, ["r-0"]))
        gap = {"node": "r-0", "under": None, "reason": "it lost its log", "retry": False}
        state = self.calls["get"]
        state.start = state.end = 200
        state.reply |= {"complete": False, "missing": [gap]}
        state.args["to"] = rfc3339(179)
        self.assertNotIn("gaps_fill_after_healing", self.broken())
        state.args["to"] = rfc3339(181)
        self.caught_by("gaps_fill_after_healing")

    def test_an_accepted_loss_is_a_gap_and_no_denial(self) -> None:
        self.history.faults.append(Fault("total-loss", 150, 170, ["r-0"]))
        self.calls["healed"].reply["faults"].append({**LOST, "node": "r-0"})
        last = self.calls["last"]
        last.reply |= {"changes": [], "change_count": 0}
        self.caught_by("confirmed_writes_stay")
        gap = {"node": "r-0", "under": None, "reason": "it lost its log", "retry": False}
        last.code, last.reply["complete"], last.reply["missing"] = 3, False, [gap]
        self.assertEqual(self.broken(), set())

    def test_no_start_under_a_wrong_clock_excuses_a_write_that_is_dated_early(self) -> None:
        self.calls["evict"].reply["time"] = rfc3339(4)
        self.history.faults += [Fault("clock", 5, 9, offset_s=-60), Fault("kill", 4, 8, NODES)]
        self.caught_by("recorded_time_is_true")

    def test_slow_disks_do_not_excuse_the_horizon(self) -> None:
        self.calls["healed"].reply["horizon"] = rfc3339(189)
        self.history.faults.append(Fault("slow-disk", 180, 210, NODES))
        self.caught_by("horizon_keeps_up")

    def test_a_hurt_disk_excuses_a_permanent_gap_only_in_the_tail_that_it_lost(self) -> None:
        partial = self.calls["partial"]
        partial.reply["missing"][0]["retry"], partial.reply["faults"] = False, [dict(LOST)]
        partial.args = {**partial.args, "from": rfc3339(170), "to": rfc3339(170)}
        self.assertNotIn("gaps_fill_after_healing", self.broken())
        for index in (0, 1):
            self.edit("partial", index, time=rfc3339(165))
        self.caught_by("gaps_fill_after_healing")

    def test_folded_causes_reach_back_to_a_lost_tail_only_if_their_prefix_does(self) -> None:
        self.test_a_hurt_disk_excuses_a_permanent_gap_only_in_the_tail_that_it_lost()
        self.edit("partial", 0, folded_causes=["r-1@0"])
        self.assertNotIn("gaps_fill_after_healing", self.broken())
        self.calls["put"].start = 164
        self.caught_by("gaps_fill_after_healing")

    def test_a_burst_reaches_back_to_a_lost_tail_only_by_its_quiet_time(self) -> None:
        self.test_a_hurt_disk_excuses_a_permanent_gap_only_in_the_tail_that_it_lost()
        burst = self.calls["bursts"].reply["bursts"][0] | {"from": rfc3339(165)}
        self.calls["partial"].reply["bursts"] = [burst]
        self.assertNotIn("gaps_fill_after_healing", self.broken())
        burst["from"] = rfc3339(165.1)
        self.caught_by("gaps_fill_after_healing")

    def test_a_lost_acknowledgement_is_no_gap_just_because_its_sender_is_away(self) -> None:
        self.test_a_hurt_disk_excuses_a_permanent_gap_only_in_the_tail_that_it_lost()
        reason = "r-3 acknowledged messages from r-5 that its log does not have"
        self.calls["partial"].reply["missing"][0]["reason"] = reason
        self.history.faults[1:] = [Fault("kill", 141, 180, ["r-5"])]
        self.assertIn("gaps_fill_after_healing", self.broken())

    def test_a_standing_lead_must_be_an_input(self) -> None:
        self.edit("lie", 1, kind="standing", self_reported=True)
        self.assertNotIn("leads_are_kept_apart", self.broken())
        self.edit("lie", 1, self_reported=False)
        self.caught_by("leads_are_kept_apart")

    def test_a_false_route_may_add_up_from_an_offer_before_the_lookback(self) -> None:
        self.edit("why", 0, tuple=LEARNED.replace(", 5,", ", 7,"))
        offer = self.calls["why"].vertices[1].tuple
        for kind, cost, is_caught in (("standing", 2, 0), ("standing", 1, 1), ("receive", 2, 1)):
            self.edit("why", 1, kind=kind, tuple=offer.replace(", 0,", f", {cost},"))
            self.assertEqual("a_false_route_names_a_liar" in self.broken(), is_caught)
