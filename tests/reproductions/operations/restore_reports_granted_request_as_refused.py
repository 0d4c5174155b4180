"""After a restore, a request that was granted and has run is `refused`, which says that it never started.

Steps: a request waits for its `--start-after` while a backup is made. It is granted, and its command runs.
    After its deadline the backup is restored. The control run makes the backup after the grant.
Promise: URG-3 (`granted` and `refused` are final), URG-6 (the command of a refused request never starts).
Expected: any status but `refused`, such as `unavailable`, because the outcome is unknown.
Got: `refused`, with the reason that the deadline passed before the commit.
Cause: `end_restored_grants` in scheduler/nodes.py handles only grants. A request that is `starting` in the
    backup gets the ordinary refusal of scheduler/owners/refusals.py.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import call_or_none, start_site
from support import Result, read_words, require_control, require_setup, run_reproduction, wait_until


def check_status(*, is_backup_before_grant):
    with start_site(2, store_count=1) as site, ThreadPoolExecutor() as executor:
        options = ("--id", "scan", "--nodes", 1, "--start-after", 8, "--deadline", 12, "--walltime", 20)
        command = ("sh", "-c", "echo started >> starts")
        request = executor.submit(site.run_cli, "urgent", "request", *options, "--wait", "--", *command)
        wait_until(lambda: call_or_none(site.client.get_urgent, "scan"), "the request was recorded")
        if not is_backup_before_grant:
            request.result()
        backup_path = site.create_backup()
        is_pending = site.client.get_urgent("scan").status == "pending"
        require_setup(is_pending == is_backup_before_grant, "the backup has outlasted --start-after")
        request.result()
        require_setup(site.client.get_urgent("scan").status == "granted", "the request is not granted")
        time.sleep(4)
        site.restore_backup(backup_path)
        wait_until(lambda: site.client.get_urgent("scan").status != "pending", "the request had an answer")
        answer, start_count = site.client.get_urgent("scan"), len(read_words("starts"))
        message = f"with {start_count=}, the granted request is now {answer.status}: {answer.reason}"
        return Result(answer.status != "refused", message)


def check_restore():
    require_control(check_status(is_backup_before_grant=False))
    return check_status(is_backup_before_grant=True)


run_reproduction(check_restore)
