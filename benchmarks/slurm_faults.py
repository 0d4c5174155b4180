"""Runs the bridge with Slurm on separate machines while slurmctld, the bridge and nodes fail.

Start one copy as root on each machine. `users` creates the site, and runs the store, a scheduler and the
workload: pilots' tasks, Slurm's own jobs, urgent scripts, and urgent commands inside a reservation. Each
`machine` runs slurmctld, the bridge or one slurmd, and kills or pauses it by a timetable. `local` runs all
of them on this machine, in namespaces. Every machine needs Slurm, MUNGE and this checkout.
"""

import argparse
import contextlib
import functools
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from statistics import median

import msgspec
from command_line import create_parser, parse_count, run_main
from evidence_stream import Forwarder, check_remote_attempts, run_collector, wait_for_last_records
from node_host import ProcessGroup

from nodelease import Client
from nodelease.daemon import run_daemon
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import NodeleaseError
from nodelease.verify.checker import check_gate
from nodelease.verify.evidence import Evidence
from nodelease.verify.history import Interruption
from nodelease.verify.waiting import start_thread, wait_until

sys.path.append(str(Path(__file__).parent.parent))

from tests.slurm.private_slurm import (
    HEAD_HOST,
    enter_namespaces,
    format_config,
    list_default_files,
    replace_config_lines,
)
from tests.slurm.slurm_site import CONFIG_LINES, PROBE_SCRIPT, SlurmWorkload

CLI = (sys.executable, "-m", "nodelease")
SLURM_PORT, COLLECTOR_PORT = 7000, 7500
SLOT_COUNT = 2
RESERVED_NODE_COUNT = 2
DEADLINE_S = 60.0
FAULT_S, FAULT_INTERVAL_S = 8.0, 20.0
FAULTS = (
    ("bridge", "kill"),
    ("controller", "kill"),
    ("node", "kill"),
    ("bridge", "pause"),
    ("controller", "pause"),
)
TIMEOUT_S = 300.0


class Site(msgspec.Struct):
    users: str  # Each is a host name that all machines resolve.
    controller: str
    bridge: str
    nodes: list[str]
    fault_count: int

    def list_faults(self) -> Iterator[tuple[float, str, str]]:
        """Yield the delay after the start, the host and the kind of each."""
        hosts = {"bridge": [self.bridge], "controller": [self.controller], "node": self.nodes}
        generator = random.Random(0)
        for index, (role, kind) in enumerate(itertools.islice(itertools.cycle(FAULTS), self.fault_count)):
            yield (
                (index + generator.uniform(0.2, 0.5)) * FAULT_INTERVAL_S,
                generator.choice(hosts[role]),
                kind,
            )


class SiteWorkload(SlurmWorkload):
    script_path: Path  # The bridge must be able to read it.

    def create_script_command(self, owner: str, duration_s: float) -> list[str]:
        return [str(self.script_path), *super().create_script_command(owner, duration_s)[1:]]

    def _create_urgent_command(self, owner: str, duration_s: float) -> list[str]:
        if self._uses_batch_scripts:
            return self.create_script_command(owner, duration_s)
        return list(self.evidence.create_command(owner, duration_s))

    def send_requests(self, end_time_s: float) -> dict[str, list[str]]:
        """Alternate between both kinds, and return the requests' ids by kind."""
        ids: dict[str, list[str]] = {"reserved command": [], "script": []}
        for kind in itertools.cycle(ids):
            if read_clock_s() >= end_time_s:
                break
            self._uses_batch_scripts = kind == "script"
            node_count = random.randint(1, RESERVED_NODE_COUNT + self._uses_batch_scripts)
            call = self.request_urgent(node_count, deadline_s=DEADLINE_S)
            ids[kind].append(call.id)
            duration_s = call.answered_at_s - call.sent_at_s
            print(f"{kind} {call.id}: {call.status} after {duration_s:.2f} s {call.reason or ''}", flush=True)
            self.client.wait_for_urgent(call.id, timeout_s=TIMEOUT_S)
            time.sleep(random.uniform(0.5, 2.0))
        return ids

    def submit_slurm_jobs(self, end_time_s: float) -> None:
        for number in itertools.takewhile(lambda _: read_clock_s() < end_time_s, itertools.count()):
            with contextlib.suppress(NodeleaseError):  # slurmctld may be down.
                self.submit_slurm_job(f"slurm:job{number}", 2.0, "--no-requeue", "--time=1", "--chdir=/")
            time.sleep(FAULT_INTERVAL_S)


def start_process(
    stack: contextlib.ExitStack, directory: Path, name: str, *argv: object
) -> subprocess.Popen[bytes]:
    with (directory / f"{name}.out").open("ab") as log_file:
        options = {"stdin": subprocess.DEVNULL, "stdout": log_file, "stderr": log_file, "cwd": directory}
        process = subprocess.Popen(list(map(str, argv)), process_group=0, **options)  # type: ignore[call-overload]
    stack.callback(process.wait)
    stack.callback(process.kill)
    return process  # type: ignore[no-any-return]


def join_slurm(stack: contextlib.ExitStack, shared_directory: Path, directory: Path) -> None:
    for name in ("state", "spool"):
        (directory / name).mkdir()
    (directory / "munge.key").touch(0o600)
    (directory / "munge.key").write_bytes((shared_directory / "munge.key").read_bytes())
    options = [f"--{name}-file={directory}/munge.{name}" for name in ("key", "pid", "log", "seed")]
    socket_path = directory / "munge.sock"
    munged = start_process(stack, directory, "munged", "munged", "-F", f"--socket={socket_path}", *options)
    wait_until(lambda: socket_path.exists() or munged.poll() is not None, TIMEOUT_S, "munged")
    if munged.returncode is not None:
        raise NodeleaseError(f"munged has exited:\n{(directory / 'munged.out').read_text()}")
    os.environ["SLURM_CONF"] = str(shared_directory / "slurm.conf")


def create_site(site: Site, shared_directory: Path, directory: Path) -> None:
    lines = [
        f"SlurmctldHost={site.controller}",
        "SchedulerParameters=sched_min_interval=200000",
        *CONFIG_LINES,
    ]
    node_lines = [
        f"NodeName={name} Port={SLURM_PORT + 1 + index} CPUs={SLOT_COUNT}"
        for index, name in enumerate(site.nodes)
    ]
    lines = replace_config_lines(
        format_config(directory, 1, SLOT_COUNT, SLURM_PORT, []).splitlines(), [*node_lines, *lines]
    )
    files = list_default_files() | {"slurm.conf": "\n".join([*lines, ""]), "probe.sbatch": PROBE_SCRIPT}
    files["munge.key"] = os.urandom(64).hex()
    files["site.toml"] = f"""\
tls_directory = "tls"
output_directory = "output"
archive_directory = "archive"
admin_user = "root"
store = [{{name = "store1", address = "{site.users}:2379", peer_address = "{site.users}:2380"}}]
scheduler = [{{name = "scheduler1", address = "{site.users}:7420", http_address = "{site.users}:7421"}}]
policy = {{reclaim_grace_s = 5, urgent_headroom_nodes = 0}}
pool = {{partition = "pool", urgent_partition = "urgent", max_nodes = {len(site.nodes)}, poll_interval_s = 2}}
"""
    for name, text in files.items():
        (shared_directory / name).touch(0o600)
        (shared_directory / name).write_text(text)
    (shared_directory / "output").mkdir(0o755)
    (shared_directory / "archive").mkdir(0o700)
    for arguments in (
        "init --config site.toml --site-dir site",
        "mark-directories --config site.toml",
        f"enrol service1 --role service --host {site.users} --site-dir site",
        f"enrol {','.join(site.nodes)} --site-dir site",
    ):
        subprocess.run(
            [*CLI, "site", *arguments.split()], cwd=shared_directory, stdout=subprocess.DEVNULL, check=True
        )
    for bundle in (shared_directory / "site" / "bundles").iterdir():
        shutil.copytree(bundle, shared_directory / "tls", dirs_exist_ok=True)


def run_users(options: argparse.Namespace) -> bool:
    shared_directory, directory = options.shared_directory, options.local_directory
    site = Site(options.host, options.controller, options.bridge, options.nodes, options.fault_count)
    create_site(site, shared_directory, directory)
    with contextlib.ExitStack() as stack:
        stack.callback((shared_directory / "finished").touch)
        join_slurm(stack, shared_directory, directory)
        for name, arguments in {
            "store": "store run --name store1 --data-dir store --new-cluster",
            "scheduler": "scheduler run --name scheduler1",
            "service": f"agent run --service --name service1 --host {site.users} --run-directory run",
        }.items():
            start_process(
                stack, directory, name, *CLI, *arguments.split(), f"--config={shared_directory}/site.toml"
            )
        (shared_directory / "site.partial").write_bytes(msgspec.json.encode(site))
        (shared_directory / "site.partial").rename(shared_directory / "site.json")
        config_path = shared_directory / "site" / "client.toml"
        status_command = [*CLI, "status", f"--config={config_path}"]
        with Client(config_path, timeout_s=TIMEOUT_S) as client:
            wait_until(
                lambda: subprocess.run(status_command, capture_output=True).returncode == 0,
                TIMEOUT_S,
                "a leader",
            )
            client.start_pilot("first", 1)
            wait_until(client.list_nodes, TIMEOUT_S, "the first holder")
            client.stop_pilot("first")
        workload = SiteWorkload(
            config_path,
            directory / "evidence",
            task_duration_s=4.0,
            duration_sigma=0.7,
            node_names=site.nodes,
        )
        stack.enter_context(workload).script_path = shared_directory / "probe.sbatch"
        collector = functools.partial(
            run_collector, f"{site.users}:{COLLECTOR_PORT}", workload.evidence.directory
        )
        stack.callback(ProcessGroup({"collector": collector}, "spawn").close)
        return run_workload(workload, site, shared_directory)


def run_workload(workload: SiteWorkload, site: Site, shared_directory: Path) -> bool:
    workload.start_pilot("work", 1, max_nodes=len(site.nodes))
    workload.wait_until_busy(TIMEOUT_S, slot_fraction=0.8)
    terms = {"nodes": RESERVED_NODE_COUNT, "start_time": time.time(), "duration_s": 8 * 3600}
    workload.client.create_reservation("shift", user="root", **terms)
    (shared_directory / "started").touch()
    start_time_s = read_clock_s()
    for delay_s, host, _ in site.list_faults():
        time_s = start_time_s + delay_s
        workload.history.interruptions.append(Interruption(frozenset([host]), time_s, time_s + FAULT_S))
    end_time_s = start_time_s + (site.fault_count + 0.5) * FAULT_INTERVAL_S
    jobs = start_thread(lambda: workload.submit_slurm_jobs(end_time_s))
    ids_by_kind = workload.send_requests(end_time_s)
    jobs.result()
    workload.finish(TIMEOUT_S)
    # A granted script has started, but its probes need srun. The request must then report the failure.
    for fault in [each for each in workload.history.interruptions if site.controller in each.nodes]:
        for call in workload.history.urgent_calls:
            is_failed = call.id in ids_by_kind["script"] and call.final_state == "failed"
            if is_failed and call.sent_at_s < fault.end_at_s and fault.start_at_s < call.answered_at_s + 2:
                print(f"script {call.id} failed while slurmctld was down")
                interruption = Interruption(frozenset(call.nodes), call.sent_at_s, call.answered_at_s)
                workload.history.interruptions.append(interruption)
    wait_for_last_records(workload.evidence.directory)
    verdict = check_gate(workload.evidence, workload.history)
    verdict.violations.extend(check_remote_attempts(workload.evidence))
    for kind, ids in ids_by_kind.items():
        calls = [call for call in workload.history.urgent_calls if call.id in ids]
        times_s = sorted(call.answered_at_s - call.sent_at_s for call in calls)
        counts = Counter(f"{call.status}, {call.final_state}" for call in calls)
        print(f"{kind}: {json.dumps(counts)}, median {median(times_s):.2f} s, max {times_s[-1]:.2f} s")
    print(*verdict.violations[:50], f"gate: {verdict.format_summary()}", sep="\n")
    return verdict.is_passed


def run_machine(options: argparse.Namespace) -> bool:
    shared_directory, directory, host = options.shared_directory, options.local_directory, options.host
    wait_until((shared_directory / "site.json").exists, TIMEOUT_S, "the site")
    site = msgspec.json.decode((shared_directory / "site.json").read_bytes(), type=Site)
    client_option = f"--client-config={shared_directory}/site/client.toml"
    argv = {
        site.controller: ["slurmctld", "-D"],
        site.bridge: [*CLI, "slurm", "run", f"--config={shared_directory}/site.toml", client_option],
    }.get(host, ["slurmd", "-D", "-N", host])
    # A kill ends the PID namespace, and so every job of a node. The loop is the service's restart.
    script = f'hostname {host}; while :; do "$@"; sleep 1; done'
    argv = [
        "unshare",
        "--uts",
        "--pid",
        "--fork",
        "--kill-child",
        "--mount-proc",
        "sh",
        "-c",
        script,
        "sh",
        *argv,
    ]
    with contextlib.ExitStack() as stack:
        join_slurm(stack, shared_directory, directory)
        if host in site.nodes:
            forwarder = Forwarder(
                Evidence(directory / "evidence", [host]), [host], f"{site.users}:{COLLECTOR_PORT}"
            )
            stack.callback(ProcessGroup({"forwarder": lambda: run_daemon(forwarder.run)}, "fork").close)
        process = start_process(stack, directory, "daemon", *argv)
        is_finished = (shared_directory / "finished").exists
        wait_until(
            lambda: (shared_directory / "started").exists() or is_finished(), 3 * TIMEOUT_S, "the workload"
        )
        start_time_s = read_clock_s()
        for delay_s, _, kind in (
            fault for fault in site.list_faults() if fault[1] == host and not is_finished()
        ):
            time.sleep(max(0.0, start_time_s + delay_s - read_clock_s()))
            print(f"{kind} {host} at {delay_s:.0f} s", flush=True)
            os.killpg(process.pid, signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
            time.sleep(FAULT_S)
            if kind == "kill":
                process = start_process(stack, directory, "daemon", *argv)
            else:
                os.killpg(process.pid, signal.SIGCONT)
        while not is_finished():
            time.sleep(1.0)
    return True


def run_local(options: argparse.Namespace) -> bool:
    enter_namespaces()
    shared_directory, directory = options.shared_directory, options.local_directory
    controller, bridge, *nodes = (f"n{number}" for number in range(3, options.node_count + 5))
    roles = {host: ["machine"] for host in (controller, bridge, *nodes)}
    roles[HEAD_HOST] = ["users", f"--controller={controller}", f"--bridge={bridge}", "--nodes", *nodes]
    processes = []
    for host, arguments in roles.items():
        (private_directory := shared_directory / "machines" / host).mkdir(parents=True)
        prefix = [
            "unshare",
            "--mount",
            "sh",
            "-ec",
            'mount --bind "$0" "$1"; shift; exec "$@"',
            private_directory,
            directory,
        ]
        common = [
            f"--shared-directory={shared_directory}",
            f"--local-directory={directory}",
            f"--fault-count={options.fault_count}",
        ]
        processes.append(
            subprocess.Popen([*prefix, sys.executable, __file__, *common, *arguments, f"--host={host}"])
        )
    return all(process.wait() == 0 for process in reversed(processes))


def main() -> bool:
    parser = create_parser(__doc__)
    parser.add_argument("--shared-directory", type=Path, required=True, help="new, on a shared file system")
    parser.add_argument(
        "--local-directory", type=Path, required=True, help="new; the same everywhere; world-searchable"
    )
    parser.add_argument(
        "--fault-count", type=parse_count, default=10, help=f"one every {FAULT_INTERVAL_S:g} s"
    )
    commands = parser.add_subparsers(required=True)
    users = commands.add_parser("users", help="create the site, send the requests and check the gate")
    users.add_argument("--controller", required=True, help="a host name")
    users.add_argument("--bridge", required=True, help="a host name")
    users.add_argument("--nodes", nargs="+", required=True, help="at least four host names")
    machine = commands.add_parser("machine", help="run what `users` has assigned to this host")
    for command, function in ((users, run_users), (machine, run_machine)):
        command.add_argument("--host", required=True, help="this machine's name")
        command.set_defaults(run=function)
    local = commands.add_parser("local", help="run every role on this machine")
    local.add_argument("--node-count", type=parse_count, default=5)
    local.set_defaults(run=run_local)
    options = parser.parse_args()
    for name in ("shared_directory", "local_directory"):
        setattr(options, name, path := getattr(options, name).absolute())
        path.mkdir(parents=True, exist_ok=True)
    return bool(options.run(options))


if __name__ == "__main__":
    run_main(main)
