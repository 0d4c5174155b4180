"""An urgent request asks its nodes whether they can run its command, before it reclaims any."""

import pytest
from msgspec.structs import replace

from nodelease.protocol import inheritance
from nodelease.protocol.allocation import Propose
from nodelease.protocol.node import ProgramAnswer
from nodelease.protocol.resources import NodeSelection, Principal, UrgentSpec
from nodelease.scheduler.handoff import apply_proposal
from tests.scheduler.harness import COMMAND, Cluster

ERROR = "program='true' does not exist"


def create_cluster(node_count=20, busy_count=20, errors=None):
    """The first nodes are the cheapest victims."""
    cluster = Cluster(node_count)
    if busy_count:
        pilot = cluster.start_pilot("a", busy_count)
        cluster.publish_costs("a", {name: index + 1 for index, name in enumerate(sorted(pilot.nodes))})
    cluster.advance_time(2)
    for index, error in (errors or {}).items():
        cluster.agents[f"n{index:02d}"].program_error = error
    return cluster


def submit_request(cluster, nodes, **fields):
    fields = {"id": "u", "deadline_s": 5, "walltime_s": 60, "grace_s": 0} | fields
    spec = UrgentSpec(nodes=nodes, command=COMMAND, **fields)
    return cluster.scheduler.request_urgent(
        spec, Principal("user", "admin"), cluster.now_s, check_program=True
    )


def list_reclaimed_names(cluster):
    return sorted(name for e in cluster.scheduler.ledger.events if e.kind == "reclaimed" for name in e.nodes)


def send_answer(cluster, run, name, error, **fields):
    answer = ProgramAnswer(run.program_check.query.id, error, **fields)
    cluster.scheduler.handle_agent_message(name, answer, cluster.now_s)


def has_warning(cluster, name):
    return any(name in warning and ERROR in warning for warning in cluster.view._iterate_warnings())


def get_node(cluster, name):
    return cluster.view.find_node(name)


@pytest.mark.parametrize("fields", [{}, {"start_after_s": 100, "deadline_s": 200}])
@pytest.mark.parametrize(("silent_name", "nodes"), [(None, 1), (None, 3), ("n00", 2), ("n00", 1)])
@pytest.mark.parametrize("busy_count", [0, 3])
def test_program_that_no_node_has_is_rejected(silent_name, nodes, busy_count, fields):
    cluster = create_cluster(3, busy_count, dict.fromkeys(range(3), ERROR))
    if silent_name:
        cluster.agents[silent_name].is_muted = True
    check = submit_request(cluster, nodes, **fields).program_check
    cluster.advance_time(2 if silent_name else 0.05)
    assert ERROR in check.rejection and "no task was killed" in check.rejection
    cluster.advance_time(30)
    ledger = cluster.scheduler.ledger
    assert list_reclaimed_names(cluster) == []
    assert not ledger.lookup_faults
    assert not (ledger.runs or ledger.handoffs or ledger.program_checks)
    assert not [key for key in cluster.store if "runs/" in key]


def test_id_of_a_rejected_request_is_free_in_the_same_step():
    cluster = create_cluster(1, 1, {0: None})
    run = submit_request(cluster, 1)
    cluster.advance_time(0)
    send_answer(cluster, run, "n00", ERROR)
    cluster.agents["n00"].program_error = ""
    submit_request(cluster, 1, walltime_s=70)
    cluster.advance_time(0)
    cluster.elect_leader()
    assert cluster.get_run("u").status == "granted"


def test_first_node_without_the_program_does_not_reject_a_request_that_slower_nodes_can_run():
    cluster = create_cluster(3, 3, {0: ERROR, 1: None, 2: None})
    run = submit_request(cluster, 1, deadline_s=30)
    cluster.advance_time(1.5)
    for name in ("n01", "n02"):
        cluster.agents[name].program_error = ""
        send_answer(cluster, run, name, "")
    cluster.advance_time(2)
    assert cluster.get_run("u").status == "granted"


@pytest.mark.parametrize("nodes", [1, 6])
@pytest.mark.parametrize("error", [ERROR, None])
def test_node_that_cannot_run_the_command_keeps_its_tasks_and_is_reported_until_it_can(error, nodes):
    cluster = create_cluster(errors={0: error})
    run = submit_request(cluster, nodes)
    cluster.advance_time(0.011)
    assert run.record.nodes == list_reclaimed_names(cluster) == list(cluster.agents)[1 : nodes + 1]
    cluster.advance_time(2)
    if error is None:
        send_answer(cluster, run, "n00", ERROR, is_pending=True)
    cluster.advance_time(100)
    assert (get_node(cluster, "n00").state, get_node(cluster, "n00").owner) == ("owned", "pilot:a")
    assert has_warning(cluster, "n00") and not cluster.scheduler.ledger.program_checks
    assert len(cluster.scheduler.ledger.availability.all_nodes.by_kind) == 1
    cluster.agents["n00"].program_error = ""
    submit_request(cluster, 20, id="u2")
    cluster.advance_time(1)
    assert cluster.get_run("u2").status == "granted" and not has_warning(cluster, "n00")


@pytest.mark.parametrize("is_resumed", [False, True])
def test_warning_ends_by_its_expiry_or_a_resumption(is_resumed):
    cluster = create_cluster(errors={0: ERROR})
    submit_request(cluster, 6)
    cluster.advance_time(1)
    assert has_warning(cluster, "n00")
    if is_resumed:
        cluster.scheduler.resume_nodes(NodeSelection(nodes=["n00"]), cluster.now_s)
    cluster.advance_time(0 if is_resumed else cluster.config.policy.fault_exclusion_s)
    assert not has_warning(cluster, "n00")


@pytest.mark.parametrize("unable_count", [1, 4, 20])
def test_command_takes_no_node_from_other_requests(unable_count):
    cluster = create_cluster(40, 40, dict.fromkeys(range(0, 2 * unable_count, 2), ERROR))
    submit_request(cluster, 15)
    cluster.advance_time(1)
    assert cluster.get_run("u").status == "granted"
    assert not any(cluster.agents[name].program_error for name in list_reclaimed_names(cluster))
    assert cluster.get_run(cluster.request_urgent(25, grace_s=0, deadline_s=5)).status == "granted"


@pytest.mark.parametrize("busy_count", [0, 99])
@pytest.mark.parametrize("able_index", [0, 50, 98])
def test_request_finds_the_only_node_that_can_run_it(busy_count, able_index):
    cluster = create_cluster(99, busy_count, dict.fromkeys(set(range(99)) - {able_index}, ERROR))
    check = submit_request(cluster, 1).program_check
    cluster.advance_time(0.1)
    assert check.rejection is None and cluster.get_run("u").nodes == [f"n{able_index:02d}"]


@pytest.mark.parametrize("busy_count", [0, 30])
@pytest.mark.parametrize("nodes", [16, 28, 30])
def test_request_that_too_few_nodes_can_run_is_refused_at_once_with_their_count(busy_count, nodes):
    cluster = create_cluster(30, busy_count, dict.fromkeys(range(0, 30, 2), ERROR))
    spec = UrgentSpec(id="u", nodes=nodes, command=COMMAND, deadline_s=30, walltime_s=60)
    check = cluster.scheduler.check_program(spec, "user", cluster.now_s)
    cluster.advance_time(0)
    estimate = cluster.scheduler.estimate_urgent(spec, "user", cluster.now_s, check)
    assert (estimate.is_feasible, estimate.secured_node_count) == (False, 15) and ERROR in estimate.reason
    submit_request(cluster, nodes, deadline_s=30)
    cluster.advance_time(0.1)
    request = cluster.get_run("u")
    assert (request.status, request.secured_node_count, list_reclaimed_names(cluster)) == (
        "refused",
        15,
        [],
    )


def test_same_label_leaves_a_rack_that_cannot_run_the_command():
    cluster = Cluster(8)
    for index, agent in enumerate(cluster.agents.values()):
        agent.boot_id, agent.description = (
            "boot2",
            replace(agent.description, labels={"rack": "ab"[index // 4]}),
        )
    cluster.elect_leader()
    for unable_indices in (range(4), range(4, 8)):
        for index, agent in enumerate(cluster.agents.values()):
            agent.program_error = ERROR if index in unable_indices else ""
        run = submit_request(cluster, 3, id=f"u{unable_indices[0]}", same_label="rack", walltime_s=1)
        cluster.advance_time(0.1)
        assert len(run.record.nodes) == 3 and not any(
            cluster.agents[n].program_error for n in run.record.nodes
        )
        cluster.advance_time(10)


@pytest.mark.parametrize("error", [ERROR, None])
def test_proposal_of_a_node_that_has_not_passed_is_accepted_only_once(error):
    cluster = create_cluster(3, 3, {1: error, 2: error})
    submit_request(cluster, 1, start_after_s=100, deadline_s=200)
    ledger = cluster.scheduler.ledger
    for _ in range(10):
        cluster.advance_time(1)
        apply_proposal(ledger, ledger.pilots["a"], Propose({"n00": "n02"}))
        ledger.request_plan()
    assert sum(event.kind == "swapped" for event in ledger.events) == 1
    cluster.advance_time(100)
    assert cluster.get_run("u").nodes == ["n00"]


@pytest.mark.parametrize("error", [ERROR, None])
def test_request_that_needs_an_unable_node_is_refused_before_any_kill(error):
    cluster = create_cluster(errors={7: error})
    submit_request(cluster, 20)
    cluster.advance_time(5)
    request = cluster.get_run("u")
    assert (request.status, request.secured_node_count, list_reclaimed_names(cluster)) == ("refused", 19, [])
    assert error is None or f"on n07, {ERROR}" in request.reason


def test_request_with_a_minimum_starts_at_once_on_the_able_nodes():
    cluster = create_cluster(errors=dict.fromkeys(range(10), ERROR))
    submit_request(cluster, 20, min_nodes=5)
    cluster.advance_time(0)
    assert cluster.get_run("u").nodes == list(cluster.agents)[10:]


def test_request_with_a_minimum_does_not_wait_for_a_node_whose_lookup_hangs():
    cluster = create_cluster(4, 0, {0: None})
    run = submit_request(cluster, 4, min_nodes=3, deadline_s=120)
    cluster.advance_time(2)
    send_answer(cluster, run, "n00", ERROR, is_pending=True)
    cluster.advance_time(0)
    assert run.record.nodes == ["n01", "n02", "n03"]


@pytest.mark.parametrize(("last_error", "expected_status"), [("", "granted"), (ERROR, "refused")])
def test_request_that_needs_a_hung_node_waits_for_it_and_books_no_other(last_error, expected_status):
    cluster = create_cluster(4, 0, {0: None})
    run = submit_request(cluster, 4, deadline_s=120)
    cluster.advance_time(2)
    send_answer(cluster, run, "n00", ERROR, is_pending=True)
    other_id = cluster.request_urgent(4, deadline_s=5, walltime_s=600)
    assert (cluster.get_run("u").status, cluster.get_run(other_id).status) == ("pending", "granted")
    cluster.finish_run(other_id)
    cluster.agents["n00"].program_error = last_error
    cluster.advance_time(5)
    assert cluster.get_run("u").status == expected_status


@pytest.mark.parametrize("busy_count", [0, 20])
def test_new_leader_asks_again(busy_count):
    cluster = create_cluster(busy_count=busy_count, errors=dict.fromkeys(range(20)))
    submit_request(cluster, 6)
    cluster.advance_time(0)
    for name, agent in cluster.agents.items():
        agent.program_error = ERROR if name == "n00" else ""
    cluster.elect_leader()
    cluster.advance_time(1)
    assert cluster.get_run("u").status == "granted" and "n00" not in cluster.get_run("u").nodes


@pytest.mark.parametrize("error", [ERROR, None])
def test_new_leader_asks_again_after_a_reclaim(error):
    """The idle node is stored with the handoff before it has answered."""
    cluster = create_cluster(3, 2, {2: None})
    cluster.agents["n00"].has_unkillable_process = True
    submit_request(cluster, 3, min_nodes=1)
    cluster.advance_time(0.3)
    assert list_reclaimed_names(cluster) == ["n00", "n01"]
    cluster.agents["n00"].has_unkillable_process, cluster.agents["n02"].program_error = False, error
    cluster.elect_leader()
    cluster.advance_time(5)
    assert cluster.get_run("u").nodes == ["n00", "n01"]


@pytest.mark.parametrize(
    ("errors", "expected_s"), [({}, 0), ({0: ERROR, 1: ERROR}, 30), ({1: ERROR}, 30), ({1: None}, 30)]
)
def test_request_shortens_a_notice_period_only_if_enough_nodes_can_run_it(errors, expected_s):
    cluster = Cluster(2)
    pilot = cluster.start_pilot("a", 1, notice_s=30)
    node = pilot.nodes["n00"]
    cluster.agents["n00"].has_unkillable_process = True
    cluster.scheduler.stop_pilot(pilot, cluster.now_s)
    cluster.advance_time(0)
    for index, error in errors.items():
        cluster.agents[f"n{index:02d}"].program_error = error
    submit_request(cluster, 2)
    cluster.advance_time(5)
    assert node.state.kill_time_s - node.state.signal_time_s == pytest.approx(expected_s)


@pytest.mark.parametrize("start_after_s", [15, 100])
def test_advance_notice_signals_no_task_for_a_request_that_an_idle_node_cannot_run(start_after_s):
    cluster = Cluster(2)
    cluster.start_pilot("a", 1, notice_s=30)
    cluster.agents["n01"].program_error = ERROR
    submit_request(cluster, 2, start_after_s=start_after_s, deadline_s=200)
    cluster.advance_time(200)
    assert cluster.list_nodes_of("pilot:a") == ["n00"] and len(cluster.agents["n00"].revocations) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a dry run omits only the failed lookups")
def test_dry_run_omits_a_node_whose_lookup_hangs():
    cluster = create_cluster(4, 0, {0: None})
    spec = UrgentSpec(id="u", nodes=4, command=COMMAND, deadline_s=5, walltime_s=60)
    check = cluster.scheduler.check_program(spec, "user", cluster.now_s)
    cluster.advance_time(2)
    assert not cluster.scheduler.estimate_urgent(spec, "user", cluster.now_s, check).is_feasible


@pytest.mark.parametrize("error", ["", ERROR])
def test_dry_run_asks_a_sample(error):
    cluster = create_cluster(errors=dict.fromkeys(range(20), error))
    spec = UrgentSpec(id="u", nodes=1, command=COMMAND, deadline_s=5, walltime_s=60)
    check = cluster.scheduler.check_program(spec, "user", cluster.now_s)
    cluster.advance_time(0)
    assert (check.is_decided, bool(check.rejection)) == (True, bool(error))


@pytest.mark.parametrize("error", [None, ERROR], ids=["hung", "absent"])
def test_mount_that_fails_during_a_slow_handoff_is_found_before_the_commit(error):
    cluster = Cluster(3)
    cluster.start_pilot("a", 3)
    cluster.agents["n01"].has_unkillable_process = True
    request_id = cluster.request_urgent(2, check_program=True, deadline_s=10)
    cluster.agents["n00"].program_error = error
    cluster.advance_time(0.6)
    cluster.agents["n01"].has_unkillable_process = False
    cluster.send_report("n01")
    for _ in range(18):
        cluster.advance_time(0.5)
        cluster.send_report("n00")
    assert (cluster.get_run(request_id).status, cluster.get_run(request_id).nodes) == (
        "granted",
        ["n01", "n02"],
    )


def test_new_leader_replaces_an_emptied_node_whose_lookup_hangs():
    cluster = Cluster(3)
    cluster.start_pilot("a", 3)
    cluster.agents["n01"].has_unkillable_process = True
    request_id = cluster.request_urgent(2, check_program=True, deadline_s=5)
    cluster.agents["n00"].program_error = None
    cluster.agents["n01"].has_unkillable_process = False
    cluster.elect_leader()
    cluster.advance_time(1)
    run = cluster.get_run(request_id)
    assert (run.status, run.nodes) == ("granted", ["n01", "n02"])


def test_new_leader_finds_the_search_path_without_splitting_the_environment(monkeypatch):
    cluster = create_cluster()
    variables = inheritance.pack_variables({b"MY_PATH": b"/other", b"PATH": b"/opt/bin", b"PATHS": b"/other"})
    command = replace(COMMAND, inheritance=inheritance.Inheritance(variables=variables))
    spec = UrgentSpec(id="u", nodes=1, command=command, start_after_s=500, deadline_s=600, walltime_s=60)
    cluster.scheduler.request_urgent(spec, Principal("user", "admin"), cluster.now_s, check_program=True)
    cluster.advance_time(1)
    monkeypatch.delattr(inheritance, "_VARIABLES_PATTERN")  # Only the split uses it.
    cluster.elect_leader()
    assert cluster.scheduler.get_run("urgent", "u").program_check.query.search_path == "/opt/bin"
