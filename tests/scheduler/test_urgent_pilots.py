"""Pilots that an urgent request starts or resizes."""

import pytest

from nodelease.protocol.allocation import Allocation, Propose, Release, Renew
from nodelease.protocol.errors import ConflictError, ForbiddenError, InvalidInputError
from nodelease.protocol.resources import (
    PilotResize,
    Principal,
    ReservationSpec,
    UrgentPilotSpec,
    UrgentResize,
)
from nodelease.scheduler.ownership.states import Reclaiming
from tests.scheduler.harness import Cluster
from tests.scheduler.test_guaranteed_pool import GuaranteedCluster
from tests.scheduler.test_pool import NODE_GROUPS

ADMIN = Principal("user", "admin")


class PilotCluster(Cluster):
    """Its pilots attach to every node but `unattached_names`."""

    unattached_names = ()

    def _deliver_to_pilot(self, name, message):
        super()._deliver_to_pilot(name, message)
        if isinstance(message, Allocation) and message.awaits_attachment:
            self.report_attachment(name)

    def report_attachment(self, name):
        renew = Renew(0.0, self.demands[name], unattached_nodes=self.unattached_names)
        renew.allocation_version = self.allocations[name].version
        self.send_as_pilot(name, renew)

    def request_nodes(self, body_type, name, nodes, principal=ADMIN, **fields):
        fields = {"id": f"u{next(self._ids)}", "deadline_s": 60, "grace_s": 0} | fields
        self.demands.setdefault(name, nodes)
        body = body_type(name=name, nodes=nodes, **fields)
        run = self.scheduler.request_pilot_nodes(body, principal, bytes(16), self.now_s)
        self.advance_time(0.1)
        return run.record.spec.id

    def start_urgent(self, name, nodes, **fields):
        return self.request_nodes(UrgentPilotSpec, name, nodes, **fields)

    def resize_urgent(self, name, nodes, **fields):
        return self.request_nodes(UrgentResize, name, nodes, **fields)

    def get_pilot(self, name):
        return self.view.build_pilot(self.scheduler.get_pilot(name))

    def count_nodes(self, name):
        return len(self.list_nodes_of(f"pilot:{name}"))

    def count_available_nodes(self):
        return self.view.build_status("leader").urgent_available_node_count


@pytest.fixture
def cluster():
    cluster = PilotCluster(10)
    cluster.start_pilot("donor", 10)
    return cluster


@pytest.mark.parametrize("has_failover", [False, True])
def test_started_pilot_has_firm_nodes_until_its_walltime_ends(cluster, has_failover):
    request_id = cluster.start_urgent("scan", 4, walltime_s=500)
    if has_failover:
        cluster.elect_leader()
    answer = cluster.get_run(request_id)
    assert (answer.status, answer.pilot, answer.secured_node_count) == ("granted", "scan", 4)
    assert answer.nodes == cluster.list_nodes_of("pilot:scan")
    assert (cluster.get_pilot("scan").urgent_node_count, cluster.count_available_nodes()) == (4, 6)
    refusal = cluster.get_run(cluster.request_urgent(7, is_immediate=True))
    assert (refusal.status, refusal.secured_node_count) == ("refused", 6)
    assert f"urgent:{request_id} holds 4" in refusal.reason
    cluster.submit_job(4, 1000)  # The nodes go to the shrunk pilot first.
    cluster.advance_time(501)
    assert (cluster.get_run(request_id).state, cluster.count_nodes("donor")) == ("succeeded", 10)


def test_refused_start_ends_the_pilot_and_kills_nothing(cluster):
    revocation_counts = [len(agent.revocations) for agent in cluster.agents.values()]
    answer, pilot = cluster.get_run(cluster.start_urgent("scan", 11)), cluster.get_pilot("scan")
    assert (answer.status, answer.secured_node_count) == ("refused", 10)
    assert pilot.state in ("stopping", "ended") and "only 10 of the required 11" in pilot.reason
    assert [len(agent.revocations) for agent in cluster.agents.values()] == revocation_counts
    assert cluster.get_run(cluster.start_urgent("scan", 10)).status == "granted"


def test_start_with_min_nodes_accepts_fewer_and_regrows(cluster):
    request_id = cluster.request_urgent(7)
    answer = cluster.get_run(cluster.start_urgent("scan", 5, min_nodes=2))
    assert (answer.status, len(answer.nodes)) == ("granted", 3)
    cluster.scheduler.stop_pilot(cluster.scheduler.get_pilot("donor"), cluster.now_s)
    cluster.finish_run(request_id)
    assert (cluster.count_nodes("scan"), cluster.get_pilot("scan").urgent_node_count) == (5, 3)


def test_answer_waits_for_attachment_also_across_failover(cluster):
    cluster.unattached_names = list(cluster.agents)
    request_id = cluster.start_urgent("scan", 2)
    cluster.elect_leader()
    assert cluster.get_run(request_id).status == "pending"
    cluster.unattached_names = []
    cluster.report_attachment("scan")
    cluster.advance_time(0)
    cluster.elect_leader()
    assert cluster.get_run(request_id).status == "granted"


def test_late_attachment_is_no_grant(cluster):
    cluster.unattached_names = list(cluster.agents)
    request_id = cluster.start_urgent("scan", 2, deadline_s=5)
    cluster.advance_time(5)
    cluster.unattached_names = []
    cluster.report_attachment("scan")
    assert cluster.get_run(request_id).status == "unavailable"


def test_renewal_from_before_the_commit_grants_nothing(cluster):
    cluster.start_urgent("scan", 2)
    stale_version, cluster.unattached_names = cluster.allocations["scan"].version, list(cluster.agents)
    request_id = cluster.resize_urgent("scan", 4)
    cluster.send_as_pilot("scan", Renew(0.0, 2, allocation_version=stale_version))
    assert cluster.get_run(request_id).status == "pending"


def test_node_that_is_lost_after_the_commit_does_not_delay_the_answer(cluster):
    cluster.unattached_names = list(cluster.agents)
    request_id = cluster.start_urgent("scan", 3)
    cluster.unattached_names = [lost_name := cluster.get_run(request_id).nodes[0]]
    cluster.agents[lost_name].is_unreachable = True
    for _ in range(2):
        cluster.report_attachment("scan")
        cluster.advance_time(1)
    assert cluster.get_run(request_id).status == "granted"


def test_nothing_is_killed_for_pilot_without_service_host(cluster):
    cluster.scheduler.handle_service_disconnect("host", cluster.now_s)
    request_id = cluster.start_urgent("scan", 2, deadline_s=5)
    cluster.advance_time(5)
    answer = cluster.get_run(request_id)
    assert (answer.status, answer.reclaimed_node_counts) == ("refused", {})
    assert "no service host" in answer.reason


def test_retries_are_one_request(cluster):
    request_id = cluster.start_urgent("scan", 2)
    cluster.elect_leader()
    assert cluster.start_urgent("scan", 2, id=request_id) == request_id
    with pytest.raises(ConflictError, match="other content"):
        cluster.start_urgent("other", 2, id=request_id)
    with pytest.raises(ConflictError, match="other parameters"):
        cluster.start_urgent("donor", 9)
    resize_id = cluster.resize_urgent("scan", 3)
    cluster.resize_urgent("scan", 5)
    cluster.resize_urgent("scan", 3, id=resize_id)
    assert cluster.count_nodes("scan") == 5


def test_repeated_start_has_its_own_id_and_takes_no_further_node(cluster):
    first = cluster.get_run(cluster.start_urgent("scan", 2, walltime_s=500))
    cluster.advance_time(100)
    second = cluster.get_run(cluster.start_urgent("scan", 2, walltime_s=500, id="u-second"))
    assert (second.id, second.status, second.nodes) == ("u-second", "granted", first.nodes)
    assert (second.reclaimed_node_counts, second.end_time) == ({}, first.end_time)
    cluster.elect_leader()
    assert cluster.start_urgent("scan", 2, walltime_s=500, id="u-second") == "u-second"
    assert cluster.count_nodes("scan") == 2


@pytest.mark.parametrize("min_nodes", [0, 1])
def test_repeated_start_grants_no_lost_node(cluster, min_nodes):
    lost_name = cluster.get_run(cluster.start_urgent("scan", 2)).nodes[0]
    cluster.agents[lost_name].is_muted = True
    cluster.scheduler.handle_agent_disconnect(lost_name, cluster.now_s)
    answer = cluster.get_run(cluster.start_urgent("scan", 2, min_nodes=min_nodes))
    events = cluster.scheduler.ledger.events
    assert [event.nodes for event in events if event.detail == "no longer urgent"] == [[lost_name]]
    assert (answer.status, len(answer.nodes), lost_name in answer.nodes) == ("granted", min_nodes or 2, False)


@pytest.mark.parametrize(
    ("min_nodes", "expected_status", "expected_count"),
    [(0, "refused", 2), (4, "refused", 2), (3, "granted", 3), (2, "granted", 2)],
)
def test_repeated_start_is_granted_only_with_its_own_minimum(
    cluster, min_nodes, expected_status, expected_count
):
    cluster.request_urgent(7)
    request_id = cluster.request_urgent(1)
    assert len(cluster.get_run(cluster.start_urgent("scan", 5, min_nodes=1)).nodes) == 2
    cluster.finish_run(request_id)
    request_id = cluster.start_urgent("scan", 5, min_nodes=min_nodes, deadline_s=10)
    cluster.advance_time(10)
    pilot = cluster.get_pilot("scan")
    assert (cluster.get_run(request_id).status, pilot.state) == (expected_status, "running")
    assert pilot.urgent_node_count == expected_count


def test_resize_that_only_replaces_nodes_has_the_priority_limit(cluster):
    principal = Principal("user", "urgent")
    cluster.start_urgent("scan", 2, principal=principal)
    with pytest.raises(ForbiddenError, match="priority"):
        cluster.resize_urgent("scan", 2, principal=principal, priority=5000)


def test_start_that_waits_does_not_answer_for_another_id(cluster):
    cluster.request_urgent(10)
    request_id = cluster.start_urgent("scan", 4, min_nodes=1)
    assert cluster.start_urgent("scan", 4, min_nodes=1, id="u-second") == "u-second"
    assert [cluster.get_run(each).state for each in (request_id, "u-second")] == ["starting", "refused"]
    with pytest.raises(ConflictError, match="other parameters"):
        cluster.start_urgent("scan", 4)


@pytest.mark.parametrize("min_nodes", [0, 3])
def test_resize_of_ordinary_pilot_keeps_its_tasks_and_makes_all_nodes_firm(min_nodes):
    cluster = PilotCluster(10)
    cluster.start_pilot("scan", 4, min_nodes=min_nodes)
    cluster.start_pilot("donor", 6)
    cluster.publish_costs("donor", dict.fromkeys(cluster.list_nodes_of("pilot:donor"), 1000))
    epochs = {name: cluster.agents[name].epoch for name in cluster.list_nodes_of("pilot:scan")}
    answer = cluster.get_run(cluster.resize_urgent("scan", 7))
    assert (answer.status, answer.reclaimed_node_counts) == ("granted", {"donor": 3})
    assert answer.nodes == cluster.list_nodes_of("pilot:scan") and len(answer.nodes) == 7
    assert {name: cluster.agents[name].epoch for name in epochs} == epochs
    assert (cluster.get_pilot("scan").spec.nodes, cluster.count_available_nodes()) == (7, 3)


def test_refused_resize_leaves_the_pilot_as_it_was():
    cluster = PilotCluster(10)
    cluster.start_pilot("scan", 4)
    cluster.submit_job(5, 1000)
    before = cluster.get_pilot("scan")
    request_id = cluster.resize_urgent("scan", 6, deadline_s=10)
    with pytest.raises(ConflictError, match=request_id):
        cluster.scheduler.resize_pilot(
            cluster.scheduler.get_pilot("scan"), PilotResize(nodes=2), cluster.now_s
        )
    cluster.elect_leader()
    cluster.advance_time(10)
    answer = cluster.get_run(request_id)
    assert (answer.status, answer.secured_node_count) == ("refused", 5)
    assert (cluster.get_pilot("scan"), cluster.count_available_nodes()) == (before, 5)


def test_resize_keeps_no_node_that_another_user_has_reserved(cluster):
    spec = ReservationSpec(name="beam", user="other", nodes=4, start_time=0, duration_s=5000)
    cluster.scheduler.create_reservation(spec, 0.0, cluster.now_s)
    request_id = cluster.resize_urgent("donor", 7, deadline_s=10)
    assert cluster.get_run(cluster.request_urgent(4, user="other")).status == "granted"
    cluster.advance_time(10)
    assert cluster.get_run(request_id).status == "refused"


def test_pilot_uses_the_reservation_of_its_user(cluster):
    for user, count in (("user", 6), ("other", 4)):
        spec = ReservationSpec(name=user, user=user, nodes=count, start_time=0, duration_s=5000)
        cluster.scheduler.create_reservation(spec, 0.0, cluster.now_s)
    request_ids = cluster.start_urgent("scan", 2, walltime_s=100), cluster.resize_urgent("scan", 6)
    assert [cluster.get_run(each).status for each in request_ids] == ["granted", "granted"]
    assert [each.used_node_count for each in cluster.view.list_reservations()] == [6, 0]
    assert cluster.get_run(cluster.request_urgent(4, user="other")).status == "granted"


def test_urgent_nodes_count_once_toward_the_quota(cluster):
    principal = Principal("user", "urgent", urgent_node_quota=5)
    cluster.start_urgent("scan", 3, principal=principal)
    assert cluster.get_run(cluster.resize_urgent("scan", 5, principal=principal)).status == "granted"
    with pytest.raises(ForbiddenError, match="the 2 nodes that nodes=7 adds and the 5 nodes of open"):
        cluster.resize_urgent("scan", 7, principal=principal)
    with pytest.raises(ForbiddenError, match="urgent_node_quota"):
        cluster.resize_urgent("scan", 6, principal=principal)
    cluster.scheduler.resize_pilot(cluster.scheduler.get_pilot("scan"), PilotResize(nodes=1), cluster.now_s)
    assert cluster.get_run(cluster.start_urgent("next", 4, principal=principal)).status == "granted"


def test_shrinking_gives_back_the_cheapest_nodes(cluster):
    names = cluster.get_run(cluster.start_urgent("scan", 4)).nodes
    cluster.publish_costs("scan", dict(zip(names, (50, 1, 60, 2), strict=True)))
    cluster.scheduler.resize_pilot(cluster.scheduler.get_pilot("scan"), PilotResize(nodes=2), cluster.now_s)
    cluster.advance_time(5)
    assert cluster.list_nodes_of("pilot:scan") == names[::2]
    assert (cluster.count_nodes("donor"), cluster.count_available_nodes()) == (8, 8)


def test_release_of_the_request_shrinks_and_then_stops_the_pilot(cluster):
    request_id = cluster.start_urgent("scan", 4)
    run, names = cluster.scheduler.get_run("urgent", request_id), cluster.get_run(request_id).nodes
    with pytest.raises(InvalidInputError, match="nowhere"):
        cluster.scheduler.release_nodes(run, ["nowhere"], cluster.now_s)
    cluster.scheduler.release_nodes(run, names[:1], cluster.now_s)
    cluster.advance_time(5)
    assert (cluster.list_nodes_of("pilot:scan"), cluster.count_nodes("donor")) == (names[1:], 7)
    cluster.scheduler.cancel_run(run, cluster.now_s)
    cluster.advance_time(5)
    assert (cluster.get_pilot("scan").state, cluster.count_nodes("donor")) == ("stopping", 10)
    assert cluster.get_run(request_id).status == "granted"


def test_stop_cancels_the_pending_start():
    cluster = PilotCluster(4)
    job_id = cluster.submit_job(4, 20)
    request_id = cluster.start_urgent("scan", 2)
    cluster.scheduler.stop_pilot(cluster.scheduler.get_pilot("scan"), cluster.now_s)
    cluster.finish_run(job_id)
    assert (cluster.get_run(request_id).state, cluster.count_nodes("scan")) == ("cancelled", 0)


def test_urgent_node_is_neither_released_as_idle_nor_swapped(cluster):
    cluster.scheduler.stop_pilot(cluster.scheduler.get_pilot("donor"), cluster.now_s)
    names = cluster.get_run(cluster.start_urgent("scan", 2, max_nodes=10)).nodes
    cluster.demands["scan"] = 10
    cluster.publish_costs("scan", {})
    cluster.advance_time(1)
    cluster.request_urgent(8, start_after_s=30)
    victim_name = next(name for name in cluster.agents if name not in names)
    cluster.send_as_pilot("scan", Propose({victim_name: names[0]}))
    cluster.send_as_pilot("scan", Release({names[1]: cluster.agents[names[1]].epoch}, "idle"))
    cluster.advance_time(35)
    assert cluster.list_nodes_of("pilot:scan") == names


def test_resize_that_can_never_fit_is_refused_at_once(cluster):
    cluster.start_urgent("scan", 4)
    answer = cluster.get_run(cluster.resize_urgent("scan", 11))
    assert (answer.status, answer.secured_node_count) == ("refused", 10)


def test_resize_kills_nothing_shortly_before_the_walltime_of_its_pilot_ends():
    cluster = PilotCluster(6)
    cluster.start_pilot("scan", 2, walltime_s=50)
    cluster.start_pilot("donor", 2)
    cluster.submit_job(2, 49)
    request_id = cluster.resize_urgent("scan", 6)
    cluster.advance_time(60)
    answer = cluster.get_run(request_id)
    assert (answer.state, answer.reclaimed_node_counts) == ("refused", {})


def test_resize_beside_a_batch_system_counts_only_firm_holders():
    class PoolPilotCluster(PilotCluster, GuaranteedCluster):
        pass

    cluster = PoolPilotCluster()
    cluster.sync_pool(node_groups=NODE_GROUPS)
    cluster.add_holders("h1", "h2", is_firm=False, lifetime_s=10 * 3600)
    cluster.start_pilot("scan", 2, walltime_s=3600)
    request_id = cluster.resize_urgent("scan", 2, max_nodes=4, deadline_s=300)
    assert (cluster.get_run(request_id).status, cluster.list_acquisitions()) == ("pending", [("deadline", 2)])
    cluster.add_guaranteed_holders("g1", "g2")
    answer = cluster.get_run(request_id)
    assert (answer.status, answer.nodes) == ("granted", ["g1", "g2"])


def test_resize_does_not_count_a_firm_node_that_is_already_lost(cluster):
    lost_name = cluster.get_run(cluster.start_urgent("scan", 2)).nodes[0]
    cluster.agents[lost_name].is_muted = True
    cluster.scheduler.handle_agent_disconnect(lost_name, cluster.now_s)
    answer = cluster.get_run(cluster.resize_urgent("scan", 3))
    assert (answer.status, len(answer.nodes), lost_name in answer.nodes) == ("granted", 3, False)


def test_release_of_the_only_firm_node_spares_the_other_nodes():
    cluster = PilotCluster(4)
    cluster.demands["scan"] = 4
    request_id = cluster.start_urgent("scan", 1, max_nodes=4)
    cluster.advance_time(30)
    [name] = cluster.get_run(request_id).nodes
    epochs = {other: agent.epoch for other, agent in cluster.agents.items()}
    assert cluster.count_nodes("scan") == 4
    cluster.scheduler.release_nodes(cluster.scheduler.get_run("urgent", request_id), [name], cluster.now_s)
    cluster.advance_time(5)
    assert [other for other, epoch in epochs.items() if cluster.agents[other].epoch != epoch] == [name]
    assert cluster.get_pilot("scan").state == "running"


@pytest.mark.parametrize("cause", ["resize", "job"])
def test_resize_withdraws_the_reclaims_of_its_own_nodes(cause):
    cluster = PilotCluster(3)
    cluster.demands["scan"] = 3
    cluster.start_urgent("scan", 3 if cause == "resize" else 1, max_nodes=3)
    cluster.advance_time(30)
    cluster.publish_costs("scan", dict.fromkeys(cluster.agents, 100), dict.fromkeys(cluster.agents, 20))
    if cause == "resize":
        resize = PilotResize(nodes=1, max_nodes=1)
        cluster.scheduler.resize_pilot(cluster.scheduler.get_pilot("scan"), resize, cluster.now_s)
    else:
        cluster.submit_job(2, 10)
    cluster.advance_time(2)
    assert sum(isinstance(node.state, Reclaiming) for node in cluster.scheduler.ledger.nodes.values()) == 2
    epochs = [agent.epoch for agent in cluster.agents.values()]
    request_id = cluster.resize_urgent("scan", 3, max_nodes=3)
    cluster.advance_time(60)
    assert cluster.get_run(request_id).status == "granted"
    assert [agent.epoch for agent in cluster.agents.values()] == epochs
