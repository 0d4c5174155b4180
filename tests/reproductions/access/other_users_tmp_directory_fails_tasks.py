"""Another user's private directory in the machine's /tmp fails tasks that use that name in their own /tmp.

Steps: the machine has Ben's directory /tmp/cache, with mode 0700. Ana's script, which no argument or variable
    connects with it, runs `mkdir -p /tmp/cache; echo 1 > /tmp/cache/part`, in two tasks in turn. The control
    has no such directory on the machine.
Promise: NODE-1 (each grant has its own empty /tmp). docs/containment.md has exit code 74 only for an entry
    "that you own or can write".
Expected: both tasks succeed, as in 0.4.0.
Got: the first fails with 74. Ben's directory is then mounted, so the second fails with "Permission denied".
Cause: `_resolve_conflicts` in agent/containment/private_directories.py compares `identity.device`, which
    is not an `st_dev`, with `st_dev`. So it takes every directory for a mount point, and shares it.
"""

import subprocess
from pathlib import Path

from _helpers import ANA, BEN, create_user_directory, run_isolated_reproduction, start_site
from support import Result, require_control

from nodelease import TaskSpec


def check_script(client, name):
    Path("analyse.sh").write_text(f"mkdir -p /tmp/{name}; echo 1 > /tmp/{name}/part\n")
    outcomes = []
    for _ in range(2):
        task_id = client.submit_tasks("tomo", [TaskSpec(command=("sh", "analyse.sh"))]).id_ranges[0][0]
        client.wait_for_tasks("tomo", timeout_s=30)
        stderr = client.read_task_logs("tomo", task_id, stream="stderr")
        outcomes.append((client.get_task("tomo", task_id).exit_code, stderr[:80]))
    return Result(all(exit_code == 0 for exit_code, _ in outcomes), f"the tasks have {outcomes=}")


def check_tasks():
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=1777", "tmpfs", "/tmp"], check=True)
    create_user_directory("/tmp/cache", BEN, 0o700)
    with start_site(2) as site:
        (ana := site.create_client(ANA)).start_pilot("tomo", 1)
        require_control(check_script(ana, "control"))
        return check_script(ana, "cache")


run_isolated_reproduction(check_tasks)
