"""The check for a placeholder in a shell's script misses common options, and refuses a program's own `-c`.

Steps: --each-line reads the file name `scan $(touch executed).h5`, and the script `echo {}` runs under `bash
    -ce`, `bash -cx`, `bash -Eeuc`, `sh -c -e` and `sh -c --`. Another submission is `python fit.py -c
    configs/{}.yaml`. The control runs are `sh -c 'echo {}'`, which is refused, and `python fit.py --config
    configs/{}.yaml`.
Promise: LIM-11 (a placeholder inside the script of `sh -c` is refused, and others are replaced) and SEC-12.
Expected: the value never runs as code, and fit.py gets its option.
Got (0.4.0): all five shells execute the value and succeed, and the submission of fit.py is refused.
Cause: client/task_template.py:177-184 takes the argument after `-[a-z]*c` for the script, also after the
    interpreter's own options have ended.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_setup, run_reproduction, start_cluster
from usage._helpers import PILOT, run_task

SHELLS = ("bash -ce", "bash -cx", "bash -Eeuc", "sh -c -e", "sh -c --")


def check_scripts():
    with start_cluster(2) as cluster:
        cluster.start_pilot(PILOT, 1)
        Path("values.txt").write_text("scan $(touch executed).h5\n")
        Path("samples.txt").write_text("quartz\n")
        Path("fit.py").write_text("import sys\nprint(sys.argv[2])\n")
        fit_arguments = ("--each-line", "samples.txt", "--", sys.executable, "fit.py")
        run_task("--each-line", "values.txt", "--", "sh", "-c", "echo {}")
        require_setup(not Path("executed").exists(), "`sh -c` executed the value")
        control = run_task(*fit_arguments, "--config", "configs/{}.yaml")
        require_setup(control.stdout == "configs/quartz.yaml\n", f"the control run gave {control}")
        executing_shells = []
        for shell in SHELLS:
            run_task("--each-line", "values.txt", "--", *shell.split(), "echo {}")
            if Path("executed").exists():
                executing_shells.append(shell)
                Path("executed").unlink()
        outcome = run_task(*fit_arguments, "-c", "configs/{}.yaml")
        return Result(
            not executing_shells and outcome.stdout == control.stdout,
            f"the value ran as code under {executing_shells}; `fit.py -c` is {outcome.state}",
        )


run_reproduction(check_scripts)
