"""A step silently reads another user's old file of the machine's /tmp instead of the one that it has staged.

Steps: the machine has Ben's /tmp/scan.h5, with mode 0644. In Ana's job, one step runs `cp scan.h5 /tmp`, as
    docs/parallel.md shows, and the next runs `cat /tmp/scan.h5`. Two tasks of a pilot, the second `after` the
    first, do the same. The control has no file on the machine.
Promise: NODE-1 (each grant has its own /tmp) and LIM-13.
Expected: the second command prints Ana's data, as in 0.4.0, or one of the two fails.
Got: both have exit code 0 and no error output, and the second prints Ben's data.
Cause: `_resolve_conflicts` in agent/containment/private_directories.py accepts the copy, because Ana cannot
    write the machine's entry. `_share_entry` then renames the copy away for the command that names it, and
    `Environments.prepare_command` reads `conflict_count` only afterwards, so no command fails.
"""

import shutil
import subprocess
from pathlib import Path

from _helpers import ANA, BEN, run_isolated_reproduction, start_site
from support import Result, require_control, run_cli, wait_until

from nodelease import Client, TaskSpec


def check_staging(config_path, name):
    ana = Client(config_path)
    Path(name).write_text("new")
    commands = (("cp", name, "/tmp"), ("cat", f"/tmp/{name}"))
    steps = [run_cli("job", "exec", "batch", "--config", config_path, "--", *each) for each in commands]
    copy_id = ana.submit_tasks("tomo", [TaskSpec(command=commands[0])]).id_ranges[0][0]
    read_id = ana.submit_tasks("tomo", [TaskSpec(command=commands[1], after=(copy_id,))]).id_ranges[0][0]
    ana.wait_for_tasks("tomo", timeout_s=30)
    outputs = {
        "step": steps[1].stdout if all(step.returncode == 0 for step in steps) else None,
        "task": ana.read_task_logs("tomo", read_id).decode()
        if ana.get_task("tomo", read_id).state == "succeeded"
        else None,
    }
    return Result(set(outputs.values()) <= {"new", None}, f"after a copy of 'new', `cat` has {outputs=}")


def check_files():
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=1777", "tmpfs", "/tmp"], check=True)
    Path("/tmp/scan.h5").write_text("old data of Ben")
    shutil.chown("/tmp/scan.h5", BEN, BEN)
    with start_site(3, settings="[policy]\nurgent_headroom_nodes = 0\n") as site:
        ana = Client(config_path := site.create_token(ANA)[2])
        ana.submit_job(["sleep", "80"], nodes=1, walltime_s=80, id="batch")
        wait_until(lambda: [rank.state for rank in ana.get_job("batch").ranks] == ["running"], "the job ran")
        ana.start_pilot("tomo", 1)
        control = check_staging(config_path, "control.h5")
        require_control(Result(control.is_correct and "None" not in control.message, control.message))
        return check_staging(config_path, "scan.h5")


run_isolated_reproduction(check_files)
