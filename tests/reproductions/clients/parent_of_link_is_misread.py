"""`--working-directory LINK/..` and `--result-directory LINK/../DIR` name another directory than the shell's.

Steps: `scan` is a symbolic link to `storage/scan`. A task that prints the file `data` is submitted with
    `--working-directory scan/..`. No fault is needed. The control names `storage`.
Promise: CLI-6, TASK-22, LIM-13.
Expected: the task reads `storage/data`, as `cat scan/../data` does, and publishes in `scan/../results`.
Got (28bc089): it succeeds with the content of `./data`, and its result is not below the given path.
Cause: `resolve_directory` in client/specs.py calls `os.path.abspath`, which removes `LINK/..` as text.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_cli, run_reproduction, start_cluster


def check_task(cluster, directory, task_id):
    options = ("--working-directory", directory, "--result-directory", f"{directory}/results")
    run_cli("task", "submit", "--pilot", "tomo", "--wait", *options, "--", "cat", "data", check=True)
    output = cluster.client.read_task_logs("tomo", task_id).decode()
    expected = Path(directory, "data").read_text()
    is_published = Path(directory, "results", str(task_id)).exists()
    return Result(output == expected and is_published, f"{output=}, {expected=}, {is_published=}")


def check_directory():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        Path("storage/scan").mkdir(parents=True)
        Path("scan").symlink_to("storage/scan")
        Path("storage/data").write_text("storage")
        Path("data").write_text("home")
        require_control(check_task(cluster, "storage", 1))
        return check_task(cluster, "scan/..", 2)


run_reproduction(check_directory)
