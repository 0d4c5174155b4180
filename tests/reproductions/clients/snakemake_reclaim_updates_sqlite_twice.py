"""A reclaim applies an update twice to an SQLite database in WAL mode, and the workflow succeeds.

Steps: a job commits a row to its `update()` output, and an urgent request takes its node with the default
    notice while the connection is open. The control has no request.
Promise: INT-9, docs/integrations.md (an update is repeated only from unchanged outputs).
Expected: the database has the row once, or the workflow fails, as in 28bc089.
Got (18180ef, 0.4.0): the workflow exits with 0, and the database has the row twice.
Cause: the committed row is in `catalog.db-wal`. Neither Snakemake's restore nor the checksum in
    integrations/snakemake_updates.py covers that file, so the output counts as unchanged.
Needs: the extra `snakemake`.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_snakemake
from support import Result, require_control, run_reproduction, start_cluster, wait_until

PROGRAM = """
import os, sqlite3, sys, time
database = sqlite3.connect("catalog.db", isolation_level=None)
database.executescript("PRAGMA journal_mode=WAL; CREATE TABLE IF NOT EXISTS scans (name)")
database.execute("INSERT INTO scans VALUES (?)", sys.argv[1:])
if sys.argv[1] == "new" and not os.path.exists("tried"):
    open("tried", "w").close()
    time.sleep(6)
database.close()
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
    with contextlib.closing(sqlite3.connect(f"{directory}/catalog.db")) as database:
        rows = [name for (name,) in database.execute("SELECT name FROM scans")]
    is_correct = rows == ["old", "new"] if exit_code == 0 else is_reclaimed
    return Result(is_correct, f"Snakemake has {exit_code=} and {rows=}")


def check_update():
    with start_cluster(1) as cluster:
        Path("insert.py").write_text(PROGRAM)
        cluster.start_pilot("tomo", 1)
        require_control(check_workflow(cluster, "control", is_reclaimed=False))
        return check_workflow(cluster, "workflow", is_reclaimed=True)


run_reproduction(check_update)
