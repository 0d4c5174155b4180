"""A task that names a symbolic link in /tmp follows its former target, and succeeds on the wrong data.

Steps: /tmp/latest is a symbolic link to the directory scan1. A task copies /tmp/latest/input to
    /tmp/latest/result. The user points the link to scan2, as `ln -sfn` does, and submits a task that prints
    /tmp/latest/input and one that writes /tmp/latest/result. All paths are whole arguments. In the control,
    the link is outside /tmp.
Promise: NODE-2. An existing entry of /tmp stays visible if the command names it in its arguments.
Expected: the later tasks read and write scan2.
Got (0.4.0): they succeeded, printed the input of scan1, and overwrote the result of scan1.
Cause: agent/containment/private_directories.py:156-161 copies the link into the grant's /tmp and does not
    record it in `_mounted_files`. Each later start of the grant ignores the FileExistsError, and keeps the
    first copy.
"""

import os
import pwd
import secrets
from pathlib import Path

from _helpers import ANA, create_user_directory, run_isolated_reproduction, run_tasks, start_site
from support import Result, require_control, require_setup


def check_link(client, link_path):
    def set_link_target(target):
        link_path.unlink(missing_ok=True)
        link_path.symlink_to(target)
        os.lchown(link_path, pwd.getpwnam(ANA).pw_uid, -1)

    first_scan, second_scan = (create_user_directory(f"{link_path.name}-scan{n}", ANA) for n in (1, 2))
    (first_scan / "input").write_text("scan1")
    (second_scan / "input").write_text("scan2")
    try:
        set_link_target(first_scan)
        run_tasks(client, "tomo", [["cp", f"{link_path}/input", f"{link_path}/result"]])
        require_setup((first_scan / "result").exists(), "the first task has no result")
        set_link_target(second_scan)
        task_id = run_tasks(client, "tomo", [["cat", f"{link_path}/input"]])
        run_tasks(client, "tomo", [["cp", f"{second_scan}/input", f"{link_path}/result"]])
    finally:
        link_path.unlink()
    state, output = client.get_task("tomo", task_id).state, client.read_task_logs("tomo", task_id).decode()
    first_result = (first_scan / "result").read_text()
    return Result(
        (output, first_result) == ("scan2", "scan1"),
        f"with a link to scan2, the task has {state=} and {output=}; scan1/result contains {first_result!r}",
    )


def check_symbolic_links():
    with start_site(1) as site:
        ana = site.create_client(ANA)
        require_control(check_link(ana, Path("latest").absolute()))
        return check_link(ana, Path(f"/tmp/latest-{secrets.token_hex(8)}"))


run_isolated_reproduction(check_symbolic_links)
