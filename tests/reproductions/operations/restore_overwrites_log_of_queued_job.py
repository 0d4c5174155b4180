"""After a restore, a job that was queued in the backup overwrites the saved log of its earlier run.

Steps: a job waits behind another one during `store backup`. It then runs, and `job logs` shows its output.
    The operator restores the backup, so the job runs again and prints another text. In the control run the
    job is submitted after the backup, and again after the restore.
Promise: TASK-24 (saved output is never shortened or overwritten), CHANGELOG.md (a restore reuses no log
    directory).
Expected: `output_directory` has the logs of both runs.
Got: the second run has truncated the file of the first one.
Cause: `get_output_path` in scheduler/owners/runs.py uses the generation of the submission and not that of the
    start, and `_Copy.run` in agent/output/copier.py truncates an existing file.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, read_words, require_control, require_setup, run_reproduction, wait_until


def list_log_words():
    return sorted(word for path in Path("output/runs").glob("job-scan-*/0.log") for word in read_words(path))


def check_logs(is_queued_in_backup):
    with start_site(1, store_count=1, policy={"urgent_headroom_nodes": 0}) as site:
        client = site.client

        def submit_job():  # A repeat with the same id adds nothing.
            client.submit_job(["cat", "input"], nodes=1, walltime_s=60, id="scan")

        def run_job():
            submit_job()
            wait_until(lambda: client.get_job("scan").state == "succeeded", "the job had succeeded")

        Path("input").write_text("first\n")
        client.submit_job(["sleep", "60"], nodes=1, walltime_s=90, id="blocker")
        wait_until(lambda: client.get_job("blocker").state == "running", "the first job ran")
        if is_queued_in_backup:
            submit_job()
        backup_path = site.create_backup()
        client.cancel_job("blocker")
        run_job()
        require_setup(list_log_words() == ["first"], f"the logs have {list_log_words()}")
        Path("input").write_text("second\n")
        site.restore_backup(backup_path)
        run_job()
        return Result(list_log_words() == ["first", "second"], f"the saved logs have {list_log_words()}")


def check_restore():
    require_control(check_logs(is_queued_in_backup=False))
    return check_logs(is_queued_in_backup=True)


run_reproduction(check_restore)
