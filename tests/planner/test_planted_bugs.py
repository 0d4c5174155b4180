"""Each check of the oracle must fail for some bug. The bugs wrap public methods, so they fit any planner."""

from functools import partial

import pytest
from msgspec.structs import replace

from nodelease.protocol.allocation import Renew
from nodelease.protocol.errors import RefusedError
from nodelease.protocol.node import NodeReport
from nodelease.protocol.resources import Job, PilotResize
from nodelease.scheduler.entities import Pilot
from nodelease.scheduler.planning import selection
from nodelease.scheduler.planning.timeline import Timeline
from nodelease.scheduler.records import Meter
from nodelease.scheduler.views import LedgerView
from nodelease.simulation.direct_scheduler import DirectScheduler
from tests.planner.driver import run_seed
from tests.planner.traffic import FEATURES, FIRST_POLICY_SEED, FIRST_URGENT_WORK_SEED
from tests.planting import wrap_method

MAX_SEED_COUNT = 1000


def change_requests(change):
    def plant_bug(monkeypatch):
        @wrap_method(monkeypatch, DirectScheduler)
        def request_urgent(original, scheduler, spec, *arguments):
            return original(scheduler, replace(spec, **change(spec)), *arguments)

    return plant_bug


def change_policy(**fields):
    def plant_bug(monkeypatch):
        @wrap_method(monkeypatch, DirectScheduler)
        def __init__(original, scheduler, config, *arguments):
            original(scheduler, replace(config, policy=replace(config.policy, **fields)), *arguments)

    return plant_bug


def change_renewals(**fields):
    def plant_bug(monkeypatch):
        @wrap_method(monkeypatch, DirectScheduler)
        def handle_pilot_message(original, scheduler, process, message, now_s):
            original(
                scheduler,
                process,
                replace(message, **fields) if isinstance(message, Renew) else message,
                now_s,
            )

    return plant_bug


def read_draining_as(state):
    def plant_bug(monkeypatch):
        @wrap_method(monkeypatch, DirectScheduler)
        def handle_agent_message(original, scheduler, name, message, now_s):
            if isinstance(message, NodeReport) and message.state == "draining":
                message = replace(message, state=state)
            original(scheduler, name, message, now_s)

    return plant_bug


def ignore_calls(method_name):
    return lambda monkeypatch: monkeypatch.setattr(DirectScheduler, method_name, lambda *_: None)


def refuse_calls(method_name):
    def refuse_call(*_, **__):
        raise RefusedError("planted")

    return lambda monkeypatch: monkeypatch.setattr(DirectScheduler, method_name, refuse_call)


def accept_proofs_late(monkeypatch):
    first_times_s = {}

    @wrap_method(monkeypatch, DirectScheduler)
    def handle_agent_message(original, scheduler, name, message, now_s):
        is_proof = isinstance(message, NodeReport) and message.state == "clean" and message.epoch > 1
        if is_proof and now_s < first_times_s.setdefault((scheduler, name, message.epoch), now_s) + 15:
            message = replace(message, state="draining")
        original(scheduler, name, message, now_s)


def preempt_jobs(monkeypatch):
    jobs = {}

    @wrap_method(monkeypatch, DirectScheduler)
    def submit_job(original, scheduler, *arguments, **options):
        jobs[scheduler] = original(scheduler, *arguments, **options)

    @wrap_method(monkeypatch, DirectScheduler)
    def request_urgent(original, scheduler, spec, principal, now_s):
        if scheduler in jobs:
            scheduler.cancel_run(jobs.pop(scheduler), now_s)
        original(scheduler, spec, principal, now_s)


def ignore_minimums(monkeypatch):
    @wrap_method(monkeypatch, DirectScheduler)
    def submit_pilot(original, scheduler, spec, *arguments):
        original(scheduler, replace(spec, min_nodes=0), *arguments)


def shrink_a_pilot_at_each_cancellation(monkeypatch):
    @wrap_method(monkeypatch, DirectScheduler)
    def cancel_run(original, scheduler, run, now_s):
        original(scheduler, run, now_s)
        scheduler.resize_pilot(
            scheduler.get_pilot("p1"), PilotResize(nodes=1, min_nodes=0, max_nodes=1), now_s
        )


def estimate_half_of_the_waste(monkeypatch):
    @wrap_method(monkeypatch, DirectScheduler)
    def estimate_urgent(original, *arguments):
        estimate = original(*arguments)
        return replace(estimate, estimated_waste_slot_s=estimate.estimated_waste_slot_s / 2)


def hide_the_causes_of_delays(monkeypatch):
    @wrap_method(monkeypatch, LedgerView)
    def list_events(original, *arguments):
        return [replace(event, detail="") for event in original(*arguments)]


def state_planned_starts_too_early(monkeypatch):
    @wrap_method(monkeypatch, LedgerView)
    def build_run(original, *arguments, **options):
        run = original(*arguments, **options)
        is_planned = isinstance(run, Job) and run.planned_start_time
        return replace(run, planned_start_time=run.planned_start_time - 10) if is_planned else run


def grant_nodes_beyond_windows(monkeypatch):
    monkeypatch.setattr("nodelease.scheduler.maintenance._update_grants", lambda *_: None)


def plan_without_windows(monkeypatch):
    @wrap_method(monkeypatch, Timeline)
    def add_booking(original, timeline, booking):
        return booking if booking.demand.kind == "drain" else original(timeline, booking)


def reserve_only_nodes_without_windows(monkeypatch):
    @wrap_method(monkeypatch, DirectScheduler)
    def create_reservation(original, scheduler, spec, *arguments):
        if sum(not node.windows for node in scheduler.ledger.nodes.values()) < spec.nodes:
            raise RefusedError("planted")
        return original(scheduler, spec, *arguments)


def end_preemptible_jobs_for_drains(monkeypatch):
    @wrap_method(monkeypatch, DirectScheduler)
    def drain_nodes(original, scheduler, *arguments):
        for job in list(scheduler.ledger.preemptible_jobs.values()):
            scheduler.cancel_run(job, scheduler.ledger.now_s)
        return original(scheduler, *arguments)


def preempt_jobs_before_pilots(monkeypatch):
    @wrap_method(monkeypatch, selection.NodeSelector)
    def _take_jobs(original, selector, victims, fallback_nodes):
        return original(selector, type(victims)(0.0), [])


def preempt_every_job(monkeypatch):
    @wrap_method(monkeypatch, DirectScheduler)
    def submit_job(original, scheduler, spec, *arguments, **options):
        return original(scheduler, replace(spec, is_preemptible=True), *arguments, **options)


def forget_preempted_jobs_in_the_queue(monkeypatch):
    monkeypatch.setattr("nodelease.scheduler.planning.demands.RESTART_PRIORITY", -10)


def miscount_urgent_nodes(monkeypatch):
    count_nodes = Pilot.urgent_node_count.fget
    monkeypatch.setattr(Pilot, "urgent_node_count", property(lambda pilot: count_nodes(pilot) * 3 // 2))


def resize_before_the_grant(monkeypatch):
    @wrap_method(monkeypatch, DirectScheduler)
    def request_pilot_nodes(original, scheduler, body, *arguments):
        run = original(scheduler, body, *arguments)
        run.pilot.record.spec = replace(run.pilot.record.spec, nodes=body.nodes, max_nodes=body.max_nodes)
        return run


BUGS = {  # By the check that must fail.
    "overlap": read_draining_as("clean"),
    "wrong_node": change_requests(lambda _: {"labels": {}}),
    "wrong_count": change_requests(lambda _: {"min_nodes": 1}),
    "firm_revocation": preempt_jobs,
    "below_minimum": ignore_minimums,
    "headroom": change_policy(urgent_headroom_nodes=0),
    "wrong_rejection": refuse_calls("submit_job"),
    "feasible_refused": change_requests(lambda _: {"priority": 0}),
    "too_few_nodes": change_requests(lambda spec: {"nodes": spec.min_nodes or spec.nodes}),
    "early_refusal": change_requests(lambda _: {"is_immediate": True}),
    "late_refusal": change_requests(lambda _: {"is_immediate": False}),
    "answer_time": change_requests(lambda spec: {"deadline_s": 2 * spec.deadline_s}),
    "reservation_broken": ignore_calls("create_reservation"),
    "reservation_refused": refuse_calls("create_reservation"),
    "no_demand": shrink_a_pilot_at_each_cancellation,
    "kill_for_nobody": read_draining_as("faulty"),
    "early_kill": accept_proofs_late,
    "dry_run": estimate_half_of_the_waste,
    "unstated_delay": hide_the_causes_of_delays,
    "needless_delay": state_planned_starts_too_early,
    "false_plan": state_planned_starts_too_early,
    "starvation": ignore_calls("resume_nodes"),
    "idle_node": change_renewals(desired_node_count=1),
    "idle_job": change_policy(urgent_headroom_nodes=3, headroom_limits_jobs=True),
    "unfair_growth": change_policy(reclaim_grace_s=1000.0),
    "wrong_charge": lambda monkeypatch: monkeypatch.setattr(
        Meter, "time_s", property(lambda m: m.start_time_s, lambda *_: None)
    ),
    "unusable_offer": change_renewals(required_sizes=[]),
}
POLICY_BUGS = {
    "occupied_window": grant_nodes_beyond_windows,
    "cut_command": plan_without_windows,
    "window_refused": refuse_calls("create_maintenance"),
    "reservation_refused": reserve_only_nodes_without_windows,
}
URGENT_WORK_BUGS = {
    "needless_preemption": preempt_jobs_before_pilots,
    "futile_preemption": preempt_every_job,
    "queue_head": forget_preempted_jobs_in_the_queue,
    "lost_firmness": miscount_urgent_nodes,
    "changed_pilot": resize_before_the_grant,
    "firm_revocation": end_preemptible_jobs_for_drains,
}
BUGS_BY_FIRST_SEED = {0: BUGS, FIRST_POLICY_SEED: POLICY_BUGS, FIRST_URGENT_WORK_SEED: URGENT_WORK_BUGS}
EXCLUDED_FEATURES = {  # These checks apply only while little else competes for nodes.
    "unfair_growth": FEATURES,
    "reservation_refused": set(FEATURES) - {"reservations"},
}


@pytest.mark.parametrize(
    ("first_seed", "check"), [(seed, check) for seed, bugs in BUGS_BY_FIRST_SEED.items() for check in bugs]
)
def test_check_fails_for_a_planted_bug(monkeypatch, first_seed, check):
    run = partial(run_seed, excluded_features=EXCLUDED_FEATURES.get(check, ()))
    BUGS_BY_FIRST_SEED[first_seed][check](monkeypatch)
    seed = next(
        (seed for seed in range(first_seed, first_seed + MAX_SEED_COUNT) if check in run(seed).violations),
        None,
    )
    assert seed is not None
    monkeypatch.undo()
    assert run(seed).violations == {}
