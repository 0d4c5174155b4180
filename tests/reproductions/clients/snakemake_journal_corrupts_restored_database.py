"""A reclaim corrupts an SQLite database that is an `update()` output.

Steps: a job commits one transaction, and an urgent request takes its node with the default notice during a
    second one, which exceeds SQLite's cache. The control has no request. A second case uses WAL mode.
Promise: INT-9, LIM-13.
Expected: the job runs again, and the database has each row once.
Got (17d9dcaf): the workflow fails, the backup is gone, and the next connection corrupts the database.
Cause: the task's Snakemake restores the database, but leaves the journal of the later content.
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
journal_mode, name = sys.argv[1:]
database = sqlite3.connect("catalog.db")
database.executescript(f"PRAGMA journal_mode={journal_mode}; PRAGMA cache_size=2")
database.execute("CREATE TABLE IF NOT EXISTS scans (name, data)")
for index in range(2):
    database.executemany("INSERT INTO scans VALUES (?, zeroblob(1000))", [(name,)] * 500)
    if index and name == "new" and os.path.exists("waits"):
        os.rename("waits", "tried")
        time.sleep(1000)
    database.commit()
    database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    if not index:
        database.execute("UPDATE scans SET data = zeroblob(1001)")
        database.commit()
database.close()
"""
RULES = """
onstart:
    shell("python ../insert.py {journal_mode} old; {command}")

rule add_rows:
    output: update("catalog.db")
    shell: "python ../insert.py {journal_mode} new"
"""


def check_workflow(cluster, directory, journal_mode, *, is_reclaimed):
    rules = RULES.format(journal_mode=journal_mode, command="touch waits" if is_reclaimed else "true")
    cluster.child_processes.append(process := start_snakemake(directory, rules, pilot="tomo"))
    if is_reclaimed:
        wait_until(Path(directory, "tried").exists, "the job ran", 60)
        cluster.client.request_urgent(["true"], nodes=1, deadline_s=60, walltime_s=5, grace_s=30)
    exit_code = process.wait(100)
    with contextlib.closing(sqlite3.connect(f"{directory}/catalog.db")) as database:
        try:
            counts = dict(database.execute("SELECT name, count(*) FROM scans GROUP BY name"))
        except sqlite3.DatabaseError as error:
            counts = error
    is_correct = (exit_code, counts) == (0, {"old": 1000, "new": 1000})
    return Result(is_correct, f"with {journal_mode=}, Snakemake has {exit_code=} and {counts=}")


def check_journals():
    with start_cluster(1) as cluster:
        Path("insert.py").write_text(PROGRAM)
        cluster.start_pilot("tomo", 1)
        require_control(check_workflow(cluster, "control", "delete", is_reclaimed=False))
        results = [check_workflow(cluster, mode, mode, is_reclaimed=True) for mode in ("delete", "wal")]
        return Result(all(each.is_correct for each in results), "; ".join(each.message for each in results))


run_reproduction(check_journals)
