"""After the restore of a backup, an `Executor`'s futures get the values of other calls.

Steps: the store is backed up. An executor then submits 4 calls, which are running when the cluster stops. The
    backup is restored by the documented procedure, while the program stays alive and waits for its futures. A
    second executor submits 4 other calls to the pilot. The control restarts the cluster without a restore.
Promise: INT-1 (a future gets the value of its call's recorded attempt), TASK-26 (ids are never reused),
    STORE-7.
Expected: the first futures get their own values or an exception. The restore may have lost their calls.
Got (0.4.0): they get the values of the second executor's calls, with no error.
Cause: pilot/queue/task_queue.py:226 keeps the backup's `next_id`, so the ids are issued again, and
    functions/executor.py:260 matches a result to a future by its id alone. Neither the cursor nor the page
    names the queue's generation. integrations/snakemake.py:168 and `wait_for_tasks` match by id too.
"""

import os
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import get_outcome
from support import (
    Result,
    require_control,
    require_setup,
    run_cli,
    run_reproduction,
    start_cluster,
    wait_until,
)

from nodelease import Executor

CALL_COUNT = 4


def return_after_file(path, value):
    while not os.path.exists(path):
        time.sleep(0.1)
    return value


def check_futures(restores_backup):
    with start_cluster(2, slots=4) as cluster:
        site_options = ("--config", cluster.state_directory / "site.toml")
        cluster.start_pilot("tomo", 2)
        run_cli("store", "backup", "store.db", *site_options, check=True)
        expected_values = [f"quartz-{index}" for index in range(CALL_COUNT)]
        first_executor = Executor("tomo")
        futures = [first_executor.submit(return_after_file, "finish", value) for value in expected_values]
        wait_until(lambda: cluster.count_tasks("tomo", "running") == CALL_COUNT, "the calls ran")

        cluster.run_local("down")
        if restores_backup:
            shutil.move(data_directory := cluster.state_directory / "data" / "store1", "lost-store1")
            member_options = ("--name", "store1", "--data-dir", data_directory, "--generation", 1)
            run_cli("store", "restore", "store.db", *site_options, *member_options, check=True)
        cluster.run_local("up")
        Path("finish").touch()

        other_values = [f"calcite-{index}" for index in range(CALL_COUNT)]
        with Executor("tomo") as second_executor:
            values = list(second_executor.map(str, other_values, timeout=100))
            require_setup(values == other_values, f"the second executor got {values=}")
        outcomes = [get_outcome(future, 30) for future in futures]
        is_correct = all(
            outcome == value or (restores_backup and future.done() and isinstance(outcome, Exception))
            for future, outcome, value in zip(futures, outcomes, expected_values, strict=False)
        )
        return Result(is_correct, f"the futures of {expected_values} have {outcomes=}")


def check_restore():
    require_control(check_futures(restores_backup=False))
    return check_futures(restores_backup=True)


run_reproduction(check_restore)
