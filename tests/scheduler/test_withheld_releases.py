"""A pilot's negotiator and the scheduler, when a reservation needs the pilot to keep its idle nodes."""

from nodelease.allocation.negotiator import Negotiator
from tests.allocation.test_negotiator import StaticWorkload
from tests.scheduler.test_scarce_reservations import create_cluster, create_reservation, get_status


def test_pilot_uses_the_nodes_of_a_withheld_release_for_a_new_backlog():
    cluster = create_cluster(3, 3)
    cluster.start_pilot("a", 6, min_nodes=3)
    create_reservation(cluster, "gpu", 3, gpus=1)
    negotiator = Negotiator(cluster.config.timeouts, cluster.config.policy)
    negotiator.workload = workload = StaticWorkload(node_demand=3)
    negotiator.handle_message(cluster.allocations["a"], cluster.now_s)
    cluster._deliver_to_pilot = lambda _, message: negotiator.handle_message(message, cluster.now_s)

    def run_for(duration_s):
        for _ in range(duration_s):
            negotiator.negotiate(cluster.now_s)
            negotiator.handle_tick(cluster.now_s)
            for message in negotiator.take_messages():
                cluster.send_as_pilot("a", message)
            cluster.advance_time(1)

    workload.idle_times_s = dict.fromkeys(cluster.plain_names, 10.0)
    workload.list_unusable_nodes = lambda: [(name, "idle", "") for name in workload.idle_times_s]
    run_for(10)
    assert (sorted(negotiator.grants), len(cluster.list_nodes_of("pilot:a"))) == (cluster.gpu_names, 6)
    workload.node_demand, workload.idle_times_s = 6, {}
    run_for(10)
    assert sorted(negotiator.grants) == list(cluster.agents)
    assert get_status(cluster, 3, gpus=1) == "granted"
