"""An entry of `shared_paths` stays absent in a grant that began before the machine had it.

Steps: `shared_paths` has /tmp/early and /tmp/late. A pilot gets a node on which only the first exists. The
    machine then gets /tmp/late, as when a daemon starts, and a task's script reads a file of each. The
    control is /tmp/early.
Promise: NODE-2. docs/configuration.md calls these the entries "that every command sees".
Expected: the script reads both files.
Got (0.4.0): /tmp/late is absent for as long as the pilot has the node.
Cause: `PrivateDirectories.__init__` in agent/containment/private_directories.py mounts `shared_paths` once,
    and `prepare_command` refreshes only the entries that it has mounted.
"""

import subprocess
from pathlib import Path

from _helpers import ANA, run_isolated_reproduction, run_tasks, start_site
from support import Result, require_control

from nodelease import TaskSpec


def check_entry(client, name):
    Path("read.sh").write_text(f"cat /tmp/{name}\n")
    task_id = run_tasks(client, "tomo", [TaskSpec(command=("sh", "read.sh"))])
    output = b"".join(client.read_task_logs("tomo", task_id, stream=each) for each in ("stdout", "stderr"))
    return Result(output == b"data", f"the task has {output=}")


def check_entries():
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=1777", "tmpfs", "/tmp"], check=True)
    Path("/tmp/early").write_text("data")
    with start_site(2, settings='[node]\nshared_paths = ["/tmp/early", "/tmp/late"]\n') as site:
        require_control(check_entry(ana := site.create_client(ANA), "early"))
        Path("/tmp/late").write_text("data")
        return check_entry(ana, "late")


run_isolated_reproduction(check_entries)
