"""The storm on stock Slurm: an urgent job preempts whole pilots. Needs root; see docs/performance.md.

The set-up favours Slurm: each pilot has one sleeping process on each node (in one step if it has several
nodes), nothing is encrypted or replicated, and `srun` starts the urgent command without a batch job.
"""

import itertools
import random
import sys
import time
from collections.abc import Sequence
from pathlib import Path

from command_line import create_parser, parse_count, run_main
from figures import publish_samples

from nodelease.verify.waiting import wait_until

sys.path.append(str(Path(__file__).parent.parent))

from tests.slurm.private_slurm import (
    enter_namespaces,
    replace_config_lines,
    run_slurm_command,
    start_private_slurm,
)

SLOTS = 7
TIMEOUT_S = 300.0
PILOT_KINDS = ("multi-node", "single-node")
CONFIG_LINES = [
    "ProctrackType=proctrack/pgid",
    "SelectType=select/linear",
    "SelectTypeParameters=CR_Memory",
    "PreemptType=preempt/partition_prio",
    "PreemptMode=CANCEL",
    "KillWait=1",
    "EpilogMsgTime=1",
    "MessageTimeout=60",
    "MaxArraySize=2000",
    "SchedulerParameters=sched_interval=1,sched_min_interval=0,batch_sched_delay=0,default_queue_depth=2000",
    "PartitionName=pilot Nodes=ALL PriorityTier=1 PreemptMode=CANCEL GraceTime=0 Default=YES",
    "PartitionName=urgent Nodes=ALL PriorityTier=10 PreemptMode=OFF",
]


def list_pilot_nodes() -> list[int]:
    """Return the node count of each running pilot."""
    output = run_slurm_command(
        "squeue", "--noheader", "--array", "--partition=pilot", "--states=R", "--format=%D"
    )
    return [int(count) for count in output.split()]


def split_nodes(node_count: int, pilot_count: int, generator: random.Random) -> list[int]:
    """Return uneven pilot sizes with the sum `node_count`."""
    bounds = [
        0,
        *sorted(generator.sample(range(1, node_count), min(pilot_count, node_count) - 1)),
        node_count,
    ]
    return [end - start for start, end in itertools.pairwise(bounds)]


def wait_for_idle_nodes() -> list[str]:
    """Return the idle nodes once no job is ending."""
    states: dict[str, str] = {}

    def is_settled() -> bool:
        output = run_slurm_command("sinfo", "--noheader", "--Node", "--partition=pilot", "--format=%N %t")
        states.update(line.split() for line in output.splitlines())
        if any("drain" in state for state in states.values()):
            run_slurm_command("scontrol", "update", "NodeName=ALL", "State=RESUME")
        return set(states.values()) <= {"idle", "alloc"}

    wait_until(is_settled, TIMEOUT_S, "the end of the preempted pilots")
    return [name for name, state in states.items() if state == "idle"]


def fill_cluster(node_count: int, pilot_count: int | None, generator: random.Random) -> None:
    """Start pilots on all idle nodes: one for each node, or as many as make `pilot_count` in all."""
    wait_for_idle_nodes()
    running = list_pilot_nodes()
    submit = ["sbatch", "--exclusive", "--output=/dev/null"]
    if pilot_count is None:
        run_slurm_command(*submit, f"--array=1-{node_count - sum(running)}", "--wrap=exec sleep 86400")
    else:
        for size in split_nodes(node_count - sum(running), max(1, pilot_count - len(running)), generator):
            run_slurm_command(*submit, f"--nodes={size}", "--wrap=exec srun --ntasks-per-node=1 sleep 86400")
    wait_until(lambda: sum(list_pilot_nodes()) == node_count, TIMEOUT_S, "pilots on every node")
    time.sleep(2 + node_count / 200)  # Slurm reports a job as running before its processes exist.


def measure_request(node_count: int) -> tuple[float, int]:
    """Return the time until the command runs on the last node, and how many nodes lost their pilot."""
    busy_count = sum(list_pilot_nodes())
    sent_at_s = time.time()
    options = ["--partition=urgent", "--exclusive", f"--nodes={node_count}", "--ntasks-per-node=1"]
    start_times_s = run_slurm_command("srun", "--quiet", *options, "date", "+%s.%N").split()
    if len(start_times_s) != node_count:
        raise SystemExit(f"the command ran on {len(start_times_s)} of {node_count} nodes")
    return max(map(float, start_times_s)) - sent_at_s, busy_count - sum(list_pilot_nodes())


def measure_preemption(
    node_count: int,
    request_node_count: int,
    pilot_count: int | None,
    request_count: int,
    config_lines: Sequence[str],
) -> list[float]:
    """Return the latency of each request, and print it with the number of nodes that lost their pilot."""
    generator = random.Random()
    samples = []
    with start_private_slurm(node_count, SLOTS, replace_config_lines(CONFIG_LINES, config_lines)):
        for _ in range(request_count):
            fill_cluster(node_count, pilot_count, generator)
            samples.append(measure_request(request_node_count))
    print(", ".join(f"{latency_s:.2f} s for {count} nodes" for latency_s, count in samples))
    return [latency_s for latency_s, _ in samples]


def main() -> bool:
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=parse_count, default=1000, help="nodes in the cluster")
    parser.add_argument("--request-nodes", type=parse_count, default=300, help="nodes in each request")
    parser.add_argument("--pilots", type=parse_count, default=25, help="the number of multi-node pilots")
    parser.add_argument("--count", type=parse_count, default=5, help="requests for each kind of pilot")
    parser.add_argument("--kind", choices=PILOT_KINDS, action="append", help="of pilots; default: both")
    parser.add_argument("--set", action="append", default=[], metavar="LINE", help="a line of slurm.conf")
    parser.add_argument("--samples", type=Path, help="a file to which the samples are appended for report.py")
    options = parser.parse_args()
    enter_namespaces()
    for kind in options.kind or PILOT_KINDS:
        pilot_count = options.pilots if kind == "multi-node" else None
        latencies_s = measure_preemption(
            options.nodes, options.request_nodes, pilot_count, options.count, options.set
        )
        publish_samples({f"Slurm, {kind} pilots": latencies_s}, options.samples)
    return True


if __name__ == "__main__":
    run_main(main)
