"""A command that calls `setpgrp()` fails with EPERM, and one that opens a terminal is killed by SIGHUP.

Steps: The agent runs with its defaults, as on a site. A job and a task each run (a) a program that calls
    `os.setpgrp()`, as one does that later signals its children, and (b) one that opens a pseudo-terminal by
    its name and closes it. The control runs them on the agent of a local cluster, which shares its session.
Promise: TASK-7, UPG-2. No document says that a command leads a session, and CHANGELOG.md has no entry.
Expected: all succeed, as in a shell script and in 0.4.0.
Got: (a) exits with 1 after a PermissionError, and (b) is killed by signal 1.
Cause: agent/containment/keeper.py calls `enable_new_sessions`, so the command itself is the session's leader.
    Linux refuses `setpgid` to a leader, and makes the first terminal that it opens its controlling terminal.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    NO_HEADROOM,
    Result,
    require_control,
    run_cli,
    run_reproduction,
    start_cluster,
    wait_until,
)

PROGRAMS = {
    "setpgrp": "import os; os.setpgrp()",
    "terminal": "import os; a, b = os.openpty(); open(os.ttyname(b), 'rb').close(); os.close(a)",
}


def check_programs(cluster, pilot):
    def list_failures(kind, *options):
        command = (kind, "submit", *options, "--wait", "--", sys.executable, "-c")
        return [f"{kind} {name}" for name, text in PROGRAMS.items() if run_cli(*command, text).returncode]

    failures = list_failures("job", "--nodes", 1, "--walltime", 20)
    cluster.start_pilot(pilot, 1)
    failures += list_failures("task", "--pilot", pilot)
    cluster.client.stop_pilot(pilot)
    wait_until(lambda: cluster.count_nodes("free") == 1, "the node was free")
    return Result(not failures, f"the commands have {failures=}")


def check_commands():
    with start_cluster(1, settings=[NO_HEADROOM]) as cluster:
        require_control(check_programs(cluster, "control"))
        cluster.replace_agent("node0001")
        return check_programs(cluster, "tomo")


run_reproduction(check_commands)
