"""The reclaim storm, the paused pilot and the offer race on 1,000 nodes: each alone, then all together."""

import contextlib
import random
import signal
import time
from functools import partial

import pytest

from nodelease.protocol.clock import read_clock_s
from nodelease.verify.metrics import measure_start_latency
from nodelease.verify.waiting import start_thread, wait_until
from nodelease.verify.workload import compute_pilot_sizes
from tests.cluster.support import (
    LONG_TASK_DURATION_S,
    assert_gate_passes,
    assert_granted,
    inject_fault,
    wait_for_ranks,
)
from tests.cluster.test_storm import list_running_tasks
from tests.fault_harness.floods import FLOOD_KINDS, run_floods

NODE_COUNT, STORM_NODE_COUNT, PILOT_COUNT, SLOTS = 1000, 300, 25, 7
OFFER_COUNT, OFFER_NODE_COUNT, FLOODING_NODE_COUNT = 4, 8, 8
SPARE_NODE_COUNT = OFFER_COUNT * OFFER_NODE_COUNT + FLOODING_NODE_COUNT
PAUSE_S = 40.0
DEADLINE_S = 120.0


class Scenario:
    """25 busy pilots, a borrower with a backlog, and drained nodes that a job waits for once resumed."""

    def __init__(self, cluster, workload):
        self.cluster, self.workload, self.client = cluster, workload, workload.client
        spare_nodes = sorted(workload.evidence.executions_by_node)[:SPARE_NODE_COUNT]
        self.client.drain_nodes(spare_nodes)
        self.flooding_nodes, self._drained_nodes = (
            spare_nodes[:FLOODING_NODE_COUNT],
            spare_nodes[FLOODING_NODE_COUNT:],
        )
        sizes = compute_pilot_sizes(NODE_COUNT - SPARE_NODE_COUNT - 1, PILOT_COUNT)
        self.sizes = {f"pilot{index}": size for index, size in enumerate(sizes)}
        for name, size in self.sizes.items():
            workload.start_pilot(name, size, min_nodes=0 if name == "pilot0" else size)
        workload.wait_until_busy(300, sum(sizes))
        workload.start_pilot("borrower", 1, min_nodes=1, max_nodes=1 + len(self._drained_nodes))
        self.wait_until_busy()
        wait_until(
            lambda: self.client.get_pilot("borrower").task_counts.get("queued"), 60, "the borrower's backlog"
        )
        # After each resume, the first job that fits needs every node, so the offer is a loan. With equal
        # priorities, the smallest job would keep its planned start, and leave nodes for ordinary growth.
        for index in range(OFFER_COUNT):
            node_count = NODE_COUNT - FLOODING_NODE_COUNT - index * OFFER_NODE_COUNT
            self.client.submit_job(["true"], nodes=node_count, walltime_s=60, priority=-index)

    def wait_until_busy(self):
        self.workload.wait_until_busy(300, NODE_COUNT - FLOODING_NODE_COUNT - len(self._drained_nodes))

    def lower_minimums(self):
        """Leave exactly the nodes that the storm needs, so that every pilot loses some."""
        shares = {name: size * STORM_NODE_COUNT // NODE_COUNT for name, size in self.sizes.items()}
        shares["pilot0"] += STORM_NODE_COUNT - sum(shares.values())
        for name, size in self.sizes.items():
            self.client.resize_pilot(name, min_nodes=size - shares[name])

    def pause_pilot(self, name):
        pilots = [process for process in self.cluster.list_processes() if process.name == name]
        return inject_fault(self.cluster, pilots, signal.SIGSTOP)

    def request_nodes(self, node_count):
        call = self.workload.request_urgent(
            node_count, deadline_s=DEADLINE_S, duration_s=LONG_TASK_DURATION_S
        )
        assert_granted(call)
        return call

    def race_with_offer(self, node_count, resume_delay_s, start_floods=lambda: None):
        """Request nodes while the borrower has not read its offer, and resume it after `resume_delay_s`."""
        nodes = {self._drained_nodes.pop() for _ in range(OFFER_NODE_COUNT)}

        def get_nodes():
            return [node for node in self.client.list_nodes() if node.name in nodes]

        with self.pause_pilot("borrower"):
            self.client.resume_nodes(sorted(nodes))
            wait_until(lambda: all(node.state == "offered" for node in get_nodes()), 60, "the offer")
            # Floods start only now, because they would delay the queries above past the offer's expiry.
            start_floods()
            request = start_thread(lambda: self.request_nodes(node_count))
            with contextlib.suppress(TimeoutError):
                request.result(resume_delay_s)
        call = request.result()
        loaned_nodes = nodes - set(call.nodes)

        def is_agreed():
            return all(
                (node.owner, bool(node.return_time)) == ("pilot:borrower", True)
                if node.name in loaned_nodes
                else node.owner == call.owner
                for node in get_nodes()
            )

        wait_until(is_agreed, 60, "one owner of each offered node")
        self.workload.evidence.read_new_records()
        print(f"race with {resume_delay_s=}: the borrower got {len(loaned_nodes)} of {len(nodes)} nodes")
        assert resume_delay_s is not None or not loaned_nodes
        return call

    def assert_storm(self, call):
        evidence = self.workload.evidence
        victims = [task for node in call.nodes for task in list_running_tasks(evidence, node, call.sent_at_s)]
        assert len(victims) >= 2000
        assert len({victim.owner for victim in victims}) == PILOT_COUNT

    def release_nodes(self, call, description):
        """Check that nothing has started on the nodes after the request's command, and release them."""
        evidence = self.workload.evidence
        for rank in wait_for_ranks(self.workload, call):
            assert evidence.executions_by_node[rank.node][-1] is rank
            # A probe takes its lock after its start record.
            wait_until(
                partial(evidence.is_ownership_alive, rank.node, rank.owner, rank.epoch), 30, "a rank's lock"
            )
        print(f"{description}: start latency {measure_start_latency(evidence, call):.2f} s")
        self.client.release_urgent(call.id)
        self.wait_until_busy()


@pytest.mark.large_cluster
def test_three_failures_alone_and_together(start_cluster, start_workload):
    # An offer and the borrower's lease outlast the start of the floods. `PAUSE_S` exceeds the lease.
    timeouts = {"offer_timeout_s": 30.0, "pilot_lease_s": 30.0}
    cluster = start_cluster(NODE_COUNT, SLOTS, timeouts=timeouts, policy={"urgent_headroom_nodes": 0})
    workload = start_workload(cluster, task_duration_s=120.0)
    scenario = Scenario(cluster, workload)

    for resume_delay_s in (None, 0.0, random.uniform(0, 0.05)):
        scenario.release_nodes(scenario.race_with_offer(OFFER_NODE_COUNT, resume_delay_s), "offer race")

    with scenario.pause_pilot("pilot0"):
        resume_at_s = read_clock_s() + PAUSE_S
        call = scenario.request_nodes(scenario.sizes["pilot0"])
        time.sleep(max(resume_at_s - read_clock_s(), 0))
    time.sleep(5)
    scenario.release_nodes(call, "paused pilot")

    scenario.lower_minimums()
    with run_floods(cluster, FLOOD_KINDS, scenario.flooding_nodes):
        call = scenario.request_nodes(STORM_NODE_COUNT)
    scenario.assert_storm(call)
    scenario.release_nodes(call, "storm with floods")

    with contextlib.ExitStack() as stack:  # The floods last until the paused pilot has been awake for 5 s.
        floods = run_floods(cluster, FLOOD_KINDS, scenario.flooding_nodes)
        with scenario.pause_pilot("pilot0"):
            resume_at_s = read_clock_s() + PAUSE_S
            call = scenario.race_with_offer(
                STORM_NODE_COUNT, random.uniform(0, 0.05), partial(stack.enter_context, floods)
            )
            scenario.assert_storm(call)
            time.sleep(max(resume_at_s - read_clock_s(), 0))
        time.sleep(5)
    scenario.release_nodes(call, "all together")

    print(assert_gate_passes(workload).format_summary())
