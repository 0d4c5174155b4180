"""`delete_reservation` deletes the reservation and then raises `NotFoundError`, if its first answer is late.

Steps: the store is paused for 1.5 s while a client deletes an existing reservation. The control run has no
    pause.
Promise: CALL-3 (every SDK call is idempotent) and OWN-14.
Expected: the call returns the deleted reservation.
Got (0.4.0): `NotFoundError: reservation 'beamtime' does not exist`, although this call has deleted it.
Cause: the SDK repeats the call after 0.75 s. scheduler/api/reservation_routes.py:19-24 keeps no record of the
    call that deleted a reservation, so the second copy fails.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import pause_processes
from support import Result, require_control, run_reproduction, start_cluster


def delete_reservation(cluster, *, is_store_paused):
    client, store_pid = cluster.client, cluster.get_pid("store1")
    client.create_reservation(
        "beamtime", user="nobody", nodes=1, start_time=time.time() + 600, duration_s=600
    )
    with ThreadPoolExecutor() as executor:
        with pause_processes([store_pid] if is_store_paused else []):
            deletion = executor.submit(client.delete_reservation, "beamtime")
            time.sleep(1.5)
        error = deletion.exception()
    return Result(error is None, f"{error=}, and {len(client.list_reservations())} reservations remain")


def check_deletion():
    with start_cluster(4) as cluster:
        require_control(delete_reservation(cluster, is_store_paused=False))
        return delete_reservation(cluster, is_store_paused=True)


run_reproduction(check_deletion)
