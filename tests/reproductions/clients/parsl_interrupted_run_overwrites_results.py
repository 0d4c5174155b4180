"""The queued apps of an interrupted Parsl workflow run on, and overwrite the results of its next run.

Steps: a workflow calls `parsl.load` as docs/integrations.md does, and submits an app, which waits for a node.
    The user presses Ctrl-C, lowers a parameter, and runs the workflow again. No fault is needed. The control
    loads the configuration in a `with` statement.
Promise: LIM-13 (default settings give no wrong result), INT-5. The queue of Parsl's own executors ends with
    the workflow's process, and the Snakemake executor cancels a killed run's tasks.
Expected: the output of the second, successful run stays.
Got (747385b): both apps run at once, and the interrupted run's output replaces it.
Cause: only `NodeleaseExecutor.shutdown` (integrations/parsl.py:71) cancels the apps, and Parsl does not call
    it at the exit. Nothing cancels them after SIGTERM or SIGHUP either.
Needs: the extra `parsl`.
"""

import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    Result,
    read_words,
    require_control,
    require_setup,
    run_reproduction,
    start_cluster,
    wait_until,
)

WORKFLOW = """
import contextlib, signal, sys
import parsl
from nodelease.integrations.parsl import NodeleaseExecutor

signal.signal(signal.SIGINT, signal.default_int_handler)  # A background process starts with it ignored.

@parsl.bash_app
def fit_model(iteration_count, path):
    return f"sleep {iteration_count}; echo {iteration_count} > {path}"

kernel = parsl.load(parsl.Config(executors=[NodeleaseExecutor("tomo")]))
with kernel if sys.argv[2] == "control" else contextlib.nullcontext():
    fit_model(*sys.argv[1:]).result()
"""


def check_output(cluster, path):
    def start_workflow(iteration_count):
        task_count = len(cluster.client.list_tasks("tomo"))
        argv = [sys.executable, "workflow.py", iteration_count, path]
        cluster.child_processes.append(subprocess.Popen(argv, stderr=subprocess.DEVNULL))
        wait_until(lambda: len(cluster.client.list_tasks("tomo")) > task_count, "the app was submitted")
        return cluster.child_processes[-1]

    cluster.client.drain_nodes("node0001", grace_s=0)
    process = start_workflow("8")
    process.send_signal(signal.SIGINT)
    process.wait(30)
    process = start_workflow("1")
    cluster.client.resume_nodes("node0001")
    require_setup(process.wait(60) == 0, "the second run has failed")
    cluster.client.wait_for_tasks("tomo")
    values = read_words(path)
    return Result(values == ["1"], f"the run with the parameter 1 succeeded, and its output has {values=}")


def check_interruption():
    with start_cluster(1, slots=2) as cluster:
        cluster.start_pilot("tomo", 1)
        Path("workflow.py").write_text(WORKFLOW)
        require_control(check_output(cluster, "control"))
        return check_output(cluster, "fit")


run_reproduction(check_interruption)
