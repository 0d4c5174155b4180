"""One backup, the work that follows it, and its restore. Each test checks what one part has become."""

import contextlib
import fcntl
import re
import shutil
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

from nodelease import Client, NodeleaseError, NotFoundError
from nodelease.verify.waiting import wait_until
from tests.operations.restores import (
    CLUSTER_OPTIONS,
    TIMEOUT_S,
    archive_tasks,
    finish_tasks,
    list_head_processes,
    restore_cluster,
    run_store_command,
)

pytestmark = [pytest.mark.slow, pytest.mark.cores(2)]

NODE_COUNT = 4
# Each case is a task with a result directory of its name. The value is the input at the time of its run.
RESULT_SCRIPT = 'cp input "$NODELEASE_RESULT_DIRECTORY/value"'
CASES = ("plain", "read_only", "staging_deleted", "deleted", "cancelled")


def submit_task(client, pilot, script, **options):
    return client.submit_tasks(pilot, [("sh", "-c", script)], **options).id_ranges[0][0]


def prepare_results(site, client):
    """Task 1 of two pilots has the result directory `foreign`. Only the first of them has run."""
    for pilot in ("monday", "tuesday"):
        client.start_pilot(pilot, 1)
    submit_task(
        client, "monday", 'echo monday > "$NODELEASE_RESULT_DIRECTORY/value"', result_directory="foreign"
    )
    site.ids["resubmitted"] = submit_task(client, "monday", RESULT_SCRIPT, result_directory="resubmitted")
    for pilot in ("monday", "tuesday"):
        finish_tasks(client, pilot)
    Path("foreign/1").chmod(0o775)
    site.ids["foreign"] = submit_task(client, "tuesday", RESULT_SCRIPT, result_directory="foreign")
    for case in CASES:
        site.ids[case] = submit_task(client, "tuesday", RESULT_SCRIPT, result_directory=case)
    site.ids["output"] = submit_task(client, "tuesday", "head -c 100000 /dev/urandom")


def prepare_backup(site, client):
    prepare_results(site, client)
    archive_tasks(site.cluster, client, "purged")
    site.archived_output = client.read_task_logs("purged", 1)
    site.ids["large_output"] = submit_task(client, "purged", "seq 4000")
    finish_tasks(client, "purged")
    site.tokens = {name: client.create_token(name, "user") for name in ("kept", "revoked")}
    client.start_pilot("running", 1)
    client.wait_for_pilot("running", node_count=1, timeout_s=TIMEOUT_S)
    client.get_task_summary("running")
    [site.pilot_node] = [node.name for node in client.list_nodes() if node.owner == "pilot:running"]
    site.other_nodes = [node.name for node in client.list_nodes() if node.name != site.pilot_node]
    client.drain_nodes(site.other_nodes)
    client.submit_job(["sh", "-c", "echo started | tee -a job_starts"], id="queued", nodes=2, walltime_s=600)


def work_after_backup(site, client):
    client.resume_nodes(site.other_nodes)
    client.wait_for_job("queued", timeout_s=TIMEOUT_S)
    site.lost_time = time.time()
    Path("input").write_text("first")
    client.resubmit_failed_tasks("monday", [site.ids["resubmitted"]])
    client.start_pilot("new", 1)
    site.lost_ids = {"new": submit_task(client, "new", "true")}
    for pilot in ("monday", "tuesday", "new"):
        finish_tasks(client, pilot)
    site.first_output = client.read_task_logs("tuesday", site.ids["output"])
    Path(f"read_only/{site.ids['read_only']}").chmod(0o555)
    shutil.rmtree("staging_deleted/.attempts-tuesday")
    shutil.rmtree(f"deleted/{site.ids['deleted']}")
    Path("input").write_text("second")
    client.purge_tasks("purged", None)
    site.lost_ids["running"] = submit_task(client, "running", "flock lock sh -c 'touch locked; sleep 900'")
    wait_until(Path("locked").exists, TIMEOUT_S, "the start of the task that the backup lacks")
    site.last_sequence = client.list_events()[-1].sequence


@pytest.fixture(scope="module")
def site(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster(NODE_COUNT, 4, policy={"urgent_headroom_nodes": 0}, **CLUSTER_OPTIONS)
    directory = tmp_path_factory.mktemp("work")
    with contextlib.chdir(directory), Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
        site = SimpleNamespace(cluster=cluster, client=client, ids={})
        prepare_backup(site, client)
        run_store_command(cluster, "backup", "store.db")
        Path("latest.db").symlink_to("store.db")
        work_after_backup(site, client)
        processes = list_head_processes(cluster)
        client.revoke_token(site.tokens["revoked"][1].id)  # Just before the schedulers end.
        restore_cluster(cluster, processes, "latest.db", 1)
        client.resume_nodes(site.other_nodes)
        client.cancel_tasks("tuesday", [site.ids["cancelled"]])
        client.resubmit_failed_tasks("monday", [site.ids["resubmitted"]])
        for pilot in ("monday", "tuesday", "new"):
            client.start_pilot(pilot, 1)
        yield site


def wait_for_task(site, pilot, task_id):
    site.client.wait_for_tasks(pilot, [task_id], timeout_s=TIMEOUT_S)
    stderr = site.client.read_task_logs(pilot, task_id, stream="stderr").decode()
    return site.client.get_task(pilot, task_id).state, stderr


@pytest.mark.parametrize("case", ["plain", "read_only", "staging_deleted"])
def test_repeated_task_succeeds_with_its_first_result(site, case):
    state, stderr = wait_for_task(site, "tuesday", site.ids[case])
    assert (state, Path(f"{case}/{site.ids[case]}/value").read_text()) == ("succeeded", "first")
    assert "did not run" in stderr


def test_repeated_resubmission_succeeds_with_its_first_result(site):
    state, stderr = wait_for_task(site, "monday", site.client.list_tasks("monday")[-1].id)
    assert (state, Path("resubmitted/2/value").read_text()) == ("succeeded", "first")
    assert "did not run" in stderr


def test_deleted_result_is_computed_again(site):
    assert wait_for_task(site, "tuesday", site.ids["deleted"]) == ("succeeded", "")
    assert Path(f"deleted/{site.ids['deleted']}/value").read_text() == "second"


def test_cancellation_leaves_the_complete_result_of_the_lost_success(site):
    assert site.client.get_task("tuesday", site.ids["cancelled"]).state == "cancelled"
    assert Path(f"cancelled/{site.ids['cancelled']}/value").read_text() == "first"


def test_task_fails_on_the_result_of_another_pilot(site):
    state, stderr = wait_for_task(site, "tuesday", site.ids["foreign"])
    assert (state, Path("foreign/1/value").read_text()) == ("failed", "monday\n")
    assert "already has 1" in stderr


def test_repeated_task_does_not_overwrite_its_first_output(site):
    assert wait_for_task(site, "tuesday", site.ids["output"]) == ("succeeded", "")
    outputs = [site.first_output, site.client.read_task_logs("tuesday", site.ids["output"])]
    paths = site.cluster.state_directory.glob("output/tasks/tuesday-*/*.stdout")
    assert sorted(path.read_bytes() for path in paths) == sorted(outputs)


@pytest.mark.parametrize("pilot", ["running", "new"])
def test_id_of_a_lost_task_names_no_other_task(site, pilot):
    task_id = submit_task(site.client, pilot, "echo second >&2; exit 3")
    assert wait_for_task(site, pilot, task_id) == ("failed", "second\n")
    with pytest.raises(NotFoundError):
        site.client.wait_for_tasks(pilot, [site.lost_ids[pilot]], timeout_s=TIMEOUT_S)


def test_task_that_the_backup_lacks_is_dead_before_the_next_one_starts(site):
    assert (
        wait_for_task(site, "running", submit_task(site.client, "running", "flock -n lock true"))[0]
        == "succeeded"
    )
    with open("lock") as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_queued_job_does_not_run_again_and_keeps_its_log(site):
    job = site.client.wait_for_job("queued", timeout_s=TIMEOUT_S)
    assert job.state == "failed" and "may have run" in job.reason
    assert Path("job_starts").read_text().split() == ["started"] * 2
    paths = site.cluster.state_directory.glob("output/runs/job-queued-*/*.log")
    assert [path.read_text() for path in paths] == ["started\n"] * 2


def test_purged_task_returns_with_its_archived_result(site):
    assert site.client.read_task_logs("purged", 1) == site.archived_output


def test_purged_task_reports_its_deleted_output_file(site):
    def count_incomplete_tasks():
        return site.client.wait_for_tasks("purged", timeout_s=TIMEOUT_S).incomplete_output_count

    assert wait_until(count_incomplete_tasks, 60, "the check of the output files") == 1
    assert "was deleted" in site.client.get_task("purged", site.ids["large_output"]).reason


@pytest.mark.parametrize("name", ["kept", "revoked"])
def test_token_stays_revoked(site, name):
    path = site.cluster.client_config_path.with_name(f"{name}.toml")
    text = site.cluster.client_config_path.read_text()
    path.write_text(re.sub(r"(?m)^token = .*", f'token = "{site.tokens[name][0]}"', text))
    expectation = (
        pytest.raises(NodeleaseError, match="token") if name == "revoked" else contextlib.nullcontext()
    )
    with Client(path, timeout_s=TIMEOUT_S) as client, expectation:
        client.get_status()


def test_reader_of_the_event_log_misses_no_new_event(site):
    kinds = [event.kind for event in site.client.list_events(after=site.last_sequence, limit=1000)]
    assert "restored" in kinds and "resumed" in kinds


def test_lost_period_has_no_owner(site):
    with pytest.raises(NotFoundError, match="was restored"):
        site.client.get_node_history(site.pilot_node, at=site.lost_time)
