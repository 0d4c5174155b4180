"""The markers that tell a shared directory from an empty mount point."""

import asyncio
import contextlib
import shutil
from types import SimpleNamespace

import pytest

from nodelease import directory_markers, mounts
from nodelease.deployment import doctor
from nodelease.directory_markers import MARKER_DIRECTORY_NAME, create_marker, write_archive_file
from nodelease.local.state_directory import StateDirectory
from nodelease.mounts import find_mount_point
from nodelease.scheduler.service import directory_marking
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


def test_output_directory_on_a_new_file_system_is_marked_once_most_replicas_see_it(tmp_path):
    writers = [
        MarkerWriter(str(tmp_path), name, SCHEDULER_NAMES, is_replaceable=True) for name in ("s1", "s2")
    ]
    for writer in writers:
        writer._verified_id = (tmp_path.stat().st_dev + 1, 1)
    with pytest.raises(OSError, match="is not mounted"):
        writers[0].update_marker()
    assert not (tmp_path / MARKER_DIRECTORY_NAME).exists()
    for writer in reversed(writers):
        writer.update_marker()
    directory_markers.require_marker_majority(tmp_path, SCHEDULER_NAMES)


class MemoryClient(dict):
    async def get(self, key):
        return super().get(key)

    async def put(self, key, value):
        self[key] = value


def test_single_replica_that_restarts_without_the_mount_does_not_mark_it(tmp_path, monkeypatch):
    async def cancel_writer(_):
        raise asyncio.CancelledError

    def run_writer(mount_point):
        monkeypatch.setattr(directory_marking, "find_mount_point", lambda _: mount_point)
        with contextlib.suppress(asyncio.CancelledError):
            asyncio.run(MarkerWriter(str(tmp_path), "s1", ["s1"]).run(client))

    client, marker_directory = MemoryClient(), tmp_path / MARKER_DIRECTORY_NAME
    monkeypatch.setattr(asyncio, "sleep", cancel_writer)
    run_writer(str(tmp_path))
    shutil.rmtree(marker_directory)
    run_writer("/")
    assert not marker_directory.exists()
    marker_directory.mkdir()
    run_writer("/")
    assert (marker_directory / "s1").exists()


@pytest.mark.parametrize(
    ("line", "has_data", "is_marked"),
    [
        ("server:/a {} nfs defaults 0 0", False, False),
        ("  server:/a\t{}/ nfs", False, False),
        ("server:/a {} nfs defaults 0 0", True, True),
        ("server:/a {} nfs rw,noauto 0 0", False, True),
        ("# {} nfs defaults 0 0", False, True),
        ("server:/a {}2 nfs defaults 0 0", False, True),
        ("/dev/sda1 / ext4 defaults 0 1\n\n/dev/sda2 none swap sw\nmalformed", False, True),
    ],
)
def test_single_replica_waits_for_a_mount_that_fstab_lists(tmp_path, monkeypatch, line, has_data, is_marked):
    (directory := tmp_path.resolve() / "shared archive").mkdir()
    if has_data:
        (directory / "segment").touch()
    (tmp_path / "fstab").write_text(line.format(str(directory).replace(" ", r"\040")))
    monkeypatch.setattr(mounts, "FSTAB_PATH", tmp_path / "fstab")
    writer = MarkerWriter(str(directory), "s1", ["s1"])
    with contextlib.nullcontext() if is_marked else pytest.raises(OSError, match="is not mounted"):
        writer.update_marker()
    assert (directory / MARKER_DIRECTORY_NAME).exists() == is_marked
    monkeypatch.setattr(directory_marking, "find_mount_point", lambda _: str(directory))
    writer.update_marker()
    assert (directory / MARKER_DIRECTORY_NAME / "s1").exists()


def test_only_new_directories_of_a_local_cluster_are_marked_below_an_absent_mount(tmp_path, monkeypatch):
    state = StateDirectory(tmp_path)
    (tmp_path / "fstab").write_text(f"/dev/absent {state.path} ext4 defaults,nofail 0 2")
    monkeypatch.setattr(mounts, "FSTAB_PATH", tmp_path / "fstab")
    state.archive_directory.mkdir()
    state.create_subdirectories()
    MarkerWriter(str(state.output_directory), "s1", ["s1"]).update_marker()
    assert (state.output_directory / MARKER_DIRECTORY_NAME / "s1").exists()
    with pytest.raises(OSError, match=r"is not mounted.*fstab lists"):
        MarkerWriter(str(state.archive_directory), "s1", ["s1"]).update_marker()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no setting says that a directory is a mount")
def test_single_replica_does_not_mark_an_empty_mount_point_at_its_first_start(tmp_path, monkeypatch):
    monkeypatch.setattr(directory_marking, "find_mount_point", lambda _: "/")
    with contextlib.suppress(OSError):
        MarkerWriter(str(tmp_path), "s1", ["s1"]).update_marker()
        write_archive_file(tmp_path, "segment", b"tasks", ["s1"])
    assert not (tmp_path / "segment").exists()  # The mount would hide it.


def test_mount_point_is_the_innermost_one():
    assert [find_mount_point(path) for path in ("/proc", "/proc/absent", "/process")] == [
        "/proc",
        "/proc",
        "/",
    ]


def test_doctor_only_warns_of_a_used_directory_during_an_upgrade(tmp_path):
    config = SimpleNamespace(scheduler=[SimpleNamespace(name=name) for name in SCHEDULER_NAMES])
    create_marker(tmp_path, "s1")
    assert doctor._check_directory("output_directory", str(tmp_path), config).status == "error"
    (tmp_path / "tasks").mkdir()
    assert doctor._check_directory("output_directory", str(tmp_path), config).status == "warning"
