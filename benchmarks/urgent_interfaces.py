"""The start latency of urgent requests of several sizes through the SDK, plain HTTP and the CLI.

The SDK's client is connected already. `curl` and the CLI are timed from the start of their process.
"""

import argparse
import json
import subprocess
import sys
import tomllib
from pathlib import Path

from busy_cluster import (
    COMMAND_DURATION_S,
    DEADLINE_S,
    create_cluster_parser,
    run_benchmark,
    start_busy_cluster,
    wait_for_regrowth,
)
from command_line import parse_count
from figures import publish_samples

from nodelease.protocol.clock import read_clock_s
from nodelease.verify.history import UrgentCall
from nodelease.verify.metrics import measure_start_latency
from nodelease.verify.workload import Workload

INTERFACES = ("SDK", "HTTP", "CLI")
WALLTIME_S = 60


def create_curl_command(config_path: Path, call: UrgentCall, argv: tuple[str, ...]) -> tuple[list[str], str]:
    """Return the command and its input. The token stays out of the process table."""
    settings = tomllib.loads(config_path.read_text())
    body = {"id": call.id, "nodes": call.node_count, "command": {"argv": argv}}
    body |= {"deadline_s": DEADLINE_S, "walltime_s": WALLTIME_S, "grace_s": 0}
    options = ["--silent", "--show-error", "--fail", "--noproxy", "*", "--location-trusted"]
    options += ["--cacert", settings["ca_file"], "--header", "@-", "--data", json.dumps(body)]
    return [
        "curl",
        *options,
        f"{settings['endpoints'][0]}/v1/urgent",
    ], f"Authorization: Bearer {settings['token']}"


def create_cli_command(config_path: Path, call: UrgentCall, argv: tuple[str, ...]) -> tuple[list[str], str]:
    options = f"--id={call.id} --nodes={call.node_count} --deadline={DEADLINE_S} --walltime={WALLTIME_S}"
    command = [sys.executable, "-m", "nodelease", "urgent", "request", f"--config={config_path}", "--json"]
    return [*command, "--grace=0", *options.split(), "--", *argv], ""


def send_request(workload: Workload, config_path: Path, interface: str, node_count: int) -> UrgentCall:
    if interface == "SDK":
        return workload.request_urgent(node_count, deadline_s=DEADLINE_S, duration_s=COMMAND_DURATION_S)
    calls = workload.history.urgent_calls
    call = UrgentCall(f"{interface}{len(calls)}", node_count, DEADLINE_S, read_clock_s())
    calls.append(call)
    create_command = create_cli_command if interface == "CLI" else create_curl_command
    argv = workload.evidence.create_command(call.owner, COMMAND_DURATION_S)
    command, input_text = create_command(config_path, call, argv)
    answer = json.loads(subprocess.check_output(command, input=input_text, text=True))
    call.answered_at_s, call.status, call.nodes = read_clock_s(), answer["status"], answer["nodes"]
    return call


def measure_interfaces(options: argparse.Namespace) -> bool:
    """Print the figures, and return whether every request was granted."""
    sizes = sorted({1, options.request_nodes // 10, options.request_nodes, 3 * options.request_nodes})
    calls_by_name: dict[str, list[UrgentCall]] = {}
    with start_busy_cluster(options) as (cluster, workload):
        for node_count in (size for size in sizes if 1 <= size <= options.nodes):
            for interface in INTERFACES * options.count:
                call = send_request(workload, cluster.client_config_path, interface, node_count)
                wait_for_regrowth(workload, [call])
                name = f"{interface}, {node_count} nodes, {options.slots} slots"
                calls_by_name.setdefault(name, []).append(call)
    samples = {
        name: [measure_start_latency(workload.evidence, call) for call in calls]
        for name, calls in calls_by_name.items()
    }
    publish_samples(samples, options.samples)
    return all(call.status == "granted" for call in workload.history.urgent_calls)


if __name__ == "__main__":
    parser = create_cluster_parser(f"{__doc__} The sizes are 1 node, and 0.1, 1 and 3 times --request-nodes.")
    parser.add_argument("--count", type=parse_count, default=5, help="requests of each size and interface")
    run_benchmark(measure_interfaces, parser)
