"""A variable that a module computes per process at import has the caller's value in all workers.

Steps: at import, a module creates a scratch directory for its process and exports it for the programs that
    it starts. Two simultaneous calls run a program that keeps an intermediate file there. The caller never
    changes the variable. The control's executor has `export="NONE"`.
Promise: docs/integrations.md: "the variables that an import sets persist". Each call had its own result at
    0063adee.
Expected: each call returns its own sample.
Cause: `load_call` in functions/worker.py resets each inherited variable after the imports, also one that the
    caller has only from the same import.
"""

import importlib
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import Executor

MODULE_TEXT = """
import os, subprocess, tempfile

os.environ["SOLVER_SCRATCH"] = tempfile.mkdtemp(dir=os.path.dirname(__file__))
SCRIPT = '''
echo "$1" > "$SOLVER_SCRATCH/input"
touch "$1.started"
until [ -e "$2.started" ]; do sleep 0.1; done
cat "$SOLVER_SCRATCH/input"
'''

def run_solver(sample, other_sample):
    return subprocess.check_output(["sh", "-c", SCRIPT, "sh", sample, other_sample], text=True).strip()
"""


def check_calls(export):
    samples = [f"quartz-{export}", f"calcite-{export}"]
    solver = importlib.import_module("solver")
    with Executor("calls", export=export) as executor:
        results = list(executor.map(solver.run_solver, samples, samples[::-1], timeout=40))
    return Result(results == samples, f"the successful calls for {samples=} have {results=}")


def check_scratch_variable():
    with start_cluster(2) as cluster:
        cluster.start_pilot("calls", 2)
        Path("solver.py").write_text(MODULE_TEXT)
        sys.path.insert(0, str(Path.cwd()))
        require_control(check_calls("NONE"))
        return check_calls("ALL")


run_reproduction(check_scratch_variable)
