import pytest
from msgspec.structs import replace

from nodelease.protocol.allocation import PilotHello, Release, Renew
from nodelease.protocol.message import LeaseTimeouts
from nodelease.protocol.service_host import ServiceHello, ServiceReport
from nodelease.scheduler.owners.incarnations import replace_isolated_process
from tests.scheduler.harness import Cluster

PILOT_LEASE_S = 10.0
ARRIVAL_INTERVAL_S = 4.0


@pytest.mark.parametrize(
    ("is_pilot_connected", "late_agent_count", "expected_expiry_s"),
    [(False, 0, 10), (False, 5, 30), (False, 14, 60), (True, 5, 10)],
    ids=["warm_leader", "agents_reconnect", "bounded", "connected_but_silent"],
)
def test_lease_of_an_unconnected_pilot_runs_from_the_last_reconnection(
    is_pilot_connected, late_agent_count, expected_expiry_s
):
    cluster = Cluster(16)
    cluster.start_pilot("a", 16)
    timeouts = replace(cluster.config.timeouts, pilot_lease_s=PILOT_LEASE_S)
    cluster.config = replace(cluster.config, timeouts=timeouts)
    late_names = list(cluster.agents)[:late_agent_count]
    for name in late_names:
        cluster.agents[name].is_muted = True
    if not is_pilot_connected:
        cluster.processes.clear()
        cluster._deliver_to_service = lambda *_: None
    elected_time_s = cluster.now_s
    cluster.elect_leader()
    for index, name in enumerate(late_names, 1):
        cluster.advance_time(elected_time_s + index * ARRIVAL_INTERVAL_S - cluster.now_s)
        cluster.send_report(name)
    cluster.advance_time(60)
    event = next(event for event in cluster.scheduler.ledger.events if event.kind == "process_ended")
    assert event.time_s - elected_time_s == pytest.approx(expected_expiry_s)


def test_pilot_keeps_the_longest_lease_timeouts_of_any_leader_until_it_ends():
    cluster = Cluster(2)
    initial = cluster.config.timeouts
    cluster.start_pilot("a", 2)
    assert cluster.allocations["a"].lease_timeouts == initial.lease_timeouts
    for node_lease_s, lease_margin_s, expected in [(60, 4, (60, 5)), (15, 9, (60, 9)), (15, 4, (60, 9))]:
        timeouts = replace(initial, node_lease_s=node_lease_s, lease_margin_s=lease_margin_s)
        cluster.config = replace(cluster.config, timeouts=timeouts)
        cluster.elect_leader()
        assert cluster.allocations["a"].lease_timeouts == LeaseTimeouts(*expected, initial.outage_limit_s)
    cluster.scheduler.stop_pilot(cluster.scheduler.ledger.pilots["a"], cluster.now_s)
    cluster.send_as_pilot("a", Renew(0.0, 0, is_settled=True))
    cluster.start_pilot("a", 2)
    assert cluster.allocations["a"].lease_timeouts == timeouts.lease_timeouts


def test_pilot_that_reconnects_late_has_a_whole_lease_for_its_renewal():
    cluster = Cluster(1)
    pilot = cluster.start_pilot("a", 1)
    cluster.config = replace(
        cluster.config, timeouts=replace(cluster.config.timeouts, pilot_lease_s=PILOT_LEASE_S)
    )
    cluster.elect_leader()
    cluster.advance_time(0.9 * PILOT_LEASE_S)
    cluster.send_as_pilot("a", PilotHello("a", 1, "https://pilot"))
    cluster.advance_time(0.9 * PILOT_LEASE_S)
    assert cluster.scheduler.get_pilot(pilot.name).record.incarnation_number == 1


def start_pilot_with_spare_host():
    cluster = Cluster(4)
    pilot = cluster.start_pilot("a", 4)
    for message in (ServiceHello("boot"), ServiceReport([], [])):
        cluster.scheduler.handle_service_message("spare", message, cluster.now_s)
    return cluster, pilot


def release_as_unreachable(cluster, name):
    cluster.send_as_pilot("a", Release({name: cluster.agents[name].epoch}, "unreachable"))


def test_isolated_process_is_moved_before_any_of_its_releases_applies():
    cluster, pilot = start_pilot_with_spare_host()
    epochs = {name: node.state.epoch for name, node in pilot.nodes.items()}
    for name in list(epochs)[:3]:
        release_as_unreachable(cluster, name)
        cluster.advance_time(cluster.config.timeouts.heartbeat_interval_s / 2)
    assert pilot.record.incarnation.service_host == "spare"
    assert {name: node.state.epoch for name, node in pilot.nodes.items()} == epochs


def test_repeated_release_of_one_unreachable_node_applies():
    cluster, pilot = start_pilot_with_spare_host()
    release_as_unreachable(cluster, "n00")
    for _ in range(2):
        cluster.advance_time(cluster.config.timeouts.heartbeat_interval_s)
        release_as_unreachable(cluster, "n00")
    assert "n00" not in pilot.nodes and pilot.record.incarnation.service_host == "host"


def test_release_applies_although_renewals_are_rarer_than_the_node_timeout():
    cluster, pilot = start_pilot_with_spare_host()
    ledger = cluster.scheduler.ledger
    ledger.timeouts = replace(ledger.timeouts, node_timeout_s=12, pilot_renewal_interval_s=13)
    for is_applied in (False, True):
        ledger.now_s += 13
        ledger.service_hosts["spare"].last_report_time_s = ledger.now_s
        pilot.nodes["n00"].last_report_time_s = ledger.now_s
        release = Release({"n00": cluster.agents["n00"].epoch}, "unreachable")
        assert replace_isolated_process(ledger, pilot, release) != is_applied


def start_pilot_beside_second_host(silent_hosts, pilot_names="a"):
    """The pilots' processes on "host" then renew no more. The caller may change `silent_hosts`."""
    cluster = Cluster(len(pilot_names))
    for name in pilot_names:
        cluster.start_pilot(name, 1)
    timeouts = replace(cluster.config.timeouts, pilot_lease_s=PILOT_LEASE_S)
    cluster.config = replace(cluster.config, timeouts=timeouts)
    cluster.elect_leader()

    def answer(name, _):
        if name not in silent_hosts:
            cluster.scheduler.handle_service_message(name, ServiceReport([], []), cluster.now_s)

    cluster._deliver_to_service = answer
    cluster.scheduler.handle_service_message("other", ServiceHello("boot"), cluster.now_s)
    cluster.send_as_pilot("a", Renew(0.0, 1))
    return cluster


def measure_replacement(cluster):
    """Return the time until the next end of a process, and its cause."""
    started_time_s = cluster.now_s
    cluster.advance_time(PILOT_LEASE_S + 1)
    event = next(event for event in cluster.scheduler.ledger.events if event.kind == "process_ended")
    return round(event.time_s - started_time_s, 2), event.detail


@pytest.mark.parametrize("is_disconnected", [False, True])
def test_pilot_of_a_lost_host_moves_before_its_lease_ends(is_disconnected):
    cluster = start_pilot_beside_second_host({"host"})
    if is_disconnected:
        cluster.scheduler.handle_service_disconnect("host", cluster.now_s)
    assert measure_replacement(cluster) == (1.65, "service host host does not answer")
    started = [event for event in cluster.scheduler.ledger.events if event.kind == "process_started"]
    assert started[1].detail == "on other"


@pytest.mark.parametrize("silent_hosts", [set(), {"host", "other"}], ids=["paused_pilot", "cut_off_leader"])
def test_silent_pilot_keeps_its_lease_unless_only_its_host_is_silent(silent_hosts):
    assert measure_replacement(start_pilot_beside_second_host(silent_hosts))[0] == PILOT_LEASE_S


def test_host_that_misses_one_probe_keeps_its_pilot():
    cluster = start_pilot_beside_second_host(silent_hosts := {"host"})
    cluster.advance_time(1.3)
    silent_hosts.clear()
    assert "no renewal" in measure_replacement(cluster)[1]


def test_paused_daemon_of_a_host_moves_no_pilot_while_another_pilot_renews_there():
    cluster = start_pilot_beside_second_host({"host"}, "ab")
    for _ in range(10 * int(PILOT_LEASE_S - 1)):
        cluster.send_as_pilot("b", Renew(0.0, 1))
        cluster.advance_time(0.1)
    assert not any(event.kind == "process_ended" for event in cluster.scheduler.ledger.events)
