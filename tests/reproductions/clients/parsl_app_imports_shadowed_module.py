"""An app of `NodeleaseProvider` imports another version of a module than the workflow does.

Steps: the workflow appends a directory to `sys.path`. It has an old copy of an installed module, here
    `colorsys`, which the workflow's own import therefore ignores. An app calls that module. The control has
    no such copy.
Promise: INT-6 and LIM-13. docs/integrations.md has the nodes use the workflow's Python environment.
Expected: the app has the workflow's value, as in 0.4.0 and with Parsl's own providers.
Got: the app succeeds with the old copy's value.
Cause: `add_program_directories` in functions/module_path.py removes the interpreter's libraries from
    `sys.path` and passes the rest as PYTHONPATH. That puts the entries that followed them in front of them.
Needs: parsl.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import parsl
from support import Result, require_control, run_reproduction, start_cluster

from nodelease.integrations.parsl import NodeleaseProvider


def convert_color():
    import importlib

    return importlib.import_module("colorsys").rgb_to_hsv(1, 0, 0)


def check_app(has_old_copy):
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        Path("library").mkdir()
        if has_old_copy:
            Path("library/colorsys.py").write_text("def rgb_to_hsv(*_):\n    return 'old copy'\n")
        sys.path.append(os.path.abspath("library"))
        executor = parsl.HighThroughputExecutor(provider=NodeleaseProvider("tomo"), address="127.0.0.1")
        with parsl.load(parsl.Config(executors=[executor], initialize_logging=False)):
            value, expected = parsl.python_app(convert_color)().result(35), convert_color()
        return Result(value == expected, f"the app has {value=}, and the workflow {expected=}")


def check_apps():
    require_control(check_app(has_old_copy=False))
    return check_app(has_old_copy=True)


if __name__ == "__main__":
    run_reproduction(check_apps)
