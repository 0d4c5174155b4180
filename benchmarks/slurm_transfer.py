"""The storm through the bridge: an urgent request gives busy nodes to a job of a real Slurm. Needs root.

Every node has a slurmd and a holder job with an agent. Slurm has the tuning of slurm_preemption.py.
A run that fails the gate prints no other figure.
"""

import argparse
import json
import re
import sys
import time
from datetime import datetime
from pathlib import Path
from typing import Any

from command_line import create_parser, parse_count, run_main
from figures import publish_samples
from slurm_preemption import CONFIG_LINES, SLOTS

from nodelease.protocol.clock import read_clock_s
from nodelease.verify.history import UrgentCall
from nodelease.verify.metrics import measure_start_latency

sys.path.append(str(Path(__file__).parent.parent))

from tests.slurm.private_slurm import enter_namespaces, replace_config_lines, run_slurm_command
from tests.slurm.slurm_site import CONFIG_LINES as SITE_LINES
from tests.slurm.slurm_site import SlurmSite, start_slurm_site

DEADLINE_S = 120.0
FILL_TIMEOUT_S = 400.0


def list_holder_ids() -> set[str]:
    options = ["--array", "--states=RUNNING", "--name=nodelease-holder", "--format=%i"]
    return set(run_slurm_command("squeue", "--noheader", *options).split())


def read_epochs(site: SlurmSite) -> dict[str, int]:
    """Return the epoch under which each node's newest probe ran."""
    evidence = site.workload.evidence
    evidence.read_new_records()
    return {node: executions[-1].epoch for node, executions in evidence.executions_by_node.items()}


def measure_slurm_steps(site: SlurmSite, call: UrgentCall, job_id: str | None) -> dict[str, float]:
    """Return the seconds from the first send to each step in Slurm, from slurmctld's log and the probes."""
    sent_at = call.sent_at_s + time.time() - read_clock_s()  # Unix time.
    steps_s: dict[str, float] = {}
    for timestamp, text in re.findall(r"^\[(\S+)\] (.*)", site.slurm.controller_log_path.read_text(), re.M):
        if (time_s := datetime.fromisoformat(timestamp).timestamp() - sent_at) < 0:
            continue
        if text.startswith("_slurm_rpc_update_job: complete"):
            steps_s["released"] = time_s
        elif re.match(r"_job_complete: JobId=\d+_", text):
            steps_s.setdefault("first_exit", time_s)
            steps_s["last_exit"] = time_s
        elif re.search(rf"(Allocate|Started) JobId={job_id} ", text):
            steps_s["allocated"] = time_s
            break
    if ranks := site.workload.evidence.executions_by_owner.get(call.owner):
        steps_s["first_rank"] = min(rank.started_at_s for rank in ranks) - call.sent_at_s
    return steps_s


def measure_request(site: SlurmSite, node_count: int) -> dict[str, Any]:
    workload, holder_ids, epochs = site.workload, list_holder_ids(), read_epochs(site)
    call = workload.request_urgent(node_count, deadline_s=DEADLINE_S)
    request = site.client.wait_for_urgent(call.id, timeout_s=2 * DEADLINE_S)
    workload.wait_until_busy(FILL_TIMEOUT_S)
    steps_s = request.timeline | measure_slurm_steps(site, call, request.batch_job_id)
    return {
        "status": call.status,
        "latency_s": round(measure_start_latency(workload.evidence, call), 2),
        "ended_holders": len(holder_ids - list_holder_ids()),
        "disturbed_nodes": sum(epoch != epochs[node] for node, epoch in read_epochs(site).items()),
        "steps_s": " ".join(f"{step}={time_s:.2f}" for step, time_s in steps_s.items()),
    }


def measure_transfers(options: argparse.Namespace) -> bool:
    """Print one line for each request, and return whether the gate passed."""
    config_lines = replace_config_lines(CONFIG_LINES, [*SITE_LINES, *options.set])
    pool = {"partition": options.partition, "poll_interval_s": 2}
    with start_slurm_site(options.nodes, options.slots, pool, config_lines, task_duration_s=60) as site:
        site.start_bridge()
        started_at_s = time.monotonic()
        site.workload.fill_cluster(options.pilots, FILL_TIMEOUT_S)
        fill_s = time.monotonic() - started_at_s
        results = []
        for _ in range(options.count):
            time.sleep(options.pause)
            results.append(measure_request(site, options.request_nodes))
        verdict = site.workload.finish()
    print(f"gate: {verdict.format_summary()}")
    if verdict.is_passed:
        print(
            f"the pool grew to {options.nodes} busy nodes in {fill_s:.0f} s",
            *map(json.dumps, results),
            sep="\n",
        )
        publish_samples({"through the bridge": [result["latency_s"] for result in results]}, options.samples)
    return verdict.is_passed and all(result["status"] == "granted" for result in results)


def main() -> bool:
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=parse_count, default=1000, help="slurmd processes")
    parser.add_argument("--slots", type=parse_count, default=SLOTS, help="tasks on each node")
    parser.add_argument("--request-nodes", type=parse_count, default=300, help="nodes of each request")
    parser.add_argument("--pilots", type=parse_count, default=25, help="pilots, of uneven size")
    parser.add_argument("--count", type=parse_count, default=3, help="requests")
    parser.add_argument("--pause", type=float, default=3.0, help="seconds before each request")
    parser.add_argument("--partition", choices=("pool", "loan"), default="pool", help="`pool` is preemptible")
    parser.add_argument("--set", action="append", default=[], metavar="LINE", help="a line of slurm.conf")
    parser.add_argument("--samples", type=Path, help="a file to which the samples are appended for report.py")
    options = parser.parse_args()
    enter_namespaces()
    return measure_transfers(options)


if __name__ == "__main__":
    run_main(main)
