"""Service hosts that are silent, or on which a pilot's process cannot work."""

import pytest
from msgspec.structs import replace

from nodelease.protocol.allocation import PilotHello, Renew
from nodelease.protocol.service_host import PilotProcess, ServiceHello, ServiceReport
from tests.scheduler.harness import Cluster


def test_status_counts_no_host_that_is_connected_but_silent():
    cluster = Cluster(0)
    ledger = cluster.scheduler.ledger
    ledger.timeouts = replace(ledger.timeouts, node_timeout_s=12)
    assert cluster.view.build_status("leader").service_host_count == 1
    ledger.now_s += 13
    assert cluster.view.build_status("leader").service_host_count == 0


@pytest.mark.parametrize("has_renewed", [False, True], ids=["no_start", "no_recovery"])
def test_pilot_leaves_a_host_on_which_its_process_exits_before_it_has_its_queue(has_renewed):
    cluster = Cluster(1)
    cluster._deliver_to_service = lambda *_: None
    scheduler = cluster.scheduler
    for message in (ServiceHello("boot"), ServiceReport([], [])):
        scheduler.handle_service_message("spare", message, cluster.now_s)
    pilot = cluster.start_pilot("a", 1)
    assert pilot.record.incarnation.service_host == "host"
    process = PilotProcess("a", pilot.record.incarnation.number)
    if has_renewed:
        cluster.processes["a"] = process
        cluster.send_as_pilot("a", PilotHello("a", process.incarnation, "https://pilot"))
        cluster.send_as_pilot("a", Renew(0.0, 1))  # It has no task counts yet.
    scheduler.handle_service_message("host", ServiceReport([], [process]), cluster.now_s)
    cluster.advance_time(2)
    assert pilot.record.incarnation.service_host == "spare"
