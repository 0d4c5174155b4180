import json
import subprocess
import sys

from nodelease import Client, TaskSpec
from tests.cluster.support import REPLICA_COUNT

# Fails if a file "bad-NAME.INDEX" exists, and otherwise appends "NAME.INDEX" to "completed".
SCRIPT = "name=$1.$NODELEASE_ARRAY_INDEX; test ! -e bad-$name && echo $name >> completed"


def create_task(name, **fields):
    return TaskSpec(command=("sh", "-c", SCRIPT, "sh", name), key=name, **fields)


def test_dependents_follow_the_latest_copies(start_cluster, tmp_path):
    config_path = start_cluster(1, 2, replicas=REPLICA_COUNT).client_config_path

    def resubmit_tasks(*options):
        command = [sys.executable, "-m", "nodelease", "task", "resubmit", "--pilot=p", "--wait", "--json"]
        process = subprocess.run([*command, f"--config={config_path}", *options], capture_output=True)
        counts = {state: count for state, count in json.loads(process.stdout)["counts"].items() if count}
        return process.returncode, counts

    for name in ("bad-slice.2", "bad-slice.3"):
        (tmp_path / name).touch()
    tasks = [
        TaskSpec(command=("sh", "-c", "until test -e released; do sleep 0.1; done"), key="barrier"),  # Id 1.
        create_task("slice", array=((1, 3, 1),), after=("barrier",)),  # 2-4
        create_task("filter", array=((10, 30, 10), (7, 7, 1)), after=("slice",)),  # 5-8
        create_task("plot", after=(6,)),  # 9
        create_task("merge", after=("filter",)),  # 10 needs task 5, which the user cancels.
        create_task("report", after=("plot", 2)),  # 11
    ]
    with Client(config_path) as client:
        client.start_pilot("p", 1)
        for task in tasks:
            client.submit_tasks("p", [task], working_directory=tmp_path)
        client.cancel_tasks("p", [5])
        (tmp_path / "released").touch()
        client.wait_for_tasks("p")
    assert resubmit_tasks() == (1, {"failed": 2})
    (tmp_path / "bad-slice.2").unlink()
    assert resubmit_tasks("--dependents") == (1, {"succeeded": 1, "failed": 1, "cancelled": 5})
    (tmp_path / "bad-slice.3").unlink()
    assert resubmit_tasks("--dependents") == (0, {"succeeded": 6})
    assert resubmit_tasks("--dependents") == (0, {})
    names = (tmp_path / "completed").read_text().split()
    assert names[:3] + names[6:] == ["slice.1", "slice.2", "slice.3", "plot.", "report."]
    assert sorted(names[3:6]) == ["filter.20", "filter.30", "filter.7"]
