"""A restore on a machine that lacks the mount of `output_directory` repeats a generation, its epochs and ids.

Steps: the operator restores a backup. A user's task then fails, and an urgent request runs. All machines
    lose power, and the operator restores the same backup again, before `output_directory` is mounted on the
    store's machine. With the mount back, the site starts, and the user submits another command. The control
    run has the mount during both restores.
Promise: STORE-8 and OWN-8 (no epoch is issued twice), TASK-26 (ids are never reused), ASM-5.
Expected: `store restore` refuses the unmounted directory, whose record is not lost, or raises the generation.
Got: it succeeds with generation 1 again. Epochs repeat, and the failed task's id names a success.
Cause: `_select_generation` in store/backup.py takes a missing `.store-generations-v1` for a first restore,
    and does not check the markers of directory_markers.py. `doctor` checks no mount on a store's machine.
"""

import contextlib
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, SetupError, require_control, run_reproduction


@contextlib.contextmanager
def hide_directory(path):
    """Leave the empty mount point that a machine sees without the mount."""
    path.rename("shared")
    path.mkdir()
    try:
        yield
    finally:
        path.rename("mount-point")
        Path("shared").rename(path)


def run_command(site, command):
    """Return the id of a task with `command`, and the epoch of a later urgent request."""
    site.start_daemons([*site.stores, *site.schedulers, *site.services, *site.nodes])
    site.wait_for_cluster()
    [(task_id, _)] = site.client.submit_tasks("tomo", [(command,)]).id_ranges
    site.client.wait_for_tasks("tomo", timeout_s=30)
    site.client.request_urgent(["true"], nodes=1, deadline_s=20, walltime_s=5, id=command)
    events = [event for event in site.client.list_events() if event.kind == "granted"]
    site.stop_daemons(site.processes, signal.SIGKILL)
    return task_id, events[-1].epoch


def check_generations(has_mount):
    with start_site(1, store_count=1) as site:
        site.start_pilot("tomo", 1)
        backup_path = site.create_backup()
        site.stop_daemons(site.processes)
        site.restore_member("store1", backup_path)
        first_id, first_epoch = run_command(site, "false")
        try:
            with contextlib.nullcontext() if has_mount else hide_directory(Path("output")):
                site.restore_member("store1", backup_path)
        except SetupError:  # A refusal is correct.
            site.restore_member("store1", backup_path)
        second_id, second_epoch = run_command(site, "true")
        return Result(
            first_id != second_id and second_epoch > first_epoch,
            f"two tasks have {first_id=} and {second_id=}; two requests {first_epoch=} and {second_epoch=}",
        )


def check_restore():
    require_control(check_generations(has_mount=True))
    return check_generations(has_mount=False)


run_reproduction(check_restore)
