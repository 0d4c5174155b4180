"""A call reads the former target of a symbolic link that is its `Executor`'s `working_directory`.

Steps: `current` points to scan1, and one call reads a file there. The link is then changed to scan2, and
    another call reads the file. No fault is needed. The control uses a new executor for the second call.
Promise: CLI-6, LIM-13, and docs/integrations.md: "A call gets the working directory ... at `submit`".
Expected: the second call reads scan2, as a plain task and a new worker do.
Got (28bc089): it succeeds with the data of scan1. With several slots, the values of one `map` are mixed.
Cause: functions/worker.py:40 saves `os.getcwd()`, which has the link resolved, and line 53 returns there
    before each call. The worker is reused because the unresolved path is equal.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_setup, run_reproduction, start_cluster

from nodelease import Executor


def read_scan(executor, target):
    Path("current").unlink(missing_ok=True)
    Path("current").symlink_to(target)
    return executor.submit(Path("data").read_text).result(30)


def check_directory():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        for name in ("scan1", "scan2"):
            Path(name).mkdir()
            Path(name, "data").write_text(name)
        for name in ("scan1", "scan2"):
            with Executor("tomo", working_directory="current") as executor:
                require_setup(read_scan(executor, name) == name, f"the control has not read {name}")
        with Executor("tomo", working_directory="current") as executor:
            values = [read_scan(executor, name) for name in ("scan1", "scan2")]
        return Result(values == ["scan1", "scan2"], f"the calls have {values=}, expected scan1 and scan2")


run_reproduction(check_directory)
