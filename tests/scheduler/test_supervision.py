"""Failed ranks, silent nodes, stops and extensions, with the default timeouts on virtual time."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from nodelease.config import Timeouts
from nodelease.protocol.errors import ConflictError, InvalidInputError, UnavailableError
from nodelease.protocol.node import PENDING_COPY_ERROR, NodeReport, PendingExit, Revoke, RevokedLog
from nodelease.protocol.resources import NodeSelection
from nodelease.scheduler.api import run_logs
from nodelease.scheduler.nodes import disconnect_agent
from nodelease.scheduler.owners.runs import validate_extension
from tests.scheduler.harness import NEVER_S, Cluster, ModelAgent

TIMEOUTS = Timeouts()


class RankAgent(ModelAgent):
    """Its command lives on after a Revoke while `has_unkillable_process` is set."""

    is_world = False
    failure = ""
    command_epoch = failed_at_s = None
    revoked_logs = ()
    output_error = ""

    def apply_message(self, message):
        exit_code = self.exit_code
        super().apply_message(message)
        if isinstance(message, Revoke):
            self.exit_code = exit_code  # As the real agent keeps it, until the next Grant.
        elif self.grant and self.grant is message and message.version == 0:
            self.exit_code, self.is_world, self.failure = None, False, ""

    def build_report(self, now_s):
        report = super().build_report(now_s)
        report.is_world, report.failure = self.is_world, self.failure
        report.command_epoch, report.failed_at_s = self.command_epoch, self.failed_at_s
        report.revoked_logs, report.output_error = self.revoked_logs, self.output_error
        return report


class SupervisedCluster(Cluster):
    def __init__(self, node_count):
        super().__init__(0)
        self.agents = {f"n{index:02d}": RankAgent("boot1") for index in range(node_count)}
        self.elect_leader()

    def run_for(self, duration_s):
        """Every agent that is not muted reports each half second."""
        for _ in range(round(2 * duration_s)):
            self.advance_time(0.5)
            for name, agent in self.agents.items():
                if not agent.is_muted:
                    self.send_report(name)
        self.advance_time(0)

    def start_run(self, kind, node_count, **fields):
        run_id = (self.submit_job if kind == "job" else self.request_urgent)(
            node_count, walltime_s=3600, **fields
        )
        self.run_for(1)
        return run_id, self.get_run(run_id).nodes

    def report_fields(self, name, **fields):
        vars(self.agents[name]).update(fields)
        self.send_report(name)
        self.advance_time(0)

    def get_states(self, run_id):
        run = self.get_run(run_id)
        return run.state, [rank.state for rank in run.ranks]

    def extend_request(self, run_id, walltime_s):
        run = self.scheduler.get_run("urgent", run_id)
        self.scheduler.extend_run(run, walltime_s, self.now_s)
        self.advance_time(0)
        validate_extension(run)


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setattr("tests.scheduler.harness.TIMEOUTS", Timeouts(pilot_lease_s=TIMEOUTS.outage_limit_s))
    return SupervisedCluster(5)


@pytest.fixture(params=["urgent", "job"])
def kind(request):
    return request.param


@pytest.mark.parametrize("has_failover", [False, True])
def test_independent_ranks_go_on_and_a_finished_node_goes_back(cluster, kind, has_failover):
    run_id, nodes = cluster.start_run(kind, 3)
    cluster.report_fields(nodes[2], exit_code=3)
    if has_failover:
        cluster.elect_leader()
    cluster.run_for(0.5)
    assert cluster.list_nodes_of(f"{kind}:{run_id}") == nodes[:2]
    assert nodes[2] in cluster.start_run("urgent", 3)[1]  # Its Grant erases the agent's exit code.
    cluster.elect_leader()
    cluster.report_fields(nodes[0], exit_code=1)
    cluster.report_fields(nodes[1], exit_code=0)
    run = cluster.get_run(run_id)
    assert [rank.exit_code for rank in run.ranks] == [1, 0, 3]
    assert run.reason == f"rank 2 on {nodes[2]}: exit code 3; the command failed on 2 of 3 nodes"


@pytest.mark.parametrize("coupling", ["option", "world", "world_after_the_failure"])
def test_failed_rank_ends_coupled_ranks(cluster, kind, coupling):
    run_id, nodes = cluster.start_run(kind, 3, kill_on_failure=coupling == "option")
    cluster.report_fields(nodes[0], is_world=coupling == "world")
    cluster.report_fields(nodes[1], exit_code=139)
    if coupling == "world_after_the_failure":
        assert cluster.get_run(run_id).state == "running"
        cluster.report_fields(nodes[2], is_world=True)
    assert cluster.get_states(run_id) == ("failed", ["killed", "exited", "killed"])
    assert cluster.get_run(run_id).reason.startswith(
        f"rank 1 on {nodes[1]}: exit code 139; it was then killed"
    )
    assert cluster.agents[nodes[0]].revocations[-1].kill_at_s < cluster.now_s + 2


def test_first_local_failure_ends_a_run_before_its_node_has_ended(cluster):
    run_id, nodes = cluster.start_run("urgent", 2, kill_on_failure=True, ranks_per_node=4)
    cluster.report_fields(nodes[1], failure="rank 5 on n01: exit code 3")
    assert cluster.get_states(run_id) == ("failed", ["killed", "killed"])
    assert cluster.get_run(run_id).reason.startswith("rank 5 on n01: exit code 3;")


def test_silent_node_ends_a_world_after_the_node_timeout(cluster, kind):
    run_id, nodes = cluster.start_run(kind, 3)
    cluster.report_fields(nodes[1], is_world=True, is_muted=True)
    cluster.run_for(TIMEOUTS.node_timeout_s - 0.5)
    assert cluster.get_run(run_id).state == "running"
    cluster.run_for(0.5)
    assert cluster.get_states(run_id) == ("failed", ["killed", "lost", "killed"])


@pytest.mark.parametrize("loss", ["silence", "silence_and_failover", "agent_restart"])
def test_lost_node_is_the_first_cause_although_a_peer_reports_its_error_earlier(cluster, loss):
    run_id, nodes = cluster.start_run("urgent", 3, kill_on_failure=True)
    cluster.agents[nodes[2]].is_muted = True
    cluster.advance_time(0.2)
    cluster.report_fields(nodes[0], exit_code=1)
    assert cluster.get_states(run_id) == ("running", ["exited", "killed", "running"])
    if loss == "agent_restart":
        cluster.agents[nodes[2]] = RankAgent("boot2")
        cluster.connect_agent(nodes[2])
    elif loss == "silence_and_failover":
        cluster.elect_leader()
    cluster.run_for(TIMEOUTS.node_timeout_s)
    assert cluster.get_run(run_id).reason.startswith(f"rank 2 on {nodes[2]}: lost;")


def test_loss_just_after_a_failure_causes_no_restart(cluster):
    run_id, nodes = cluster.start_run("job", 2, restarts=1)
    cluster.advance_time(2)  # Between two heartbeats.
    cluster.report_fields(nodes[0], exit_code=3)
    cluster.advance_time(0.1)
    cluster.agents[nodes[1]] = RankAgent("boot2")
    cluster.connect_agent(nodes[1])
    cluster.run_for(1)
    assert cluster.get_states(run_id) == ("failed", ["exited", "lost"])
    assert cluster.get_run(run_id).reason.startswith(f"rank 0 on {nodes[0]}: exit code 3")


def test_first_cause_does_not_depend_on_the_order_of_delayed_reports(cluster):
    run_id, nodes = cluster.start_run("job", 2)
    cluster.advance_time(5)
    cluster.report_fields(nodes[0], exit_code=1, failed_at_s=cluster.now_s - 1)
    cluster.report_fields(nodes[1], exit_code=2, failed_at_s=cluster.now_s - 3)
    assert cluster.get_run(run_id).reason.startswith(f"rank 1 on {nodes[1]}: exit code 2")


@pytest.mark.parametrize("is_stopping", [False, True])
@pytest.mark.parametrize(("epoch_offset", "expected_state"), [(0, "exited"), (-1, "lost")])
def test_restarted_agent_reports_only_the_exit_of_its_epoch(
    cluster, is_stopping, epoch_offset, expected_state
):
    run_id, [name] = cluster.start_run("job", 1)
    epoch, cluster.agents[name].is_muted = cluster.agents[name].epoch, True
    if is_stopping:
        cluster.scheduler.cancel_run(cluster.scheduler.get_run("job", run_id), cluster.now_s)
        cluster.advance_time(0)
    agent = cluster.agents[name] = RankAgent("boot2")
    agent.exit_code, agent.command_epoch = 0, epoch + epoch_offset
    cluster.connect_agent(name)
    cluster.run_for(1)
    assert cluster.get_states(run_id)[1] == [expected_state]


@pytest.mark.parametrize(
    ("fields", "exit_codes", "expected_state"),
    [
        ({}, [0, 0], "succeeded"),
        ({}, [0, 3], "failed"),
        ({}, [0], "cancelled"),
        ({"is_once": True}, [0], "succeeded"),
    ],
)
def test_cancel_keeps_the_result_of_a_run_that_waits_for_its_logs(
    cluster, kind, fields, exit_codes, expected_state
):
    run_id, nodes = cluster.start_run(kind, 2, **fields)
    for name, exit_code in zip(nodes, exit_codes, strict=False):
        report_pending_exit(cluster, name, exit_code)
    cluster.run_for(1)
    assert cluster.get_run(run_id).state == "running"
    cluster.scheduler.cancel_run(cluster.scheduler.get_run(kind, run_id), cluster.now_s)
    cluster.run_for(1)
    run = cluster.get_run(run_id)
    assert (run.state, run.ranks[0].exit_code, run.ranks[0].output_error) == (
        expected_state,
        0,
        "in progress",
    )


def report_pending_exit(cluster, name, exit_code):
    """The agent's reports after the Revoke say that the log is still syncing."""
    agent = cluster.agents[name]
    report = agent.build_report(cluster.now_s)
    report.pending_exit, report.command_epoch = PendingExit(exit_code, "in progress"), agent.epoch
    agent.revoked_logs = (RevokedLog(agent.epoch, True, ""),)
    for _ in range(2):
        cluster.scheduler.handle_agent_message(name, report, cluster.now_s)
    return report


@pytest.mark.parametrize("is_revoked", [False, True])
@pytest.mark.parametrize("error", ["", "no space"])
def test_node_is_free_while_clients_wait_for_its_log(cluster, kind, is_revoked, error):
    run_id, [name] = cluster.start_run(kind, 1)
    report, agent = report_pending_exit(cluster, name, 0), cluster.agents[name]
    assert (cluster.scheduler.ledger.nodes[name].owner, cluster.get_run(run_id).state) == (None, "running")
    if is_revoked:
        cluster.run_for(1)
        assert cluster.get_run(run_id).state == "running"
        agent.revoked_logs = (RevokedLog(report.epoch, False, error),)
        cluster.send_report(name)
    else:
        report = replace(report, pending_exit=None, exit_code=0, output_error=error)
        cluster.scheduler.handle_agent_message(name, report, cluster.now_s)
    run = cluster.get_run(run_id)
    assert (run.state, run.ranks[0].output_error) == ("succeeded", error or None)


@pytest.mark.parametrize("cause", ["cancel", "walltime", "exit"])
@pytest.mark.parametrize("is_synced_first", [False, True])
@pytest.mark.parametrize("error", ["", "no space"])
def test_every_end_of_a_rank_has_the_result_of_its_logs_sync(cluster, cause, is_synced_first, error):
    run_id, [name] = cluster.start_run("job", 1)
    run, agent = cluster.scheduler.get_run("job", run_id), cluster.agents[name]
    epoch, build_report = agent.epoch, agent.build_report
    fields = {"command_epoch": epoch, "output_error": error if is_synced_first else PENDING_COPY_ERROR}
    fields |= {"walltime": {"end_reason": "end_time"}, "exit": {"exit_code": 0}}.get(cause, {})
    agent.build_report = lambda now_s: replace(build_report(now_s), **fields)
    if cause == "cancel":
        cluster.scheduler.cancel_run(run, cluster.now_s)
    cluster.run_for(3)
    assert (run.ranks, run.stopping_ranks, bool(run.syncing_ranks)) == ({}, {}, not is_synced_first)
    agent.revoked_logs = (RevokedLog(epoch, False, error),)
    cluster.run_for(1)
    assert (run.syncing_ranks, cluster.get_run(run_id).ranks[0].output_error) == ({}, error or None)


def test_log_of_a_lost_rank_that_wrote_nothing_is_empty(cluster, monkeypatch):
    run_id, [name] = cluster.start_run("job", 1)
    run, cluster.agents[name].is_muted = cluster.scheduler.get_run("job", run_id), True
    cluster.scheduler.cancel_run(run, cluster.now_s)
    cluster.run_for(TIMEOUTS.node_timeout_s + 1)
    assert cluster.get_states(run_id) == ("cancelled", ["lost"])
    assert cluster.get_run(run_id).lost_node_count == 1
    monkeypatch.setattr(run_logs, "require_mounted_directory", lambda _: None)
    log_file = run_logs._locate_log(SimpleNamespace(scheduler=cluster.scheduler), run, 0, None)
    assert log_file.read_chunk(cluster.scheduler.ledger.config, 0, 100) == b""


def test_exit_of_another_command_does_not_complete_a_log(cluster):
    run_id, [name] = cluster.start_run("job", 1)
    report = report_pending_exit(cluster, name, 0)
    report = replace(report, pending_exit=None, exit_code=0, command_epoch=report.command_epoch + 2)
    cluster.scheduler.handle_agent_message(name, report, cluster.now_s)
    run = cluster.get_run(run_id)
    assert (run.state, run.ranks[0].output_error) == ("succeeded", "in progress")


def test_logs_that_are_synced_around_a_failover_are_complete(cluster, kind):
    run_id, names = cluster.start_run(kind, 2)
    (epoch,) = {report_pending_exit(cluster, name, 0).epoch for name in names}
    cluster.run_for(1)
    for name in names:
        assert cluster.get_run(run_id).state == "running"
        cluster.agents[name].revoked_logs = (RevokedLog(epoch, False, ""),)
        cluster.elect_leader()
    run = cluster.get_run(run_id)
    assert (run.state, [rank.output_error for rank in run.ranks]) == ("succeeded", [None, None])


@pytest.mark.parametrize("restarts", [0, 1])
@pytest.mark.parametrize("is_disconnected", [False, True])
def test_silent_node_keeps_its_pending_exit(cluster, restarts, is_disconnected):
    run_id, [name] = cluster.start_run("job", 1, restarts=restarts)
    report = cluster.agents[name].build_report(cluster.now_s)
    report.pending_exit, cluster.agents[name].is_muted = PendingExit(0, "in progress"), True
    cluster.scheduler.handle_agent_message(name, report, cluster.now_s)
    if is_disconnected:
        disconnect_agent(cluster.scheduler.ledger, cluster.scheduler.ledger.nodes[name])
    cluster.run_for(TIMEOUTS.node_timeout_s + 1)
    assert cluster.get_states(run_id) == ("succeeded", ["exited"])


def test_faulty_report_of_an_earlier_epoch_loses_no_stopping_rank(cluster):
    run_id, [name] = cluster.start_run("job", 1)
    epoch, cluster.agents[name].is_muted = cluster.agents[name].epoch, True
    cluster.scheduler.cancel_run(cluster.scheduler.get_run("job", run_id), cluster.now_s)
    cluster.scheduler.handle_agent_message(
        name, NodeReport(epoch - 1, "faulty", cluster.now_s), cluster.now_s
    )
    assert cluster.get_states(run_id) == ("cancelled", ["running"])


def test_grant_expires_before_its_rank_is_lost_and_is_sent_again(cluster):
    for agent in cluster.agents.values():
        agent.is_muted_from_grant = True
    run_id, [name] = cluster.start_run("job", 1)
    cluster.run_for(TIMEOUTS.node_timeout_s)
    cluster.report_fields(name, is_muted=False, is_muted_from_grant=False)
    assert cluster.get_states(run_id) == ("running", ["running"])
    valid_until_s = cluster.agents[name].grant.rank_command.valid_until_s
    assert cluster.now_s < valid_until_s <= cluster.now_s + TIMEOUTS.node_timeout_s


def test_outage_of_the_leaders_network_ends_no_world(cluster):
    run_id, nodes = cluster.start_run("urgent", 3, kill_on_failure=True)
    for agent in cluster.agents.values():  # Their last heartbeats are spread over one interval.
        agent.is_muted = True
        cluster.run_for(1)
    cluster.run_for(300)
    for agent in reversed(cluster.agents.values()):  # They reconnect one by one, the run's own last.
        agent.is_muted = False
        cluster.run_for(3)
    cluster.run_for(60)
    assert cluster.get_states(run_id) == ("running", ["running"] * 3)
    assert cluster.list_nodes_of(f"urgent:{run_id}") == nodes


def test_silent_independent_rank_is_lost_only_when_it_alone_delays_the_result(cluster, kind):
    run_id, nodes = cluster.start_run(kind, 2)
    agent = cluster.agents[nodes[1]]
    agent.is_muted = True
    cluster.run_for(100)
    cluster.report_fields(nodes[1])
    assert cluster.get_states(run_id) == ("running", ["running", "running"])
    cluster.report_fields(nodes[0], exit_code=0)
    cluster.run_for(TIMEOUTS.node_lease_s)
    assert cluster.get_states(run_id) == ("failed", ["exited", "lost"])
    agent.is_muted, agent.has_unkillable_process = False, True
    cluster.connect_agent(nodes[1])
    cluster.run_for(1)
    assert agent.revocations[-1].signal_at_s > cluster.now_s + 3000  # Its command may still finish.


@pytest.mark.parametrize(("exit_code", "expected_state"), [(0, "succeeded"), (2, "failed")])
def test_run_with_once_ends_with_its_first_node(cluster, kind, exit_code, expected_state):
    run_id, nodes = cluster.start_run(kind, 3, is_once=True)
    cluster.agents[nodes[2]].is_muted = exit_code == 0  # A loss after the success changes nothing.
    cluster.report_fields(nodes[0], exit_code=exit_code)
    cluster.run_for(TIMEOUTS.node_timeout_s)
    assert cluster.get_run(run_id).state == expected_state


@pytest.mark.parametrize("has_failover", [False, True])
def test_released_rank_is_killed_only_once_its_node_is_proven_empty(cluster, has_failover):
    run_id, nodes = cluster.start_run("urgent", 3)
    cluster.agents[nodes[1]].has_unkillable_process = cluster.agents[nodes[2]].is_muted = True
    cluster.scheduler.cancel_run(cluster.scheduler.get_run("urgent", run_id), cluster.now_s)
    cluster.run_for(1)
    if has_failover:
        cluster.elect_leader()
    assert cluster.get_states(run_id) == ("cancelled", ["killed", "running", "running"])
    cluster.run_for(TIMEOUTS.node_timeout_s)
    assert cluster.get_states(run_id) == ("cancelled", ["killed", "running", "lost"])
    cluster.report_fields(nodes[1], has_unkillable_process=False)
    cluster.elect_leader()
    assert cluster.get_states(run_id) == ("cancelled", ["killed", "killed", "lost"])


def test_extension_is_acknowledged_only_when_every_node_has_it(cluster):
    run_id, nodes = cluster.start_run("urgent", 2)
    cluster.agents[nodes[1]].is_muted = True
    with pytest.raises(UnavailableError, match=nodes[1]):
        cluster.extend_request(run_id, 7200)
    cluster.elect_leader()
    with pytest.raises(UnavailableError, match=nodes[1]):
        cluster.extend_request(run_id, 7200)
    cluster.agents[nodes[1]].is_muted = False
    cluster.connect_agent(nodes[1])
    cluster.extend_request(run_id, 7200)
    assert all(cluster.agents[name].end_time_s > cluster.now_s + 7000 for name in nodes)


@pytest.mark.parametrize("is_world", [False, True])
def test_extension_that_reaches_a_node_too_late_names_it(cluster, is_world):
    run_id = cluster.request_urgent(2, walltime_s=5, kill_on_failure=is_world)
    nodes = cluster.get_run(run_id).nodes
    cluster.agents[nodes[1]].is_muted = True
    with pytest.raises(UnavailableError):
        cluster.extend_request(run_id, 3600)
    cluster.run_for(6)
    cluster.report_fields(nodes[1])
    with pytest.raises(ConflictError, match=rf"too late for .*{nodes[1]}.* runs on {int(not is_world)} node"):
        cluster.extend_request(run_id, 3600)


def test_world_that_reaches_its_walltime_has_timed_out_everywhere(cluster):
    run_id = cluster.request_urgent(3, walltime_s=5, kill_on_failure=True)
    cluster.run_for(6)
    assert cluster.get_states(run_id) == ("failed", ["timed_out"] * 3)


def test_grant_carries_the_notice_before_the_walltime(cluster, kind):
    _, [name] = cluster.start_run(kind, 1, signal_number=10, notice_s=60)
    assert (cluster.agents[name].grant.signal_number, cluster.agents[name].grant.notice_s) == (10, 60)


@pytest.mark.parametrize(
    ("fields", "message"),
    [({"notice_s": NEVER_S}, "not less than walltime_s"), ({"signal_number": 10}, "never sent")],
)
def test_signal_that_would_not_be_sent_in_time_is_rejected(cluster, kind, fields, message):
    with pytest.raises(InvalidInputError, match=message):
        cluster.start_run(kind, 1, **fields)


@pytest.mark.parametrize("has_failover", [False, True])
def test_restart_replaces_a_lost_node(cluster, kind, has_failover):
    run_id, nodes = cluster.start_run(kind, 3, restarts=1)
    first_command = cluster.agents[nodes[0]].grant.rank_command
    cluster.agents[nodes[1]].is_muted = True
    cluster.run_for(TIMEOUTS.node_timeout_s)
    if has_failover:
        cluster.elect_leader()
    cluster.run_for(TIMEOUTS.node_timeout_s + 1)
    run = cluster.get_run(run_id)
    assert (run.state, run.restart_count, run.reason) == ("running", 1, None)
    assert cluster.list_nodes_of(f"{kind}:{run_id}") == sorted([*run.nodes, nodes[1]]) and len(run.nodes) == 3
    command = cluster.agents[run.nodes[0]].grant.rank_command
    assert command.restart_count == 1 and command.output_path != first_command.output_path

    cluster.finish_run(run_id)
    assert cluster.get_run(run_id).state == "succeeded"


def test_lost_rank_keeps_its_node_beside_its_replacement_until_it_is_reachable(cluster):
    run_id, [name] = cluster.start_run("job", 1, restarts=1)
    cluster.agents[name].is_muted = True
    cluster.run_for(TIMEOUTS.node_timeout_s + 2)
    [replacement] = cluster.get_run(run_id).nodes
    assert cluster.list_nodes_of(f"job:{run_id}") == sorted([name, replacement]) and name != replacement
    assert [cluster.agents[each].grant.rank_command.restart_count for each in (name, replacement)] == [0, 1]
    cluster.agents[name].is_muted = False
    cluster.connect_agent(name)
    cluster.run_for(1)
    assert cluster.list_nodes_of(f"job:{run_id}") == [replacement]


def test_exit_code_causes_no_restart(cluster):
    run_id, nodes = cluster.start_run("urgent", 2, restarts=1, kill_on_failure=True)
    cluster.report_fields(nodes[0], exit_code=1)
    assert (cluster.get_run(run_id).state, cluster.get_run(run_id).restart_count) == ("failed", 0)


def test_request_whose_restart_gets_no_nodes_has_failed_and_stays_granted(cluster):
    run_id = cluster.request_urgent(5, restarts=1, deadline_s=130, start_after_s=100, walltime_s=3600)
    cluster.run_for(101)
    cluster.agents["n04"].is_muted = True
    cluster.run_for(TIMEOUTS.node_timeout_s + 1)
    cluster.elect_leader()
    run = cluster.get_run(run_id)
    assert (run.status, run.state, run.ranks) == ("granted", "starting", [])
    assert run.deadline_time == pytest.approx(cluster.now_s + 30, abs=2)
    cluster.run_for(30)
    run = cluster.get_run(run_id)
    assert (run.status, run.state) == ("granted", "failed")
    assert run.reason.startswith("rank 4 on n04: lost; restart 1 got no nodes: only 4 of")


def test_restarted_job_precedes_the_queue(cluster):
    run_id, nodes = cluster.start_run("job", 4, restarts=1)
    other_id = cluster.submit_job(5, 60, priority=100)
    cluster.agents[nodes[0]] = RankAgent("boot2")
    cluster.connect_agent(nodes[0])
    cluster.run_for(5)
    assert [(run.state, run.restart_count) for run in map(cluster.get_run, (run_id, other_id))] == [
        ("running", 1),
        ("queued", 0),
    ]


@pytest.mark.parametrize(
    ("is_outage", "timeout_s"), [(False, TIMEOUTS.node_lease_s), (True, TIMEOUTS.outage_limit_s)]
)
@pytest.mark.parametrize("does_return", [False, True])
def test_walltime_shortens_no_timeout_of_a_silent_rank(cluster, kind, is_outage, timeout_s, does_return):
    run_id = (cluster.submit_job if kind == "job" else cluster.request_urgent)(1, walltime_s=5)
    cluster.run_for(1)
    [name] = cluster.get_run(run_id).nodes
    for silent_name in cluster.agents if is_outage else [name]:
        cluster.agents[silent_name].is_muted = True
    cluster.run_for(timeout_s - 1)
    if does_return:
        cluster.report_fields(name, is_muted=False, exit_code=0)
    cluster.run_for(2)
    assert cluster.get_states(run_id) == (("succeeded", ["exited"]) if does_return else ("failed", ["lost"]))


def lose_rank(cluster, kind, name):
    """Return the id of a run of all nodes that has failed because `name` was silent. Its command runs on."""
    run_id, nodes = cluster.start_run(kind, len(cluster.agents))
    agent = cluster.agents[name]
    agent.is_muted = True
    for other_name in set(nodes) - {name}:
        cluster.report_fields(other_name, exit_code=0)
    cluster.run_for(TIMEOUTS.node_lease_s + 1)
    assert cluster.get_states(run_id)[1][nodes.index(name)] == "lost"
    agent.is_muted, agent.has_unkillable_process = False, True
    cluster.connect_agent(name)
    cluster.run_for(1)
    assert agent.revocations[-1].kill_at_s > cluster.now_s + 3000
    return run_id


@pytest.mark.parametrize("has_failover", [False, True])
def test_cancellation_kills_a_command_that_was_declared_lost(cluster, kind, has_failover):
    run_id = lose_rank(cluster, kind, "n01")
    if has_failover:
        cluster.elect_leader()
    cluster.scheduler.cancel_run(cluster.scheduler.get_run(kind, run_id), cluster.now_s)
    cluster.run_for(1)
    revocation = cluster.agents["n01"].revocations[-1]
    assert revocation.signal_at_s <= cluster.now_s < revocation.kill_at_s <= cluster.now_s + 2
    cluster.report_fields("n01", has_unkillable_process=False)
    assert cluster.get_run(run_id).state == "failed"
    assert "n01" in cluster.start_run("urgent", 5)[1]


def test_release_of_its_node_kills_a_lost_command(cluster):
    run = cluster.scheduler.get_run("urgent", lose_rank(cluster, "urgent", "n01"))
    cluster.scheduler.release_nodes(run, ["n01"], cluster.now_s)
    cluster.run_for(1)
    assert cluster.agents["n01"].revocations[-1].kill_at_s <= cluster.now_s + 2


def test_cancellation_of_an_array_kills_the_lost_command_of_its_job(cluster):
    array_id = cluster.submit_job(1, 3600, array="1")
    cluster.run_for(1)
    [name] = cluster.get_run(f"{array_id}_1").nodes
    agent = cluster.agents[name]
    agent.is_muted = True
    cluster.run_for(TIMEOUTS.node_lease_s + 1)
    assert cluster.get_states(f"{array_id}_1") == ("failed", ["lost"])
    agent.is_muted, agent.has_unkillable_process = False, True
    cluster.connect_agent(name)
    cluster.scheduler.cancel_run(cluster.scheduler.get_run("job", array_id), cluster.now_s)
    cluster.run_for(1)
    assert agent.revocations[-1].kill_at_s <= cluster.now_s + 2


def test_cancellation_spares_the_lost_command_of_a_later_run(cluster):
    first_id = lose_rank(cluster, "job", "n01")
    cluster.report_fields("n01", has_unkillable_process=False)
    lose_rank(cluster, "job", "n01")
    cluster.scheduler.cancel_run(cluster.scheduler.get_run("job", first_id), cluster.now_s)
    cluster.run_for(1)
    assert cluster.agents["n01"].revocations[-1].kill_at_s > cluster.now_s + 3000


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize(
    ("ending", "expected_error"),
    [("sync", None), ("sync", "no space"), ("timeout", "pending"), ("cancel", "pending")],
)
def test_failed_run_waits_for_a_log_without_holding_its_node(
    cluster, kind, ending, expected_error, has_failover
):
    run_id, nodes = cluster.start_run(kind, 2, kill_on_failure=True)
    run = cluster.scheduler.get_run(kind, run_id)
    log = RevokedLog(run.record.epoch, True, "")
    vars(cluster.agents[nodes[1]]).update(revoked_logs=(log,), output_error="pending")
    cluster.report_fields(nodes[0], exit_code=1)
    cluster.report_fields(nodes[1], output_error="")
    assert nodes[1] in cluster.start_run("urgent", 5)[1]
    if has_failover:
        cluster.elect_leader()
    assert cluster.get_states(run_id) == ("running", ["exited", "killed"])
    if ending == "sync":
        cluster.report_fields(nodes[1], revoked_logs=(RevokedLog(log.epoch, False, expected_error or ""),))
    elif ending == "timeout":
        cluster.run_for(12)
    else:
        cluster.scheduler.cancel_run(cluster.scheduler.get_run(kind, run_id), cluster.now_s)
    assert cluster.get_states(run_id) == ("failed", ["exited", "killed"])
    cluster.advance_time(0)
    cluster.elect_leader()
    assert cluster.get_run(run_id).ranks[1].output_error == expected_error


@pytest.mark.parametrize(
    ("end_reason", "expected_state"), [("end_time", "lost"), ("start_missed", "not_started")]
)
def test_missing_start_report_is_no_proof_that_the_rank_did_not_start(cluster, end_reason, expected_state):
    """An agent of 0.5.0 reports the end of the walltime even if its init has never answered."""
    run_id, [name] = cluster.start_run("job", 1)
    agent = cluster.agents[name]
    agent.build_report = lambda now_s: NodeReport(agent.epoch, "ended", now_s, end_reason=end_reason)
    cluster.report_fields(name)
    assert cluster.get_states(run_id) == ("failed", [expected_state])


def test_restart_event_names_a_lost_node_that_has_been_removed(cluster):
    run_id, names = cluster.start_run("job", 2, kill_on_failure=True, restarts=1)
    cluster.agents[names[1]].is_muted = True
    cluster.report_fields(names[0], exit_code=1)
    cluster.scheduler.handle_agent_disconnect(names[1], cluster.now_s)
    cluster.scheduler.remove_nodes(NodeSelection(nodes=[names[1]]), cluster.now_s)
    cluster.run_for(TIMEOUTS.node_timeout_s + 2)
    assert [e.nodes for e in cluster.scheduler.ledger.events if e.kind == "restarted"] == [[names[1]]]
    assert cluster.get_run(run_id).restart_count == 1
