"""The repeat of a Parsl `bash_app` removes the rows of apps that have succeeded from their `stdout` file.

Steps: a workflow has a `NodeleaseExecutor` and Parsl's thread pool for short apps. A long app on the pilot
    and three short ones append to one `stdout`. The short ones succeed, and an urgent request then takes the
    node of the long one, which has printed nothing yet. The control has no request. A second case has two
    `NodeleaseExecutor`s with different working directories, as two workflows would have.
Promise: LIM-13.
Expected: the file has the row of each app.
Got (b94503e): every app succeeds, and the file has only the long app's row. 0.4.0 is correct.
Cause: integrations/parsl_stdout.py:66 truncates all bytes after the first attempt's offset. The registry of
    integrations/parsl.py:73 knows only apps of a `NodeleaseExecutor` with the same directory.
Needs: the extra `parsl`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import parsl
from support import Result, read_words, require_setup, run_reproduction, start_cluster, wait_until

from nodelease.integrations.parsl import NodeleaseExecutor

EXPECTED_ROWS = ["0", "1", "2", "long"]


def get_command(command, stdout=None):
    return command


def write_rows(cluster, name, executor_label, *, is_reclaimed):
    path = str(Path(f"{name}.txt").absolute())
    command = f"touch {name}.started; sleep 6; echo long"
    future = parsl.bash_app(get_command, executors=["first"])(command, stdout=path)
    wait_until(Path(f"{name}.started").exists, "the long app started")
    for index in range(3):
        parsl.bash_app(get_command, executors=[executor_label])(f"echo {index}", stdout=path).result(30)
    if is_reclaimed:
        require_setup(not future.done(), "the long app finished before the request")
        cluster.client.request_urgent(["true"], nodes=1, deadline_s=10, walltime_s=5, grace_s=0)
    future.result(60)
    return sorted(read_words(path))


def check_rows():
    with start_cluster(1, slots=2) as cluster:
        cluster.start_pilot("tomo", 1)
        Path("other").mkdir()
        executors = [
            NodeleaseExecutor("tomo", label="first"),
            NodeleaseExecutor("tomo", label="second", working_directory="other"),
            parsl.ThreadPoolExecutor(label="threads"),
        ]
        with parsl.load(parsl.Config(executors=executors)):
            rows = write_rows(cluster, "control", "threads", is_reclaimed=False)
            require_setup(rows == EXPECTED_ROWS, f"the control run has {rows=}")
            rows = {
                name: write_rows(cluster, name, name, is_reclaimed=True) for name in ("threads", "second")
            }
        return Result(all(each == EXPECTED_ROWS for each in rows.values()), f"the files have {rows=}")


run_reproduction(check_rows)
