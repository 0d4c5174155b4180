"""A result is written once. The node's and the publisher's steps run here on a real directory."""

import asyncio
import errno
import os
import random
import shutil
import subprocess
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from nodelease.pilot.dispatch.free_slots import create_launch
from nodelease.pilot.publisher import Publisher
from nodelease.pilot.queue.records import Admitted, Ended, Placed
from nodelease.pilot.queue.submissions import append_tasks
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.protocol.attempts import Authority, Outcome, ResultTarget
from nodelease.protocol.errors import ConflictError, NotFoundError
from nodelease.protocol.message import Command
from nodelease.protocol.tasks import Submission, TaskSpec
from nodelease.results import linked_tree, publisher
from nodelease.results.attempt_directory import prepare_attempt
from nodelease.results.directories import (
    RECEIPT_NAME,
    STAGING_VARIABLE,
    format_marker_suffix,
    list_staged_task_ids,
    publish_attempt,
    wrap_command,
)
from nodelease.results.publication import PublicationRequest, StagedAttempt
from nodelease.results.publisher import handle_request
from tests.pilot.test_publisher import InProcessPublisher, MemoryStore


def run_attempt(directory, value, queue_id="p-a", epoch=1, task_id=1):
    """Write `value` in attempt 1, or return the command that the node runs instead."""
    staging_path = directory / ".attempts-p"
    environment = {"NODELEASE_TASK_ID": str(task_id), "NODELEASE_ATTEMPT": "1"}
    command = Command(("true",), "/", environment | {STAGING_VARIABLE: str(staging_path)})
    # Pilots of release 0.5.0 send `is_restored`.
    target = ResultTarget(task_id, is_restored=True, marker_suffix=format_marker_suffix(queue_id, epoch))
    if (replacement := prepare_attempt(command, target, queue_id, lambda: False)) is None:
        (staging_path / f"{task_id}.1/value").write_text(value)
    return replacement


def publish_result(directory, queue_id="p-a", epoch=1, task_id=1):
    suffix = format_marker_suffix(queue_id, epoch)
    return publish_attempt(f"{directory}/.attempts-p", task_id, 1, None, suffix, queue_id=queue_id)


@pytest.mark.parametrize(
    "change",
    ["true", "chmod -R a-w 1", "rm -r .attempts-p", "mkdir .attempts-other", "cp -r 1 2; rm -r 1; mv 2 1"],
)
def test_repeated_task_adopts_its_own_result(tmp_path, change):
    run_attempt(tmp_path, "first")
    assert publish_result(tmp_path)
    subprocess.run(change, shell=True, cwd=tmp_path, check=True)
    replacement = run_attempt(tmp_path, "second", epoch=2)
    process = subprocess.run(replacement.argv, capture_output=True, text=True, check=True)
    assert "did not run" in process.stderr and str(tmp_path / "1") in process.stderr
    assert not publish_result(tmp_path, epoch=2)
    assert (tmp_path / "1/value").read_text() == "first"


@pytest.mark.parametrize("change", ["true", "chmod g+w 1", "rm -r .attempts-p", f"rm 1/{RECEIPT_NAME}"])
def test_task_fails_on_the_result_of_another_queue(tmp_path, change):
    run_attempt(tmp_path, "other", "p-b")
    publish_result(tmp_path, "p-b")
    subprocess.run(change, shell=True, cwd=tmp_path, check=True)
    with pytest.raises(ValueError, match="already has 1, without this task's receipt"):
        run_attempt(tmp_path, "own")
    assert (tmp_path / "1/value").read_text() == "other"


def test_path_of_the_attempt_stays_valid(tmp_path):
    run_attempt(tmp_path, "first")
    (tmp_path / ".attempts-p/1.1/link").symlink_to(tmp_path / ".attempts-p/1.1/value")
    assert publish_result(tmp_path)
    assert (tmp_path / "1/link").read_text() == "first" and not (tmp_path / "1").is_symlink()
    assert list_staged_task_ids(f"{tmp_path}/.attempts-p") == []


def test_publication_is_not_settled_until_its_link_exists(tmp_path, monkeypatch):
    run_attempt(tmp_path, "first")
    attempt = StagedAttempt(f"{tmp_path}/.attempts-p", 1, 1, None, format_marker_suffix("p-a", 1))
    request = PublicationRequest([attempt], queue_id="p-a")
    with monkeypatch.context() as patch:
        patch.setattr(os, "symlink", Mock(side_effect=OSError(errno.ENOSPC, "full")))
        reply = handle_request(request)
    assert "cannot link" in reply.rename_errors[1]
    assert not reply.settled_task_ids | reply.missing_task_ids | reply.unmoved_task_ids
    assert handle_request(request).settled_task_ids == {1}
    assert (tmp_path / ".attempts-p/1.1/value").read_text() == "first"


def publish_on_nfs(directory, monkeypatch):
    monkeypatch.setattr(publisher, "find_file_system_type", lambda _: "nfs4")
    attempt = StagedAttempt(f"{directory}/.attempts-p", 1, 1, None, format_marker_suffix("p-a", 1))
    return handle_request(PublicationRequest([attempt], queue_id="p-a"))


@pytest.mark.parametrize("has_hard_links", [True, False])
def test_result_on_nfs_has_the_same_files_in_new_directories(tmp_path, monkeypatch, has_hard_links):
    """Another machine may have cached the attempt's directories."""
    run_attempt(tmp_path, "first")
    path = tmp_path / ".attempts-p/1.1"
    script = "mkdir -p a/empty; echo x > a/rows; ln -s a link; ln -s none dangling; chmod 550 a ."
    subprocess.run(script, shell=True, cwd=path, check=True)
    command = ["find", "-mindepth", "1", "!", "-name", RECEIPT_NAME, "-printf", "%p %M %l %T@\\n"]
    entries = sorted(subprocess.check_output(command, cwd=path).splitlines())
    inodes = {name: (path / name).stat().st_ino for name in (".", "a", "a/rows")}
    if not has_hard_links:
        monkeypatch.setattr(os, "link", Mock(side_effect=OSError(errno.EPERM, "no links")))
    assert publish_on_nfs(tmp_path, monkeypatch).settled_task_ids == {1}
    assert sorted(subprocess.check_output(command, cwd=tmp_path / "1").splitlines()) == entries
    new_names = [name for name, inode in inodes.items() if (tmp_path / "1" / name).stat().st_ino != inode]
    assert new_names == [".", "a"] * has_hard_links
    assert path.resolve() == (tmp_path / "1").resolve() and path.stat().st_mode & 0o777 == 0o550
    assert (path / "a/rows").stat().st_nlink == 1 and not list(path.parent.glob("tmp.*"))


def test_interrupted_publication_on_nfs_counts_as_moved_and_is_completed(tmp_path, monkeypatch):
    run_attempt(tmp_path, "first")
    with monkeypatch.context() as patch:
        patch.setattr(linked_tree, "delete_source", Mock(side_effect=OSError(errno.EIO, "failed")))
        reply = publish_on_nfs(tmp_path, monkeypatch)
    assert not reply.settled_task_ids | reply.missing_task_ids | reply.unmoved_task_ids
    assert publish_on_nfs(tmp_path, monkeypatch).settled_task_ids == {1}
    assert (tmp_path / ".attempts-p/1.1").is_symlink() and (tmp_path / "1/value").read_text() == "first"


def test_link_to_a_deleted_result_is_not_published_and_yields_to_a_new_attempt(tmp_path):
    run_attempt(tmp_path, "first")
    publish_result(tmp_path)
    shutil.rmtree(tmp_path / "1")
    with pytest.raises(NotFoundError):
        publish_result(tmp_path)
    run_attempt(tmp_path, "second", epoch=2)
    assert publish_result(tmp_path, epoch=2) and (tmp_path / "1/value").read_text() == "second"


def test_link_of_a_resubmitted_task_yields_only_if_its_result_was_replaced(tmp_path):
    run_attempt(tmp_path, "copy", task_id=2)
    publish_attempt(f"{tmp_path}/.attempts-p", 2, 1, 1, queue_id="p-a")
    with pytest.raises(ValueError, match="is the path of the result"):
        run_attempt(tmp_path, "restored", epoch=2, task_id=2)
    os.utime(tmp_path / ".attempts-p/2.1", (1, 1), follow_symlinks=False)  # Timestamps are coarse.
    shutil.rmtree(tmp_path / "1")
    for task_id in (1, 2):
        run_attempt(tmp_path, str(task_id), "p-b", task_id=task_id)
        assert publish_result(tmp_path, "p-b", task_id=task_id)
    assert [(tmp_path / f"{task_id}/value").read_text() for task_id in (1, 2)] == ["1", "2"]


def test_adoption_is_no_success_if_the_result_is_deleted_meanwhile(tmp_path):
    run_attempt(tmp_path, "first")
    publish_result(tmp_path)
    assert run_attempt(tmp_path, "second", epoch=2)
    shutil.rmtree(tmp_path / "1")
    with pytest.raises(NotFoundError):
        publish_result(tmp_path, epoch=2)
    assert not (tmp_path / "1").exists()


def test_recorded_success_does_not_publish_the_partial_attempt_of_another_generation(tmp_path):
    run_attempt(tmp_path, "complete")
    run_attempt(tmp_path, "partial", epoch=2)
    with pytest.raises(NotFoundError):
        publish_result(tmp_path)


def test_missing_attempt_does_not_claim_the_result_of_another_queue(tmp_path):
    run_attempt(tmp_path, "own")
    (tmp_path / ".attempts-p/1.1").rename(tmp_path / "moved")
    run_attempt(tmp_path, "other", "p-b")
    publish_result(tmp_path, "p-b")
    with pytest.raises(NotFoundError):
        publish_result(tmp_path)


def test_publication_does_not_replace_an_empty_result(tmp_path):
    run_attempt(tmp_path, "own")
    (tmp_path / "1").mkdir()
    with pytest.raises(ConflictError):
        publish_result(tmp_path)
    assert not os.listdir(tmp_path / "1")


@pytest.mark.parametrize("options", ["-a", "-al", "-as"])
def test_copy_of_another_result_gets_its_own_receipt(tmp_path, options):
    run_attempt(tmp_path, "first")
    publish_result(tmp_path)
    run_attempt(tmp_path, "second", task_id=2)
    subprocess.run(["cp", "-f", options, f"{tmp_path}/1/.", tmp_path / ".attempts-p/2.1"], check=True)
    publish_result(tmp_path, task_id=2)
    assert [(tmp_path / name / RECEIPT_NAME).read_text() for name in "12"] == ["p-a 1 \n", "p-a 2 \n"]


@pytest.mark.parametrize("seed", range(20))
def test_random_history_changes_no_result_and_records_no_foreign_one(tmp_path, monkeypatch, seed):
    """Two queues share the directory. An attempt fails or is staged, and any backup may be restored."""
    monkeypatch.setattr(os, "fsync", lambda descriptor: None)
    generator, first_values = random.Random(seed), {}
    records, backups = {}, [{}]  # By queue id and task id: the state, and the epoch of the attempt.
    for epoch in range(1, 150):
        key = queue_id, task_id = generator.choice(["p-a", "p-a", "p-b"]), generator.randint(1, 8)
        action = generator.choice(["fail", "stage", "stage", "publish", "publish", "backup", "restore"])
        state, staged_epoch = records.get(key, ("queued", 0))
        try:
            if action in ("fail", "stage") and state == "queued":
                run_attempt(tmp_path, f"{queue_id} {action} {epoch}", queue_id, epoch, task_id)
                records[key] = ("staged" if action == "stage" else "queued"), epoch
            elif action == "publish" and state == "staged":
                publish_result(tmp_path, queue_id, staged_epoch, task_id)
                records[key] = "succeeded", staged_epoch
        except (ValueError, ConflictError, NotFoundError):
            records[key] = "failed", epoch
        if action == "backup":
            backups.append(dict(records))
        elif action == "restore":
            records = dict(generator.choice(backups[-3:]))
        values = {int(path.parent.name): path.read_text() for path in tmp_path.glob("[0-9]/value")}
        first_values = values | first_values
        assert values == first_values
        for (queue_id, task_id), (state, _) in records.items():
            assert state != "succeeded" or values[task_id].startswith(f"{queue_id} stage")
    assert first_values


def run_in_new_queue(spec, task_id=1):
    """Run and publish `spec` in a queue with the id "p-a", and return whether it has adopted a result."""
    queue, store = TaskQueue(), MemoryStore()
    append_tasks(queue, Submission(key="key", tasks=[spec] * task_id, working_directory="/"))
    queue.append(Admitted(task_id))
    queue.append(Placed(task_id, "node", 1))
    launch = create_launch(Authority(1, b"", 1, 1), queue.tasks[task_id], queue, "node", "p-a")
    variables = {"NODELEASE_TASK_ID": str(task_id), "NODELEASE_ATTEMPT": "1"}
    command = replace(launch.command, environment=launch.command.environment | variables)
    replacement = prepare_attempt(command, launch.result_target, "p-a", lambda: False)
    suffix = launch.result_target.marker_suffix
    queue.append(Ended(Outcome(launch.attempt_id, 1, "exited", 0, 1.0, marker_suffix=suffix)))
    publisher = Publisher(store, store, queue, "p-a", InProcessPublisher())
    asyncio.run(publisher.write_batch(queue.take_records()))
    asyncio.run(publisher.publish_new_attempts())
    assert queue.get_state(task_id) == "succeeded"
    return replacement is not None


@pytest.mark.parametrize("field", ["command", "array", "environment", "working_directory"])
def test_other_task_with_the_same_ids_does_not_adopt_a_result(tmp_path, field):
    """The copy of a local cluster's directory has the same queue, and issues the same task ids."""
    environment = {STAGING_VARIABLE: str(tmp_path / ".attempts-p")}
    spec = TaskSpec(command=wrap_command(("fit", "a")), environment=environment)
    other_values = {
        "command": wrap_command(("fit", "b")),
        "array": ((7, 7, 1),),
        "environment": environment | {"INPUT": "b"},
        "working_directory": "/other",
    }
    assert not run_in_new_queue(spec)
    assert run_in_new_queue(spec)
    assert run_in_new_queue(replace(spec, original_ids=((1, 1),), working_directory="/"), task_id=2)
    with pytest.raises(ValueError, match="without this task's receipt"):
        run_in_new_queue(replace(spec, **{field: other_values[field]}))
