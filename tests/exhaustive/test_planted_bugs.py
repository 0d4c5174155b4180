"""Each check of the searches must find a bug that is planted in the production code."""

import math

import pytest
from msgspec.structs import replace

from nodelease.agent.effects import SetKillTimer
from nodelease.agent.fence import Fence
from nodelease.protocol.attempts import Launch
from nodelease.protocol.errors import NotFoundError
from nodelease.protocol.node import Grant, RenewNode, Revoke
from nodelease.scheduler.core import Scheduler
from nodelease.scheduler.ownership.transitions import TRANSITIONS, FenceNode, GrantNode
from nodelease.scheduler.records import CounterRecord
from nodelease.scheduler.service import cluster_time
from nodelease.scheduler.service.cluster_time import ClusterClock
from nodelease.scheduler.views import LedgerView, get_urgent_status
from tests.exhaustive.fence_model import FenceModel
from tests.exhaustive.handoff_model import run_loan, run_reclaim
from tests.exhaustive.search import search_faults, search_states
from tests.exhaustive.time_model import TimeModel
from tests.planting import wrap_method


def rewrite_scheduler_messages(monkeypatch, message_type, rewrite):
    @wrap_method(monkeypatch, Fence)
    def handle_scheduler_message(original, fence, message, now_s):
        return original(
            fence, rewrite(fence, message) if isinstance(message, message_type) else message, now_s
        )


def rewrite_launches(monkeypatch, rewrite):
    @wrap_method(monkeypatch, Fence)
    def handle_pilot_message(original, fence, peer, message, now_s):
        if isinstance(message, Launch):
            message = replace(message, authority=rewrite(fence, message.authority))
        return original(fence, peer, message, now_s)


def report_clean_before_the_proof(monkeypatch):
    get_state = Fence.state.fget
    monkeypatch.setattr(Fence, "state", property(lambda fence: get_state(fence).replace("draining", "clean")))


def ignore_the_boot_id_of_pilots(monkeypatch):
    def rewrite(fence, grant):
        return grant if grant.rank_command else replace(grant, boot_id=fence._boot_id)

    rewrite_scheduler_messages(monkeypatch, Grant, rewrite)


def ignore_the_boot_id_of_commands(monkeypatch):
    def rewrite(fence, grant):
        return replace(grant, boot_id=fence._boot_id) if grant.rank_command else grant

    rewrite_scheduler_messages(monkeypatch, Grant, rewrite)


def fence_by_owner(monkeypatch):
    rewrite_launches(monkeypatch, lambda fence, authority: replace(authority, epoch=fence.epoch))


def ignore_the_incarnation(monkeypatch):
    rewrite_launches(monkeypatch, lambda _, authority: replace(authority, incarnation=2))


def renew_the_lease_of_any_epoch(monkeypatch):
    rewrite_scheduler_messages(monkeypatch, RenewNode, lambda fence, renew: replace(renew, epoch=fence.epoch))


def set_no_kernel_timer(monkeypatch):
    @wrap_method(monkeypatch, Fence)
    def handle_scheduler_message(original, *arguments):
        return [effect for effect in original(*arguments) if not isinstance(effect, SetKillTimer)]


def apply_a_stale_revoke(monkeypatch):
    rewrite_scheduler_messages(
        monkeypatch, Revoke, lambda fence, revoke: replace(revoke, epoch=max(revoke.epoch, 3))
    )


FENCE_BUGS = {  # Bug: (configuration_name, expected_check)
    report_clean_before_the_proof: ("epochs", "one_owner"),
    ignore_the_boot_id_of_pilots: ("epochs", "stale_epoch"),
    ignore_the_boot_id_of_commands: ("epochs", "one_start"),
    fence_by_owner: ("epochs", "wrong_epoch"),
    ignore_the_incarnation: ("leases", "incarnation"),
    renew_the_lease_of_any_epoch: ("leases", "lease"),
    set_no_kernel_timer: ("loans", "end_time"),
    apply_a_stale_revoke: ("loans", "firm_end"),
}


@pytest.mark.parametrize("plant_bug", FENCE_BUGS)
def test_state_search_finds_a_bug_of_the_fence(monkeypatch, plant_bug):
    configuration_name, expected_check = FENCE_BUGS[plant_bug]
    plant_bug(monkeypatch)
    assert search_states(FenceModel(configuration_name)).failed_check == expected_check


def trust_the_wall_clock(monkeypatch):
    monkeypatch.setattr(cluster_time, "MAX_LAG_AFTER_TWO_CHANGES_S", 10.0)


def ignore_witnesses(monkeypatch):
    monkeypatch.setattr(ClusterClock, "_record_witness", lambda *_: None)


def restart_an_unverified_clock_at_zero(monkeypatch):
    @wrap_method(monkeypatch, ClusterClock)
    def start_term(original, clock, leadership):
        original(clock, leadership)
        if leadership.writer and clock.clock_id == leadership.writer.term:
            clock.offset_s -= clock.read_time_s()


TIME_BUGS = {
    trust_the_wall_clock: "clock_error",
    ignore_witnesses: "needless_reset",
    restart_an_unverified_clock_at_zero: "clock_reversal",
}


@pytest.mark.parametrize("plant_bug", TIME_BUGS)
def test_state_search_finds_a_bug_of_cluster_time(monkeypatch, plant_bug):
    plant_bug(monkeypatch)
    assert search_states(TimeModel(), max_depth=4).failed_check == TIME_BUGS[plant_bug]


def lose_the_epoch_counter(monkeypatch):
    @wrap_method(monkeypatch, Scheduler)
    def __init__(original, scheduler, config, term, records, *arguments):
        records = [replace(r, epoch=0) if isinstance(r, CounterRecord) else r for r in records]
        original(scheduler, config, term, records, *arguments)

    # The ledger's own checks would stop the leader first.
    monkeypatch.setattr("nodelease.scheduler.core.check_invariants", lambda ledger: None)
    for key in TRANSITIONS:
        if key[1] in (FenceNode, GrantNode):
            monkeypatch.setitem(TRANSITIONS, key, lambda state, event: event.state)


def ignore_the_clock_id(monkeypatch):
    @wrap_method(monkeypatch, Scheduler)
    def __init__(original, scheduler, config, term, records, now_s, clock_id):
        original(scheduler, config, term, records, now_s, 0)


def enforce_walltimes_by_cluster_time(monkeypatch):
    @wrap_method(monkeypatch, Scheduler)
    def run_step(original, scheduler, now_s):
        try:
            run = scheduler.get_run("job", "c")
        except NotFoundError:
            return original(scheduler, now_s)
        if (LedgerView(scheduler.ledger, 0.0).build_run(run).end_time or math.inf) < now_s:
            scheduler.cancel_run(run, now_s)
        return original(scheduler, now_s)


def replace_status_of_lost_ranks(status):
    def plant_bug(monkeypatch):
        def get_status(run, *, is_due):
            is_lost = "lost" in run.record.rank_states
            return (status, None) if is_lost else get_urgent_status(run, is_due=is_due)

        monkeypatch.setattr("nodelease.scheduler.views.get_urgent_status", get_status)

    return plant_bug


HANDOFF_BUGS = [
    (replace_status_of_lost_ranks("granted"), run_reclaim, "start_deadline"),
    (replace_status_of_lost_ranks("unavailable"), run_reclaim, "start_deadline"),
    (lose_the_epoch_counter, run_reclaim, "epoch_reuse"),
    (ignore_the_clock_id, run_reclaim, "start_deadline"),
    (ignore_the_clock_id, run_loan, "loan_return"),
    (enforce_walltimes_by_cluster_time, run_loan, "firm_command"),
]


@pytest.mark.parametrize(("plant_bug", "run_scenario", "expected_check"), HANDOFF_BUGS)
def test_fault_search_finds_a_bug_of_the_scheduler(monkeypatch, plant_bug, run_scenario, expected_check):
    plant_bug(monkeypatch)
    assert search_faults(run_scenario, max_fault_count=1).failed_check == expected_check
