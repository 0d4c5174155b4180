"""A series of scans on an urgent pilot, as the manual describes it, with one daemon failing in each scan.

The cluster is full with a pilot and a preemptible job. The checks use the clients' answers and the
processes' own records. $FAULT_SEED selects the order and the times of the faults.
"""

import itertools
import json
import math
import os
import random
import signal
import ssl
import subprocess
import sys
import time
import tomllib
import urllib.error
import urllib.request
from collections import defaultdict
from dataclasses import dataclass, field

import pytest

from nodelease import Client, Executor, TaskSpec
from nodelease.verify.waiting import start_thread, wait_until
from tests.cluster.support import inject_fault

NODE_COUNT, SLOTS, JOB_NODE_COUNT = 9, 2, 3
DEADLINE_S, FAULT_DURATION_S, TIMEOUT_S = 20.0, 5.0, 120.0
TIMEOUTS = {"heartbeat_interval_s": 1, "node_timeout_s": 4, "node_lease_s": 9}
INTERFACES = ("cli", "sdk", "http")
FAULTS = [
    *itertools.product(("leader", "pilot", "service", "agent"), (signal.SIGKILL, signal.SIGSTOP)),
    (None, None),
]
# It exits with 0 at the signal, which must not become a result. A file named by its third argument ends it.
PROGRAM = r"""
use Time::HiRes qw(time sleep);
my ($directory, $duration_s, $stop_path) = @ARGV;
my @fields = map { $ENV{"NODELEASE_$_"} // 0 } qw(OWNER NODE EPOCH TASK_ID ATTEMPT RESTART_COUNT);
open(my $file, ">>", "$directory/" . join(" ", @fields)) or die $!;
sub record { syswrite($file, "$_[0] " . time . "\n") }
$SIG{TERM} = sub { record("signal"); print "partial\n"; exit 0 };
record("start");
for (my $end_s = time + $duration_s; time < $end_s && !-e $stop_path; sleep 0.1) { record("alive") }
print "complete $fields[4]\n";
record("end");
"""


@dataclass
class Process:
    owner: str
    node: str
    epoch: int
    task_id: int
    attempt: int
    restart_count: int
    times: dict  # The latest time of each kind of record.
    start_count: int

    @property
    def last_time(self):
        return max(self.times.values())


@dataclass
class Scan:
    fault: tuple
    send_time: float
    nodes: list = field(default_factory=list)
    failed_node: str | None = None
    answer_time: float = math.inf
    release_time: float = math.inf


def read_processes(directory):
    processes = []
    for path in directory.iterdir():
        owner, node, *numbers = path.name.split()
        if records := [line.split() for line in path.read_text().split("\n")[:-1]]:
            times = {kind: float(text) for kind, text in records}
            start_count = sum(kind == "start" for kind, _ in records)
            processes.append(Process(owner, node, *map(int, numbers), times, start_count))
    return processes


def assert_disjoint(processes, get_resource, get_holder):
    groups = defaultdict(list)
    for process in processes:
        groups[get_resource(process)].append(process)
    for group in groups.values():
        for first, second in itertools.combinations(sorted(group, key=lambda each: each.times["start"]), 2):
            if get_holder(first) != get_holder(second):
                assert first.last_time <= second.times["start"], (first, second)


class Series:
    def __init__(self, cluster, client, directory, generator):
        self.cluster, self.client, self.generator = cluster, client, generator
        self.record_directory, self.stop_path = directory / "records", directory / "stop"
        self.record_directory.mkdir()
        self.scans = []

    def create_command(self, duration_s):
        return ("perl", "-e", PROGRAM, str(self.record_directory), str(duration_s), str(self.stop_path))

    def run_cli(self, *arguments):
        config = ["--json", "--config", str(self.cluster.client_config_path)]
        command = [sys.executable, "-m", "nodelease", *arguments[:2], *config, *map(str, arguments[2:])]
        return json.loads(subprocess.run(command, capture_output=True, text=True, check=False).stdout)

    def post_json(self, path, body):
        """Follow a 307, and repeat the call after a 503 or a failed connection."""
        config_path = self.cluster.client_config_path
        config = tomllib.loads(config_path.read_text())
        context = ssl.create_default_context(cafile=config_path.parent / config["ca_file"])
        headers, urls = {"Authorization": f"Bearer {config['token']}"}, itertools.cycle(config["endpoints"])
        url, end_time = next(urls) + path, time.time() + TIMEOUT_S
        while time.time() < end_time:
            request = urllib.request.Request(url, json.dumps(body).encode(), headers)
            try:
                with urllib.request.urlopen(request, timeout=3, context=context) as response:
                    return json.load(response)
            except urllib.error.HTTPError as error:
                assert error.code in (307, 503), error.read()
                url = error.headers["Location"] or next(urls) + path
            except OSError:
                url = next(urls) + path
            time.sleep(0.05)
        pytest.fail(f"POST {path} got no answer within {TIMEOUT_S=}")

    def request_nodes(self, interface, verb, node_count, request_id, deadline_s=DEADLINE_S):
        """Return the status and the nodes of `pilot start` or `pilot resize` with a deadline."""
        if interface == "sdk":
            call = getattr(self.client, f"{verb}_urgent_pilot")
            answer = call("scans", node_count, deadline_s=deadline_s, id=request_id)
            return answer.status, list(answer.nodes)
        if interface == "cli":
            options = ("--nodes", node_count, "--deadline", deadline_s, "--id", request_id)
            answer = self.run_cli("pilot", verb, "scans", *options)
        else:
            body = {"name": "scans", "nodes": node_count, "deadline_s": deadline_s, "id": request_id}
            answer = self.post_json(f"/v1/urgent/pilot-{verb}", body)
        return answer["status"], answer["nodes"]

    def submit_previews(self, interface, key, count):
        command = self.create_command(0.3)
        if interface == "cli":
            options = ("--key", key, "--array", f"1-{count}", "--priority", 10, "--preempt")
            return self.run_cli("task", "submit", "--pilot", "scans", *options, "--", *command)["id_ranges"]
        if interface == "sdk":
            spec = TaskSpec(command=command, array=((1, count, 1),), priority=10, preempt=True)
            return self.client.submit_tasks("scans", [spec], key=key).id_ranges
        task = {"command": command, "array": [[1, count, 1]], "priority": 10, "preempt": True}
        return self.post_json("/v1/pilots/scans/tasks", {"key": key, "tasks": [task]})["id_ranges"]

    def start_fault(self, scan):
        target, signal_number = scan.fault
        if target is None:
            return start_thread(lambda: None)
        processes, pilot = self.cluster.list_processes(), self.client.get_pilot("scans")
        if target == "agent":
            scan.failed_node = self.generator.choice(self.client.list_nodes()).name
        victims = {
            "leader": [each for each in processes if each.role == "scheduler" and each.is_leader],
            "pilot": [each for each in processes if each.role == "pilot" and each.name == "scans"],
            "service": [each for each in processes if each.name == pilot.service_host],
            "agent": [each for each in processes if each.name == scan.failed_node],
        }[target]
        delay_s = self.generator.uniform(0, self.generator.choice((0.05, 0.15, 0.4, 1.0)))

        def run_fault():
            time.sleep(delay_s)
            with inject_fault(self.cluster, victims, signal_number):
                time.sleep(FAULT_DURATION_S)

        return start_thread(run_fault)

    def list_running(self, owner):
        processes = read_processes(self.record_directory)
        return [each for each in processes if each.owner == owner and each.last_time > time.time() - 0.5]

    def wait_for_full_cluster(self):
        def is_full():
            owners = ("pilot:bulk", "pilot:scans", self.job_owner)
            nodes = [{each.node for each in self.list_running(owner)} for owner in owners]
            return len(set().union(*nodes)) == NODE_COUNT and len(nodes[2]) == JOB_NODE_COUNT

        wait_until(is_full, TIMEOUT_S, "processes on all nodes")

    def start_load(self):
        job = self.client.submit_job(
            self.create_command(1e6),
            nodes=JOB_NODE_COUNT,
            walltime_s="1h",
            id="train",
            is_preemptible=True,
            restarts=2,  # For the two faults of agents.
        )
        wait_until(lambda: self.client.get_job(job.id).state == "running", TIMEOUT_S, "the job")
        self.job_owner = wait_until(lambda: read_processes(self.record_directory), 30, "a rank")[0].owner
        self.client.start_pilot("bulk", NODE_COUNT - JOB_NODE_COUNT)
        self.client.submit_tasks("bulk", [self.create_command(1e6)] * NODE_COUNT * SLOTS)
        self.wait_for_full_cluster()
        assert self.request_nodes("cli", "start", 2, "first")[0] == "granted"
        self.client.resize_pilot("bulk", NODE_COUNT - JOB_NODE_COUNT - 2)  # So the job fits between scans.
        # The refinements keep every slot busy, so a preview starts only by preemption.
        self.client.submit_tasks("scans", [self.create_command(1e6)] * NODE_COUNT * SLOTS)

    def run_scan(self, index, fault, executor):
        interface, request_id = INTERFACES[index % 3], f"scan{index}"
        node_count = self.generator.choice((4, 7))  # Only the larger needs the job's nodes.
        self.wait_for_full_cluster()
        self.scans.append(scan := Scan(fault, time.time()))
        fault_end = self.start_fault(scan)
        scan.send_time = time.time()
        status, scan.nodes = self.request_nodes(interface, "resize", node_count, request_id)
        scan.answer_time = time.time()
        print(f"{request_id} {interface} {scan} {status} after {scan.answer_time - scan.send_time:.2f} s")
        assert (status, len(set(scan.nodes))) == ("granted", node_count), self.client.get_urgent(request_id)
        assert scan.answer_time < scan.send_time + DEADLINE_S

        id_ranges = self.submit_previews(interface, request_id, 5)
        assert executor.submit(scale_slice, index).result(TIMEOUT_S) == index * 7
        summary = self.client.wait_for_tasks("scans", map(tuple, id_ranges), timeout_s=TIMEOUT_S)
        assert summary.counts["succeeded"] == 5
        print(f"  previews after {time.time() - scan.answer_time:.2f} s")
        fault_end.result()
        retry = self.request_nodes(INTERFACES[(index + 1) % 3], "resize", node_count, request_id)
        assert retry == (status, scan.nodes)

        healthy_nodes = set(scan.nodes) - {scan.failed_node}
        wait_until(
            lambda: healthy_nodes <= {each.node for each in self.list_running("pilot:scans")},
            TIMEOUT_S,
            "tasks on all granted nodes",
        )
        rival_count = NODE_COUNT - len(healthy_nodes) + 1
        assert self.client.request_urgent(["true"], nodes=rival_count, deadline_s=1, walltime_s=5).status == (
            "refused"
        )
        before = self.client.get_pilot("scans")
        assert self.request_nodes(interface, "resize", NODE_COUNT + 1, f"{request_id}-x")[0] == "refused"
        after = self.client.get_pilot("scans")
        assert (after.spec, after.urgent_node_count) == (before.spec, before.urgent_node_count)

        scan.release_time = time.time()
        if index % 2:
            self.run_cli("pilot", "resize", "scans", "--nodes", 2)
        else:
            self.client.release_urgent(request_id, sorted(healthy_nodes)[: node_count - 2])
        wait_until(lambda: self.client.get_pilot("scans").node_count == 2, TIMEOUT_S, "the shrink")

    def check_records(self):
        self.wait_for_full_cluster()
        self.stop_path.touch()
        job = self.client.wait_for_job("train", timeout_s=TIMEOUT_S)
        for pilot in ("scans", "bulk"):
            self.client.wait_for_tasks(pilot, timeout_s=TIMEOUT_S)
        processes = read_processes(self.record_directory)
        assert {each.start_count for each in processes} == {1}
        assert_disjoint(processes, lambda each: each.node, lambda each: (each.owner, each.epoch))
        attempts = [each for each in processes if each.task_id]
        assert_disjoint(attempts, lambda each: (each.owner, each.task_id), lambda each: each.attempt)

        ranks = [each for each in processes if each.owner == self.job_owner]
        assert (job.state, job.restart_count) == ("succeeded", max(each.restart_count for each in ranks))
        assert sum("end" in each.times for each in ranks) == JOB_NODE_COUNT
        for rank in ranks:
            if "signal" in rank.times:
                scan = max((s for s in self.scans if s.send_time < rank.last_time), key=lambda s: s.send_time)
                assert len(scan.nodes) > NODE_COUNT - JOB_NODE_COUNT or scan.failed_node, (rank, scan)
        assert job.preemption_count > 0

        for pilot in ("scans", "bulk"):
            for task in self.client.list_tasks(pilot):
                assert task.state == "succeeded", task  # No task has a retry.
                own = [each for each in attempts if (each.owner, each.task_id) == (f"pilot:{pilot}", task.id)]
                if not own:  # A call of the executor.
                    assert self.client.get_task(pilot, task.id).spec.worker_request
                    continue
                last = max(own, key=lambda each: each.attempt)
                assert "end" in last.times and "signal" not in last.times, (task, last)
                assert self.client.read_task_logs(pilot, task.id) == f"complete {last.attempt}\n".encode()
                assert task.attempt_count >= len(own)
                repeated_nodes = {each.node for each in own if each is not last and "end" in each.times}
                signalled = {each.node for each in own if "signal" in each.times}
                assert repeated_nodes <= signalled | {scan.failed_node for scan in self.scans}, own

        for scan in self.scans:
            for node in set(scan.nodes) - {scan.failed_node}:
                held = [each for each in processes if each.node == node and each.last_time > scan.answer_time]
                held = [each for each in held if each.times["start"] < scan.release_time]
                assert {each.owner for each in held} == {"pilot:scans"}, (scan, held)
                assert min(each.times["start"] for each in held) < scan.send_time + DEADLINE_S, (scan, node)


def load_gain(value):
    os.environ["SERIES_GAIN"] = str(value)


def scale_slice(value):
    return value * int(os.environ["SERIES_GAIN"])


@pytest.mark.cores(4)
def test_series_of_scans_keeps_its_promises_under_faults(start_cluster, tmp_path, monkeypatch):
    seed = int(os.environ.get("FAULT_SEED") or random.randrange(2**32))
    print(f"FAULT_SEED={seed}")
    generator = random.Random(seed)
    cluster = start_cluster(NODE_COUNT, SLOTS, replicas=3, timeouts=TIMEOUTS, policy={"reclaim_grace_s": 3})
    monkeypatch.setenv("NODELEASE_CONFIG", str(cluster.client_config_path))
    with Client() as client:
        series = Series(cluster, client, tmp_path, generator)
        series.start_load()
        with Executor("scans", priority=10, preempt=True, initializer=load_gain, initargs=[7]) as executor:
            for index, fault in enumerate(generator.sample(FAULTS, len(FAULTS))):
                series.run_scan(index, fault, executor)
        series.check_records()
