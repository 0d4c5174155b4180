"""The CPU time of the leader's state machine while a job waits and its reserved nodes are on loan.

In-process and on virtual time, without sockets, commits, heartbeats or full garbage collections. A plan is
always due, and an urgent request for 300 nodes comes and goes every 2 s. A step is `run_step` with the
messages that were handled since the previous one: an urgent request that arrives meanwhile waits for it.
"""

import gc
import random
import statistics
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from command_line import create_parser
from msgspec.structs import replace

from nodelease.protocol.allocation import AllocationDelta, Renew
from nodelease.protocol.resources import UrgentSpec

sys.path.append(str(Path(__file__).parent.parent))

from tests.scheduler.harness import COMMAND, Cluster

PILOT_COUNT = 100
DRY_RUN_COUNT = 11
TICK_S = 0.02
TICKS_PER_REQUEST = 100


class TimedCluster(Cluster):
    """Its pilots ask for deltas, as real ones do."""

    def check_ledger(self) -> None:
        """The check reads every node."""

    def send_as_pilot(self, name: str, message: object) -> None:
        super().send_as_pilot(
            name, replace(message, accepts_deltas=True) if isinstance(message, Renew) else message
        )

    def _deliver_to_pilot(self, name: str, message: object) -> None:
        is_delta = isinstance(message, AllocationDelta)  # Only its offers matter here.
        super()._deliver_to_pilot(name, message.allocation if is_delta else message)

    def record_step_times(self) -> list[float]:
        """Return a list whose last item accumulates the CPU time of the present step."""
        step_times_s = [0.0]

        def add_timing(method: Callable[..., Any]) -> Callable[..., Any]:
            def call_method(*arguments: object) -> Any:
                started_at_s = time.thread_time()
                result = method(*arguments)
                step_times_s[-1] += time.thread_time() - started_at_s
                if method.__name__ == "run_step":
                    step_times_s.append(0.0)
                return result

            return call_method

        for name in ("run_step", "request_urgent", "handle_agent_message", "handle_pilot_message"):
            setattr(self.scheduler, name, add_timing(getattr(self.scheduler, name)))
        return step_times_s


def create_cluster(node_count: int, job_count: int, nominal_fraction: float) -> TimedCluster:
    """Pilots hold 60% of the nodes and a job 20%. The first waiting job needs the other 20% too."""
    generator = random.Random(0)
    cluster = TimedCluster(node_count, urgent_headroom_nodes=None, headroom_limits_jobs=False)
    cluster.submit_job(node_count // 5, 3600)
    firm_job_id = cluster.submit_job(node_count // 5, 3600)
    weights = [1 / (index + 5) for index in range(PILOT_COUNT)]
    nominal_count = 0
    for index, weight in enumerate(weights):
        size = max(1, round(0.6 * nominal_fraction * node_count * weight / sum(weights)))
        nominal_count += size
        cluster.start_pilot(f"p{index}", size, demand=size, max_nodes=node_count)
    cluster.advance_time(5)
    for name in cluster.demands:
        cluster.demands[name] = node_count
        cluster.send_as_pilot(name, Renew(0.0, node_count))
    cluster.advance_time(5)
    cluster.submit_job(node_count - nominal_count, 3600)
    for _ in range(job_count - 1):
        cluster.submit_job(generator.randint(1, node_count // 5), 7200)
    cluster.finish_run(firm_job_id)
    cluster.advance_time(5)
    for name in cluster.demands:
        nodes = cluster.scheduler.get_pilot(name).nodes
        ages_s, remaining_s = ({node: generator.uniform(0, 120) for node in nodes} for _ in range(2))
        cluster.publish_costs(name, ages_s, remaining_s)
    return cluster


def measure_dry_runs(cluster: TimedCluster) -> None:
    """A dry run is the choice of victims alone. With a grace, it compares five kill times."""
    for node_count, grace_s in ((4, 0), (4, 30), (300, 0), (300, 30)):
        spec = UrgentSpec(
            id="u", nodes=node_count, deadline_s=120, walltime_s=60, grace_s=grace_s, command=COMMAND
        )
        times_s = []
        for _ in range(DRY_RUN_COUNT):
            started_at_s = time.thread_time()
            cluster.scheduler.estimate_urgent(spec, "user", cluster.now_s)
            times_s.append(time.thread_time() - started_at_s)
        print(f"dry run of {node_count} nodes, {grace_s=}: median {1000 * statistics.median(times_s):.1f} ms")


def measure_steps(node_count: int, job_count: int, nominal_fraction: float, request_count: int) -> None:
    cluster = create_cluster(node_count, job_count, nominal_fraction)
    measure_dry_runs(cluster)
    ledger = cluster.scheduler.ledger
    step_times_s = cluster.record_step_times()
    for _ in range(request_count):
        request_id = cluster.request_urgent(300)
        for tick in range(TICKS_PER_REQUEST):
            if tick == TICKS_PER_REQUEST // 2:
                if cluster.get_run(request_id).state != "running":
                    sys.exit(f"request {request_id} is {cluster.get_run(request_id).state}, not running")
                cluster.finish_run(request_id)
            ledger.request_plan()
            cluster.advance_time(TICK_S)
    duration_s = request_count * (TICKS_PER_REQUEST * TICK_S + 0.1)  # `finish_run` takes 0.1 s.
    request_maxima_ms = sorted(1000 * time_s for time_s in step_times_s)[-request_count:]
    print(
        f"{len(ledger.waiting)} waiting jobs, {len(cluster.get_loans())} loans, "
        f"{nominal_fraction=:g}: {sum(step_times_s) / duration_s:.1%} of a core; the {request_count} longest "
        f"steps: median {statistics.median(request_maxima_ms):.0f} ms, max {request_maxima_ms[-1]:.0f} ms",
        flush=True,
    )


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=int, default=10_000, help="model agents")
    parser.add_argument("--jobs", type=int, default=50, help="waiting jobs")
    parser.add_argument(
        "--nominal-fraction", type=float, default=1.0, help="of the pilots' nodes; the rest is surplus"
    )
    parser.add_argument("--requests", type=int, default=20, help="urgent requests")
    options = parser.parse_args()
    gc.set_threshold(*gc.get_threshold()[:2], 2**31 - 1)
    measure_steps(options.nodes, options.jobs, options.nominal_fraction, options.requests)
