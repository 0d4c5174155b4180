"""If Dask's configuration file has a `temporary-directory` in /dev/shm, every task on a site fails.

Steps: a YAML file in `DASK_CONFIG` sets `temporary-directory: /dev/shm/NAME`. That directory exists on the
    node, as after any use of Dask there. The client submits `abs`. The control run lacks the setting.
Promise: a task that writes nothing returns its value (docs/integrations.md, Dask).
Expected: both tasks succeed.
Got: each task raises that a private directory hid the machine's.
Cause: `HiddenEntryCheck` in integrations/dask_hidden_entries.py counts the worker's own scratch directory as
    a discarded write.
"""

import os
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import distributed
from _helpers import start_site
from support import Result, require_control, run_reproduction

from nodelease.integrations.dask import NodeleaseCluster


def run_task():
    with (
        NodeleaseCluster("analysis", host="127.0.0.1", worker_count=1) as cluster,
        distributed.Client(cluster) as client,
    ):
        errors = [client.submit(abs, -value).exception(30) for value in (1, 2)]
        return Result(not any(errors), f"two tasks have {errors=}")


def check_setting():
    with start_site(1, store_count=1) as site, tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        site.start_pilot("analysis", 1)
        require_control(run_task())
        Path("dask.yaml").write_text(f"temporary-directory: {directory}\n")
        os.environ["DASK_CONFIG"] = os.path.abspath("dask.yaml")
        return run_task()


run_reproduction(check_setting)
