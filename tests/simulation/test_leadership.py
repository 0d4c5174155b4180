"""Which replica leads under lasting gray faults: whole clusters of the fault simulator, on virtual time."""

import itertools
from unittest.mock import Mock

import pytest

from nodelease.config import SchedulerReplica, SiteConfig, Timeouts
from nodelease.protocol.message import Command
from nodelease.protocol.resources import PilotSpec, Principal, UrgentSpec
from tests.simulation.faults.checker import Checker
from tests.simulation.faults.cluster import SERVICE_HOST_NAMES, Cluster
from tests.simulation.faults.event_loop import EventLoop
from tests.simulation.faults.network import Network
from tests.simulation.faults.site import Site
from tests.simulation.faults.store import Store

REPLICA_NAMES = ("scheduler1", "scheduler2", "scheduler3")
NODE_COUNT = 8
FAILOVER_S = 5.0
PARTS = {
    "cut_from_nodes": "agents",
    "cut_from_most_nodes": "agents",
    "deaf_to_nodes": "agents",
    "cut_from_service_hosts": "service_hosts",
    "broken_http": "clients",
    "slow_store_link": "store",
}


class GrayCluster(Cluster):
    def __init__(self, seed):
        loop, timeouts = EventLoop(seed), Timeouts()
        replicas = [SchedulerReplica(name, f"{name}:1", f"{name}:2") for name in REPLICA_NAMES]
        config = SiteConfig(store=[], scheduler=replicas, tls_directory="tls", output_directory="output")
        network = Network(loop)
        checker = Checker(loop, timeouts, allows_lost_attempts=True, are_pilots_healthy=False)
        super().__init__(
            Site(config, loop, network, Store(network), checker, min_leadership_step_s=0), NODE_COUNT
        )
        self.leader_names = []  # Of each term.
        self._term = None
        self.advance_time(6 + loop.random.random())
        del self.leader_names[:-1]

    def get_leader(self):
        return next((r for r in self.list_replicas() if r.leader and r.leader.has_authority), None)

    def list_names(self):
        """Return the leader, and then the followers."""
        return sorted(REPLICA_NAMES, key=lambda name: name != self.leader_names[-1])

    def advance_time(self, duration_s):
        loop = self.site.loop
        end_s = loop.now_s + duration_s
        while loop.now_s < end_s:
            loop.run_until(min(end_s, loop.now_s + 0.02))
            if (replica := self.get_leader()) and replica.leader.scheduler.ledger.term != self._term:
                self._term = replica.leader.scheduler.ledger.term
                self.leader_names.append(replica.name)

    def set_fault(self, fault, name, count=1):
        """A `count` of -1 repairs it."""
        network, nodes = self.site.network, list(self.nodes)
        if fault == "broken_http":
            network.http_fault_counts[name] += count
        elif fault == "slow_store_link":
            self.site.store.slow_link_counts[name] += count
        else:
            others = {"cut_from_service_hosts": SERVICE_HOST_NAMES, "cut_from_most_nodes": nodes[2:]}
            for other in others.get(fault, nodes):
                network.blocked_routes[other, name] += count
                network.blocked_routes[name, other] += count * (fault != "deaf_to_nodes")

    def request_urgent(self, request_id="scan", node_count=3, deadline_s=5):
        leader = self.get_leader().leader
        spec = UrgentSpec(
            id=request_id,
            nodes=node_count,
            deadline_s=deadline_s,
            walltime_s=60,
            command=Command(("scan", "50", "0")),
        )
        leader.scheduler.request_urgent(spec, Principal("user", "admin"), leader.clock.read_time_s())
        leader.request_step()

    def list_faults(self):
        return [(name, fault.part) for name, fault in self.get_leader().leadership.decision.faults]


@pytest.fixture(params=range(3))
def cluster(request):
    return GrayCluster(request.param)


@pytest.mark.parametrize("fault", PARTS)
def test_faulty_leader_is_replaced_once_and_named(cluster, fault):
    leader = cluster.leader_names[0]
    cluster.set_fault(fault, leader)
    cluster.advance_time(FAILOVER_S)
    assert len(cluster.leader_names) == 2
    cluster.advance_time(70)
    assert len(cluster.leader_names) == 2
    assert cluster.list_faults() == [(leader, PARTS[fault])]
    cluster.set_fault(fault, leader, -1)
    cluster.advance_time(30)
    assert (len(cluster.leader_names), cluster.list_faults()) == (2, [])


@pytest.mark.parametrize("fault", PARTS)
@pytest.mark.parametrize("healthy_index", [1, 2])
def test_only_healthy_replica_succeeds_directly(cluster, fault, healthy_index):
    names = cluster.list_names()
    for name in set(names) - {names[healthy_index]}:
        cluster.set_fault(fault, name)
    cluster.advance_time(30)
    assert cluster.leader_names == [names[0], names[healthy_index]]


@pytest.mark.parametrize("fault", PARTS)
@pytest.mark.parametrize("has_request", [False, True])
def test_fault_of_all_replicas_deposes_none(cluster, fault, has_request):
    for name in REPLICA_NAMES:
        cluster.set_fault(fault, name)
    if has_request:
        cluster.request_urgent()
    cluster.advance_time(30)
    assert len(cluster.leader_names) == 1


@pytest.mark.parametrize(("paused_count", "duration_s"), [(NODE_COUNT, 2), (5, 13), (NODE_COUNT, 20)])
def test_slow_agents_depose_no_leader(cluster, paused_count, duration_s):
    agents = [cluster.daemons[name] for name in cluster.nodes][:paused_count]
    for agent in agents:
        agent.pause()
    cluster.request_urgent()
    cluster.advance_time(duration_s)
    for agent in agents:
        agent.resume()
    cluster.advance_time(5)
    assert len(cluster.leader_names) == 1


@pytest.mark.parametrize("fault", ["cut_from_nodes", "deaf_to_nodes"])
@pytest.mark.parametrize(("is_after_proofs", "resignation_s"), [(False, 0.4), (True, 0.55)])
def test_leader_that_is_cut_off_during_a_request_resigns(cluster, fault, is_after_proofs, resignation_s):
    leader, loop = cluster.get_leader().leader, cluster.site.loop
    cluster.request_urgent()
    while is_after_proofs and leader.scheduler.get_run("urgent", "scan").record.state != "running":
        loop.run_until(loop.now_s + 0.0001)
    cluster.set_fault(fault, cluster.leader_names[0])
    cluster.advance_time(resignation_s)
    assert not leader.has_authority
    cluster.advance_time(0.3)
    assert len(cluster.leader_names) == 2
    assert cluster.get_leader().leader.scheduler.get_run("urgent", "scan").record.state == "running"


@pytest.mark.parametrize("cut_duration_s", [0, 30])
def test_replica_that_wins_while_it_is_cut_off_resigns(cluster, cut_duration_s):
    follower = cluster.list_names()[1]
    cluster.set_fault("cut_from_nodes", follower)
    cluster.advance_time(cut_duration_s)
    store = cluster.site.store
    store.claim_guard("leader", store.get_guard("leader").incarnation + 1, follower)
    cluster.advance_time(FAILOVER_S)
    assert cluster.leader_names[1] == follower != cluster.leader_names[-1]


@pytest.mark.parametrize("fault", PARTS)
@pytest.mark.parametrize("faulty_index", [1, 2])
def test_healthy_follower_wins_after_a_crash(cluster, fault, faulty_index):
    names = cluster.list_names()
    cluster.set_fault(fault, names[faulty_index])
    cluster.advance_time(6)
    cluster.daemons[names[0]].kill()
    cluster.advance_time(10)
    assert cluster.leader_names == [names[0], names[3 - faulty_index]]


@pytest.mark.parametrize(
    "faults", itertools.permutations(["cut_from_nodes", "broken_http", "cut_from_service_hosts"])
)
def test_replica_with_the_least_important_fault_leads(faults):
    cluster = GrayCluster(0)
    names = cluster.list_names()
    for fault, name in zip(faults, names, strict=True):
        cluster.set_fault(fault, name)
    cluster.advance_time(80)
    assert cluster.leader_names == list(
        dict.fromkeys([names[0], names[faults.index("cut_from_service_hosts")]])
    )


def test_follower_that_has_just_died_is_no_successor(cluster):
    names = cluster.list_names()
    cluster.set_fault("cut_from_service_hosts", names[0])
    cluster.advance_time(2)
    for name in names[1:]:
        cluster.daemons[name].kill()
    cluster.advance_time(10)
    assert cluster.leader_names == [names[0]]


def test_fault_that_follows_the_leader_moves_it_rarely(cluster):
    """As when the load of leading breaks a machine's link."""
    for _ in range(120):
        cluster.site.network.http_fault_counts.clear()
        cluster.set_fault("broken_http", cluster.leader_names[-1])
        cluster.advance_time(0.5)
    assert 3 <= len(cluster.leader_names) <= 8


@pytest.mark.parametrize("has_request", [False, True])
def test_hold_down_blocks_no_later_fault(cluster, has_request):
    """From the third fault on, every successor has resigned within the hold-down."""
    for term_count in range(2, 6):
        name = cluster.leader_names[-1]
        cluster.set_fault("cut_from_nodes", name)
        if has_request:
            cluster.request_urgent(f"scan{term_count}", node_count=1)
        cluster.advance_time(1 if has_request else FAILOVER_S + 8 * (term_count > 3))
        assert len(cluster.leader_names) == term_count
        cluster.set_fault("cut_from_nodes", name, -1)
        cluster.advance_time(6)


def test_leader_resigns_although_the_results_of_its_probes_are_late(cluster, monkeypatch):
    """As if they came from a gateway that is short of CPU time."""
    monkeypatch.setattr("nodelease.scheduler.service.peer_survey.FORWARDING_DELAY_S", -0.05)
    cluster.set_fault("cut_from_nodes", cluster.leader_names[0])
    cluster.advance_time(FAILOVER_S + 1)  # They count in the next measurement.
    assert len(cluster.leader_names) == 2


def test_short_faults_depose_no_leader(cluster):
    for fault in [*PARTS, *PARTS]:
        cluster.set_fault(fault, cluster.leader_names[0])
        cluster.advance_time(0.9)
        cluster.set_fault(fault, cluster.leader_names[0], -1)
        cluster.advance_time(3)
    assert len(cluster.leader_names) == 1


def test_idle_follower_reads_and_calls_once_a_second(cluster, monkeypatch):
    _, name, other_name = cluster.list_names()
    [decision] = [each.leadership.decision for each in cluster.list_replicas() if each.name == name]
    for method in ("record_reports", "record_call"):
        monkeypatch.setattr(decision, method, Mock(wraps=getattr(decision, method)))
    cluster.advance_time(30)
    called_names = [call.args[0] for call in decision.record_call.call_args_list]
    assert decision.record_reports.call_count <= 32
    assert (called_names.count(other_name), len(called_names)) == (30, 60)


@pytest.mark.parametrize(
    ("is_leader_cut_off", "is_store_slow"),
    [
        (True, False),
        (False, True),
        pytest.param(
            True,
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="each step of a failover waits for the slow store"
            ),
        ),
    ],
)
def test_request_with_a_short_deadline_starts_under_gray_faults(is_leader_cut_off, is_store_slow):
    """It needs at most 1 s under either fault, and over 5 s under both."""
    cluster = GrayCluster(0)
    cluster.set_fault("cut_from_nodes", cluster.leader_names[0], int(is_leader_cut_off))
    for name in REPLICA_NAMES:
        cluster.set_fault("slow_store_link", name, int(is_store_slow))
    cluster.request_urgent(deadline_s=3)
    cluster.advance_time(10)
    assert cluster.site.checker.counts["ranks"] == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the pilot first waits for node_timeout_s")
def test_pilot_soon_leaves_a_service_host_that_is_cut_off_from_the_nodes():
    cluster = GrayCluster(0)
    leader = cluster.get_leader().leader
    spec = PilotSpec(name="tomo", nodes=NODE_COUNT)
    pilot = leader.scheduler.submit_pilot(spec, "user", bytes(32), leader.clock.read_time_s(), is_admin=True)
    leader.request_step()
    cluster.advance_time(5)
    cluster.set_fault("cut_from_nodes", host_name := pilot.record.incarnation.service_host)
    cluster.advance_time(FAILOVER_S)
    assert pilot.record.incarnation.service_host != host_name
