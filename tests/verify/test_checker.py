"""The checker and the metrics on constructed evidence: a correct run, and one defect at a time."""

import math

import pytest
from msgspec.structs import replace

from nodelease.protocol.tasks import Attempt, Task
from nodelease.verify.checker import check_gate
from nodelease.verify.evidence import Evidence, Record
from nodelease.verify.history import History, Interruption, LoanedNode, PilotOutage, UrgentCall
from nodelease.verify.metrics import (
    count_needless_reclaims,
    measure_regrowth,
    measure_start_latency,
    measure_waste,
)

PILOT, URGENT = "pilot:a", "urgent:u"


def create_record(kind, time_s, node, owner, epoch, task_id=-1, attempt=1):
    return Record(
        kind, time_s, node, owner, epoch, task_id, attempt, {"start": owner, "end": "0"}.get(kind, "")
    )


class Run:
    """Task 1 completes on n2. Task 2 is killed on n1 for a request, and completes there afterwards."""

    def __init__(self):
        self.records = [
            create_record("start", 0, "n2", PILOT, 1, 1),
            create_record("start", 8, "n1", PILOT, 2, 2),
            create_record("start", 11, "n1", URGENT, 4),
            create_record("end", 12, "n1", URGENT, 4),
            create_record("start", 12.5, "n1", PILOT, 6, 2, 2),
            create_record("end", 20, "n2", PILOT, 1, 1),
            create_record("end", 30, "n1", PILOT, 6, 2, 2),
        ]
        self.tasks = [Task(1, "succeeded", 0, 1, "n2"), Task(2, "succeeded", 0, 2, "n1")]
        self.call = UrgentCall("u", 1, 5, 10, 11, "granted", ["n1"], 1, final_status="granted")
        self.loan = LoanedNode("n2", PILOT, 1, 25, False)
        self.history = History(
            {PILOT: [1, 2]},
            {PILOT: [self.tasks]},
            urgent_calls=[self.call],
            loaned_nodes={("n2", 1): self.loan},
        )

    def create_evidence(self, directory):
        evidence = Evidence(directory / "evidence", ["n1", "n2"])
        evidence.close()
        for record in sorted(self.records, key=lambda record: record.time_s):
            evidence.add_record(record)
        return evidence


def repeat_completed_task(run):
    run.records += [create_record(kind, 21, "n2", PILOT, 1, 1, 2) for kind in ("start", "end")]
    run.tasks[0].attempt_count = 2
    run.history.loaned_nodes.clear()


def repeat_during_request(run, node, epoch, *, is_completed):
    """Task 3 starts at 9, completes or is killed while the request is open, and starts again at 13."""
    run.records += [
        create_record("start", 9, node, PILOT, epoch, 3),
        *([create_record("end", 10.5, node, PILOT, epoch, 3)] if is_completed else []),
        *(create_record(kind, 13, "n1", PILOT, 6, 3, 2) for kind in ("start", "end")),
    ]
    run.tasks.append(Task(3, "succeeded", 0, 2, "n1"))
    run.history.accepted_task_ids[PILOT].append(3)


def repeat_reclaimed_task(run, *, exit_code):
    repeat_during_request(run, "n1", 2, is_completed=True)
    run.history.repeated_attempts[PILOT, 3, 1] = Attempt(1, "n1", 2, "reclaimed", exit_code, 1.5)


def repeat_task_of_lost_node(run):
    repeat_completed_task(run)
    run.history.repeated_attempts[PILOT, 1, 1] = Attempt(1, "n2", 1, "lost", None, 20.0)


DEFECTS = {  # Test ID: (inject_defect, expected_kind)
    "write_after_handoff": (
        lambda run: run.records.append(create_record("signal", 11.5, "n1", PILOT, 2, 2)),
        "overlap",
    ),
    "wrong_owner_label": (
        lambda run: run.records.append(replace(run.records.pop(0), detail=URGENT)),
        "stale_launch",
    ),
    "task_not_listed": (lambda run: run.tasks.pop(), "lost_task"),
    "task_still_queued": (lambda run: setattr(run.tasks[0], "state", "queued"), "lost_task"),
    "task_listed_twice": (lambda run: run.tasks.append(run.tasks[0]), "duplicate_result"),
    "task_in_no_receipt": (
        lambda run: run.tasks.append(Task(3, "succeeded", 0, 1, "n1")),
        "duplicate_result",
    ),
    "result_changed": (
        lambda run: run.history.task_listings[PILOT].insert(0, [Task(1, "failed", 1, 1, "n2")]),
        "duplicate_result",
    ),
    "result_without_end": (lambda run: run.records.pop(), "wrong_result"),
    "result_after_signal": (
        lambda run: run.records.append(create_record("signal", 19, "n2", PILOT, 1, 1)),
        "wrong_result",
    ),
    "output_of_killed_attempt": (
        lambda run: run.history.task_outputs.update({(PILOT, 2): b"result pilot:a 2 1\n"}),
        "wrong_result",
    ),
    "wrong_exit_code": (lambda run: setattr(run.tasks[0], "exit_code", 3), "wrong_result"),
    "completed_task_repeated": (repeat_completed_task, "repeated_task"),
    "node_lost_without_fault": (repeat_task_of_lost_node, "unexplained_loss"),
    "completed_task_repeated_beside_reclaim": (
        lambda run: repeat_during_request(run, "n2", 1, is_completed=True),
        "repeated_task",
    ),
    "finished_task_counted_as_reclaimed": (
        lambda run: repeat_reclaimed_task(run, exit_code=0),
        "repeated_task",
    ),
    "task_killed_beside_reclaim": (
        lambda run: repeat_during_request(run, "n2", 1, is_completed=False),
        "repeated_task",
    ),
    "late_answer": (lambda run: setattr(run.call, "answered_at_s", 15.5), "unanswered_request"),
    "no_answer": (lambda run: setattr(run.call, "answered_at_s", math.inf), "unanswered_request"),
    "answer_changed": (lambda run: setattr(run.call, "final_status", "not_found"), "wrong_answer"),
    "refused_but_started": (
        lambda run: vars(run.call).update(
            status="refused", final_status="refused", secured_node_count=0, reason="r"
        ),
        "wrong_answer",
    ),
    "granted_but_not_started": (
        lambda run: vars(run.call).update(nodes=["n1", "n2"], node_count=2),
        "wrong_answer",
    ),
    "start_after_deadline": (
        lambda run: vars(run.call).update(deadline_s=0.5, answered_at_s=10.4),
        "wrong_answer",
    ),
    "lock_after_return": (lambda run: setattr(run.loan, "is_alive_after_return", True), "late_return"),
    "record_after_return": (lambda run: setattr(run.loan, "return_at_s", 19.9), "late_return"),
}


def test_correct_run_passes(tmp_path):
    run = Run()
    verdict = check_gate(run.create_evidence(tmp_path), run.history)
    assert (verdict.violations, verdict.task_count, verdict.requeued_task_count) == ([], 2, 1)


@pytest.mark.parametrize(("inject_defect", "expected_kind"), DEFECTS.values(), ids=DEFECTS)
def test_defect_fails_the_gate(tmp_path, inject_defect, expected_kind):
    run = Run()
    inject_defect(run)
    verdict = check_gate(run.create_evidence(tmp_path), run.history)
    assert {violation.kind for violation in verdict.violations} == {expected_kind}
    assert expected_kind in verdict.format_summary()


@pytest.mark.parametrize(
    ("owner", "period_s", "disk_losses", "is_explained"),
    [
        (PILOT, (19, 26), [("n2", 27.5)], True),
        (PILOT, (19, 26), [], False),
        (PILOT, (19, 26), [("n1", 27.5)], False),
        (PILOT, (19, 26), [("n2", 15)], False),
        (PILOT, (19, 25), [("n2", 27.5)], False),
        (PILOT, (23, 26), [("n2", 27.5)], False),
        (PILOT, (19, 36), [("n2", 37.5)], False),
        ("pilot:b", (19, 26), [("n2", 27.5)], False),
    ],
)
def test_loss_is_explained_only_if_no_witness_survives(tmp_path, owner, period_s, disk_losses, is_explained):
    run = Run()
    repeat_task_of_lost_node(run)  # It has completed at 20.
    run.records[-2:] = [replace(record, time_s=35) for record in run.records[-2:]]
    run.history.pilot_outages.append(PilotOutage(frozenset([owner]), *period_s))
    run.history.disk_losses = disk_losses
    violations = check_gate(run.create_evidence(tmp_path), run.history).violations
    assert [violation.kind for violation in violations] == ([] if is_explained else ["unexplained_loss"])


@pytest.mark.parametrize(
    ("pilot_periods_s", "node_outage", "lost_at_s", "is_explained"),
    [
        ([(19, 24)], ("n2", 25, 30), 31, True),
        ([(19, 23), (24, 27)], ("n2", 28, 30), 31, True),
        ([(19, 23), (29, 31)], ("n2", 24, 28), 32, True),
        # In the others, a pilot that has not recorded the outcome has a bug.
        ([(19, 22)], ("n2", 25, 30), 31, False),
        ([(19, 24)], ("n2", 25, 28), 31, False),
        ([(19, 24)], ("n1", 25, 30), 31, False),
        ([(19, 24)], ("n2", 25, 30), None, False),
        ([(19, 23), (26, 27)], ("n2", 28, 30), 31, False),
        ([(23, 24)], ("n2", 25, 30), 31, False),
        ([(19, 24)], None, 31, False),
    ],
)
def test_outages_explain_a_loss_only_if_they_leave_no_gap(
    tmp_path, pilot_periods_s, node_outage, lost_at_s, is_explained
):
    run = Run()
    repeat_task_of_lost_node(run)  # It has completed at 20.
    run.records[-2:] = [replace(record, time_s=35) for record in run.records[-2:]]
    run.history.pilot_outages = [PilotOutage(frozenset([PILOT]), *period_s) for period_s in pilot_periods_s]
    run.history.interruptions.append(Interruption(frozenset(["n2"]), 25, 30))  # Such as a hung mount.
    if node_outage:
        run.history.node_outages.append(Interruption(frozenset(node_outage[:1]), *node_outage[1:]))
    run.history.disk_losses = [("n2", lost_at_s)] if lost_at_s else []
    violations = check_gate(run.create_evidence(tmp_path), run.history).violations
    assert [violation.kind for violation in violations] == ([] if is_explained else ["unexplained_loss"])


@pytest.mark.parametrize("is_completed", [True, False])
@pytest.mark.parametrize(("node", "epoch"), [("n1", 2), ("n2", 1)], ids=["reclaimed", "interrupted"])
def test_repeat_with_a_cause_passes(tmp_path, node, epoch, is_completed):
    run = Run()
    repeat_during_request(run, node, epoch, is_completed=is_completed)
    run.history.interruptions.append(Interruption(frozenset(["n2"]), 10, 11))
    assert check_gate(run.create_evidence(tmp_path), run.history).violations == []


def test_signal_between_the_end_record_and_the_exit_explains_a_repeat(tmp_path):
    run = Run()
    repeat_reclaimed_task(run, exit_code=-15)
    assert check_gate(run.create_evidence(tmp_path), run.history).violations == []


@pytest.mark.parametrize(("notice_s", "expected_kinds"), [(0, ["repeated_task"]), (2, [])])
def test_only_the_borrowers_own_notice_explains_a_repeat(tmp_path, notice_s, expected_kinds):
    run = Run()
    repeat_completed_task(run)  # It completes 5 s before the return.
    run.history.loaned_nodes["n2", 1] = LoanedNode("n2", PILOT, 1, 25, False, notice_s)
    violations = check_gate(run.create_evidence(tmp_path), run.history).violations
    assert [violation.kind for violation in violations] == expected_kinds


@pytest.mark.parametrize(
    ("former_return_times_s", "notice_s", "signalled_at_s", "expected_kinds"),
    [
        pytest.param((15,), 2, 11, [], id="notice"),
        pytest.param((), 2, 11, ["repeated_task"], id="no_extension"),
        pytest.param((10, 18), 2, 11, ["repeated_task"], id="signal_outside_the_notices"),
        pytest.param((15,), 0, 11, ["repeated_task"], id="no_notice_period"),
        pytest.param((15,), 2, None, ["repeated_task"], id="no_signal"),
        pytest.param((15,), 2, 14, ["repeated_task"], id="repeat_before_the_signal"),
    ],
)
def test_notice_before_a_late_extension_explains_a_repeat(
    tmp_path, former_return_times_s, notice_s, signalled_at_s, expected_kinds
):
    run = Run()
    repeat_during_request(run, "n2", 1, is_completed=False)
    if signalled_at_s is not None:
        run.records.append(create_record("signal", signalled_at_s, "n2", PILOT, 1, 3))
    run.loan.former_return_times_s, run.loan.notice_s = former_return_times_s, notice_s
    violations = check_gate(run.create_evidence(tmp_path), run.history).violations
    assert [violation.kind for violation in violations] == expected_kinds


@pytest.mark.parametrize(("has_request", "is_loan", "expected_count"), [(1, 0, 0), (0, 1, 0), (0, 0, 1)])
def test_reclaim_is_needless_without_a_run_or_a_loan(tmp_path, has_request, is_loan, expected_count):
    run = Run()
    run.records = [record for record in run.records if has_request or record.owner != URGENT]
    if is_loan:
        run.history.loaned_nodes["n1", 2] = LoanedNode("n1", PILOT, 2, 10, False)
    assert count_needless_reclaims(run.create_evidence(tmp_path), run.history) == expected_count


def test_metrics_of_one_request(tmp_path):
    run = Run()
    evidence = run.create_evidence(tmp_path)
    assert measure_start_latency(evidence, run.call) == pytest.approx(1.0, abs=1e-5)
    assert measure_regrowth(evidence, run.call) == 0.5
    # The victim ran from 8 until the command started at 11. The tasks' ages at the request are 10 and 2.
    [waste] = measure_waste(evidence, [run.call], slots=1)
    assert (waste.killed_task_count, waste.wasted_slot_s, waste.random_slot_s) == (1, 3.0, 6.0)
    run.call.status = "refused"
    assert measure_start_latency(evidence, run.call) == math.inf
