"""Times reservations, priorities, constraints, steps, checkpoints and history through each interface.

The SDK and the HTTP client are connected already. The CLI is timed from the start of its process, with its
default text output. Pilots' tasks fill every node, and a quarter of the nodes have GPUs and a rack label.
Every answer is checked, and a wrong one ends the benchmark.
"""

import argparse
import contextlib
import getpass
import itertools
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from typing import Any

from command_line import create_parser, parse_count, run_main
from figures import format_distribution
from interface_clients import HttpClient

from nodelease import Client
from nodelease.client.config import CONFIG_VARIABLE
from nodelease.protocol.errors import NodeleaseError
from nodelease.verify.temporary_cluster import start_temporary_cluster
from nodelease.verify.waiting import wait_until

TIMEOUT_S = 120
SLOTS = 2
MAX_EVENT_COUNT = 20_000  # Of one page.
CHECKPOINT_COMMANDS = {
    "shell": [
        "sh",
        "-c",
        "for _ in $(seq $0); do echo $NODELEASE_TASK_ID > $NODELEASE_CHECKPOINT_PIPE; done",
    ],
    "SDK": [
        sys.executable,
        "-c",
        "import nodelease, sys\nfor _ in range(int(sys.argv[1])): nodelease.report_checkpoint()",
    ],
}


def run_cli(arguments: str) -> str:
    return subprocess.check_output([sys.executable, "-m", "nodelease", *arguments.split()], text=True)


class FeatureTimer:
    def __init__(self, client: Client, options: argparse.Namespace) -> None:
        self._client, self._options = client, options
        self._send_request = HttpClient().send_request
        self._send_request("GET", "/v1/status")
        self._numbers = itertools.count()

    def _time_calls(self, feature: str, prepare: Callable[[], object] = lambda: None, **calls: Any) -> None:
        """Each of `calls` gets an unused number, and returns whether its answer is right."""
        samples: dict[str, list[float]] = {interface: [] for interface in calls}
        for interface, call in [*calls.items()] * self._options.count:
            prepare()
            started_at_s = time.monotonic()
            if not call(next(self._numbers)):
                raise NodeleaseError(f"{feature=} has a wrong answer through {interface=}")
            samples[interface].append(time.monotonic() - started_at_s)
        for interface, values_s in samples.items():
            print(f"{feature}, {interface}: {format_distribution(values_s)}", flush=True)

    def wait_until_busy(self) -> None:
        def is_busy() -> bool:
            return self._client.get_task_summary("work").counts["running"] == SLOTS * self._options.nodes

        wait_until(is_busy, TIMEOUT_S, "running tasks in every slot")

    def time_request(self, feature: str, node_count: int, **fields: Any) -> None:
        flags = " ".join(f"--{name.replace('_', '-')}={value}" for name, value in fields.items())
        flags += f" --nodes={node_count} --deadline=60 --walltime=60 --grace=0"
        fields |= {"nodes": node_count, "deadline_s": 60, "walltime_s": 60, "grace_s": 0}
        body = fields | {"command": {"argv": ["true"]}}
        self._time_calls(
            f"{feature}, {node_count} nodes",
            self.wait_until_busy,
            SDK=lambda _: len(self._client.request_urgent(["true"], **fields).nodes) == node_count,
            HTTP=lambda number: (
                len(self._send_request("POST", "/v1/urgent", body | {"id": f"r{number}"})["nodes"])
                == node_count
            ),
            CLI=lambda _: f"granted {node_count} nodes" in run_cli(f"urgent request {flags} -- true"),
        )

    def time_reservations(self, node_count: int) -> None:
        client, user = self._client, getpass.getuser()
        fields = {"user": user, "nodes": node_count, "duration_s": 3600}

        def get_start_time(number: int) -> int:
            return int(time.time()) + 7200 * (number + 1)

        for number in itertools.islice(self._numbers, self._options.reservations):
            client.create_reservation(f"s{number}", start_time=get_start_time(number), **fields)
        self._time_calls(
            f"reservation create, beside {self._options.reservations}",
            SDK=lambda number: client.create_reservation(
                f"s{number}", start_time=get_start_time(number), **fields
            ),
            HTTP=lambda number: self._send_request(
                "POST",
                "/v1/reservations",
                fields | {"name": f"s{number}", "start_time": get_start_time(number)},
            ),
            CLI=lambda number: run_cli(
                f"reservation create s{number} --user={user} --nodes={node_count} --duration=1h "
                f"--start={get_start_time(number)}"
            ),
        )
        count = self._options.reservations + 3 * self._options.count
        self._time_list(
            "reservation list", count, client.list_reservations, "/v1/reservations", "reservation list"
        )
        client.create_reservation("active", start_time="now", **fields)
        self.time_request("request inside a reservation", node_count)
        for reservation in client.list_reservations():
            client.delete_reservation(reservation.name)

    def _time_list(
        self, feature: str, count: int, list_items: Callable[[], list], path: str, line: str
    ) -> None:
        self._time_calls(
            f"{feature}, {count} rows",
            SDK=lambda _: len(list_items()) == count,
            HTTP=lambda _: len(self._send_request("GET", path)) == count,
            CLI=lambda _: run_cli(line).count("\n") == count + 1,
        )

    def time_steps(self, node_count: int) -> None:
        """A step has no HTTP interface."""
        client = self._client
        run_id = client.request_urgent(["sleep", "600"], nodes=node_count, deadline_s=60, walltime_s=600).id

        def time_step(feature: str, command: str, line_count: int) -> None:
            def run_step(_: int) -> bool:
                result = client.run_step(client.get_urgent_access(run_id), command.split(), all_nodes=True)
                return result.stdout.count(b"\n") == line_count

            self._time_calls(
                f"{feature}, {node_count} nodes",
                SDK=run_step,
                CLI=lambda _: run_cli(f"urgent exec {run_id} --all -- {command}").count("\n") == line_count,
            )

        time_step("step", "hostname", node_count)
        time_step("step with 20,000 lines a node", "seq 20000", 20_000 * node_count)
        client.release_urgent(run_id)

    def time_history(self) -> None:
        client = self._client
        for _ in range(self._options.history_requests):
            client.request_urgent(["true"], nodes=1, deadline_s=60, walltime_s=60, grace_s=0)
        self.wait_until_busy()
        count = after = 0
        while events := client.list_events(after=after, limit=MAX_EVENT_COUNT):
            count, after = count + len(events), events[-1].sequence
        node = client.list_urgent()[0].nodes[0]
        limit = min(count, MAX_EVENT_COUNT)
        self._time_list(
            "events",
            limit,
            lambda: client.list_events(after=0, limit=limit),
            f"/v1/events?after=0&limit={limit}",
            f"events --after=0 --limit={limit}",
        )
        self._time_calls(
            f"node show, {count} events",
            SDK=lambda _: client.get_node(node).name == node,
            HTTP=lambda _: self._send_request("GET", f"/v1/nodes/{node}")["name"] == node,
            CLI=lambda _: node in run_cli(f"node show {node}"),
        )
        self._time_calls(
            f"node history, {count} events",
            SDK=lambda _: client.get_node_history(node).owner == "pilot:work",
            HTTP=lambda _: self._send_request("GET", f"/v1/nodes/{node}/history")["owner"] == "pilot:work",
            CLI=lambda _: "pilot:work" in run_cli(f"node history {node}"),
        )
        self._time_calls(
            f"usage, {count} events",
            SDK=lambda _: len(client.get_usage().allocations) == 2,
            HTTP=lambda _: len(self._send_request("GET", "/v1/usage")["allocations"]) == 2,
            CLI=lambda _: "pilot work" in run_cli("usage"),
        )

    def time_checkpoints(self, report_count: int) -> None:
        """The figure is the duration of a task that only reports checkpoints. There is no HTTP interface."""
        for interface, command in CHECKPOINT_COMMANDS.items():
            durations_s = []
            for _ in range(self._options.count):
                task_id = self._client.submit_tasks("work", [[*command, str(report_count)]]).id_ranges[0][0]
                self._client.wait_for_tasks("work")
                (attempt,) = self._client.get_task("work", task_id).attempts
                if attempt.exit_code != 0:
                    raise NodeleaseError(f"{interface=} has failed to report checkpoints: {attempt}")
                durations_s.append(attempt.duration_s)
            print(f"{report_count} checkpoints, {interface}: {format_distribution(durations_s)}", flush=True)


@contextlib.contextmanager
def start_mixed_cluster(node_count: int) -> Iterator[Client]:
    names = [f"gpu{index}" for index in range(node_count // 4)]
    with (
        start_temporary_cluster(node_count - len(names), SLOTS, external_agent_names=names) as (cluster, _),
        contextlib.ExitStack() as stack,
    ):
        os.environ[CONFIG_VARIABLE] = str(cluster.client_config_path)
        for index, name in enumerate(names):
            argv = [sys.executable, "-m", "nodelease", "agent", "run", f"--config={cluster.site_config_path}"]
            argv += [
                f"--name={name}",
                f"--run-directory={cluster.state_directory / name}",
                f"--slots={SLOTS}",
            ]
            argv += ["--address=127.0.0.1:0", "--gpus=4", f"--label=rack=r{index % 2}"]
            stack.callback(stack.enter_context(subprocess.Popen(argv, stderr=subprocess.DEVNULL)).terminate)
        client = stack.enter_context(Client())
        wait_until(lambda: len(client.list_nodes()) == node_count, TIMEOUT_S, "the nodes with GPUs")
        yield client


def main() -> bool:
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=parse_count, default=8, help="agent processes, at least 8")
    parser.add_argument("--reservations", type=parse_count, default=3, help="that exist beside a timed call")
    parser.add_argument("--history-requests", type=parse_count, default=10, help="that fill the event log")
    parser.add_argument("--checkpoints", type=parse_count, default=1, help="reports of one task")
    parser.add_argument("--count", type=parse_count, default=5, help="calls of each feature and interface")
    options = parser.parse_args()
    if options.nodes < 8:
        parser.error(f"--nodes={options.nodes} is less than 8")
    request_node_count = 3 * options.nodes // 10
    with start_mixed_cluster(options.nodes) as client:
        client.start_pilot("work", options.nodes, notice_s=0)
        timer = FeatureTimer(client, options)
        timer.time_checkpoints(options.checkpoints)
        client.submit_tasks("work", [["sleep", "3600"]] * (SLOTS * options.nodes))
        timer.time_request("plain request", request_node_count)
        timer.time_request("request with a priority", request_node_count, priority=10)
        timer.time_request("request for GPUs in one rack", options.nodes // 8, gpus=4, same_label="rack")
        timer.time_reservations(request_node_count)
        timer.time_steps(request_node_count)
        timer.time_history()
    return True


if __name__ == "__main__":
    run_main(main)
