"""A service host whose archive is not mounted moves accepted tasks from the store to its own disk.

Steps: service1 runs while `archive_directory` is an empty local mount point on its machine, as after a boot
    in which the NFS mount has failed; the unit has no `RequiresMountsFor`. A private mount namespace stands
    for that machine. A user submits 30,000 tasks, which stay queued. The machine of service1 is then lost,
    and service2, which has the shared directory, takes the pilot over. In the control run, the mount point is
    read-only.
Promise: TASK-1 (an accepted task survives the loss of any one machine with its disk), STORE-1, STORE-11.
Expected: the pilot still has every task, or service1 refuses to run.
Got (0.4.0): the submission succeeds. After the failover, the pilot
    crashes in a loop with "cannot read the segment", and all its tasks are lost.
Cause: pilot/log/segments.py:72-81 takes any writable directory for the archive, since no marker identifies
    it. The segment has the specs of unfinished tasks too (pilot/log/snapshots.py:127), although the manual
    says that the archive has only finished ones, and pilot/log/queue_log.py:129 deletes them from the store.
Needs: root, for the mount namespace.
"""

import secrets
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import call_or_none, create_site
from support import Result, poll_until, require_control, run_reproduction

TASK_COUNT = 30_000  # A snapshot follows 2 MiB of compressed records, or 4,096 commits.


def check_failover(mount_options):
    with create_site(1, service_count=2) as site:
        site.install_site()
        client = site.client
        site.start_cluster()
        site.stop_daemons(site.services)
        Path("local-disk").mkdir()
        script = f'mount --bind -o {mount_options} local-disk archive && exec "$@"'
        site.start_daemon("service1", prefix=("unshare", "--mount", "sh", "-c", script, "sh"))
        if poll_until(lambda: site.processes["service1"].poll() is not None, 5):
            return Result("archive" in site.read_log("service1"), "service1 has exited")
        site.start_pilot("tomo", 1)
        commands = [("sh", "-c", "sleep 900", secrets.token_hex(100)) for _ in range(TASK_COUNT)]
        if call_or_none(client.submit_tasks, "tomo", commands) is None:
            return Result(True, "the submission was refused")
        poll_until(lambda: any(Path("local-disk").glob("tomo*")), 5)
        for _ in range(20):  # Each call waits for a commit, so the snapshot is complete afterwards.
            client.get_task_summary("tomo")
        site.stop_daemons(["service1"], signal.SIGKILL)
        site.start_daemon("service2")
        summary = poll_until(lambda: call_or_none(client.get_task_summary, "tomo"), 40)
        task_count = sum(summary.counts.values()) if summary else 0
        log_lines = (site.get_data_directory("service2") / "pilot-tomo.log").read_text().splitlines()
        crash_count = sum("cannot read the segment" in line for line in log_lines)
        return Result(
            task_count == TASK_COUNT,
            f"{task_count} of {TASK_COUNT} accepted tasks are readable; {crash_count=}",
        )


def check_unmounted_archive():
    require_control(check_failover(mount_options="ro"))
    return check_failover(mount_options="rw")


run_reproduction(check_unmounted_archive)
