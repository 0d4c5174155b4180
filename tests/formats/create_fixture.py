"""Stores one of everything with the installed release: `python tests/formats/create_fixture.py VERSION`.

The archive holds a store backup, the files of the cluster, and in expected.json what clients were told.
"""

import json
import os
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import msgspec

from nodelease import Client, TaskSpec
from nodelease.local.cluster import LocalCluster
from nodelease.verify.waiting import wait_until
from nodelease.verify.worlds import write_pmi_program

NODE_COUNT = 4
SLOTS = 2
TIMEOUT_S = 120
MAX_WALLTIME_S = 300 * 86_400
LOCATION = {"working_directory": "/", "environment": {"PATH": "/usr/bin:/bin"}}
# Enough for a segment in the archive.
BULK_TASKS = [TaskSpec(command=("echo", f"{index:01000d}")) for index in range(1200)]
SAMPLE_TASKS = [
    TaskSpec(command=("sh", "-c", "echo $NODELEASE_ARRAY_INDEX"), array=((1, 3, 1),)),
    TaskSpec(command=("sh", "-c", "echo failure >&2; exit 3"), retries=1),
    TaskSpec(command=("seq", "20000"), priority=5, estimate_s=1),
]
QUEUED_JOB_OPTIONS = {
    "id": "supervised",
    "nodes": NODE_COUNT,
    "walltime_s": 60,
    "priority": -3,
    "ranks_per_node": 2,
    "is_once": True,
    "kill_on_failure": True,
    "restarts": 2,
    "signal_number": 10,
    "notice_s": 5,
}
HELD_JOB_OPTIONS = {
    "id": "held",
    "nodes": NODE_COUNT,
    "walltime_s": 60,
    "after": ["any:job:waiting"],
    "array": "1-3%2",
    "is_preemptible": True,
    "prefer_label": "rack",
    "account": "tomo",
}
POLICY = {"history_event_count": 10, "history_record_count": 24}
FILE_NAMES = ["site.toml", "client.toml", "cluster.json", "store.db", "expected.json", "archive", "output"]


def read_state(client):
    """Return what must never change."""
    task_ids = [task.id for task in client.list_tasks("sample")]
    other_pilots = {pilot.name for pilot in client.list_pilots()} & {"results", "workers", "scan"}
    other_ids = sorted(
        {request.id for request in client.list_urgent()} & {"world", "broken_world", "partial"}
    )
    return msgspec.to_builtins(
        {
            "tasks": [client.get_task("sample", task_id) for task_id in task_ids],
            "output": [client.read_task_logs("sample", task_id) for task_id in task_ids[:5]],
            "errors": client.read_task_logs("sample", 4, stream="stderr"),
            "results": client.read_task_results("sample", 0),
            "bulk_counts": client.get_task_summary("bulk").counts,
            "bulk_task": client.get_task("bulk", len(BULK_TASKS)),
            "pilots": [client.get_pilot(name).spec for name in ("sample", "bulk")],
            "requests": [client.get_urgent(id) for id in ("granted", "refused")],
            "request_output": client.read_urgent_logs("granted", rank=1),
            "job": client.get_job("failed"),
            "waiting_job_state": client.get_job("waiting").state,
            "tokens": client.list_tokens(),
            "drained_nodes": [(n.name, n.reason) for n in client.list_nodes() if n.state == "drained"],
            "events": client.list_events(after=0, limit=20),
            "other_tasks": {name: client.get_task(name, 2).spec for name in other_pilots},
            "other_requests": [
                (client.get_urgent(id), client.read_urgent_logs(id, rank=1)) for id in other_ids
            ],
            "queued_jobs": {
                job.id: (job.priority, job.ranks_per_node, job.is_once)
                for job in client.list_jobs()
                if job.state == "queued"
            },
            "reservations": client.list_reservations(),
            "accounts": client.list_accounts(),
            "charges": [each for each in client.list_charged_allocations() if each.account],
            "maintenance": client.list_maintenance(),
            "revocations": client.list_certificate_revocations(),
            "audit": [
                (event.kind, event.owner, event.actor, event.token_id, event.source_address, event.detail)
                for event in client.list_events(after=0, limit=1000)
                if event.actor and event.owner != "pilot:spooled"
            ],
            "charged_jobs": [
                client.get_job(job.id) for job in client.list_jobs() if job.account and "held" not in job.id
            ],
            "held_jobs": [
                (job.id, job.after, job.array, job.is_preemptible, job.account)
                for job in client.list_jobs()
                if "held" in job.id
            ],
            "pilot_requests": [
                (each.id, each.pilot, each.status, each.account, each.preempted_jobs)
                for each in client.list_urgent()
                if each.pilot
            ],
        }
    )


def store_expired_runs(client):
    """Only a summary of the first of them remains."""
    for index in range(4 * POLICY["history_record_count"]):
        client.request_urgent(
            ["true"], id=f"expired{index}", nodes=100, deadline_s=30, walltime_s=60, **LOCATION
        )


def store_parallel_runs(client, directory):
    program = str(write_pmi_program(directory))
    broken_world = ["sh", "-c", '"$0" && test $NODELEASE_RANK = 0', program]
    for id, command, options in (
        ("world", [program], {"nodes": 2, "ranks_per_node": 2, "priority": 7}),
        ("broken_world", broken_world, {"nodes": 2, "restarts": 1}),
        ("partial", ["echo", "partial"], {"nodes": 100, "min_nodes": 2, "is_immediate": True}),
    ):
        client.request_urgent(command, id=id, deadline_s=30, walltime_s=60, **options, **LOCATION)
        client.wait_for_urgent(id, timeout_s=TIMEOUT_S)


def store_reservations(client):
    for name, delay_s in (("active", 0), ("pending", 2 * 86_400)):
        client.create_reservation(
            name, user="nobody", nodes=1, start_time=time.time() + delay_s, duration_s="1d"
        )


def store_charged_runs(client, directory):
    """An urgent pilot preempts a job, on which an array and a batch script depend."""
    client.set_account("tomo", members="nobody,@imaging", node_hours=50_000, share=3)
    options = {"account": "tomo", **LOCATION}
    command = ["sh", "-c", 'test -e "$0" || sleep 600', str(directory / "preempted")]
    client.submit_job(command, id="preempted", nodes=3, walltime_s=900, is_preemptible=True, **options)
    (script_path := directory / "job.sh").write_text("#!/bin/sh\n#SBATCH -N 1 -t 1\nsrun true\n")
    client.submit_job(
        [str(script_path)], id="script", is_batch_script=True, after=["job:preempted"], **options
    )
    client.submit_job(
        ["true"], id="array", nodes=1, walltime_s=60, array="1-2", after=["job:script"], **options
    )
    wait_until(lambda: client.get_job("preempted").state == "running", TIMEOUT_S, "the preemptible job")
    assert client.start_urgent_pilot("scan", 2, id="scan", deadline_s=60, account="tomo").status == "granted"
    (directory / "preempted").touch()
    client.submit_tasks("scan", [TaskSpec(command=("true",), preempt=True, array=((1, 2, 1),))], **LOCATION)
    client.wait_for_tasks("scan", timeout_s=TIMEOUT_S)
    client.stop_pilot("scan")
    assert client.wait_for_job("array", timeout_s=TIMEOUT_S).state == "succeeded"
    assert client.get_job("preempted").preemption_count == 1
    command = ["sh", "-c", "trap 'exit 0' USR1; sleep 600; true"]
    warning = {"signal_number": signal.SIGUSR1, "notice_s": 5, "signal_target": "all"}
    client.submit_job(command, id="interrupted", nodes=1, walltime_s=10, **warning, **options)
    assert client.wait_for_job("interrupted", timeout_s=TIMEOUT_S).state == "interrupted"


def store_records(client, directory):
    store_expired_runs(client)
    client.create_token("nobody", "urgent", urgent_node_quota=7)
    client.drain_nodes(["node0004"], reason="a fan is broken")
    for name in ("sample", "bulk"):
        client.start_pilot(name, 1, signal_number=10, notice_s=1, signal_target="main")
    client.submit_tasks("sample", SAMPLE_TASKS, key="samples", **LOCATION)
    client.wait_for_tasks("sample", timeout_s=TIMEOUT_S)
    for id, node_count in (("granted", 3), ("refused", 100)):
        client.request_urgent(["echo", id], id=id, nodes=node_count, deadline_s=30, walltime_s=60, **LOCATION)
        client.wait_for_urgent(id, timeout_s=TIMEOUT_S)
    store_parallel_runs(client, directory)
    client.submit_job(["false"], id="failed", nodes=1, walltime_s=60, **LOCATION)
    client.wait_for_job("failed", timeout_s=TIMEOUT_S)
    for name in ("sample", "bulk"):
        client.stop_pilot(name)
        client.wait_for_pilot_end(name, timeout_s=TIMEOUT_S)
    store_charged_runs(client, directory)
    client.submit_tasks("sample", [["echo", "cancelled"], ["echo", "queued"]], **LOCATION)
    client.cancel_tasks("sample", [6])
    client.resubmit_failed_tasks("sample")
    client.submit_tasks("bulk", BULK_TASKS, **LOCATION)
    client.cancel_tasks("bulk", [(1, len(BULK_TASKS) - 1)])
    client.start_pilot("results", 2)
    client.submit_tasks("results", [["true"]] * 3, result_directory=directory / "results", **LOCATION)
    client.wait_for_tasks("results", timeout_s=TIMEOUT_S)
    client.submit_tasks("results", BULK_TASKS, **LOCATION)
    client.wait_for_tasks("results", timeout_s=TIMEOUT_S)
    client.purge_tasks("results", [1])
    client.stop_pilot("results")
    client.start_pilot("workers", 2, walltime_s=MAX_WALLTIME_S)
    client.start_workers("workers", ["sleep", "86400"], **LOCATION)
    wait_until(lambda: client.get_task_summary("workers").counts["running"] == 2, TIMEOUT_S, "two workers")
    client.resize_pilot("workers", 1, max_nodes=1)
    wait_until(lambda: client.get_pilot("workers").node_count == 1, TIMEOUT_S, "the resize")
    client.submit_job(["true"], id="waiting", nodes=NODE_COUNT, walltime_s=60, **LOCATION)
    client.submit_job(["true"], **QUEUED_JOB_OPTIONS, **LOCATION)
    client.submit_job(["true"], **HELD_JOB_OPTIONS, **LOCATION)
    assert client.resize_urgent_pilot("workers", 1, id="firm", deadline_s=60).status == "granted"
    store_reservations(client)
    start_time = time.time() + 30 * 86_400
    client.create_maintenance(
        "node0003", name="fans", start_time=start_time, duration_s="1h", reason="new fans"
    )
    client.revoke_certificates("retired")


def spool_outcome(cluster, client):
    """Let one task finish while its pilot is frozen, so that only its node knows the outcome."""
    client.start_pilot("spooled", 1, walltime_s=MAX_WALLTIME_S, priority=1)
    client.submit_tasks(
        "spooled", [["sh", "-c", "sleep 3; echo first attempt $NODELEASE_ATTEMPT"]], **LOCATION
    )
    wait_until(lambda: client.get_task("spooled", 1).state == "running", TIMEOUT_S, "the attempt")
    time.sleep(1)
    for process in cluster.list_processes():
        if process.role == "pilot":
            os.kill(process.pid, signal.SIGSTOP)
    time.sleep(4)


def remove_owner(member):
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return member


def main():
    with tempfile.TemporaryDirectory(prefix="nodelease-") as name:
        directory = Path(name)
        with (
            LocalCluster.create(directory, NODE_COUNT, SLOTS, replicas=1, policy=POLICY) as cluster,
            Client(cluster.client_config_path) as client,
        ):
            store_records(client, directory)
            (directory / "expected.json").write_text(json.dumps(read_state(client)))
            spool_outcome(cluster, client)
            backup = ["store", "backup", directory / "store.db", "--config", cluster.site_config_path]
            subprocess.run([sys.executable, "-m", "nodelease", *backup], check=True)
        with tarfile.open(Path(__file__).with_name(f"{sys.argv[1]}.tar.xz"), "w:xz") as archive:
            for path in [*(directory / name for name in FILE_NAMES), *directory.glob("data/node*/spool*")]:
                archive.add(path, path.relative_to(directory), filter=remove_owner)


if __name__ == "__main__":
    main()
