"""The init creates the result directory of an attempt."""

import os
import shutil
import stat
from unittest.mock import Mock

import pytest

from nodelease.agent.containment.attempt_directory import create_attempt_directory
from nodelease.protocol.attempts import ResultTarget
from nodelease.protocol.inheritance import Inheritance
from nodelease.protocol.message import Command
from nodelease.result_directories import QUEUE_ATTRIBUTE, STAGING_VARIABLE


def create_directory(path, *, umask=0o022, is_restored=False, is_abandoned=False, queue_id="q"):
    environment = {"NODELEASE_TASK_ID": "9", "NODELEASE_ATTEMPT": "2", "NODELEASE_EPOCH": "7"}
    environment[STAGING_VARIABLE] = f"{path}/.attempts-p"
    command = Command(("true",), "/", environment, inheritance=Inheritance(umask))
    create_attempt_directory(
        command, ResultTarget(4, is_restored, "-p-a-epoch7"), queue_id, lambda: is_abandoned
    )
    return path / ".attempts-p/9.2"


@pytest.mark.parametrize("umask", [0o002, 0o077])
def test_new_directories_have_the_umask_of_the_task(tmp_path, umask):
    path = create_directory(tmp_path / "out", umask=umask)
    assert {stat.S_IMODE(each.stat().st_mode) for each in (path, *path.parents[:2])} == {0o777 & ~umask}


def test_directory_of_a_withdrawn_attempt_is_emptied(tmp_path):
    (create_directory(tmp_path) / "partial").touch()
    assert not os.listdir(create_directory(tmp_path))


def test_existing_result_is_moved_only_by_a_live_attempt_from_before_a_restore(tmp_path):
    create_directory(tmp_path).rename(tmp_path / "4")
    with pytest.raises(ValueError, match="already has 4"):
        create_directory(tmp_path)
    create_directory(tmp_path, is_restored=True, is_abandoned=True)
    assert (tmp_path / "4").exists()
    assert sorted(os.listdir(create_directory(tmp_path, is_restored=True).parent)) == [
        ".queue-q",
        "9.2",
        "9.2-p-a-epoch7",
        "before-restore-4.7",
    ]
    assert not (tmp_path / "4").exists()


def assert_result_is_kept(path):
    with pytest.raises(ValueError, match="already has 4, which may be another pilot's"):
        create_directory(path, is_restored=True)
    assert (path / "4").exists()


def test_restored_task_keeps_the_result_of_another_pilot_whatever_its_ctime(tmp_path):
    create_directory(tmp_path)
    (tmp_path / ".attempts-other/4.1").mkdir(parents=True)
    (tmp_path / ".attempts-other/4.1").rename(tmp_path / "4")
    assert_result_is_kept(tmp_path)
    os.utime(tmp_path / ".attempts-other", (0, (tmp_path / "4").stat().st_ctime - 60))
    assert_result_is_kept(tmp_path)


def test_restored_task_keeps_the_result_of_a_deleted_pilot_of_the_same_name(tmp_path):
    create_directory(tmp_path, queue_id="deleted").rename(tmp_path / "4")
    assert_result_is_kept(tmp_path)
    (queue_path := tmp_path / ".attempts-p/.queue-q").touch()
    for offset_s in (1, -1):
        os.utime(queue_path, (0, (tmp_path / "4").stat().st_ctime + offset_s))
        assert_result_is_kept(tmp_path)


def test_restored_task_keeps_a_result_from_before_the_first_attempt_of_its_queue(tmp_path):
    (tmp_path / "4").mkdir()
    assert_result_is_kept(tmp_path)
    (queue_path := tmp_path / ".attempts-p/.queue-q").parent.mkdir()
    queue_path.touch()
    os.utime(queue_path, (0, (tmp_path / "4").stat().st_ctime + 1))
    assert_result_is_kept(tmp_path)


def test_restored_task_keeps_a_result_that_names_another_queue(tmp_path):
    create_directory(tmp_path / "other", queue_id="other").rename(tmp_path / "4")
    if QUEUE_ATTRIBUTE not in os.listxattr(tmp_path / "4"):
        pytest.skip("tmp_path has no extended attributes")
    create_directory(tmp_path / "own").parent.rename(tmp_path / ".attempts-p")
    os.utime(tmp_path / ".attempts-p/.queue-q", (0, 0))
    assert_result_is_kept(tmp_path)


@pytest.mark.xfail(strict=True, reason="a result does not name the queue that has published it")
def test_restored_task_keeps_a_changed_result_whose_staging_directory_was_deleted(tmp_path):
    (tmp_path / "4").mkdir()
    create_directory(tmp_path / "other").parent.rename(tmp_path / ".attempts-p")
    (tmp_path / "4").chmod(0o770)
    assert_result_is_kept(tmp_path)


NO_ATTRIBUTES = pytest.mark.xfail(strict=True, raises=ValueError, reason="a result does not name its queue")


@pytest.fixture(params=[True, pytest.param(False, marks=NO_ATTRIBUTES)])
def has_attributes(request, monkeypatch):
    if not request.param:
        monkeypatch.setattr(os, "setxattr", Mock(side_effect=OSError))


def test_restored_task_replaces_its_own_result_without_its_staging_directory(tmp_path, has_attributes):
    create_directory(tmp_path).rename(tmp_path / "4")
    shutil.rmtree(tmp_path / ".attempts-p")
    create_directory(tmp_path, is_restored=True)
    assert (tmp_path / ".attempts-p/before-restore-4.7").exists()


def test_restored_task_replaces_its_own_result_in_a_directory_that_another_pilot_has_used(
    tmp_path, has_attributes
):
    (tmp_path / ".attempts-other").mkdir()
    create_directory(tmp_path).rename(tmp_path / "4")
    create_directory(tmp_path, is_restored=True)
    assert not (tmp_path / "4").exists()


def test_restored_task_moves_its_read_only_result(tmp_path, monkeypatch):
    def rename_as_ordinary_user(path, target_path):
        if not path.stat().st_mode & 0o200:
            raise PermissionError(path)
        os.rename(path, target_path)

    create_directory(tmp_path).rename(tmp_path / "4").chmod(0o555)
    monkeypatch.setattr(type(tmp_path), "rename", rename_as_ordinary_user)
    create_directory(tmp_path, is_restored=True)
    assert [path.stat().st_mode & 0o777 for path in tmp_path.glob(".attempts-p/before-restore-*")] == [0o555]
