"""The end of a loan gives its tasks the default signal."""

from nodelease import Client, TaskSpec
from nodelease.verify.waiting import wait_until
from tests.loans.test_loans import NODE_COUNT, POLICY, queue_big_job, wait_for_loans

SCRIPT = "trap 'touch checkpoint.$NODELEASE_NODE; exit' TERM; sleep 600 & wait"


def test_tasks_get_sigterm_before_the_return(start_cluster, tmp_path):
    with Client(start_cluster(NODE_COUNT, 1, policy=POLICY).client_config_path) as client:
        client.start_pilot("borrower", 1, min_nodes=1, max_nodes=4)
        queue_big_job(client)
        task = TaskSpec(command=("sh", "-c", SCRIPT), estimate_s=1)
        client.submit_tasks("borrower", [task] * 4, working_directory=tmp_path)
        paths = [tmp_path / f"checkpoint.{name}" for name in wait_for_loans(client)]
        wait_until(lambda: all(path.exists() for path in paths), 60, "a checkpoint on each loaned node")
