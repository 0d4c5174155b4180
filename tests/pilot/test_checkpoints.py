"""A reported checkpoint on a real node, from a shell script and from a Python function."""

import time

from nodelease import Client, Executor, TaskSpec, report_checkpoint
from nodelease.verify.waiting import wait_until

TIMEOUT_S = 120
REPORT = "echo $NODELEASE_TASK_ID > $NODELEASE_CHECKPOINT_PIPE"


def test_saved_work_is_neither_protected_nor_lost(start_default_cluster, tmp_path):
    start_default_cluster(2, 1)
    with Client() as client:
        client.start_pilot("p", 2, notice_s=60)
        wait_script = "until test -e save; do sleep 0.1; done"
        client.submit_tasks("p", [["sh", "-c", f"touch a; {wait_script}; {REPORT}; sleep 1000"]])
        wait_until((tmp_path / "a").exists, TIMEOUT_S, "the older task")
        client.submit_tasks("p", [["sh", "-c", f"trap '{REPORT}; exit' TERM; touch b; sleep 1000 & wait"]])
        wait_until((tmp_path / "b").exists, TIMEOUT_S, "the younger task")
        time.sleep(2)  # The work that the checkpoint saves.
        (tmp_path / "save").touch()
        wait_until(lambda: client.get_task("p", 1).attempts[0].saved_s >= 2, TIMEOUT_S, "the report")
        younger_start_time = client.get_task("p", 2).start_time

        def is_older_task_cheaper():
            younger_age_s = time.time() - younger_start_time
            estimate = client.estimate_urgent(nodes=1, deadline_s=60, grace_s=0, walltime_s=60)
            return estimate.estimated_waste_slot_s < younger_age_s - 1

        wait_until(is_older_task_cheaper, TIMEOUT_S, "a victim that loses less than the younger task")

        client.stop_pilot("p")
        pilot = client.wait_for_pilot_end("p", timeout_s=TIMEOUT_S)
        attempts = [client.get_task("p", task_id).attempts[0] for task_id in (1, 2)]
        assert all(attempt.outcome == "reclaimed" and attempt.saved_s >= 2 for attempt in attempts)
        assert attempts[1].saved_s > attempts[0].saved_s - (attempts[1].start_time - attempts[0].start_time)
        unsaved_s = sum(attempt.duration_s - attempt.saved_s for attempt in attempts)
        assert abs(pilot.killed_slot_s - unsaved_s) < 0.001

        client.cancel_tasks("p")
        client.start_pilot("p", 1)
        with Executor("p") as executor:
            for function in (report_checkpoint, int):
                executor.submit(function).result()
        assert [client.get_task("p", task_id).attempts[0].saved_s > 0 for task_id in (3, 4)] == [True, False]

        client.submit_tasks("p", [TaskSpec(command=("true",), working_directory="/no/such/directory")])
        client.wait_for_tasks("p", timeout_s=TIMEOUT_S)
        assert "working_directory='/no/such/directory'" in client.get_task("p", 5).reason
