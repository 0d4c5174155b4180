"""An error of any layer names the option that the user typed, and the SDK's names the parameter."""

import pickle
import shlex

import pytest

from nodelease import Client, InvalidInputError
from nodelease.cli.errors import format_error
from nodelease.client.waiting import WaitTimeoutError
from nodelease.local.cluster import LocalCluster

URGENT = "urgent request --nodes 1 --walltime 1m"


@pytest.fixture(scope="module")
def config_path(tmp_path_factory):
    with LocalCluster.create(tmp_path_factory.mktemp("cluster"), 2, 1, 1) as cluster:
        with Client(cluster.client_config_path) as client:
            client.start_pilot("tomo", 1)
            client.wait_for_pilot("tomo", timeout_s=60)
        yield cluster.client_config_path


def test_errors_of_the_sdk_the_scheduler_and_the_pilot_name_options(config_path, run_json, monkeypatch):
    expected_starts = {
        f"{URGENT} --deadline 0 -- true": "--deadline=0s must be greater than 0",
        f"{URGENT} --deadline 90 --start-after 2d -- true": (
            "--start-after=2d is not less than --deadline=1m30s"
        ),
        f"{URGENT} --deadline 90 --batch-script -- true": "cannot read the script true",
        f"{URGENT} --deadline 90 --id 'a b' -- true": "--id='a b' is not a valid name",
        "job submit --nodes 1 --walltime 1m --label gpu=A100 -- true": (
            "--nodes=1 exceeds the cluster's 0 nodes with the label gpu=A100"
        ),
        "job submit --nodes 1 --walltime 1m --signal USR1 --notice 1h -- true": (
            "--notice=1h is not less than --walltime=1m"
        ),
        "pilot resize tomo --min-nodes 2": "--min-nodes=2 is greater than --nodes=1",
        "task submit --pilot tomo --slots 2 -- true": "--slots=2 fits no node: the largest has 1",
        "task submit --pilot tomo --after 99 -- true": "--after=99 is not a task's id",
        "usage --since 2021-01-01 --until 2020-01-01": "--since='2021-01-01 00:00:00' is after --until=",
    }
    monkeypatch.setenv("NODELEASE_CONFIG", str(config_path))
    starts = {
        command_line: run_json(*shlex.split(command_line), exit_code=2)["message"][: len(expected)]
        for command_line, expected in expected_starts.items()
    }
    assert starts == expected_starts


def test_sdk_names_its_own_parameters(config_path):
    with Client(config_path) as client, pytest.raises(InvalidInputError) as error:
        client.request_urgent(["true"], nodes=1, walltime_s=60, deadline_s=90, start_after_s=100)
    assert str(error.value) == "start_after_s=100.0 is not less than deadline_s=90.0"
    assert error.value.parameters == {"start_after_s": 100, "deadline_s": 90}


def test_only_declared_parameters_with_an_option_are_rewritten():
    error = InvalidInputError(
        "$labels, $nodes and $lease_s, but not nodes=3, $nodes_file or $HOME",
        labels={"gpu": "A100", "note": "$nodes"},
        nodes=2,
        lease_s=5,
    )
    assert format_error(error, ["--label", "--nodes"]) == (
        "--label gpu=A100 --label 'note=$nodes', --nodes=2 and lease_s=5, "
        "but not nodes=3, $nodes_file or $HOME"
    )


def test_error_keeps_its_parameters_across_processes():
    error = pickle.loads(pickle.dumps(WaitTimeoutError("queued after $timeout_s", timeout_s=90)))
    assert str(error) == "queued after timeout_s=90"
    assert format_error(error, ["--timeout"]) == "queued after --timeout=1m30s"
