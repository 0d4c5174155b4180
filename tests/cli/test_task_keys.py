"""The keys of `task submit`."""

import re

import pytest

from nodelease import Client, TaskSpec, UnavailableError
from nodelease.cli.task_submit import submit_tasks
from nodelease.protocol.errors import InvalidInputError


@pytest.fixture
def config_path(start_cluster):
    return start_cluster(1, 1, replicas=1).client_config_path


def test_after_rejects_a_number_that_is_also_a_key(config_path):
    with Client(config_path, timeout_s=120) as client:
        client.start_pilot("p", 1)
        client.submit_tasks("p", [TaskSpec(command=("true",), key=key) for key in ("2", "3", "03")])
        with pytest.raises(InvalidInputError, match="also the key of tasks 1-1"):
            submit_tasks("p", ["true"], after=["2"], config=config_path)
        submit_tasks("p", ["true"], after=["1,03"], config=config_path)
        assert client.get_task("p", 4).spec.after == (1, "03")


def test_failed_wait_names_the_key_of_its_submission(config_path, monkeypatch):
    def fail_wait(*_, **__):
        raise UnavailableError("no answer")

    with Client(config_path, timeout_s=120) as client:
        client.start_pilot("p", 1)
        monkeypatch.setattr(Client, "wait_for_tasks", fail_wait)
        with pytest.raises(UnavailableError, match="are accepted") as error:
            submit_tasks("p", ["true"], wait=True, config=config_path)
        submit_tasks("p", ["true"], key=re.search("key='(.+)'", str(error.value))[1], config=config_path)
        assert len(client.list_tasks("p")) == 1


def test_after_rejects_a_list_that_is_also_a_key(config_path):
    with Client(config_path, timeout_s=120) as client:
        client.start_pilot("p", 1)
        client.submit_tasks("p", [TaskSpec(command=("true",), key=key) for key in "ab"])
        for _ in range(2):
            submit_tasks("p", ["true"], key="a,b", after=["a,b"], config=config_path)
        assert client.get_task("p", 3).spec.after == ("a", "b")
        with pytest.raises(InvalidInputError, match="also the key of tasks 3-3"):
            submit_tasks("p", ["true"], after=["a,b"], config=config_path)
