"""`NodeleaseCluster` refuses the retry that a user has asked Dask for, and hides the first exception.

Steps: `to_sql` runs with `retries=3` while another connection locks the SQLite database for 8 s, so that the
    first try raises before it writes. Nothing is reclaimed. The control uses Dask's `LocalCluster`.
Promise: INT-8. docs/integrations.md says that an appending task "raises here too if it is repeated", but not
    that this replaces the task's own exception.
Expected: the table has all rows, or the exception names the locked database.
Got (b94503e): only "the Dask task appends to a file or table". 0.4.0 writes all rows.
Cause: integrations/dask_appends.py:39 treats a retry after a reported exception like the repeat of a killed
    task, and Dask keeps only the last exception.
Needs: the extra `dask`, dask[dataframe] and sqlalchemy.
"""

import sqlite3
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import dask.dataframe
import distributed
import pandas
from support import Result, require_control, run_reproduction, start_cluster

from nodelease.integrations.dask import NodeleaseCluster

ROW_COUNT = 600


def check_table(workers, path):
    with workers, distributed.Client(workers) as client:
        client.wait_for_workers(1, 60)
        table = dask.dataframe.from_pandas(pandas.DataFrame({"value": range(ROW_COUNT)}), npartitions=3)
        table.to_sql("warmup", f"sqlite:///{path}")
        connection = sqlite3.connect(path, check_same_thread=False, isolation_level=None)
        connection.execute("begin exclusive")
        threading.Timer(8, connection.close).start()
        write = table.to_sql("data", f"sqlite:///{path}", if_exists="append", compute=False)
        if error := client.compute(write, retries=3).exception(60):
            return Result("locked" in str(error), f"the write has {error=}")
    (row_count,) = sqlite3.connect(path).execute("select count(*) from data").fetchone()
    return Result(row_count == ROW_COUNT, f"the table has {row_count=}")


def check_retry():
    workers = distributed.LocalCluster(
        n_workers=1, processes=False, protocol="tcp", host="127.0.0.1", dashboard_address=None
    )
    require_control(check_table(workers, "control.db"))
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        return check_table(NodeleaseCluster("tomo", host="127.0.0.1"), "table.db")


run_reproduction(check_retry)
