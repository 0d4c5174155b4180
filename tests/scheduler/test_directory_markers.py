"""The markers that tell a shared directory from an empty mount point."""

import shutil

import pytest

from nodelease import directory_markers
from nodelease.directory_markers import MARKER_DIRECTORY_NAME, create_marker, write_archive_file
from nodelease.scheduler.service.directory_marking import MarkerWriter

SCHEDULER_NAMES = ["s1", "s2", "s3"]


def test_marker_of_a_single_replica_does_not_verify_the_archive(tmp_path):
    MarkerWriter(str(tmp_path), "s1", SCHEDULER_NAMES).update_marker()
    with pytest.raises(OSError, match="lacks s2, s3"):
        write_archive_file(tmp_path, "segment", b"tasks", SCHEDULER_NAMES)
    assert not (tmp_path / "segment").exists()
    MarkerWriter(str(tmp_path), "s3", SCHEDULER_NAMES).update_marker()
    write_archive_file(tmp_path, "segment", b"tasks", SCHEDULER_NAMES)
    assert (tmp_path / "segment").read_bytes() == b"tasks"


def test_replica_replaces_a_deleted_marker_but_does_not_mark_a_lost_mount(tmp_path):
    (directory := tmp_path / "archive").mkdir()
    writer = MarkerWriter(str(directory), "s1", ["s1"])
    writer.update_marker()
    shutil.rmtree(directory / MARKER_DIRECTORY_NAME)
    writer.update_marker()
    assert (directory / MARKER_DIRECTORY_NAME / "s1").exists()
    directory.rename(tmp_path / "shared")
    directory.mkdir()
    with pytest.raises(OSError, match="is not mounted"):
        writer.update_marker()
    assert not list(directory.iterdir())


def test_write_fails_if_the_mount_was_absent_only_during_it(tmp_path, monkeypatch):
    create_marker(tmp_path, "s1")
    monkeypatch.setattr(directory_markers, "replace_synced_file", lambda *_: None)
    with pytest.raises(FileNotFoundError):
        write_archive_file(tmp_path, "segment", b"tasks", ["s1"])
