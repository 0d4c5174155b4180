"""Each test plants one bug, and expects the fault simulator to report the promise that the bug breaks."""

import math
from dataclasses import replace as replace_fields

import pytest
from msgspec.structs import replace

from nodelease.agent.fence import Fence
from nodelease.agent.ownership import Ownership
from nodelease.agent.runs.launcher import Launcher
from nodelease.agent.runs.ranks import RankGroup
from nodelease.allocation.negotiator import Negotiator
from nodelease.launch.world import World
from nodelease.pilot.dispatch.dispatcher import Dispatcher
from nodelease.pilot.dispatch.preemption import Preemption
from nodelease.pilot.driver import PilotDriver
from nodelease.pilot.workers.advice import AdvisedWorkload
from nodelease.protocol.allocation import OfferOutcome
from nodelease.protocol.resources import Principal
from nodelease.scheduler import nodes, terms
from nodelease.scheduler.agents.messages import Authority
from nodelease.scheduler.agents.table import NO_AUTHORITY, AgentTable
from nodelease.scheduler.api import step_routes
from nodelease.scheduler.handoff_state import Handoff
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners import pilots, runs, supervision
from nodelease.scheduler.ownership import transitions
from nodelease.scheduler.planning.selection import NodeSelector
from nodelease.scheduler.records import RunRecord
from nodelease.scheduler.service.cluster_time import ClusterClock
from nodelease.scheduler.service.driver import LeaderDriver
from nodelease.scheduler.service.node_set_log import NodeSetLog
from tests.simulation.faults import runner
from tests.simulation.faults.agent import AgentProcess
from tests.simulation.faults.containment import Containment
from tests.simulation.faults.injector import Injector
from tests.simulation.faults.store import Writer

MAX_SEED_COUNT = 300


def wrap_function(monkeypatch, target, name, wrapper):
    """Replace `target.name` by `wrapper`, whose first argument is the original function."""
    original = getattr(target, name)
    monkeypatch.setattr(target, name, lambda *args, **kwargs: wrapper(original, *args, **kwargs))


async def return_at_once(process):
    pass


def ignore_failed_lookups(monkeypatch):
    monkeypatch.setattr(Handoff, "is_able", lambda *_: True)


def grant_before_clean(monkeypatch):
    """The scheduler takes a draining node for a clean one, and the agent applies its Grant."""

    def apply_proof(original, ledger, reporting_nodes, report):
        return original(ledger, reporting_nodes, replace(report, state="clean"))

    def apply_grant(original, fence, grant, now_s):
        if grant.epoch > fence.epoch:
            fence._ownership = None
        original(fence, grant, now_s)

    wrap_function(monkeypatch, nodes, "_apply_proofs", apply_proof)
    wrap_function(monkeypatch, Fence, "_apply_grant", apply_grant)


def ignore_processes_of_previous_agent(monkeypatch):
    monkeypatch.setattr(AgentProcess, "wait_for_predecessor", return_at_once)


def send_before_commit(monkeypatch, is_early):
    async def publish_output(original, leader, output, deliver, *, needs_commit):
        early = [item for item in output.messages if is_early(item[2])]
        late = [item for item in output.messages if not is_early(item[2])]
        early_terms = [terms for terms in output.terms if is_early(terms.message)]
        late_terms = [terms for terms in output.terms if not is_early(terms.message)]
        deliver(replace_fields(output, terms=early_terms, messages=early, fenced_pilots=[]))
        late_output = replace_fields(output, terms=late_terms, messages=late)
        await original(leader, late_output, deliver, needs_commit=needs_commit)

    wrap_function(monkeypatch, LeaderDriver, "_publish_output", publish_output)


def grant_before_commit(monkeypatch):
    send_before_commit(monkeypatch, lambda message: getattr(message, "rank_command", None) is not None)


def confirm_before_commit(monkeypatch):
    send_before_commit(monkeypatch, lambda message: isinstance(message, OfferOutcome))


def write_without_guard(monkeypatch):
    monkeypatch.setattr(Writer, "is_guard_held", lambda writer, guard: True)


def acknowledge_tasks_before_commit(monkeypatch):
    monkeypatch.setattr(PilotDriver, "wait_for_commit", return_at_once)


def requeue_attempts_on_disconnect(monkeypatch):
    def handle_connection(original, dispatcher, node, *, is_open):
        original(dispatcher, node, is_open=is_open)
        if not is_open and node in dispatcher.granted_sessions:
            session = dispatcher.granted_sessions[node]
            for attempt in list(session.attempts.values()):
                dispatcher._withdraw_attempt(session, attempt.task, attempt.started_at_s)

    wrap_function(monkeypatch, Dispatcher, "handle_connection", handle_connection)


def count_exit_after_sigterm_as_result(monkeypatch):
    def record_outcomes(original, dispatcher, node, outcomes, now_s):
        outcomes = [replace(o, kind="exited") if o.exit_code == 0 else o for o in outcomes]
        original(dispatcher, node, outcomes, now_s)

    wrap_function(monkeypatch, Dispatcher, "_record_outcomes", record_outcomes)


def omit_start_deadline(monkeypatch):
    monkeypatch.setattr(Ledger, "get_start_by_time", lambda ledger, run: math.inf)


def omit_return_margin(monkeypatch):
    """The agent leaves the end of a loan to the scheduler's Revoke."""

    def create_ownership(original, ownership, grant, name, node, return_margin_s):
        original(ownership, grant, name, node, -60.0)

    wrap_function(monkeypatch, Ownership, "__init__", create_ownership)


def recall_loan_early(monkeypatch):
    def track_loans(original, ledger, nodes, grant):
        original(ledger, nodes, replace(grant, end_time_s=grant.end_time_s - 2.0))

    wrap_function(monkeypatch, transitions, "track_loans", track_loans)


def shorten_pilot_grants_without_a_window(monkeypatch):
    def apply_renewal(original, ledger, pilot, renew):
        original(ledger, pilot, renew)
        end_time_s = ledger.now_s + 5.0
        if nodes := [n for n in pilot.nodes.values() if n.loan is None and n.end_time_s > end_time_s]:
            transitions.apply_event(ledger, nodes, transitions.MoveGrantEnd(end_time_s))

    def build_grant(original, ledger, state, nodes):
        set_terms = original(ledger, state, nodes)
        set_terms.message.replaces_end = state.owner.startswith("pilot:") and state.loan is None
        return set_terms

    wrap_function(monkeypatch, pilots, "apply_renewal", apply_renewal)
    wrap_function(monkeypatch, terms, "_build_grant", build_grant)


def renew_node_leases_only_from_pilot(monkeypatch):
    monkeypatch.setattr(AgentTable, "_renew_lease", lambda table, agent, now_s: None)
    monkeypatch.setattr(Ownership, "extend_lease", lambda *_: None)


def renew_node_leases_without_authority(monkeypatch):
    def handle_replica_message(original, table, message):
        if isinstance(message, Authority) and message.term >= 0:
            message = replace(message, end_time_s=math.inf)
        if message != NO_AUTHORITY:
            original(table, message)

    wrap_function(monkeypatch, AgentTable, "handle_replica_message", handle_replica_message)


def overestimate_agent_clocks(monkeypatch):
    def apply_report(original, table, serial_number, agent, report):
        original(table, serial_number, agent, report)
        agent.clock.record_reading(report.clock_s + 0.6, table._read_clock_s())

    wrap_function(monkeypatch, AgentTable, "_apply_report", apply_report)


def store_sets_in_reverse_order(monkeypatch):
    def add_set(original, log, set_nodes):
        log._set_count = (log._set_count or 10**6) - 2
        return original(log, set_nodes)

    wrap_function(monkeypatch, NodeSetLog, "_add_set", add_set)


def reuse_fence_epochs(monkeypatch):
    def get_fence_epoch(ledger, previous_epoch):
        return previous_epoch + 1 if previous_epoch < ledger.counters.epoch else ledger.issue_epoch()

    monkeypatch.setattr(Ledger, "get_fence_epoch", get_fence_epoch)


def refuse_when_victims_need_time(monkeypatch):
    wrap_function(
        monkeypatch,
        NodeSelector,
        "select_nodes",
        lambda original, selector, **_: original(selector, may_reclaim=False),
    )


def never_report_settled_queue(monkeypatch):
    wrap_function(
        monkeypatch,
        Negotiator,
        "_get_progress",
        lambda original, negotiator: original(negotiator)._replace(is_settled=False),
    )


def kill_at_signal_time(monkeypatch):
    def apply_revoke(original, fence, revoke, now_s):
        original(fence, replace(revoke, kill_at_s=revoke.signal_at_s), now_s)

    wrap_function(monkeypatch, Fence, "_apply_revoke", apply_revoke)


def preempt_without_notice(monkeypatch):
    wrap_function(
        monkeypatch, Ownership, "preempt_attempt", lambda original, self, key, _: original(self, key, 0)
    )


def preempt_equal_priorities(monkeypatch):
    def select_victims(original, preemption, session, task, now_s):
        spec = replace(task.entry.spec, priority=task.entry.spec.priority + 1)
        return original(preemption, session, replace(task, entry=replace(task.entry, spec=spec)), now_s)

    wrap_function(monkeypatch, Preemption, "_select_victims", select_victims)


def trust_wall_clock(monkeypatch):
    monkeypatch.setattr(
        ClusterClock,
        "_apply_downtime",
        lambda clock, time_s, now_s: clock._estimate.record_reading(time_s, now_s),
    )


def acknowledge_unconfirmed_extension(monkeypatch):
    monkeypatch.setattr(runs, "validate_extension", lambda run: None)


def report_kill_without_proof(monkeypatch):
    def apply_stop_report(ledger, node, report, heard_time_s):
        if run := ledger.stopping_runs.get(node.name):
            supervision.end_rank(ledger, run, node, "killed")

    monkeypatch.setattr(nodes, "apply_stop_report", apply_stop_report)


def ignore_failed_rank(monkeypatch):
    monkeypatch.setattr(supervision, "_is_coupled", lambda run: False)


def hold_finished_nodes(monkeypatch):
    monkeypatch.setattr(supervision, "RETURN_DELAY_S", 600.0)


def restart_after_any_failure(monkeypatch):
    def needs_restart(record):
        return record.first_failure is not None and record.restart_count < record.spec.restarts

    monkeypatch.setattr(RunRecord, "needs_restart", property(needs_restart))


def declare_reporting_node_lost(monkeypatch):
    def get_silence_start(ledger, name):
        return (
            ledger.nodes[name].last_report_time_s - ledger.timeouts.node_timeout_s
            if name in ledger.nodes
            else 0.0
        )

    monkeypatch.setattr(supervision, "_get_silence_start", get_silence_start)
    monkeypatch.setattr(supervision, "_is_outage", lambda ledger: False)


def give_access_to_administrators(monkeypatch):
    def get_run_access(original, call):
        call.principal = Principal(call.get_run().record.user, "admin")
        return original(call)

    wrap_function(monkeypatch, step_routes, "get_run_access", get_run_access)


def share_secret_between_runs(monkeypatch):
    for module in (runs, step_routes):
        monkeypatch.setattr(module, "derive_run_secret", lambda run: b"secret")


def accept_steps_after_revoke(monkeypatch):
    def get_open_group(launcher):
        return launcher._group if launcher._group and not launcher._group.is_ended else None

    monkeypatch.setattr(Launcher, "_get_open_group", get_open_group)


def start_steps_outside_containment(monkeypatch):
    def start_step(original, containment, command, on_exit):
        step = original(containment, replace(command, argv=(command.argv[0], "inf", "0", "0")), on_exit)
        return containment._executions.pop(step.attempt_id)

    wrap_function(monkeypatch, Containment, "start_step", start_step)


def gather_without_last_child(monkeypatch):
    def create_world(original, world, step):
        original(world, step)
        if world.child_indices:
            world._parts[world.child_indices[-1]].append([])

    wrap_function(monkeypatch, World, "__init__", create_world)


def ignore_step_server_messages(monkeypatch):
    monkeypatch.setattr(RankGroup, "handle_server_message", lambda group, message: None)


def hide_world_from_scheduler(monkeypatch):
    def complete_report(original, launcher, report):
        original(launcher, report)
        report.is_world = False

    wrap_function(monkeypatch, Launcher, "complete_report", complete_report)


def take_missing_start_report_as_proof(monkeypatch):
    def apply_rank_report(original, ledger, run, node, report):
        if report.end_reason and not report.is_started:
            report = replace(report, end_reason="start_missed")
        original(ledger, run, node, report)

    wrap_function(monkeypatch, nodes, "apply_rank_report", apply_rank_report)


def confirm_pilot_before_attachment(monkeypatch):
    """No pilot reaches its agents for the first two seconds of a grant."""

    def attach_late(original, dispatcher, session):
        if session.next_probe_s - session.idle_since_s > 2:
            original(dispatcher, session)

    wrap_function(monkeypatch, Dispatcher, "_attach", attach_late)
    monkeypatch.setattr(AdvisedWorkload, "is_attached", lambda *_: True)


def release_idle_urgent_nodes(monkeypatch):
    def apply_renewal(original, ledger, pilot, renew):
        if not renew.desired_node_count:
            transitions.fence_nodes(
                ledger, [n for n in pilot.nodes.values() if n.state.request], ledger.now_s
            )
        original(ledger, pilot, renew)

    wrap_function(monkeypatch, pilots, "apply_renewal", apply_renewal)


def preempt_every_job(monkeypatch):
    def track_ranks(original, ledger, run):
        original(ledger, run)
        if run.ranks and not run.record.urgent:
            ledger.preemptible_jobs[run.owner] = run

    wrap_function(monkeypatch, runs, "_track_ranks", track_ranks)


URGENT_WORK_CASES = [
    (confirm_pilot_before_attachment, "none", {"granted_pilot"}),
    (release_idle_urgent_nodes, "none", {"firm_pilot"}),
    (preempt_every_job, "none", {"job_preemption"}),
]
CASES = [  # (plant_bug, profile, expected_checks)
    (grant_before_clean, "mixed", {"one_owner"}),
    (ignore_processes_of_previous_agent, "mixed", {"one_owner"}),
    (preempt_without_notice, "none", {"notice_period"}),
    (preempt_equal_priorities, "none", {"preemption"}),
    (grant_before_commit, "scheduler", {"committed_grant"}),
    (confirm_before_commit, "scheduler", {"offer_outcome"}),
    (write_without_guard, "scheduler", {"epoch_order", "committed_grant", "final_answer", "offer_outcome"}),
    (write_without_guard, "pilot", {"accepted_task", "one_result", "one_attempt"}),
    (acknowledge_tasks_before_commit, "pilot", {"accepted_task", "one_result"}),
    (requeue_attempts_on_disconnect, "mixed", {"one_attempt"}),
    (count_exit_after_sigterm_as_result, "none", {"true_result"}),
    (ignore_failed_lookups, "mixed", {"able_node"}),
    (omit_start_deadline, "scheduler", {"start_deadline"}),
    (trust_wall_clock, "scheduler", {"cluster_time"}),
    (omit_return_margin, "scheduler", {"loan_return"}),
    (recall_loan_early, "none", {"firm_loan"}),
    (shorten_pilot_grants_without_a_window, "none", {"firm_end_time"}),
    (renew_node_leases_only_from_pilot, "pilot", {"outage_kills_nothing"}),
    (renew_node_leases_without_authority, "mixed", {"lease_bound"}),
    (overestimate_agent_clocks, "mixed", {"start_deadline", "loan_return"}),
    (store_sets_in_reverse_order, "mixed", {"stored_ledger"}),
    (reuse_fence_epochs, "mixed", {"epoch_order"}),
    (kill_at_signal_time, "none", {"notice_period"}),
    (refuse_when_victims_need_time, "none", {"feasible_request"}),
    (never_report_settled_queue, "none", {"liveness"}),
    (acknowledge_unconfirmed_extension, "mixed", {"true_extension"}),
    (report_kill_without_proof, "none", {"proven_kill"}),
    (take_missing_start_report_as_proof, "mixed", {"observed_state"}),
    (ignore_failed_rank, "none", {"coupled_ranks"}),
    (hold_finished_nodes, "none", {"finished_node"}),
    (declare_reporting_node_lost, "mixed", {"firm_command"}),
    (restart_after_any_failure, "none", {"restart", "firm_command"}),
    (give_access_to_administrators, "none", {"step_user"}),
    (share_secret_between_runs, "none", {"step_epoch"}),
    (accept_steps_after_revoke, "none", {"step_epoch"}),
    (start_steps_outside_containment, "none", {"one_owner"}),
    (gather_without_last_child, "none", {"world_size"}),
    (ignore_step_server_messages, "none", {"world_end"}),
    (hide_world_from_scheduler, "node", {"world_end"}),
]


def crash_only_all_replicas(monkeypatch):
    """Their wall clocks are wrong in every seed."""

    def start(injector):
        injector._site.wall_clock_errors_s = runner.WALL_CLOCK_ERRORS_S
        injector._faults = [injector._crash_replicas]
        injector._schedule_fault()

    monkeypatch.setattr(Injector, "start", start)


def break_only_mounts(monkeypatch):
    def start(injector):
        injector._faults = [injector._break_mount]
        injector._schedule_fault()

    monkeypatch.setattr(Injector, "start", start)


def isolate_leader_with_nodes(monkeypatch):
    def start(injector):
        def cut_network():
            replicas = injector._cluster.list_replicas()
            side = [*(r.name for r in replicas if r.leader), *list(injector._cluster.nodes)[:2]]
            injector._partition(side, [name for name in injector._list_machines() if name not in side])

        injector._loop.call_later(8.0, cut_network)

    monkeypatch.setattr(Injector, "start", start)
    monkeypatch.setattr("tests.simulation.faults.injector.DURATIONS_S", (100.0,))


# The profile's own faults expose these bugs in fewer than 1 of 100 seeds.
FAULT_SELECTIONS = {
    renew_node_leases_without_authority: isolate_leader_with_nodes,
    trust_wall_clock: crash_only_all_replicas,
    ignore_failed_lookups: break_only_mounts,
}


@pytest.mark.parametrize(("plant_bug", "profile", "expected_checks"), CASES + URGENT_WORK_CASES)
def test_simulator_catches_planted_bug(plant_bug, profile, expected_checks, monkeypatch):
    monkeypatch.setattr(runner, "PROFILE_WEIGHTS", {profile: 1})
    if plant_bug in FAULT_SELECTIONS:
        FAULT_SELECTIONS[plant_bug](monkeypatch)
    with monkeypatch.context() as bug_patch:
        plant_bug(bug_patch)
        first_seed = (
            runner.FIRST_URGENT_WORK_SEED if any(plant_bug in case for case in URGENT_WORK_CASES) else 0
        )
        results = map(runner.run_seed, range(first_seed, first_seed + MAX_SEED_COUNT))
        failure = next((result for result in results if result.failed_check in expected_checks), None)
        assert failure is not None
        print(f"caught by seed {failure.seed}: {failure.detail}")
        assert runner.run_seed(failure.seed) == failure
    assert runner.run_seed(failure.seed).failed_check is None
