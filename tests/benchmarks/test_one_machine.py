"""The benchmarks for one machine, at a tiny size. Each must print its figures, whose values do not matter."""

import json
import os
import re
import subprocess
import tempfile

import pytest

from tests.benchmarks.support import (
    BENCHMARK_DIRECTORY,
    GATE,
    TIMEOUT_S,
    assert_figures,
    run_benchmark,
    start_benchmark,
)
from tests.launch.support import ENVIRONMENT

CLUSTER = "--nodes 10 --slots 2 --pilots 3 --request-nodes 3"
SLURM = "--nodes 4 --request-nodes 2"
SLURM_FAULTS = "slurm_faults.py --shared-directory all --local-directory own --fault-count 5 local"
HEAVY = "--nodes 2 --slots 2 --request-nodes 2 --node-memory-mb 32 --count 2"
DISTRIBUTION = "p50 # s, max # s of #"


def create_case(suite, core_count, command_line, *templates):
    marks = [getattr(pytest.mark, suite), pytest.mark.cores(core_count)]
    return pytest.param(command_line, templates, marks=marks, id=command_line.partition(".")[0])


CASES = [
    create_case(
        "slow", 1, "leader_shift.py --nodes 500 --pilots 3 --jobs 4 --rate 5",
        "shift: # s of CPU", "dry run of # nodes*median # ms", "their resumption: # s of CPU",
    ),
    create_case(
        "slow", 1, "waste_simulation.py --nodes 10 --seeds 1 --scenario 'equal, 2 slots'",
        "equal, 2 slots, # requests: # of random nodes",
    ),
    create_case(
        "release", 2, "waste_simulation.py --nodes 5 --seeds 1 --scenario makespan",
        "makespan of 20 tasks a slot: # s",
    ),
    create_case(
        "slow", 1, "floor.py --request-nodes 2 --slots 2 --count 1 --node-memory-mb 16 --small-pages",
        f"heavy floor: {DISTRIBUTION}", f"mrelease: {DISTRIBUTION}",
    ),
    create_case(
        "slow", 2, f"storm.py {CLUSTER} --count 5 --task-duration 2 --node-cpu-time",
        GATE, "waste, mean of all requests: # of random nodes", "one handoff cycle: # ms (agent #",
        "start latency: p50 # s, max # s of 5",
    ),
    create_case(
        "slow", 2, f"urgent_pilot.py {CLUSTER} --count 2 --pause 0", GATE, "task on every node: p50 # s",
    ),
    create_case(
        "slow", 2, "throughput.py --nodes 2 --slots 2 --tasks 50 --task-duration 0.01",
        "gate PASSED", "slot idle time: p50 # ms", "throughput: # tasks/s",
    ),
    create_case(
        "release", 2, "task_roofline.py --duration 1",
        "process starts from 1 loops: #/s", "messages of one task: #", "commits of # bytes: p50 # ms",
    ),
    create_case(
        "release", 4, f"heavy_storm.py {HEAVY} --pilots 1 --task-age 0 --hung",
        GATE, f"heavy storm: {DISTRIBUTION}",
    ),
    create_case(
        "release", 4, f"shift.py {CLUSTER} --request-nodes 4 --duration 10m --speedup 60",
        GATE, f"shift: {DISTRIBUTION}",
    ),
    create_case(
        "release", 4,
        f"burst.py {CLUSTER} --nodes 40 --request-nodes 1 --size 2 --count 1 --deadline 60 --model-agents "
        "--scenario burst --scenario failover --scenario overload --duration 2 --factor 2",
        GATE, f"failover, quiet user: {DISTRIBUTION}", "overload: #% of the peak rate is granted",
    ),
    create_case(
        "release", 4, f"tail.py {CLUSTER} --nodes 16 --count 1 --refusal-count 2 --steps",
        GATE, f"refusal: {DISTRIBUTION}", f"store-death: {DISTRIBUTION}", f"floods: {DISTRIBUTION}",
    ),
    create_case(
        "release", 4, f"lost_victims.py {CLUSTER} --count 1 --other-count 1",
        GATE, f"cut-off: {DISTRIBUTION}", f"stop: {DISTRIBUTION}",
    ),
    create_case(
        "release", 2, f"urgent_interfaces.py {CLUSTER} --count 1",
        GATE, *(f"{name}, 9 nodes, 2 slots: {DISTRIBUTION}" for name in ("SDK", "HTTP", "CLI")),
    ),
    create_case(
        "release", 2, "feature_interfaces.py --count 1 --history-requests 1",
        f"plain request, 2 nodes, HTTP: {DISTRIBUTION}", f"usage, # events, CLI: {DISTRIBUTION}",
    ),
    create_case(
        "release", 2, "interfaces.py --tasks 3 --nodes 1 --slots 2",
        "cli-array 3: # s, #/s", "dask-cluster 3: # s, #/s", "snakemake-local 3: # s, #/s",
    ),
    create_case(
        "release", 2, "functions.py --nodes 1 --slots 2 --calls 10 --repeats 1",
        "nodelease: 10 calls in # s", "dask: 10 calls in # s",
    ),
    create_case(
        "release", 2, "warm_workers.py --nodes 1 --slots 2 --calls 2 --scans 2 --initializer 0",
        "warm first result: p50 # s", "command line, last result: p50 # s",
    ),
    create_case(  # HyperQueue is no development dependency.
        "release", 2, "peers.py --systems nodelease parsl dask --layouts 1x2 --tasks 20 --repeats 1",
        "nodelease / parsl: #", "nodelease / dask: #",
    ),
    create_case(
        "release", 2, "depth.py --tasks 2000",
        GATE, "failover: # s", "pilots' memory: # MiB",
    ),
    create_case(
        "release", 4, "endurance.py --tasks 500 --real-nodes 2 --model-nodes 8 --queued-tasks 100",
        GATE, "queued tasks: # s, # MiB", "purge: # s",
    ),
    create_case(
        "release", 2, "idle_agent.py --duration 1 --tasks 20",
        "free: # processes, # MB PSS", "after tasks and handoffs: # processes, # MB PSS",
    ),
    create_case(
        "release", 2, "limits.py --duration 1",
        "connections of another user: p50 # ms", "10,000,000 entries: #, # ms",
    ),
    create_case(
        "release", 2, "loans.py --idle-nodes 4 --pilots 1 --slots 1 --task-duration 1",
        GATE, "finished work: #%",
    ),
    create_case("release", 2, "offer_race.py --count 3 --clusters 1", "3 races in # s without a violation"),
    create_case(
        "release", 2, "dashboard.py --nodes 20 --pilots 2 --request-nodes 2 --blocks 1",
        GATE, "with viewers, of 25: {'p50': #", "draw its map: {'p50': #",
    ),
    create_case(
        "release", 4,
        "scale.py --nodes 20 --pilots 2 --request-nodes 4 --count 2 --steady-duration 1 --fault-duration 9",
        GATE, "start_latency_s: {'p50': #", "fault_answer_s: {'p50': #",
    ),
    create_case(
        "release", 4, f"slurm_preemption.py {SLURM} --pilots 2 --count 1",
        f"multi-node pilots: {DISTRIBUTION}", f"single-node pilots: {DISTRIBUTION}",
    ),
    create_case(
        "release", 2,
        "slurm_guarantee.py --nodes 6 --reserved-nodes 2 --request-nodes 1 --pilots 1 --count 3 --pause 1",
        GATE, "granted: 3 of 3, succeeded: 3", "guaranteed holders that ended: 0", "guaranteed nodes #% busy",
    ),
    create_case("release", 4, f"slurm_heavy_storm.py {HEAVY}", f"Slurm, heavy storm: {DISTRIBUTION}"),
    create_case(
        "release", 2, f"slurm_release.py {SLURM} --cases preempt exit",
        "preempt: # s, # nodes ended", "exit: # s, # nodes ended",
    ),
    create_case(
        "release", 4, f"slurm_transfer.py {SLURM} --slots 2 --pilots 2 --count 1 --pause 0",
        GATE, f"through the bridge: {DISTRIBUTION}",
    ),
]  # fmt: skip


@pytest.mark.parametrize(("command_line", "templates"), CASES)
def test_benchmark_prints_its_figures(tmp_path, command_line, templates):
    assert_figures(run_benchmark(command_line, tmp_path), *templates)


@pytest.mark.release
@pytest.mark.cores(4)
def test_slurm_faults_passes_the_gate():
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o755)  # munged rejects a socket below `tmp_path`, whose mode is 0o700.
        output = run_benchmark(SLURM_FAULTS, directory)
    templates = ("reserved command: *granted, succeeded", "script: *granted, succeeded")
    assert_figures(output, GATE, "kill n3 at # s", *templates)


@pytest.mark.release
def test_slurm_faults_prints_why_munged_has_exited(tmp_path, capfd):
    with start_benchmark(SLURM_FAULTS, tmp_path) as process:
        assert process.wait(TIMEOUT_S) == 1
    assert "Socket is inaccessible" in capfd.readouterr().err


@pytest.mark.slow
@pytest.mark.cores(2)
def test_storm_shows_where_the_time_goes_beside_its_floor(tmp_path):
    options = "--static --count 3 --samples samples.jsonl"
    run_benchmark(f"floor.py --request-nodes 10 --slots 2 {options}", tmp_path)
    output = run_benchmark(
        f"storm.py {CLUSTER} --request-nodes 10 --warm-up 0 --breakdown {options}", tmp_path
    )
    assert_figures(
        output[-1800:],
        "Breakdown of 3 requests",
        "floor: p50 # s",
        *(f"{phase} # # # |" for phase in ("victims dead", "committed", "command started", "regrowth")),
        "computing #%*steal #%",
        "agent #/#",
        "last to start # # # # #",
    )
    assert not re.search(r"victims dead +0 ", output), "the observer has seen no victim's death"
    assert_figures(run_benchmark("report.py samples.jsonl", tmp_path), "tail / floor (# s) <= 2: #")


@pytest.mark.release
@pytest.mark.cores(4)
def test_size_targets_exits_with_0_only_if_each_is_met(tmp_path):
    sizes = "--nodes 200 --pilots 2 --jobs 4 --slots 1 --job-duration 2 --agent-processes 2"
    with start_benchmark(f"size_targets.py {sizes} --rates 5 --duration 2 --count 2", tmp_path) as process:
        output, _ = process.communicate(timeout=TIMEOUT_S)
    titles = ("20 nodes", "5 requests a second", "failover", "every node", "restart")
    assert_figures(output, GATE, "senders # s, agents # s", *(f": {title}: p50 #, p99 #" for title in titles))
    assert process.returncode == ("MISSED" in output)


@pytest.mark.slow
def test_trace_replay_prints_the_mean_of_its_seeds(tmp_path):
    lines = [f"{id} {600 * id} 0 1800 500 -1 -1 500 3600 -1 1 1 1 1 1 1 -1 -1\n" for id in range(1, 21)]
    (tmp_path / "trace.swf").write_text("".join(lines))
    output = run_benchmark(
        "trace_replay.py trace.swf --nodes 1500 --seeds 1 --used-percent 50 --preemptible-percent 50",
        tmp_path,
    )
    assert_figures(output, "| mean |" + " # |" * 10)


@pytest.mark.release
@pytest.mark.cores(4)
def test_launch_times_each_method(tmp_path, monkeypatch):
    for name, value in ENVIRONMENT.items():
        monkeypatch.setenv(name, value)
    source_path = BENCHMARK_DIRECTORY / "first_collective.c"
    subprocess.run(["mpicc.openmpi", "-o", tmp_path / "program", source_path], check=True)
    output = run_benchmark("launch.py program --nodes 2 --count 1 --mpirun mpirun.openmpi", tmp_path)
    medians_s = {line["method"]: line["median_s"] for line in map(json.loads, output.splitlines())}
    assert list(medians_s) == ["request", "floor", "step", "mpirun"]
