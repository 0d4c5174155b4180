"""The fence on virtual time. A number in a script sets the clock, and does not run the timer."""

import subprocess
import sys

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from nodelease.agent.containment.channel import CheckExits
from nodelease.agent.effects import (
    RANK_ATTEMPT_ID,
    CloseContainment,
    DeleteOutcome,
    KillAttempt,
    OpenContainment,
    SendReport,
    SendToPilot,
    SetKillTimer,
    SignalProcesses,
    SpoolOutcome,
    StartProcess,
)
from nodelease.agent.fence import Fence, PilotCommand
from nodelease.agent.handles.exit_monitor import ExitProgress
from nodelease.config import Timeouts
from nodelease.protocol.attempts import (
    Attach,
    Attached,
    AttemptId,
    AttemptsEnded,
    Authority,
    Cancel,
    ConfirmOutcomes,
    Launch,
    LeaseExtended,
    Outcome,
    OwnershipEnded,
    Rejected,
    RenewLease,
    create_uncollected_outcome,
)
from nodelease.protocol.message import Command, LeaderAnnouncement
from nodelease.protocol.node import Grant, NodeDescription, Probe, RankCommand, RenewNode, Revoke, RevokedLog
from tests.hypothesis_settings import UNTIMED_SETTINGS

EMPTY, TIMER, DISCONNECT, SHUTDOWN = "empty", "timer", "disconnect", "shutdown"
COMMAND = Command(("true",))
TASK = AttemptId(1, 1)


def create_grant(epoch=5, **fields):
    grant = Grant(epoch, 1, "boot", "pilot:a", "alice", 100.0, False, 30.0, "q", b"key", 2)
    return replace(grant, **fields)


def create_authority(sequence, epoch=5, credential=b"key", incarnation=2):
    return Authority(epoch, credential, incarnation, sequence)


def create_launch(sequence=1, task_id=1, epoch=5, credential=b"key", incarnation=2, **fields):
    authority = create_authority(sequence, epoch, credential, incarnation)
    return Launch(authority, AttemptId(task_id, 1), COMMAND, **fields)


def create_attach(sequence=0, queue_id="q", **fields):
    return Attach(queue_id, create_authority(sequence, **fields))


GRANT, LAUNCH, ATTACH = create_grant(), create_launch(), create_attach()
LOAN = create_grant(is_loan=True, lease_until_s=1000.0)
LOAN_WITH_NOTICE = replace(LOAN, notice_s=10.0, signal_number=10)
RANK_GRANT = create_grant(lease_until_s=None, queue_id="", rank_command=RankCommand(COMMAND, 10.0, "/log"))
REVOKE = Revoke(6, 0.0, 0.0)
GRACEFUL_REVOKE = Revoke(6, 5.0, 10.0)
LONG_REVOKE = Revoke(6, 0.0, 60.0)
EXITED = Outcome(TASK, 5, "exited", 0, 1.0)


class Driver:
    def __init__(self, script=(), spooled_outcomes=()):
        description = NodeDescription("host:1", slots=2, memory_mb=100, gpus=2)
        self.fence = Fence("node1", "boot", description, Timeouts(return_margin_s=1.0), spooled_outcomes)
        self.now_s = 0.0
        self.effects = []  # Of the latest event.
        for event in script:
            self.apply_event(event)

    def apply_event(self, event):
        fence, now_s, self.effects = self.fence, self.now_s, []
        if isinstance(event, float):
            self.now_s = event
        elif event == EMPTY:
            self.effects = fence.handle_containment_end(now_s)
        elif event == TIMER:
            self.effects = fence.handle_timer(now_s)
        elif event == SHUTDOWN:
            self.effects = fence.handle_shutdown(now_s)
        elif event == DISCONNECT:
            fence.handle_disconnect("peer")
        elif isinstance(event, ExitProgress):
            self.effects = fence.handle_exit_progress(event.estimate_s, now_s)
        elif isinstance(event, CheckExits):
            fence.record_exit_check(event.time_s)
        elif isinstance(event, bool):
            self.effects = fence.handle_rank_start(event, now_s)
        elif isinstance(event, Outcome):
            self.effects = fence.handle_outcomes([event], now_s)
        elif isinstance(event, PilotCommand):
            self.effects = fence.handle_pilot_message("peer", event, now_s)
        else:
            self.effects = fence.handle_scheduler_message(event, now_s)
        return self.effects

    def select_effects(self, effect_type):
        return [effect for effect in self.effects if isinstance(effect, effect_type)]

    def get_messages(self):
        return [effect.message for effect in self.select_effects(SendToPilot)]


LAUNCH_CASES = {  # Test ID: (script that ends with a Launch, expected rejection)
    "valid": ([GRANT, 29.9, LAUNCH], None),
    "no_grant": ([LAUNCH], "epoch"),
    "future_epoch": ([GRANT, create_launch(epoch=7)], "epoch"),
    "revoked_with_grace": ([GRANT, LAUNCH, GRACEFUL_REVOKE, create_launch(2, 2)], "epoch"),
    "epoch_of_revoke": ([GRANT, REVOKE, create_launch(epoch=6)], "epoch"),
    "same_owner_again": ([GRANT, REVOKE, EMPTY, create_grant(7), LAUNCH], "epoch"),
    "replayed_grant": ([GRANT, REVOKE, EMPTY, GRANT, LAUNCH], "epoch"),
    "revoke_overtakes_grant": ([REVOKE, GRANT, LAUNCH], "epoch"),
    "stale_revoke": ([GRANT, Revoke(4, 0, 0), Revoke(5, 0, 0), LAUNCH], None),
    "wrong_credential": ([GRANT, create_launch(credential=b"other")], "credential"),
    "grant_without_queue": ([RANK_GRANT, LAUNCH], "credential"),
    "incarnation_below_grant": ([GRANT, create_launch(incarnation=1)], "incarnation"),
    "incarnation_below_update": ([GRANT, create_grant(version=2, incarnation=3), LAUNCH], "incarnation"),
    "incarnation_below_attach": ([GRANT, create_attach(incarnation=3), LAUNCH], "incarnation"),
    "update_keeps_incarnation": (
        [GRANT, create_attach(incarnation=3), create_grant(version=2), LAUNCH],
        "incarnation",
    ),
    "new_incarnation_restarts_sequence": ([GRANT, create_attach(9), create_launch(incarnation=3)], None),
    "replayed_launch": ([GRANT, LAUNCH, EXITED, ConfirmOutcomes("q", [TASK]), LAUNCH], "sequence"),
    "overtaken_by_attach": ([GRANT, create_attach(2), LAUNCH], "sequence"),
    "at_lease_expiry": ([GRANT, 30.0, LAUNCH], "ended"),
    "renewed_by_scheduler": ([GRANT, RenewNode(5, 60.0), 59.0, LAUNCH], None),
    "renewed_by_pilot": ([GRANT, RenewLease(create_authority(0), 60.0), 59.0, LAUNCH], None),
    "renewal_never_shortens": ([GRANT, RenewNode(5, 10.0), 29.0, LAUNCH], None),
    "renewal_of_other_epoch": ([GRANT, RenewNode(4, 60.0), 30.0, LAUNCH], "ended"),
    "renewal_after_expiry": ([GRANT, 30.0, RenewNode(5, 60.0), LAUNCH], "ended"),
    "within_return_margin": ([LOAN, 99.0, LAUNCH], "ended"),
    "within_end_notice": ([LOAN_WITH_NOTICE, 89.0, LAUNCH], "ended"),
    "extended_within_notice": (
        [LOAN_WITH_NOTICE, 89.0, replace(LOAN, version=2, end_by_s=200.0), LAUNCH],
        None,
    ),
    "extended_loan": ([LOAN, replace(LOAN, version=2, end_by_s=200.0), 150.0, LAUNCH], None),
    "update_never_shortens": ([LOAN, replace(LOAN, version=2, end_by_s=50.0), 60.0, LAUNCH], None),
    "extension_after_end": ([LOAN, 99.0, replace(LOAN, version=2, end_by_s=200.0), LAUNCH], "ended"),
    "stale_extension": ([LOAN, replace(LOAN, end_by_s=200.0), 150.0, LAUNCH], "ended"),
    "containment_lost": ([GRANT, EMPTY, LAUNCH], "ended"),
    "shutting_down": ([GRANT, SHUTDOWN, LAUNCH], "ended"),
    "no_slot": ([GRANT, LAUNCH, create_launch(2, 2, slots=2)], "resources"),
    "no_memory": ([GRANT, create_launch(memory_mb=60), create_launch(2, 2, memory_mb=41)], "resources"),
    "no_gpu": ([GRANT, create_launch(gpus=2), create_launch(2, 2, gpus=1)], "resources"),
    "negative_slots": ([GRANT, create_launch(slots=-1)], "resources"),
    "freed_slots": ([GRANT, LAUNCH, EXITED, create_launch(2, 2, slots=2)], None),
}


@pytest.mark.parametrize(("script", "expected_reason"), LAUNCH_CASES.values(), ids=LAUNCH_CASES)
def test_launch_is_started_or_rejected(script, expected_reason):
    driver, launch = Driver(script), script[-1]
    started = [effect.attempt_id for effect in driver.select_effects(StartProcess)]
    rejection = Rejected(
        launch.authority.epoch, launch.authority.sequence, expected_reason, launch.attempt_id
    )
    expected = ([], [rejection]) if expected_reason else ([launch.attempt_id], [])
    assert (started, driver.get_messages()) == expected


REPORT_CASES = {  # Test ID: (script, expected fields of the report that its last event causes)
    "announcement": ([LeaderAnnouncement(1)], {"epoch": 0, "state": "clean"}),
    "heartbeat": ([Probe(), 4.0, TIMER], {"clock_s": 4.0}),
    "granted": ([GRANT], {"epoch": 5, "state": "owned", "version": 1, "lease_until_s": 30.0}),
    "other_boot": ([create_grant(boot_id="other")], {"epoch": 0, "state": "clean"}),
    "grant_while_owned": ([GRANT, create_grant(7)], {"epoch": 5, "state": "owned"}),
    "grant_while_ended": ([GRANT, EMPTY, create_grant(7)], {"epoch": 5, "state": "ended"}),
    "grant_while_draining": ([GRANT, REVOKE, create_grant(7)], {"epoch": 6, "state": "draining"}),
    "grant_at_epoch_of_revoke": ([REVOKE, create_grant(6)], {"epoch": 6, "state": "clean"}),
    "grant_after_shutdown": ([SHUTDOWN, GRANT], {"epoch": 0}),
    "expired_grant": ([31.0, GRANT], {"epoch": 5, "state": "ended", "end_reason": "lease_expired"}),
    "time_is_no_proof": ([GRANT, REVOKE, 9.0, Probe()], {"state": "draining"}),
    "proof": ([GRANT, REVOKE, EMPTY], {"epoch": 6, "state": "clean", "lease_until_s": None}),
    "proof_before_revoke": ([GRANT, EMPTY, REVOKE], {"epoch": 6, "state": "clean", "end_reason": None}),
    "unkillable": ([GRANT, REVOKE, 59.0, Probe(), 60.0, TIMER], {"state": "faulty"}),
    "faulty_recovers": ([GRANT, REVOKE, 60.0, TIMER, EMPTY], {"state": "clean", "detail": ""}),
    "slow_exit": ([GRANT, REVOKE, 50.0, ExitProgress(None), 109.0, Probe()], {"state": "draining"}),
    "stalled_exit": ([GRANT, REVOKE, 50.0, ExitProgress(None), 110.0, TIMER], {"state": "faulty"}),
    "resumed_exit": ([GRANT, REVOKE, 60.0, TIMER, ExitProgress(None)], {"state": "draining", "detail": ""}),
    "exit_estimate": ([GRANT, REVOKE, ExitProgress(40.0)], {"exit_estimate_s": 40.0}),
    "aged_exit_estimate": ([GRANT, REVOKE, ExitProgress(40.0), 1.0, Probe()], {"exit_estimate_s": 39.0}),
    "past_exit_estimate": ([GRANT, REVOKE, ExitProgress(1.0), 2.0, Probe()], {"exit_estimate_s": None}),
    "no_estimate_when_clean": ([GRANT, REVOKE, ExitProgress(40.0), EMPTY], {"exit_estimate_s": None}),
    "lease_before_walltime": ([GRANT, 500.0, EMPTY], {"state": "ended", "end_reason": "lease_expired"}),
    "walltime": (
        [RANK_GRANT, True, CheckExits(99.0), 100.0, TIMER, EMPTY],
        {"end_reason": "end_time", "exit_code": None},
    ),
    "walltime_with_slow_exit": (
        [RANK_GRANT, True, CheckExits(99.0), 100.0, TIMER, CheckExits(100.0), 102.0, Probe()],
        {"end_reason": "end_time"},
    ),
    "walltime_before_the_answer": ([RANK_GRANT, True, 100.0, TIMER], {"end_reason": None, "version": 0}),
    "exit_read_after_walltime": (
        [RANK_GRANT, True, 100.0, TIMER, Outcome(RANK_ATTEMPT_ID, 5, "exited", 0, 1.0)],
        {"exit_code": 0, "command_epoch": 5},
    ),
    "expired_rank_grant": (
        [5.0, replace(RANK_GRANT, rank_command=replace(RANK_GRANT.rank_command, valid_until_s=5.0))],
        {"epoch": 0, "state": "clean"},
    ),
    "rank_not_yet_started": ([RANK_GRANT], {"is_started": False, "lease_until_s": None}),
    "rank_started": ([RANK_GRANT, True], {"is_started": True, "state": "owned"}),
    "rank_exited": ([RANK_GRANT, True, Outcome(RANK_ATTEMPT_ID, 5, "exited", 3, 1.0)], {"exit_code": 3}),
    "rank_signalled": (
        [RANK_GRANT, True, REVOKE, Outcome(RANK_ATTEMPT_ID, 5, "reclaimed", 0, 1.0), EMPTY],
        {"exit_code": None},
    ),
    "late_rank_grant": ([10.1, RANK_GRANT], {"end_reason": "start_missed", "is_started": False}),
    "late_rank_start": ([RANK_GRANT, False], {"end_reason": "start_missed", "is_started": False}),
}


@pytest.mark.parametrize(
    ("script", "expected_state"),
    [
        ([GRANT, REVOKE], "draining"),
        ([GRANT, LAUNCH, Revoke(6, 0.0, 10.0)], "draining"),
        ([TIMER, RANK_GRANT], "owned"),
    ],
)
def test_slow_transition_is_reported_before_the_substitution_timeout(script, expected_state):
    driver = Driver(script)
    assert not driver.select_effects(SendReport)
    driver.apply_event(driver.fence.get_timer())
    driver.apply_event(TIMER)
    assert driver.now_s < Timeouts().substitution_timeout_s / 2
    assert [effect.report.state for effect in driver.select_effects(SendReport)] == [expected_state]


@pytest.mark.parametrize(("script", "expected_fields"), REPORT_CASES.values(), ids=REPORT_CASES)
def test_event_causes_one_report(script, expected_fields):
    (effect,) = Driver(script).select_effects(SendReport)
    assert {name: getattr(effect.report, name) for name in expected_fields} == expected_fields


def create_attached(state, running=(), outcomes=(), epoch=5):
    return Attached(epoch, "boot", 0.0, state, list(running), list(outcomes))


LOST = create_uncollected_outcome("q", TASK, 5, "lost", 30.0)
RECLAIMED = create_uncollected_outcome("q", TASK, 5, "reclaimed", 99.0)
CANCELLED = create_uncollected_outcome("q", TASK, 5, "cancelled", 0.0)
CANCEL = Cancel(create_authority(2), TASK)

EFFECT_CASES = {  # Test ID: (script, expected effects of its last event, without reports)
    "timer_is_lease": ([GRANT], [OpenContainment(5, "alice", "q"), SetKillTimer(30.0)]),
    "timer_precedes_return_time": ([LOAN], [OpenContainment(5, "alice", "q"), SetKillTimer(99.0)]),
    "timer_is_capped_by_walltime": ([GRANT, RenewNode(5, 500.0)], [SetKillTimer(100.0)]),
    "orderly_end_precedes_timer": ([LOAN, LAUNCH, 98.95, TIMER], [CloseContainment("reclaimed")]),
    "repeated_rank_grant": ([RANK_GRANT, RANK_GRANT], []),
    "late_rank_grant": ([10.1, RANK_GRANT], []),
    "pilot_renewal": (
        [GRANT, RenewLease(create_authority(1), 40.0)],
        [LeaseExtended(5, 0.0), SetKillTimer(40.0)],
    ),
    "revoke_of_idle_node": ([GRANT, GRACEFUL_REVOKE], [CloseContainment("reclaimed"), SetKillTimer(2.0)]),
    "revoke_without_grace": ([GRANT, LAUNCH, REVOKE], [CloseContainment("reclaimed"), SetKillTimer(2.0)]),
    "revoke_with_grace": ([GRANT, LAUNCH, GRACEFUL_REVOKE], [SetKillTimer(12.0)]),
    "revoke_of_rank_without_grace": (
        [RANK_GRANT, REVOKE],
        [CloseContainment("reclaimed"), SetKillTimer(2.0)],
    ),
    "revoke_of_rank_with_grace": ([RANK_GRANT, GRACEFUL_REVOKE], [SetKillTimer(12.0)]),
    "revoke_of_rank_never_postpones": ([RANK_GRANT, GRACEFUL_REVOKE, Revoke(7, 20.0, 25.0)], []),
    "revoke_of_rank_advances": (
        [RANK_GRANT, GRACEFUL_REVOKE, Revoke(6, 0.0, 1.0, 10)],
        [SignalProcesses(10, kill_at_s=1.0), SetKillTimer(3.0)],
    ),
    "advanced_revoke_kills": (
        [GRANT, LAUNCH, GRACEFUL_REVOKE, Revoke(6, 0.0, 1.0, 10), 1.0, TIMER],
        [CloseContainment("reclaimed")],
    ),
    "grace_never_passes_return_time": ([LOAN, LAUNCH, Revoke(6, 500.0, 600.0)], []),
    "signal": ([GRANT, LAUNCH, GRACEFUL_REVOKE, 5.0, TIMER], [SignalProcesses(15, kill_at_s=10.0)]),
    "signal_once": ([GRANT, LAUNCH, GRACEFUL_REVOKE, 5.0, TIMER, GRACEFUL_REVOKE], []),
    "kill": ([GRANT, LAUNCH, GRACEFUL_REVOKE, 10.0, TIMER], [CloseContainment("reclaimed")]),
    "revoke_never_postpones": ([GRANT, LAUNCH, GRACEFUL_REVOKE, Revoke(7, 20.0, 25.0)], []),
    "revoke_never_postpones_close": (
        [GRANT, LAUNCH, GRACEFUL_REVOKE, Revoke(7, 20.0, 25.0), 10.0, TIMER],
        [CloseContainment("reclaimed")],
    ),
    "renewal_during_notice": (
        [GRANT, LAUNCH, LONG_REVOKE, RenewLease(create_authority(2), 50.0)],
        [LeaseExtended(5, 0.0), SetKillTimer(50.0)],
    ),
    "renewal_never_postpones_kill": (
        [GRANT, LAUNCH, LONG_REVOKE, TIMER, RenewLease(create_authority(2), 90.0), 60.0, TIMER],
        [CloseContainment("reclaimed")],
    ),
    "renewal_after_kill": (
        [GRANT, LAUNCH, REVOKE, RenewLease(create_authority(2), 50.0)],
        [Rejected(5, 2, "epoch")],
    ),
    "renewal_during_notice_by_replaced_incarnation": (
        [GRANT, LAUNCH, LONG_REVOKE, create_attach(incarnation=3), RenewLease(create_authority(2), 50.0)],
        [Rejected(5, 2, "incarnation")],
    ),
    "revoke_advances": (
        [GRANT, LAUNCH, GRACEFUL_REVOKE, Revoke(6, 0.0, 1.0, 10)],
        [SignalProcesses(10, kill_at_s=1.0), SetKillTimer(3.0)],
    ),
    "time_limit": ([GRANT, create_launch(time_limit_s=2.0), 2.0, TIMER], [KillAttempt(TASK, "timed_out")]),
    "cancel": ([GRANT, LAUNCH, CANCEL], [KillAttempt(TASK, "cancelled")]),
    "cancel_in_grace": ([GRANT, LAUNCH, GRACEFUL_REVOKE, CANCEL], [KillAttempt(TASK, "cancelled")]),
    "cancel_after_revoke": ([GRANT, LAUNCH, REVOKE, CANCEL], [Rejected(5, 2, "epoch")]),
    "repeat_of_running_attempt": ([GRANT, LAUNCH, create_launch(2)], []),
    "repeat_of_unconfirmed_attempt": ([GRANT, LAUNCH, EXITED, create_launch(2)], []),
    "attach_active": ([GRANT, LAUNCH, create_attach(2)], [create_attached("active", [(TASK, 0.0)])]),
    "attach_draining": ([GRANT, LAUNCH, REVOKE, ATTACH], [create_attached("draining", [(TASK, 0.0)])]),
    "attach_ended_without_proof": ([GRANT, SHUTDOWN, ATTACH], [create_attached("draining")]),
    "attach_past_epoch": (
        [GRANT, LAUNCH, EXITED, REVOKE, EMPTY, create_grant(7, queue_id="b"), create_attach(credential=b"")],
        [create_attached("ended", outcomes=[EXITED])],
    ),
    "attach_other_queue": ([GRANT, create_attach(queue_id="b")], [Rejected(5, 0, "credential")]),
    "attach_future_epoch_waits": ([ATTACH], []),
    "attach_future_epoch_skipped": ([ATTACH, REVOKE], [create_attached("ended")]),
    "attach_future_epoch_granted": (
        [ATTACH, GRANT],
        [OpenContainment(5, "alice", "q"), SetKillTimer(30.0), create_attached("active")],
    ),
    "attach_future_epoch_disconnected": ([ATTACH, DISCONNECT, REVOKE], []),
    "outcome_is_pushed": ([GRANT, ATTACH, LAUNCH, EXITED], [AttemptsEnded([EXITED])]),
    "outcome_is_pushed_once": ([GRANT, ATTACH, LAUNCH, EXITED, EXITED], []),
    "outcome_not_for_other_queue": ([GRANT, create_attach(queue_id="b", epoch=1), LAUNCH, EXITED], []),
    "confirm_from_former_owner": (
        [GRANT, LAUNCH, EXITED, REVOKE, EMPTY, ConfirmOutcomes("q", [TASK])],
        [DeleteOutcome(EXITED)],
    ),
    "confirm_of_other_queue": ([GRANT, LAUNCH, EXITED, ConfirmOutcomes("b", [TASK])], []),
    "lease_expiry_is_lost": (
        [GRANT, ATTACH, LAUNCH, 500.0, TIMER, EMPTY],
        [SpoolOutcome("q", LOST), AttemptsEnded([LOST]), OwnershipEnded(5)],
    ),
    "return_time_is_reclaimed": ([LOAN, LAUNCH, 2000.0, TIMER, EMPTY], [SpoolOutcome("q", RECLAIMED)]),
    "first_kill_names_the_outcome": ([GRANT, LAUNCH, CANCEL, REVOKE, EMPTY], [SpoolOutcome("q", CANCELLED)]),
}


@pytest.mark.parametrize(("script", "expected_effects"), EFFECT_CASES.values(), ids=EFFECT_CASES)
def test_event_causes_effects(script, expected_effects):
    effects = [effect for effect in Driver(script).effects if not isinstance(effect, SendReport)]
    assert [item.message if isinstance(item, SendToPilot) else item for item in effects] == expected_effects


def test_concurrent_attempts_get_distinct_gpus():
    driver = Driver([GRANT])
    devices = []
    for event in (create_launch(gpus=1), create_launch(2, 2, gpus=1), EXITED, create_launch(3, 3)):
        driver.apply_event(event)
        devices += (
            item.command.environment["CUDA_VISIBLE_DEVICES"] for item in driver.select_effects(StartProcess)
        )
    assert devices == ["0", "1", ""]


def test_spooled_outcome_is_delivered_after_a_restart():
    driver = Driver([REVOKE, ATTACH], spooled_outcomes=[("q", EXITED)])
    assert driver.get_messages() == [create_attached("ended", outcomes=[EXITED])]


EPOCHS, TIMES = st.integers(1, 6), st.integers(0, 120).map(float)
EVENTS = st.one_of(
    st.builds(create_grant, EPOCHS, version=st.integers(1, 3), lease_until_s=TIMES, end_by_s=TIMES),
    st.builds(Revoke, EPOCHS, TIMES, TIMES),
    st.builds(RenewNode, EPOCHS, TIMES),
    st.builds(create_launch, st.integers(1, 50), st.integers(1, 4), EPOCHS, time_limit_s=st.none() | TIMES),
    st.sampled_from([EMPTY, TIMER, EXITED]),
    st.integers(1, 20),  # Seconds that pass.
)


@UNTIMED_SETTINGS
@given(st.lists(EVENTS, min_size=10, max_size=60))
def test_no_event_order_starts_a_process_outside_its_grant(events):
    driver, open_epoch, kill_at_s, highest_epoch = Driver(), None, 0.0, 0
    for event in events:
        if isinstance(event, int):
            driver.now_s += event
            continue
        if event == EMPTY:
            open_epoch = None
        if isinstance(event, Revoke):
            highest_epoch = max(highest_epoch, event.epoch)
        for effect in driver.apply_event(event):
            if isinstance(effect, OpenContainment):
                assert open_epoch is None and effect.epoch > highest_epoch
                open_epoch = highest_epoch = effect.epoch
            elif isinstance(effect, SetKillTimer):
                kill_at_s = effect.kill_at_s
            elif isinstance(effect, StartProcess):
                assert event.authority.epoch == open_epoch == highest_epoch and driver.now_s < kill_at_s
            elif isinstance(effect, SendReport) and effect.report.state == "clean":
                assert open_epoch is None
        assert driver.fence.get_timer() > driver.now_s


def test_fence_imports_no_containment_and_agent_no_heavy_library():
    script = """
import sys
import nodelease.agent.fence
assert not {"ctypes", "nodelease.agent.handles.handle", "nodelease.transport"} & set(sys.modules)
import nodelease.agent.main
assert not {"aiohttp", "cryptography", "grpc", "rich", "typer"} & set(sys.modules)
import nodelease.cli.agent_process
assert not {"nodelease.protocol.resources", "typer"} & set(sys.modules)
"""
    subprocess.run([sys.executable, "-c", script], check=True)


@pytest.mark.parametrize(
    ("grants", "expected_time_s"),
    [
        ([LOAN_WITH_NOTICE], 88.9),
        ([replace(LOAN_WITH_NOTICE, is_loan=False)], 89.9),
        ([LOAN_WITH_NOTICE, replace(LOAN, version=2, end_by_s=200.0)], 188.9),
        ([LOAN], None),
    ],
    ids=["loan", "walltime", "extended_loan", "no_notice"],
)
def test_signal_precedes_the_end_of_a_grant_by_its_notice(grants, expected_time_s):
    driver, signals = Driver([*grants, LAUNCH]), []
    while not driver.select_effects(CloseContainment):
        driver.apply_event(driver.fence.get_timer())
        driver.apply_event(TIMER)
        signals += [(driver.now_s, effect.signal_number) for effect in driver.select_effects(SignalProcesses)]
    assert signals == ([] if expected_time_s is None else [(pytest.approx(expected_time_s), 10)])
    assert driver.now_s == pytest.approx(expected_time_s + 10 if expected_time_s else 98.9)


@pytest.mark.parametrize(
    ("now_s", "expected_kill_at_s", "expected_delay_s"),
    [(0.9, 5.0, 0.0), (4.75, 9.75, 4.75), (8.0, 13.0, 8.0)],
)
def test_delayed_grant_keeps_its_walltime(now_s, expected_kill_at_s, expected_delay_s):
    fence = Fence("node1", "boot", NodeDescription("", 1), Timeouts())
    rank = RankCommand(COMMAND, 60.0, "", granted_at_s=0.0, walltime_s=5.0)
    effects = fence.handle_scheduler_message(
        Grant(1, 0, "boot", "urgent:u", "user", 5.0, rank_command=rank), now_s
    )
    assert SetKillTimer(expected_kill_at_s) in effects
    [report] = [e.report for e in fence.handle_rank_start(True, now_s) if isinstance(e, SendReport)]
    assert (report.state, report.start_delay_s) == ("owned", expected_delay_s)


def test_late_spawn_keeps_its_walltime():
    rank = RankCommand(COMMAND, 60.0, "", granted_at_s=0.0, walltime_s=7.0)
    fence = Driver([replace(RANK_GRANT, end_by_s=7.0, rank_command=rank)]).fence
    effects = fence.handle_rank_start(True, 2.0, 1.5)
    assert SetKillTimer(8.5) in effects
    assert [effect.report.start_delay_s for effect in effects if isinstance(effect, SendReport)] == [1.5]


def test_attempt_with_unsaved_files_runs_for_its_pilot_but_delays_no_handoff():
    driver = Driver([GRANT, ATTACH, LAUNCH])
    assert driver.fence.handle_unsaved_outcome("q", EXITED, 0.0) == []
    assert driver.apply_event(create_launch(2)) == []  # A duplicate.
    assert CloseContainment("reclaimed") in driver.apply_event(LONG_REVOKE)
    driver.apply_event(EMPTY)
    assert (driver.fence.state, driver.get_messages()) == ("clean", [])

    driver.apply_event(create_grant(7, queue_id="other"))
    driver.apply_event(create_attach(3))
    assert driver.get_messages() == [create_attached("draining", running=[(TASK, 0.0)])]
    driver.effects = driver.fence.handle_saved_outcome(EXITED, 0.0)
    assert driver.effects[0] == SpoolOutcome("q", EXITED)
    assert driver.get_messages() == [AttemptsEnded([EXITED]), OwnershipEnded(5)]


@pytest.mark.parametrize("events", [[99.0], [100.0], [100.0, EMPTY]], ids=["active", "ended", "empty"])
def test_end_of_a_rank_is_reported_with_the_result_of_its_log(events):
    driver = Driver([RANK_GRANT, True])
    driver.fence.begin_log_sync(99.0)
    for event in (Outcome(RANK_ATTEMPT_ID, 5, "exited", 3, 1.0), *events, Probe()):
        driver.apply_event(event)
    report = driver.select_effects(SendReport)[0].report
    assert (report.state, report.exit_code, report.end_reason) == ("owned", None, None)
    driver.effects = driver.fence.handle_log_sync(5, "no space", events[0])
    report = driver.select_effects(SendReport)[0].report
    assert (report.exit_code, report.output_error) == (3, "no space")


def test_slow_log_gives_a_pending_exit_until_the_walltime():
    driver = Driver([RANK_GRANT, True, 95.0])
    driver.fence.begin_log_sync(95.0)
    for event in (Outcome(RANK_ATTEMPT_ID, 5, "exited", 3, 1.0), 95.2, Probe(), 95.25, TIMER):
        driver.apply_event(event)
    report = driver.select_effects(SendReport)[0].report
    assert (report.exit_code, report.pending_exit.exit_code, report.output_error) == (None, 3, "")
    driver.apply_event(100.0)
    driver.apply_event(TIMER)
    report = driver.select_effects(SendReport)[0].report
    assert (report.state, report.exit_code, "in progress" in report.output_error) == ("ended", 3, True)


def test_revoke_does_not_wait_for_the_log_and_reports_that_it_is_pending():
    driver = Driver([RANK_GRANT, True])
    driver.fence.begin_log_sync(99.0)
    for event in (Outcome(RANK_ATTEMPT_ID, 5, "exited", 3, 1.0), REVOKE, EMPTY):
        driver.apply_event(event)
    report = driver.select_effects(SendReport)[0].report
    assert (report.state, report.exit_code, "in progress" in report.output_error) == ("clean", 3, True)


def test_log_that_was_reported_as_pending_keeps_its_result_for_the_next_leader():
    driver = Driver([RANK_GRANT, True])
    driver.fence.begin_log_sync(0.0)
    for event in (Outcome(RANK_ATTEMPT_ID, 5, "exited", 0, 1.0), 1.0, TIMER):
        driver.apply_event(event)
    assert driver.select_effects(SendReport)[0].report.pending_exit is not None
    driver.fence.handle_log_sync(5, "", 1.0)
    for event in (REVOKE, EMPTY, replace(RANK_GRANT, epoch=7), Probe()):
        driver.apply_event(event)
    report = driver.select_effects(SendReport)[0].report
    assert (report.epoch, report.revoked_logs) == (7, (RevokedLog(5, False, ""),))


def test_result_of_a_revoked_log_is_reported_under_the_next_grant():
    driver = Driver([RANK_GRANT, True])
    driver.fence.begin_log_sync(99.0)
    for event in (Outcome(RANK_ATTEMPT_ID, 5, "exited", 3, 1.0), REVOKE, EMPTY):
        driver.apply_event(event)
    assert driver.select_effects(SendReport)[0].report.revoked_logs == (RevokedLog(5, True, ""),)
    driver.apply_event(replace(RANK_GRANT, epoch=7))
    driver.effects = driver.fence.handle_log_sync(5, "no space", 2.0)
    report = driver.select_effects(SendReport)[0].report
    assert (report.epoch, report.output_error) == (7, "")
    assert report.revoked_logs == (RevokedLog(5, False, "no space"),)
