"""The benchmarks for separate machines, on loopback or in network namespaces."""

import contextlib
import json
import os
import signal
import socket
import sys
import time

import pytest

from nodelease import Client
from nodelease.config import load_site_config
from nodelease.protocol.errors import ConflictError
from nodelease.verify.waiting import wait_until
from tests.benchmarks.support import GATE, assert_figures, read_output, run_benchmark, start_benchmark
from tests.fault_harness.network import CLIENT_HOST, create_machine, create_router, enter_namespace

# All machines share one wall clock here. The capability's removal makes any other attempt to set it fail.
FIXED_CLOCK_LAUNCHER = (
    *("setpriv", "--bounding-set=-sys_time", "--inh-caps=-sys_time", sys.executable, "-c"),
    "import os, runpy, sys, time; time.clock_settime = lambda *_: None; del sys.argv[0]; "
    "sys.path.insert(0, os.path.dirname(sys.argv[0])); runpy.run_path(sys.argv[0], run_name='__main__')",
)
pytestmark = [pytest.mark.release, pytest.mark.cores(4)]


@pytest.fixture
def start_site(start_cluster, tmp_path):
    """Return `start_site(real_count, model_count) -> (LocalCluster, options)`, with one compute machine.

    `tmp_path / "machine"` links to that machine's root directory.
    """
    with contextlib.ExitStack() as stack:

        def start(real_count, model_count, host_options=""):
            names = {"real": range(real_count), "model": range(model_count)}
            names = {kind: [f"{kind}{index}" for index in indexes] for kind, indexes in names.items()}
            cluster = start_cluster(1, 2, external_agent_names=[*names["real"], *names["model"]])
            *_, own_node = cluster.read_topology().list_daemons("node")
            remove_node(cluster, own_node.name)
            with socket.create_server((own_node.host, 0)) as listener:
                collector = f"--collector {own_node.host}:{listener.getsockname()[1]}"
            evidence_directory = tmp_path / "evidence"
            evidence_directory.mkdir()
            options = f"{collector} --evidence-directory {evidence_directory}/records"
            lists = " ".join(f"--{kind}-nodes {','.join(each)}" for kind, each in names.items() if each)
            host = stack.enter_context(
                start_benchmark(
                    f"node_host.py --site-config {cluster.site_config_path} --host {own_node.host} --slots 2 "
                    f"--first-port {own_node.port + 1} --run-directory {tmp_path}/agents {lists} {options} "
                    f"{host_options}",
                    tmp_path,
                    create_machine_launcher(evidence_directory),
                )
            )
            (tmp_path / "machine").symlink_to(f"/proc/{host.pid}/root")
            with Client(cluster.client_config_path) as client:
                node_count = real_count + model_count
                wait_until(lambda: client.get_status().node_counts.get("free") == node_count, 60, "the nodes")
            return cluster, f"--config {cluster.client_config_path} {options}"

        yield start


def remove_node(cluster, name):
    """A local cluster has at least one node of its own, whose evidence no machine forwards."""
    with Client(cluster.client_config_path) as client:
        client.drain_nodes([name])
        os.kill(next(each.pid for each in cluster.list_processes() if each.name == name), signal.SIGTERM)

        def try_removal():
            with contextlib.suppress(ConflictError):  # Its agent is still connected.
                return client.remove_nodes([name])

        wait_until(try_removal, 60, f"the removal of {name}")


def create_machine_launcher(directory, launcher=(sys.executable,)):
    """The program gets its own empty `directory`, as on another machine."""
    return ("unshare", "--mount", "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', directory, *launcher)


def test_storm_runs_on_a_node_host(start_site, tmp_path):
    _, options = start_site(4, 0)
    output = run_benchmark(
        f"heavy_storm.py {options} --node-memory-mb 0 --task-age 0 --count 2 --group-label agent", tmp_path
    )
    assert_figures(output, GATE, "until committed: p50 # s", "start latency: p50 # s")


def test_site_passes_the_gate_through_its_three_failures(start_site, tmp_path):
    cluster, options = start_site(12, 0, "--static")
    service_host = next(each for each in cluster.list_processes() if each.name.startswith("service"))
    output = run_benchmark(
        f"site_failures.py {options} --service-directory {service_host.data_directory} --nodes 12 --pilots 4 "
        "--request-nodes 2 --count 2 --race-count 3 --pause-duration 12 --fault-duration 1",
        tmp_path,
    )
    assert_figures(output, GATE, "paused pilots: granted 1 of 1", "offer race: start p50 # s")


def test_recordings_of_a_head_and_a_compute_machine_give_a_breakdown(start_site, tmp_path):
    _, options = start_site(4, 0, "--static")
    *_, collector, _, evidence_directory = options.split()
    shared_options = f"--collector {collector} --interface lo --interval 0.05"
    with (
        start_benchmark(f"storm_recorder.py {shared_options} --output head.gz", tmp_path) as head,
        start_benchmark(
            f"storm_recorder.py {shared_options} --output compute.gz "
            f"--evidence-directory machine{evidence_directory}",
            tmp_path,
        ) as compute,
    ):
        output = run_benchmark(
            f"scale.py {options} --nodes 4 --pilots 2 --request-nodes 2 --request-agents real --count 2 "
            "--steady-duration 3 --fault-duration 0 --static --requests requests.json",
            tmp_path,
        )
        assert_figures(output, GATE)
        for recorder in (head, compute):
            read_output(recorder)
    assert_figures(
        run_benchmark("site_breakdown.py requests.json --heads head.gz --compute compute.gz", tmp_path),
        "Breakdown of 2 requests for 2 nodes: p50 # s",
        "leader: busy #%*etcd cpu #",  # A local scheduler does not have the command line of a site.
        "last to start # # #; compute.gz 100%",
    )


def test_requests_of_a_shift_are_joined_with_a_head_fault(start_site, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)  # A head's daemons are those in the directory of its site.toml.
    cluster, options = start_site(4, 56)
    for name in ("site.toml", "tls"):
        (tmp_path / name).symlink_to(cluster.site_config_path.with_name(name))
    (tmp_path / "phases").write_text("storm 2 2 real 1\nshift 1 3 0\nstorm 20 2 model 0.5\n")
    with start_benchmark(
        f"scale_shift.py {options} --phases phases --nodes 60 --pilots 2 --jobs 2 --calls calls.csv", tmp_path
    ) as shift:
        next(line for line in shift.stdout if '"shift 1 3 0"' in line)
        with contextlib.ExitStack() as stack:
            command_line = (
                f"head_faults.py --site-config site.toml --start-time {time.time() + 6} --count 1 "
                "--duration 1 --targets both --kinds pause --restart-command true --data-directory -"
            )
            heads = [
                stack.enter_context(start_benchmark(f"{command_line} --index {i}", tmp_path))
                for i in range(3)
            ]
            (tmp_path / "faults.jsonl").write_text("".join(map(read_output, heads)))
        with (tmp_path / "phases").open("a") as phases_file:
            print("end", file=phases_file)
        assert_figures(read_output(shift), GATE, "2 on real agents: {'p50': #")
    assert json.loads((tmp_path / "faults.jsonl").read_text())["pid_count"] > 0
    assert_figures(
        run_benchmark("fault_latencies.py calls.csv faults.jsonl --window 60", tmp_path), "pause: p50 # s"
    )


def test_monitors_print_a_line_for_each_interval(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    name = load_site_config(cluster.site_config_path).scheduler[0].name
    for command_line, keys in (
        ("machine_usage.py --interval 1", {"busy_fraction", "etcd"}),
        (
            f"store_elections.py --site-config {cluster.site_config_path} --name {name} --interval 1",
            {"election_count", "p99_s"},
        ),
    ):
        with start_benchmark(command_line, tmp_path) as process:
            assert keys <= json.loads(process.stdout.readline()).keys()
            process.send_signal(signal.SIGINT)
            assert process.wait(60) == 130


def test_short_deadlines_runs_with_a_namespace_for_each_machine(tmp_path):
    hosts = [f"10.213.0.{number}" for number in range(1, 14)]
    shared_directory, local_directory = tmp_path / "shared", tmp_path / "local"
    local_directory.mkdir()
    command_line = (
        f"short_deadlines.py --shared-directory {shared_directory} --local-directory {local_directory}"
    )
    # The first process of a PID namespace takes the machine's daemons with it.
    launcher = ("unshare", "--pid", "--mount-proc", "--kill-child")
    launcher += create_machine_launcher(local_directory, FIXED_CLOCK_LAUNCHER)
    with create_router(), contextlib.ExitStack() as stack:
        users = stack.enter_context(
            start_benchmark(
                f"{command_line} --host {CLIENT_HOST} users --heads {' '.join(hosts[:3])} --compute-hosts "
                f"{' '.join(hosts[3:])} --node-memory-mb 8 --count 4 --seed 1",
                tmp_path,
            )
        )
        wait_until((shared_directory / "site" / "site.json").exists, 60, "the site's files")
        for index, host in enumerate(hosts):
            stack.callback(os.close, descriptor := create_machine(f"machine{index}", host))
            with enter_namespace(descriptor):
                options = f"--host {host} machine --data-directory {tmp_path}/data{index}"
                stack.callback(
                    stack.enter_context(start_benchmark(f"{command_line} {options}", tmp_path, launcher)).kill
                )
        assert_figures(read_output(users), GATE, "granted: 4 of 4", "answer, all requests: p50 # s")
