"""One service host with a full disk keeps a new pilot from running, although another host is sound.

Steps: the run directory of service1 is a small file system. It is filled, so that no file can be created; the
    control run leaves it empty. service2 is sound. A pilot is started, and gets a task.
Promise: CALL-6, OWN-11, OWN-14.
Expected: the pilot runs, on either host, and the task succeeds.
Got (0.4.0): the pilot is `running` and holds its node, but has no process. The scheduler starts it on
    service1 once a second without end, and each submission ends with exit code 4.
Cause: agent/service_host.py:131 starts no pilot whose log file it cannot create.
    scheduler/owners/incarnations.py:28-30 avoids only a host with a predecessor that may still run, and a
    host on which every process exits is always among the least loaded.
"""

import contextlib
import itertools
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from slow_filesystem import CLONE_NEWNS, LIBC, MNT_DETACH, MS_PRIVATE, MS_REC, call_libc
from support import Result, require_control, run_cli, run_reproduction, start_cluster


def fill_file_system(directory):
    with contextlib.suppress(OSError):
        (directory / "large").write_bytes(bytes(2**21))
    with contextlib.suppress(OSError):
        for index in itertools.count():
            (directory / f"empty{index}").touch()


def run_task(*, is_disk_full):
    with start_cluster(2) as cluster:
        run_directory = cluster.state_directory / "data" / "service1"
        cluster.run_local("down")
        call_libc("unshare", CLONE_NEWNS)
        call_libc("mount", None, b"/", None, MS_REC | MS_PRIVATE, None)
        call_libc("mount", b"tmpfs", bytes(run_directory), b"tmpfs", 0, b"size=1m,nr_inodes=64")
        try:
            cluster.run_local("up")
            if is_disk_full:
                fill_file_system(run_directory)
            cluster.start_pilot("tomo", 1)
            submissions = [
                run_cli("task", "submit", "--pilot", "tomo", "--wait", "--", "true") for _ in range(2)
            ]
            events = run_cli("events", "--limit", 1000, check=True).stdout
            pilot = cluster.client.get_pilot("tomo")
        finally:
            LIBC.umount2(bytes(run_directory), MNT_DETACH)
    start_counts = {host: events.count(f"on {host}") for host in ("service1", "service2")}
    return Result(
        submissions[-1].returncode == 0,
        f"the submissions have exit codes "
        f"{[each.returncode for each in submissions]}; the pilot is {pilot.state} "
        f"with {pilot.node_count=} and {pilot.reason=}; {start_counts=}",
    )


def check_pilot():
    require_control(run_task(is_disk_full=False))
    return run_task(is_disk_full=True)


run_reproduction(check_pilot)
