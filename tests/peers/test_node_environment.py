"""The workers of each connector get the submitter's variables and, on a local cluster, its directories."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import dask.array
import distributed
import parsl
import pytest

from nodelease import Client, Executor
from nodelease.integrations.dask import NodeleaseCluster
from nodelease.integrations.parsl import NodeleaseProvider
from tests.launch.test_environment import EXPECTED_OUTPUT, SCRIPT, VARIABLES

TIMEOUT_S = 120
ARGV = ("bash", "-c", SCRIPT)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(1, 2, replicas=1)
    with Client(cluster.client_config_path) as client:
        client.start_pilot("peers", 1)
    return cluster


@pytest.fixture(autouse=True)
def prepare_submitter(cluster, monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)
    for name, value in (VARIABLES | {"NODELEASE_CONFIG": str(cluster.client_config_path)}).items():
        monkeypatch.setenv(name, value)


def test_executor_keeps_exported_functions():
    with Executor("peers") as executor:
        assert executor.submit(subprocess.check_output, ARGV, text=True).result(TIMEOUT_S) == EXPECTED_OUTPUT


def test_parsl_provider_keeps_exported_functions():
    @parsl.python_app
    def read_output(argv):
        import subprocess

        return subprocess.run(argv, stdout=subprocess.PIPE, text=True).stdout

    executor = parsl.HighThroughputExecutor(provider=NodeleaseProvider("peers"), address="127.0.0.1")
    with parsl.load(parsl.Config(executors=[executor], strategy="none")):
        assert read_output(ARGV).result(TIMEOUT_S) == EXPECTED_OUTPUT


@pytest.mark.parametrize("output", ['"out"', 'protected("out")'], ids=["worker", "shell"])
def test_snakemake_keeps_exported_functions(output):
    Path("Snakefile").write_text(f"rule fit:\n    output: {output}\n    shell: '({SCRIPT}) > out'")
    options = ["--executor", "nodelease", "--nodelease-pilot", "peers", "-j1"]
    subprocess.run([sys.executable, "-m", "snakemake", *options], check=True, timeout=TIMEOUT_S)
    assert Path("out").read_text() == EXPECTED_OUTPUT


def test_dask_keeps_exported_functions_and_writes_to_the_machines_shared_memory(monkeypatch, tmp_path):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        (tmp_path / "dask.yaml").write_text(f"temporary-directory: {directory}")
        monkeypatch.setenv("DASK_CONFIG", str(tmp_path / "dask.yaml"))
        with (
            NodeleaseCluster("peers", host="127.0.0.1", worker_count=1) as dask_cluster,
            distributed.Client(dask_cluster) as client,
        ):
            assert (
                client.submit(subprocess.check_output, ARGV, text=True).result(TIMEOUT_S) == EXPECTED_OUTPUT
            )
            dask.array.ones(100, chunks=25).to_zarr(f"{directory}/volume.zarr")
        assert dask.array.from_zarr(f"{directory}/volume.zarr").sum().compute(scheduler="sync") == 100
