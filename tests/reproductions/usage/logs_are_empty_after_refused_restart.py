"""If a restart gets no nodes, `urgent logs --all` prints nothing, although the run has printed output.

Steps: a request with --restarts 1, as the beamline trigger sends it, prints a line on both nodes of a
    cluster. One agent is killed, so the restart gets no nodes and the request fails. The control run has
    --restarts 0.
Promise: CLI-10 (a failed wait names the command that shows the cause) and CLI-9 (docs/beamline.md: `logs` has
    the output).
Expected: `urgent logs ID --all`, which `urgent wait` names, prints the output of the only start that ran.
Got (0.4.0): it prints no output. The trigger prints none either. Only `--restart 0` finds it.
Cause: cli/run_output.py:66-67 reads the logs of `restart_count`, which counts a restart that never started.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    Result,
    require_control,
    require_setup,
    run_cli,
    run_reproduction,
    start_cluster,
    wait_until,
)


def check_run(restart_count):
    with start_cluster(2) as cluster:
        request = f"urgent request --id scan --nodes 2 --deadline 5s --walltime 2m --restarts {restart_count}"
        run_cli(
            *request.split(),
            "--kill-on-failure",
            "--",
            "sh",
            "-c",
            "echo center 127.5; sleep 100",
            check=True,
        )
        wait_until(
            lambda: run_cli("urgent", "logs", "scan", "--all").stdout.count("center") == 2,
            "both ranks printed",
        )
        os.kill(cluster.get_pid("node0002"), signal.SIGKILL)
        require_setup(
            run_cli("urgent", "wait", "scan", timeout_s=100).returncode == 1, "the request did not fail"
        )
        first_logs = run_cli("urgent", "logs", "scan", "--all", "--restart", 0)
        logs = run_cli("urgent", "logs", "scan", "--all")
        return Result(
            "center 127.5" in logs.stdout,
            f"{logs.returncode=}, {logs.stdout=} and {logs.stderr=}, but {first_logs.stdout=}",
        )


def check_logs():
    require_control(check_run(0))
    return check_run(1)


run_reproduction(check_logs)
