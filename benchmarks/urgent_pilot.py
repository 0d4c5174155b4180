"""An urgent pilot on a local cluster that pilots keep busy: from its start until a task runs on every node.

Every node is a real agent process. The client submits the tasks after the answer, and each reads the clock.
"""

import argparse
import math
import time

from busy_cluster import DEADLINE_S, create_cluster_parser, run_benchmark, start_busy_cluster
from command_line import parse_count
from figures import Samples, publish_samples

from nodelease import Client, TaskSpec

TASK_DURATION_S = 1.0  # Until then it keeps its node, so that each node runs one.
COMMAND = ("sh", "-c", f"date +%s.%N; exec sleep {TASK_DURATION_S}")


def measure_start(client: Client, name: str, options: argparse.Namespace) -> dict[str, float]:
    sent_time = time.time()
    answer = client.start_urgent_pilot(name, options.request_nodes, deadline_s=DEADLINE_S, grace_s=0)
    answer_s = time.time() - sent_time
    if answer.status != "granted":
        return {"task on every node": math.inf}
    client.submit_tasks(name, [TaskSpec(command=COMMAND, slots=options.slots)] * options.request_nodes)
    client.wait_for_tasks(name, timeout_s=DEADLINE_S)
    starts_s: dict[str | None, float] = {}  # By node.
    for result in client.read_task_results(name, 0).results:
        starts_s.setdefault(result.task.node, float(result.stdout or "inf") - sent_time)
    client.stop_pilot(name)
    client.wait_for_pilot_end(name, timeout_s=DEADLINE_S)
    client.delete_pilot(name)
    return {
        "commit": answer.timeline["committed"],
        "attached to every node": answer.timeline["started"],
        "answer": answer_s,
        "first task": min(starts_s.values()),
        "task on every node": max(starts_s.values()) if len(starts_s) == options.request_nodes else math.inf,
    }


def measure_pilots(options: argparse.Namespace) -> bool:
    samples: Samples = {}
    with start_busy_cluster(options, is_static=True) as (_, workload):
        for index in range(options.count):
            time.sleep(options.pause)
            for name, duration_s in measure_start(workload.client, f"scan{index}", options).items():
                samples.setdefault(name, []).append(duration_s)
            workload.wait_until_busy()
    publish_samples(samples, options.samples)
    return max(samples["task on every node"]) < math.inf


if __name__ == "__main__":
    parser = create_cluster_parser(__doc__)
    parser.add_argument("--count", type=parse_count, default=20, help="pilots, one after another")
    parser.add_argument("--pause", type=float, default=2.0, help="seconds before each start")
    run_benchmark(measure_pilots, parser)
