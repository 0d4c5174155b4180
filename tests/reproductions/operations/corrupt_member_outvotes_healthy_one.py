"""One corrupt database spreads to a member that was down, and the only healthy member is then removed.

Steps: a job waits for a drained node. store3 is down, with its disk intact, while the others commit 11,000
    Raft entries. One byte of the job's command changes in the database file of the Raft follower. store3
    starts again, the scheduler restarts, and the node is resumed. In the control run, store3 misses only a
    few entries.
Promise: STORE-4, STORE-1. Only one disk is ever faulty (ASM-4).
Expected: the corrupt member is removed, and the job runs the command that was submitted.
Got (0.4.0): the healthy member is removed and copies the corrupt data. `store status` then reports no error,
    and the job runs the changed command and succeeds.
Cause: while store3 is down, store/integrity.py:56 only logs that the two hashes differ. The start gate
    compares no hashes, and store/member.py:192 makes the corrupt follower the Raft leader, which sends its
    database to store3 as a snapshot. The two copies are then the majority in store/integrity.py:46.
"""

import os
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Client, Result, poll_until, read_words, require_control, require_setup, run_reproduction

SUBMITTED_WORD, CORRUPT_WORD = "sample-0001-of-the-scan", "sample-0009-of-the-scan"
WRITER_COUNT = 8
SNAPSHOT_ENTRY_COUNT = 11_000  # etcd keeps at most 10,000 entries for a member that lags.


def read_raft_index(site):
    return max(member["raft_index"] or 0 for member in site.get_store_status()["members"])


def commit_entries(site, entry_count):
    target_index = read_raft_index(site) + entry_count
    _, token = site.client.create_token("nobody", "user")

    def revoke_token(_):  # Unlike the ledger's commits, these writes overlap.
        with Client(site.client_config_path) as client:
            for _ in range(max(1, entry_count // 100)):
                client.revoke_token(token.id)

    while read_raft_index(site) < target_index:
        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            list(executor.map(revoke_token, range(WRITER_COUNT)))


def corrupt_database(path):
    offsets = [match.start() for match in re.finditer(SUBMITTED_WORD.encode(), path.read_bytes())]
    require_setup(offsets, f"{path} does not contain {SUBMITTED_WORD=}")
    with path.open("r+b") as file:
        for offset in offsets:  # Free pages and old revisions have copies too.
            os.pwrite(file.fileno(), CORRUPT_WORD.encode(), offset)


def check_job(missed_entry_count):
    with start_site(2) as site:
        client = site.client
        client.drain_nodes("node1")
        client.submit_job(["sh", "-c", f"echo {SUBMITTED_WORD} > word"], nodes=2, walltime_s=20, id="scan")
        time.sleep(1)
        site.stop_daemons(["store3"])
        site.wait_for_store(["store1", "store2"])
        commit_entries(site, missed_entry_count)
        [corrupt_name] = [name for name, state in site.get_member_states().items() if state == "follower"]
        corrupt_database(site.get_data_directory(corrupt_name) / "member/snap/db")
        site.start_daemon("store3")

        def is_repaired():
            site.restart_exited_members()
            members = site.get_store_status()["members"]
            return all(m["state"] in ("leader", "follower") and not m["errors"] for m in members)

        def list_replaced_names():
            site.restart_exited_members()
            return [name for name in site.stores if any(site.get_data_directory(name).glob("replaced-*"))]

        replaced_names = poll_until(list_replaced_names, 80)
        is_healthy = poll_until(is_repaired, 15)
        site.stop_daemons(site.schedulers)
        site.start_daemons(site.schedulers)
        client.resume_nodes("node1")
        job = client.wait_for_job("scan", timeout_s=30)
        return Result(
            read_words("word") == [SUBMITTED_WORD],
            f"{corrupt_name=}, {replaced_names=}, {is_healthy=}; the job "
            f"that was submitted with {SUBMITTED_WORD} "
            f"has {job.state} with {read_words('word')}",
        )


def check_corruption():
    require_control(check_job(missed_entry_count=10))
    return check_job(missed_entry_count=SNAPSHOT_ENTRY_COUNT)


run_reproduction(check_corruption)
