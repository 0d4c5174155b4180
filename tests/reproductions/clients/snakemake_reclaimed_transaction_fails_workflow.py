"""A reclaim during an uncommitted SQLite transaction fails the workflow, though the database is unchanged.

Steps: a job inserts a row into its `update()` output, with SQLite's default settings. An urgent request takes
    its node with the default notice before the commit. The control has no request.
Promise: INT-9, TASK-6 (a reclaim uses no retry).
Expected: the job runs again and the database has the row once, as in 0.4.0 and before 182590b.
Got (182590b): the run fails with "an interrupted job may have changed the update() outputs".
Cause: `_compute_checksum` in integrations/snakemake_updates.py includes any non-empty `-journal` file, also
    one with a zeroed header, which SQLite ignores.
Needs: the extra `snakemake`.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import read_snakemake_log, start_snakemake
from support import Result, require_control, run_reproduction, start_cluster, wait_until

PROGRAM = """
import os, sqlite3, sys, time
with sqlite3.connect("catalog.db") as database:
    database.execute("CREATE TABLE IF NOT EXISTS scans (name)")
    database.execute("INSERT INTO scans VALUES (?)", sys.argv[1:])
    if sys.argv[1] == "new" and not os.path.exists("tried"):
        open("tried", "w").close()
        time.sleep(6)
"""
RULES = """
onstart:
    shell("python ../insert.py old")

rule add_row:
    output: update("catalog.db")
    shell: "python ../insert.py new"
"""


def check_workflow(cluster, directory, *, is_reclaimed):
    cluster.child_processes.append(process := start_snakemake(directory, RULES, pilot="tomo"))
    if is_reclaimed:
        wait_until(Path(directory, "tried").exists, "the job ran", 60)
        cluster.client.request_urgent(["true"], nodes=1, deadline_s=10, walltime_s=5, grace_s=2)
    exit_code = process.wait(100)
    is_refused = "may have changed" in read_snakemake_log(directory)
    headers = [path.read_bytes()[:8].hex() for path in Path(directory).glob("*-journal")]
    with contextlib.closing(sqlite3.connect(f"{directory}/catalog.db")) as database:
        rows = [name for (name,) in database.execute("SELECT name FROM scans")]
    message = f"Snakemake has {exit_code=}, {is_refused=} and {rows=}, with the journal {headers=}"
    return Result((exit_code, rows) == (0, ["old", "new"]), message)


def check_transaction():
    with start_cluster(1) as cluster:
        Path("insert.py").write_text(PROGRAM)
        cluster.start_pilot("tomo", 1)
        require_control(check_workflow(cluster, "control", is_reclaimed=False))
        return check_workflow(cluster, "workflow", is_reclaimed=True)


run_reproduction(check_transaction)
