"""A task that exits with 0 is recorded as failed with exit code 1, because of what its result directory
holds.

Steps: an ordinary user's tasks, with `retries=2`, write a result and exit with 0. One adds a symbolic link to
    a project directory of mode 711. Another adds a file of mode 000, as an unpacked container image has. The
    control task links to a directory of mode 755. The script needs root, for the account `nobody`.
Promise: TASK-7, TASK-4, TASK-22.
Expected: all succeed after one attempt, and are published.
Got (0.4.0): both run three times, and end as `failed`, "exited with exit code 1", without `DIR/ID`.
Cause: agent/output/copier.py:154 raises each error of `os.fwalk`, which opens a link's target before it sees
    that it is a link, and copier.py:185 opens each file. agent/output/saver.py:181 then replaces the exit
    code.
"""

import os
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, require_setup, run_reproduction, start_cluster

from nodelease import Client, TaskSpec


def run_task(client, script):
    task = TaskSpec(
        command=("sh", "-ec", f'cd "$NODELEASE_RESULT_DIRECTORY"; echo 1 > volume; {script}'), retries=2
    )
    ((task_id, _),) = client.submit_tasks("tomo", [task], result_directory="results").id_ranges
    client.wait_for_tasks("tomo", [task_id], timeout_s=30)
    task = client.get_task("tomo", task_id)
    is_correct = task.state == "succeeded" and Path("results", str(task_id), "volume").exists()
    return Result(
        is_correct, f"{task.state} with exit code {task.exit_code} after {task.attempt_count} attempts"
    )


def check_results():
    require_setup(os.geteuid() == 0, "tasks of another account need root")
    Path.cwd().chmod(0o755)
    with start_cluster(1) as cluster:
        for path in (Path.cwd(), cluster.state_directory):
            path.chmod(0o755)
        for name, mode in (("results", 0o777), ("listable", 0o755), ("project", 0o711)):
            Path(name).mkdir()
            Path(name).chmod(mode)
        token_line = f'token = "{cluster.client.create_token("nobody")[0]}"'
        config_path = cluster.config_path.with_name("nobody.toml")
        config_path.write_text(re.sub(r"(?m)^token = .*", token_line, cluster.config_path.read_text()))
        cluster.client = client = Client(config_path)
        cluster.start_pilot("tomo", 1)
        require_control(run_task(client, f"ln -s {Path('listable').absolute()} input"))
        link_result = run_task(client, f"ln -s {Path('project').absolute()} input")
        file_result = run_task(client, "touch shadow; chmod 000 shadow")
    return Result(
        link_result.is_correct and file_result.is_correct,
        f"with the link: {link_result.message}; with the file: {file_result.message}",
    )


run_reproduction(check_results)
