"""A shift: dozens of beamlines send urgent requests, while pilots, batch jobs and loans go on.

The busiest beamline asks every 72 s on average, and the Nth busiest 1/N as often. A request is for 4 to 56
nodes, or now and then for --request-nodes. --speedup compresses time, with the grace but not the
deadline. The workload sends only feasible requests: it skips one that would take the open requests above
half of the nodes. A latency includes the part of the grace for which the scheduler lets tasks finish.
"""

import argparse
import functools
import math
import random
import threading
import time

from busy_cluster import DEADLINE_S, create_cluster_parser, print_verdict, run_benchmark
from command_line import parse_count
from figures import publish_samples

from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.durations import parse_duration
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.identifiers import format_owner
from nodelease.verify.metrics import count_needless_reclaims, measure_start_latency
from nodelease.verify.temporary_cluster import start_temporary_cluster
from nodelease.verify.waiting import start_thread
from nodelease.verify.workload import Workload, compute_pilot_sizes

# Every duration is before the speedup.
BUSIEST_INTERVAL_S = 72.0
GRACE_S = DEADLINE_S / 4  # The default.
COMMAND_DURATION_S = 60.0
TASK_DURATION_S = 600.0
JOB_DURATION_S = 1200.0
MIN_REQUEST_NODES, MAX_REQUEST_NODES = 4, 56
LARGE_REQUEST_PROBABILITY = 0.01
URGENT_NODE_FRACTION = 0.5
PILOT_NODE_FRACTION = 0.7  # The other nodes run jobs, or wait for one and are lent.
OPEN_JOB_COUNT = 3


def run_jobs(workload: Workload, options: argparse.Namespace, is_over: threading.Event) -> int:
    """Keep jobs queued that do not fit together, so that nodes wait for them. Return how many succeeded."""
    client, generator = workload.client, random.Random()
    batch_node_count = options.nodes - int(PILOT_NODE_FRACTION * options.nodes)
    job_ids: list[str] = []
    open_ids: list[str] = []
    while not is_over.wait(0.2):
        open_ids = [id for id in open_ids if client.get_job(id).state in ("queued", "starting", "running")]
        if len(open_ids) < OPEN_JOB_COUNT:
            job_id = f"job{len(job_ids) + 1}"
            duration_s = JOB_DURATION_S * generator.uniform(0.2, 1.0) / options.speedup
            command = workload.evidence.create_command(format_owner("job", job_id), duration_s)
            node_count = math.ceil(batch_node_count * generator.uniform(0.3, 0.9))
            client.submit_job(command, id=job_id, nodes=node_count, walltime_s=duration_s + 5)
            job_ids.append(job_id)
            open_ids.append(job_id)
    for job_id in open_ids:
        client.cancel_job(job_id)
    return sum(client.get_job(id).state == "succeeded" for id in job_ids)


def send_requests(workload: Workload, options: argparse.Namespace) -> int:
    """Return the number of skipped requests, once all others have ended."""

    def run_request(node_count: int, duration_s: float) -> None:
        call = workload.request_urgent(
            node_count, deadline_s=DEADLINE_S, grace_s=GRACE_S / options.speedup, duration_s=duration_s
        )
        if call.status == "granted":
            workload.client.wait_for_urgent(call.id, timeout_s=DEADLINE_S + duration_s)

    generator = random.Random()
    rates = [options.speedup / BUSIEST_INTERVAL_S / rank for rank in range(1, options.beamlines + 1)]
    max_node_count = int(URGENT_NODE_FRACTION * options.nodes)
    log_limits = (math.log(MIN_REQUEST_NODES), math.log(min(MAX_REQUEST_NODES, options.request_nodes)))
    usual_counts = [round(math.exp(generator.uniform(*log_limits))) for _ in rates]
    requests, skipped_count = {}, 0  # The node count of each open request, by its future.
    end_s = read_clock_s() + parse_duration("--duration", options.duration) / options.speedup
    send_at_s = read_clock_s()
    while (send_at_s := send_at_s + generator.expovariate(sum(rates))) < end_s:
        time.sleep(max(send_at_s - read_clock_s(), 0.0))
        for future in [future for future in requests if future.done()]:
            future.result()
            del requests[future]
        is_large = generator.random() < LARGE_REQUEST_PROBABILITY
        node_count = options.request_nodes if is_large else generator.choices(usual_counts, rates)[0]
        if sum(requests.values()) + node_count > max_node_count:
            skipped_count += 1
            continue
        duration_s = COMMAND_DURATION_S * generator.uniform(0.5, 1.5) / options.speedup
        requests[start_thread(functools.partial(run_request, node_count, duration_s))] = node_count
    for future in requests:
        future.result()
    return skipped_count


def measure_shift(options: argparse.Namespace) -> bool:
    """Print the figures, and return whether every request was granted."""
    if not MIN_REQUEST_NODES <= options.request_nodes <= URGENT_NODE_FRACTION * options.nodes:
        raise InvalidInputError(
            f"--request-nodes={options.request_nodes} is not between {MIN_REQUEST_NODES} and half of --nodes"
        )
    pilot_node_count = int(PILOT_NODE_FRACTION * options.nodes)
    with (
        start_temporary_cluster(options.nodes, options.slots) as (cluster, evidence_directory),
        Workload(
            cluster.client_config_path,
            evidence_directory,
            task_duration_s=TASK_DURATION_S / options.speedup,
            duration_sigma=0.5,
        ) as workload,
    ):
        workload.start_loan_observer()
        for index, size in enumerate(compute_pilot_sizes(pilot_node_count, options.pilots)):
            workload.start_pilot(f"pilot{index + 1:02d}", size, max_nodes=2 * size)
        workload.wait_until_busy(180, node_count=pilot_node_count)
        is_over = threading.Event()
        jobs = start_thread(lambda: run_jobs(workload, options, is_over))
        started_at_s = read_clock_s()
        try:
            skipped_count = send_requests(workload, options)
        finally:
            is_over.set()
        elapsed_s, job_count = read_clock_s() - started_at_s, jobs.result()
        verdict = workload.finish()

    print_verdict(options, verdict)
    evidence, calls = workload.evidence, workload.history.urgent_calls
    granted_count = sum(call.status == "granted" for call in calls)
    print(f"granted: {granted_count} of {len(calls)} requests, {len(calls) / elapsed_s:.2f} a second")
    print(f"skipped as infeasible: {skipped_count}; batch jobs succeeded: {job_count}")
    print(f"nodes emptied for nobody: {count_needless_reclaims(evidence, workload.history)}")
    if calls:
        publish_samples({"shift": [measure_start_latency(evidence, call) for call in calls]}, options.samples)
    return granted_count == len(calls)


if __name__ == "__main__":
    parser = create_cluster_parser(__doc__)
    parser.add_argument("--beamlines", type=parse_count, default=36, help="senders of urgent requests")
    parser.add_argument("--duration", default="2h", help="of the shift, before the speedup")
    parser.add_argument("--speedup", type=parse_count, default=20, help="divides intervals and durations")
    run_benchmark(measure_shift, parser)
