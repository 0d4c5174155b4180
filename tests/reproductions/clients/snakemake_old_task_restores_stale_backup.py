"""A killed Snakemake's task restores an old `update()` output over the rows of later successful runs.

Steps: the pilot stops while a job is working, before it has changed the catalog. Snakemake is killed, as by a
    logout. The user finishes that update and a second one with the local executor. A pilot of the same name
    then starts, for any purpose. In the control it does not start.
Promise: LIM-13, INT-9.
Expected: the catalog keeps the rows of both successful runs. The job is idempotent.
Got (b94503e): the second row is gone. 0.4.0 keeps it.
Cause: integrations/snakemake_updates.py:22 restores the first attempt's copy, although Snakemake has since
    recorded a newer version of the output as complete.
Needs: the extra `snakemake`.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_snakemake
from support import Result, read_words, require_setup, run_reproduction, start_cluster, wait_until

RULES = """
onstart:
    shell("test -e started || echo old > catalog; touch started")

rule add_row:
    output: update("catalog")
    params: row=config.get("row", "first")
    shell:
        "test -e working || {{ touch working; sleep 100; }}; "
        "grep -q {params.row} catalog || echo {params.row} >> catalog"
"""
EXPECTED_ROWS = ["old", "first", "second"]


def check_catalog():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        cluster.child_processes.append(process := start_snakemake("workflow", RULES, pilot="tomo"))
        wait_until(Path("workflow/working").exists, "the job ran", 60)
        cluster.client.stop_pilot("tomo")
        cluster.client.wait_for_pilot_end("tomo")
        process.kill()
        process.wait()

        command = ["env", f"XDG_CACHE_HOME={Path('cache').absolute()}", sys.executable, "-m", "snakemake"]
        command += ["--scheduler=greedy", "--cores=1", "--rerun-incomplete", "--force"]
        for options in (["--unlock"], [], ["--config", "row=second"]):
            subprocess.run([*command, *options], cwd="workflow", check=True, capture_output=True)
        rows = read_words("workflow/catalog")
        require_setup(rows == EXPECTED_ROWS, f"the control has {rows=}")

        cluster.start_pilot("tomo", 1)
        cluster.client.wait_for_tasks("tomo")
        rows = read_words("workflow/catalog")
        return Result(rows == EXPECTED_ROWS, f"the catalog has {rows=}")


run_reproduction(check_catalog)
