"""A member that restarts while another one copies the store waits for ever, although all members respond.

Steps: store3's disk is lost, and the operator starts it with an empty directory, as docs/store.md says. While
    it copies the store, store1 crashes and is started again with its intact disk. In the control run, store1
    crashes just after the copy.
Promise: STORE-3 (`store run` starts when all members respond), STORE-5, STORE-6.
Expected: the store has a quorum again, because both voting members run with current disks.
Got (0.4.0): there is no quorum. store1 logs "its log is not among the most recent, so it waits for a
    quorum of the other members", which cannot form without it. `store recover` ends the wait, but neither
    the log nor the manual names it for this case.
Cause: store/gate.py:30 counts only peers that wait in their own gate as less recent. The learner's etcd is
    "without_leader", and store/member.py:244 waits for its promotion without a limit, so it never returns to
    its gate.
"""

import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import create_site
from support import Result, get_last_line, poll_until, require_control, run_reproduction, wait_until

QUORUM_TIMEOUT_S = 60


def check_restart(is_during_copy):
    with create_site() as site:
        site.install_site()
        site.stop_daemons(["store3"], signal.SIGKILL)
        shutil.rmtree(site.get_data_directory("store3"))
        site.start_daemon("store3")
        wait_until((site.get_data_directory("store3") / "member/wal").exists, "store3 had begun its copy", 60)
        if not is_during_copy:
            site.wait_for_store()
        site.stop_daemons(["store1"], signal.SIGKILL)
        site.start_daemon("store1")

        def has_quorum():
            site.restart_exited_members()
            return site.get_store_status()["has_quorum"]

        if poll_until(has_quorum, QUORUM_TIMEOUT_S):
            return Result(True, "the store has a quorum again")
        last_line = get_last_line(site.read_log("store1").rpartition("waits: ")[2])
        return Result(False, f"no quorum after {QUORUM_TIMEOUT_S} s: {site.get_member_states()}; {last_line}")


def check_gate():
    require_control(check_restart(is_during_copy=False))
    for _ in range(3):  # The copy of a small store can end before the signal.
        if not (result := check_restart(is_during_copy=True)).is_correct:
            break
    return result


run_reproduction(check_gate)
