"""Accounts, their charges and budgets, and the fair-share order of the queue, on virtual time."""

import itertools

import pytest
from msgspec.structs import replace

from nodelease.protocol.accounts import AccountSpec
from nodelease.protocol.allocation import NodeLoss, Release, Renew
from nodelease.protocol.errors import (
    ConflictError,
    ForbiddenError,
    InvalidInputError,
    RefusedError,
    UnavailableError,
)
from nodelease.protocol.identifiers import GENERATION_SHIFT
from nodelease.protocol.resources import JobSpec, PilotResize, Principal, UrgentPilotSpec, UrgentResize
from nodelease.scheduler.accounting import budgets, fair_share
from nodelease.scheduler.owners import pilots
from tests.scheduler.harness import COMMAND, TIMEOUTS, Cluster, ModelAgent
from tests.scheduler.test_maintenance import create_window


def set_account(cluster, name="tomo", **fields):
    cluster.scheduler.set_account(AccountSpec(name=name, **fields), cluster.now_s)
    cluster.advance_time(0.1)


def get_used_node_s(cluster, name="tomo"):
    ledger = cluster.scheduler.ledger
    ledger.now_s = cluster.now_s
    return 3600 * budgets.build_account(ledger, ledger.accounting.accounts[name]).used_node_hours


def list_charges(cluster):
    return {
        event.owner: event.charge for event in cluster.view.list_events(None, 10**6, None) if event.charge
    }


def submit_job(cluster, job_id, user, walltime_s=100, groups=(), **fields):
    spec = JobSpec(id=job_id, nodes=1, walltime_s=walltime_s, command=COMMAND, **fields)
    job = cluster.scheduler.submit_job(spec, user, cluster.now_s, groups=groups)
    cluster.advance_time(0.1)
    return job


def report_killed_work(cluster, name, killed_slot_s, **fields):
    renew = Renew(0.0, cluster.demands[name], task_counts={"running": 1}, killed_slot_s=killed_slot_s)
    cluster.send_as_pilot(name, replace(renew, **fields))


def list_epochs(cluster):
    return {name: node.state.epoch for name, node in cluster.scheduler.get_pilot("a").nodes.items()}


def report_losses(cluster, previous_epochs, slot_s):
    """Each grant that has ended since `previous_epochs` has lost `slot_s`."""
    losses = [NodeLoss(*each, slot_s) for each in previous_epochs.items() - list_epochs(cluster).items()]
    assert losses
    report_killed_work(cluster, "a", slot_s * len(losses), losses=losses)


def get_credit_node_s(cluster):
    return cluster.scheduler.get_pilot("a").record.meter.credited_node_s


def lose_node(cluster, name):
    cluster.send_as_pilot("a", Release({name: list_epochs(cluster)[name]}, "unreachable"))


@pytest.mark.parametrize("has_failovers", [False, True])
def test_urgent_time_has_the_factor_and_killed_work_is_credited_once(has_failovers):
    cluster = Cluster(4, urgent_charge_factor=3)
    set_account(cluster)
    set_account(cluster, "beam")
    pilot = cluster.start_pilot("a", 4, account="tomo")
    assert pilot.record.spec.account is None  # A client of 0.5.0 would reject it.
    cluster.advance_time(100)
    epochs = list_epochs(cluster)
    run_id = cluster.request_urgent(2, account="beam", walltime_s=500)
    for _ in range(5):
        cluster.advance_time(20)
        report_losses(cluster, epochs, 60.0)  # Each node has 2 slots.
        if has_failovers:
            cluster.elect_leader()
    cluster.finish_run(run_id)
    cluster.advance_time(100)
    report_killed_work(cluster, "a", 120.0)
    assert get_used_node_s(cluster) == pytest.approx(400 + 200 + 400 - 60, abs=4)
    cluster.scheduler.stop_pilot(cluster.scheduler.get_pilot("a"), cluster.now_s)
    cluster.advance_time(100)
    cluster.elect_leader()
    charges = list_charges(cluster)
    assert charges["pilot:a"].credited_node_s == 60
    assert get_used_node_s(cluster) == pytest.approx(charges["pilot:a"].node_s - 60, abs=0.01)
    assert get_used_node_s(cluster, "beam") == pytest.approx(3 * 200, abs=5)
    assert charges[f"urgent:{run_id}"].node_s == pytest.approx(200, abs=2)


def test_reload_does_not_change_the_price_of_a_running_request():
    cluster = Cluster(1, urgent_charge_factor=2)
    run_id = cluster.request_urgent(1, walltime_s=100)
    cluster.advance_time(50)
    policy = replace(cluster.config.policy, urgent_charge_factor=10)
    cluster.scheduler.ledger.set_config(replace(cluster.config, policy=policy))
    cluster.advance_time(60)
    assert list_charges(cluster)[f"urgent:{run_id}"].charged_node_s == pytest.approx(200, abs=0.1)


def test_failover_before_a_meter_is_saved_does_not_charge_the_lost_nodes():
    cluster = Cluster(4)
    set_account(cluster)
    cluster.start_pilot("a", 4, account="tomo")
    cluster.advance_time(1000)
    cluster.request_urgent(3, walltime_s=500)
    cluster.now_s += 100  # An outage.
    cluster.elect_leader()
    assert get_used_node_s(cluster) == pytest.approx(4 * 1000 + 100, abs=1)


@pytest.mark.parametrize("failover_count", [1, 2])
def test_failover_charges_each_unsaved_change_of_a_pilots_nodes(failover_count):
    def list_used_node_s(failover_count):
        cluster = Cluster(6)
        for name in "ab":
            set_account(cluster, name)
            cluster.start_pilot(name, 3, account=name)
        cluster.advance_time(1000)
        run_id = cluster.request_urgent(5, walltime_s=500)  # One event has the nodes of both pilots.
        cluster.advance_time(3)
        cluster.finish_run(run_id)
        cluster.advance_time(4)
        cluster.request_urgent(2, walltime_s=500)
        for index in range(2):
            if index < failover_count:
                cluster.elect_leader()
            else:
                cluster.advance_time(0.1)
            cluster.advance_time(20)
            set_account(cluster, "other")  # A later event.
        return [get_used_node_s(cluster, name) for name in "ab"]

    assert list_used_node_s(failover_count) == pytest.approx(list_used_node_s(0), abs=0.01)


@pytest.mark.parametrize("kind", ["pilot", "job"])
@pytest.mark.parametrize(
    ("fate", "walltime_s", "expected_node_count"),
    [("alive", 9000, 2), ("restarted", 9000, 1), ("dead", 9000, 1), ("dead", 400, 0)],
)
def test_outage_is_charged_only_for_nodes_that_still_hold_their_grant(
    kind, fate, walltime_s, expected_node_count
):
    cluster = Cluster(2)
    set_account(cluster)
    if kind == "pilot":
        cluster.start_pilot("a", 2, account="tomo", walltime_s=walltime_s)
    else:
        cluster.submit_job(2, walltime_s, account="tomo")
    cluster.advance_time(100)
    previous_time_s, cluster.now_s = cluster.now_s, cluster.now_s + 500
    if fate == "restarted":
        cluster.agents["n01"] = ModelAgent("boot2")
    cluster.agents["n01"].is_muted = fate == "dead"
    cluster.elect_leader(previous_time_s=previous_time_s)
    cluster.advance_time(2)
    for _ in range(2):
        assert get_used_node_s(cluster) == pytest.approx(200 + 500 * expected_node_count, abs=10)
        cluster.elect_leader()


@pytest.mark.parametrize("kind", ["pilot", "job"])
def test_outage_is_charged_to_an_allocation_that_is_ended_just_after_it(kind):
    cluster = Cluster(2)
    set_account(cluster)
    if kind == "pilot":
        entry, end = cluster.start_pilot("a", 2, account="tomo"), "stop_pilot"
    else:
        entry, end = (
            cluster.scheduler.get_run("job", cluster.submit_job(2, 9000, account="tomo")),
            "cancel_run",
        )
    cluster.advance_time(100)
    previous_time_s, cluster.now_s = cluster.now_s, cluster.now_s + 500
    cluster.elect_leader(previous_time_s=previous_time_s)
    getattr(cluster.scheduler, end)(cluster.scheduler.ledger.owners[entry.owner], cluster.now_s)
    cluster.advance_time(100)
    assert get_used_node_s(cluster) == pytest.approx(1200, abs=2)


def test_credit_for_a_node_that_died_in_an_outage_leaves_the_charge_of_the_others():
    cluster = Cluster(2)
    set_account(cluster)
    cluster.start_pilot("a", 2, account="tomo")
    cluster.advance_time(100)
    epochs = list_epochs(cluster)
    previous_time_s, cluster.now_s = cluster.now_s, cluster.now_s + 500
    cluster.agents["n01"] = ModelAgent("boot2")
    cluster.elect_leader(previous_time_s=previous_time_s)
    cluster.advance_time(2)
    report_losses(cluster, epochs, 2 * 600.0)
    assert get_used_node_s(cluster) == pytest.approx(600, abs=10)


def test_outage_is_not_charged_to_a_job_that_has_ended_in_it():
    cluster = Cluster(2)
    job_id = cluster.submit_job(2, 9000)
    cluster.advance_time(100)
    previous_time_s, cluster.now_s = cluster.now_s, cluster.now_s + 500
    for agent in cluster.agents.values():
        agent.exit_code = 0
    cluster.elect_leader(previous_time_s=previous_time_s)
    cluster.advance_time(20)
    assert list_charges(cluster)[f"job:{job_id}"].node_s == pytest.approx(200, abs=2)


def test_tasks_that_the_pilots_own_walltime_kills_are_charged():
    cluster = Cluster(1)
    cluster.start_pilot("a", 1, walltime_s=100, notice_s=10)
    cluster.advance_time(95)
    epochs = list_epochs(cluster)
    report_killed_work(cluster, "a", 150.0)
    lose_node(cluster, "n00")
    report_losses(cluster, epochs, 150.0)
    cluster.advance_time(10)
    charge = list_charges(cluster)["pilot:a"]
    assert (charge.credited_node_s, charge.charged_node_s) == (0, charge.node_s)
    assert charge.node_s == pytest.approx(100, abs=0.1)  # The node has been granted again.


def test_tasks_that_the_pilots_own_tasks_preempt_are_charged():
    cluster = Cluster(1)
    set_account(cluster)
    cluster.start_pilot("a", 1, account="tomo")
    cluster.advance_time(100)
    cluster.request_urgent(1, walltime_s=100)
    for _ in range(2):
        cluster.elect_leader()  # The next leader has only the totals.
        report_killed_work(cluster, "a", 200.0, preempted_slot_s=180.0)
        assert get_used_node_s(cluster) == pytest.approx(100 - 10, abs=1)


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize(("is_resized", "expected_credit_node_s"), [(True, 0), (False, 100)])
def test_tasks_that_a_resize_kills_are_charged(is_resized, expected_credit_node_s, has_failover):
    cluster = Cluster(2, reclaim_grace_s=3)
    pilot = cluster.start_pilot("a", 2)
    cluster.advance_time(100)
    epochs = {name: node.state.epoch for name, node in pilot.nodes.items()}
    if is_resized:
        cluster.scheduler.resize_pilot(pilot, PilotResize(nodes=1), cluster.now_s)
    else:
        cluster.request_urgent(1, walltime_s=100)
    cluster.advance_time(10)
    if has_failover:
        cluster.elect_leader()
        pilot = cluster.scheduler.get_pilot("a")
    [name] = epochs.keys() - pilot.nodes.keys()
    report_killed_work(cluster, "a", 200.0)
    for _ in range(2):  # A new process of the pilot repeats a loss.
        report_killed_work(cluster, "a", 200.0, losses=[NodeLoss(name, epochs[name], 200.0)])
    cluster.scheduler.stop_pilot(pilot, cluster.now_s)
    cluster.advance_time(10)
    charge = list_charges(cluster)["pilot:a"]
    assert charge.credited_node_s == expected_credit_node_s
    assert charge.charged_node_s == pytest.approx(charge.node_s - expected_credit_node_s, abs=0.01)


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize(("action", "expected_node_s"), [("stop", 2 * 160), ("resize", 160 + 200)])
def test_own_notice_is_charged_while_it_occupies_the_nodes(action, expected_node_s, has_failover):
    cluster = Cluster(2, reclaim_grace_s=60)
    set_account(cluster)
    pilot = cluster.start_pilot("a", 2, account="tomo", notice_s=60)
    cluster.advance_time(100)
    for agent in cluster.agents.values():
        agent.has_unkillable_process = True
    if action == "stop":
        cluster.scheduler.stop_pilot(pilot, cluster.now_s)
    else:
        cluster.scheduler.resize_pilot(pilot, PilotResize(nodes=1), cluster.now_s)
    cluster.advance_time(30)
    if has_failover:
        cluster.elect_leader()
    cluster.advance_time(70)
    cluster.elect_leader()
    assert get_used_node_s(cluster) == pytest.approx(expected_node_s, abs=3)


def test_loss_that_precedes_its_fence_is_credited():
    cluster = Cluster(2)
    cluster.start_pilot("a", 2)
    cluster.advance_time(100)
    report_killed_work(cluster, "a", 80.0, losses=[NodeLoss("n01", list_epochs(cluster)["n01"], 80.0)])
    lose_node(cluster, "n01")
    report_killed_work(cluster, "a", 80.0)
    assert get_credit_node_s(cluster) == pytest.approx(40)


def test_credit_has_the_size_of_its_node():
    cluster = Cluster(2)
    node = cluster.scheduler.ledger.nodes["n01"]
    node.description = replace(node.description, slots=10)
    cluster.start_pilot("a", 2)
    cluster.advance_time(100)
    epochs = list_epochs(cluster)
    lose_node(cluster, "n01")
    report_losses(cluster, epochs, 10 * 40.0)
    assert get_credit_node_s(cluster) == pytest.approx(40)


@pytest.mark.parametrize("has_failover", [False, True])
def test_credit_does_not_exceed_the_charge_of_its_grant(has_failover):
    cluster = Cluster(2)
    cluster.request_urgent(1, walltime_s=1000)
    cluster.start_pilot("a", 1, max_nodes=2)
    cluster.demands["a"] = 2
    report_killed_work(cluster, "a", 0.0)
    first_epochs = list_epochs(cluster)
    cluster.advance_time(1100)
    if has_failover:
        cluster.elect_leader()
    epochs = list_epochs(cluster)
    [name] = epochs.keys() - first_epochs.keys()
    lose_node(cluster, name)
    report_losses(cluster, epochs, 2 * 500.0)
    assert get_credit_node_s(cluster) == pytest.approx(100, abs=5)


def test_lost_urgent_node_is_credited_with_its_factor():
    cluster = Cluster(2, urgent_charge_factor=3)
    set_account(cluster)
    cluster.demands["a"] = 2
    spec = UrgentPilotSpec(id="u1", name="a", nodes=2, deadline_s=30, account="tomo")
    cluster.scheduler.request_pilot_nodes(spec, Principal("user", "admin"), bytes(16), cluster.now_s)
    cluster.advance_time(100)
    epochs = list_epochs(cluster)
    lose_node(cluster, "n01")
    report_losses(cluster, epochs, 2 * 40.0)
    assert get_used_node_s(cluster) == pytest.approx(3 * (200 - 40), abs=2)


def test_grant_that_ends_during_an_outage_is_charged_until_its_end():
    cluster = Cluster(3)
    set_account(cluster)
    start_time_s = cluster.now_s
    cluster.start_pilot("a", 3, account="tomo")
    create_window(cluster, 100, 1000, ["n00", "n01"])
    cluster.advance_time(50)
    cluster.now_s = start_time_s + 500
    for _ in range(2):
        cluster.elect_leader()
        expected_node_s = 500 + 2 * (100 - TIMEOUTS.return_margin_s)
        assert get_used_node_s(cluster) == pytest.approx(expected_node_s, abs=2)


def test_period_that_a_restore_has_lost_is_not_charged():
    cluster = Cluster(2)
    set_account(cluster)
    cluster.start_pilot("a", 1, account="tomo")
    cluster.submit_job(1, 10_000, account="tomo")
    cluster.advance_time(100)
    epochs = list_epochs(cluster)
    backup_time_s, cluster.now_s = cluster.now_s, cluster.now_s + 1000
    cluster._terms = itertools.count(1 << GENERATION_SHIFT | 1)
    cluster.elect_leader(previous_time_s=backup_time_s)
    report_losses(cluster, epochs, 2 * 1000.0)
    assert get_used_node_s(cluster) == pytest.approx(200, abs=2)
    cluster.elect_leader()
    assert get_used_node_s(cluster) == pytest.approx(200, abs=2)


def test_preempted_start_of_a_job_is_not_charged():
    cluster = Cluster(2)
    job_id = cluster.submit_job(2, 100, is_preemptible=True)
    cluster.advance_time(50)
    cluster.request_urgent(2, walltime_s=10, deadline_s=10)
    cluster.advance_time(200)
    charge = list_charges(cluster)[f"job:{job_id}"]
    assert (charge.charged_node_s, charge.credited_node_s) == pytest.approx((200, 100), abs=1)


def test_urgent_nodes_of_a_pilot_have_the_factor_and_its_others_do_not():
    cluster = Cluster(4, urgent_charge_factor=3)
    set_account(cluster, node_hours=0.1)
    cluster.demands["a"], admin = 3, Principal("user", "admin")
    spec = UrgentPilotSpec(id="u1", name="a", nodes=2, max_nodes=3, deadline_s=30, account="tomo")
    cluster.scheduler.request_pilot_nodes(spec, admin, bytes(16), cluster.now_s)
    cluster.advance_time(100)
    assert get_used_node_s(cluster) == pytest.approx(100 * (2 * 3 + 1), abs=2)
    resize = UrgentResize(id="u2", name="a", nodes=4, max_nodes=4, deadline_s=30)
    cluster.scheduler.request_pilot_nodes(resize, admin, bytes(16), cluster.now_s)
    cluster.advance_time(1)
    assert cluster.get_run("u2").status == "refused" and "budget" in cluster.get_run("u2").reason
    assert len(cluster.list_nodes_of("pilot:a")) == 3


def test_exhausted_budget_stops_new_work_only():
    cluster = Cluster(3)
    set_account(cluster, node_hours=0.1, members=["user"])
    pilot, run_id = cluster.start_pilot("a", 1, max_nodes=1), cluster.request_urgent(1, walltime_s=1000)
    first_job, second_job = cluster.submit_job(1, 200), cluster.submit_job(1, 200)
    cluster.advance_time(300)
    cluster.elect_leader()
    cluster.advance_time(5)
    assert (cluster.get_run(first_job).reason, cluster.get_run(run_id).state) == (
        "rank 0 on n02: timed out",
        "running",
    )
    assert cluster.list_nodes_of(pilot.owner)
    held_job = cluster.get_run(second_job)
    assert held_job.state == "queued" and "budget of 0.1 node-hours" in held_job.reason
    refused = cluster.get_run(cluster.request_urgent(1))
    assert (refused.status, refused.reason) == ("refused", held_job.reason)
    scheduler, now_s = cluster.scheduler, cluster.now_s
    for call in (
        lambda: cluster.submit_job(1, 10),
        lambda: cluster.start_pilot("b", 1),
        lambda: scheduler.extend_run(scheduler.get_run("urgent", run_id), 2000, now_s),
        lambda: scheduler.resize_pilot(scheduler.get_pilot("a"), PilotResize(max_nodes=2), now_s),
    ):
        with pytest.raises(RefusedError, match="budget"):
            call()
    assert "b" not in scheduler.ledger.pilots
    with pytest.raises(ConflictError, match="pays for"):
        scheduler.delete_account("tomo", now_s)
    set_account(cluster, is_unlimited=True)
    assert cluster.get_run(second_job).state == "running"


def test_account_is_selected_by_membership():
    cluster = Cluster(1, requires_account=True)
    set_account(cluster, members=["ana", "@imaging"])
    set_account(cluster, "saxs", members=["@scattering"])
    assert submit_job(cluster, "j1", "ana").record.account == "tomo"
    assert submit_job(cluster, "j2", "ana", groups=None).record.account == "tomo"
    assert submit_job(cluster, "j3", "bo", groups=("scattering",)).record.account == "saxs"
    for error_type, text, options in (
        (InvalidInputError, "saxs, tomo", {"groups": ("imaging", "scattering")}),
        (InvalidInputError, "does not exist", {"account": "typo"}),
        (ForbiddenError, "no member", {"groups": ("imaging",), "account": "saxs"}),
        (ForbiddenError, "requires one", {}),
        (UnavailableError, "name service", {"groups": None}),
    ):
        with pytest.raises(error_type, match=text):
            submit_job(cluster, "j4", "bo", **options)


def list_start_order(cluster):
    events = cluster.view.list_events(None, 10**6, None)
    return "".join(event.user for event in events if event.kind == "granted")


@pytest.mark.parametrize(("half_life_s", "expected_order"), [(86400, "xababaaa"), (0, "xaaaaabb")])
def test_jobs_of_two_users_alternate_behind_the_planned_start(half_life_s, expected_order):
    cluster = Cluster(1, fair_share_half_life_s=half_life_s)
    jobs = [submit_job(cluster, f"j{index}", user) for index, user in enumerate("xaaaaabb")]
    assert jobs[1].record.due_time_s is not None
    cluster.advance_time(150)
    cluster.elect_leader()
    cluster.advance_time(1000)
    order = list_start_order(cluster)
    assert order[:3] + "".join(sorted(order[3:5])) + order[5:] == expected_order
    assert "replanned" not in [event.kind for event in cluster.view.list_events(None, 10**6, None)]


def test_priority_precedes_fair_share_and_shares_weigh_it():
    cluster = Cluster(1)
    set_account(cluster, "large", members=["a"], share=3)
    set_account(cluster, "small", members=["b"])
    for index, user in enumerate("x" + 8 * "b" + 12 * "a"):
        submit_job(cluster, f"j{index}", user)
    submit_job(cluster, "j99", "x", priority=1)
    cluster.advance_time(3000)
    order = list_start_order(cluster)
    assert order[:2] == "xx" and (order[2:14].count("a"), order[2:14].count("b")) == (9, 3)


@pytest.mark.parametrize(("idle_duration_s", "expected_order"), [(10, "ba"), (100_000, "ab")])
def test_past_usage_survives_a_failover_and_decays(idle_duration_s, expected_order):
    cluster = Cluster(1, fair_share_half_life_s=1000)
    submit_job(cluster, "j0", "a", walltime_s=500)
    cluster.advance_time(510 + idle_duration_s)
    cluster.elect_leader()
    for index, user in enumerate("xxab", 1):
        submit_job(cluster, f"j{index}", user)
    cluster.advance_time(1000)
    assert list_start_order(cluster) == f"axx{expected_order}"


def test_long_queue_is_ranked_rarely(monkeypatch):
    cluster, sum_usage, times_s = Cluster(1), fair_share._sum_usage, []
    for index in range(2000):
        spec = JobSpec(id=f"j{index}", nodes=1, walltime_s=1000, command=COMMAND)
        cluster.scheduler.submit_job(spec, f"user{index % 10}", cluster.now_s)
    monkeypatch.setattr(
        fair_share, "_sum_usage", lambda ledger: times_s.append(ledger.now_s) or sum_usage(ledger)
    )
    for _ in range(10):
        cluster.scheduler.ledger.request_plan()
        cluster.advance_time(0.5)
    assert 2 <= len(times_s) <= 3


@pytest.mark.parametrize("kind", ["resize", "start"])
def test_urgent_resize_needs_the_budget_and_the_membership_of_the_pilots_account(kind):
    cluster, user = Cluster(4), Principal("user", "urgent", 4)
    cluster.demands["a"] = 1
    set_account(cluster, members=["user"])

    def request_nodes(body):
        run = cluster.scheduler.request_pilot_nodes(body, user, bytes(16), cluster.now_s)
        cluster.advance_time(1)
        return run

    request_nodes(start := UrgentPilotSpec(id="u1", name="a", nodes=1, deadline_s=30))
    ledger = cluster.scheduler.ledger
    cluster.send_as_pilot("a", Renew(0.0, 1, allocation_version=(ledger.term, ledger.step)))
    set_account(cluster, node_hours=0)
    run = request_nodes(UrgentResize(id="u2", name="a", nodes=1, max_nodes=4, deadline_s=30))
    assert run.record.state == "refused" and "budget" in run.record.reason
    pilot = cluster.scheduler.get_pilot("a")
    for run in list(pilot.requests.values()):  # The pilot keeps its node, which is no longer urgent.
        pilots.make_reclaimable(ledger, pilot, list(run.nodes.values()))
    set_account(cluster, node_hours=100, members=["other"])
    resize = UrgentResize(id="u3", name="a", nodes=4, deadline_s=30)
    with pytest.raises(ForbiddenError, match="no member"):
        request_nodes(resize if kind == "resize" else replace(start, id="u3"))


def test_former_member_can_shrink_work_but_not_enlarge_it():
    cluster = Cluster(4)
    set_account(cluster, members=["user"])
    pilot, run_id = cluster.start_pilot("a", 2), cluster.request_urgent(1, walltime_s=100)
    set_account(cluster, members=["@imaging"])
    scheduler, now_s = cluster.scheduler, cluster.now_s
    with pytest.raises(ForbiddenError, match="no member"):
        scheduler.resize_pilot(pilot, PilotResize(nodes=3), now_s)
    with pytest.raises(ForbiddenError, match="no member"):
        scheduler.extend_run(
            scheduler.get_run("urgent", run_id), 200, now_s, principal=Principal("user", "urgent")
        )
    scheduler.resize_pilot(pilot, PilotResize(nodes=1), now_s)
    scheduler.resize_pilot(pilot, PilotResize(nodes=3), now_s, groups=("imaging",))
