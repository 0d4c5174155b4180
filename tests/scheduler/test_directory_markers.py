"""The site's id tells the shared directories from their mount points."""

import json
import shutil
import subprocess
import sys

import pytest

from nodelease import directory_markers
from nodelease.cli.main import run_command
from nodelease.config import load_site_config
from nodelease.deployment import doctor
from nodelease.directory_markers import SITE_ID_NAME, write_archive_file, write_site_id
from nodelease.local.state_directory import StateDirectory
from nodelease.mounts import find_mount_point

CONFIG_TEXT = """
tls_directory = "tls"
output_directory = "output"
archive_directory = "archive"
store = [{name = "a", address = "127.0.0.1:0", peer_address = "127.0.0.1:0"}]
scheduler = [{name = "b", address = "127.0.0.1:0", http_address = "127.0.0.1:0"}]
"""


@pytest.fixture
def mark_directories(tmp_path, capsys):
    def mark_directories():
        exit_code = run_command(["site", "mark-directories", "--config", f"{tmp_path}/site.toml", "--json"])
        return exit_code, capsys.readouterr().out

    (tmp_path / "site.toml").write_text(CONFIG_TEXT)
    for name in ("output", "archive"):
        (tmp_path / name).mkdir()
    return mark_directories


def check_archive(tmp_path):
    config = load_site_config(tmp_path / "site.toml")
    return doctor._check_directory("archive_directory", config.archive_directory, config)


def test_command_gives_a_replaced_directory_the_id_of_the_other(tmp_path, mark_directories):
    assert "site mark-directories" in check_archive(tmp_path).detail
    site_id = json.loads(mark_directories()[1])["site_id"]
    shutil.rmtree(tmp_path / "output")
    exit_code, text = mark_directories()
    assert exit_code == 2 and "No such file or directory" in text
    (tmp_path / "output").mkdir()
    assert json.loads(mark_directories()[1])["site_id"] == site_id
    assert {path.read_text() for path in tmp_path.glob(f"*/{SITE_ID_NAME}")} == {f"{site_id}\n"}
    assert check_archive(tmp_path).status == "ok"


def test_directories_of_two_sites_are_refused(tmp_path, mark_directories):
    for name in ("output", "archive"):
        write_site_id([tmp_path / name])
    exit_code, text = mark_directories()
    assert exit_code == 2 and "different sites" in text
    assert "different sites" in check_archive(tmp_path).detail


def test_another_sites_directory_is_refused(tmp_path, mark_directories):
    site_id = json.loads(mark_directories()[1])["site_id"]
    other_path = tmp_path / "other.toml"
    text = (tmp_path / "site.toml").read_text()
    other_path.write_text(text.replace('"output"', '"other"').replace('archive_directory = "archive"', ""))
    (tmp_path / "other").mkdir()
    assert run_command(["site", "mark-directories", "--config", str(other_path)]) == 0
    (tmp_path / "other" / SITE_ID_NAME).replace(tmp_path / "output" / SITE_ID_NAME)
    command = [sys.executable, "-m", "nodelease", "agent", "run", "--config", tmp_path / "site.toml"]
    result = subprocess.run([*command, "--name=a", f"--run-directory={tmp_path}/run"], capture_output=True)
    assert result.returncode == 2 and b"belongs to another site" in result.stderr
    assert "belongs to another site" in mark_directories()[1]
    with pytest.raises(OSError, match="belongs to another site"):
        write_archive_file(tmp_path / "output", "segment", b"tasks")
    for name in ("output", "archive"):
        (tmp_path / name / SITE_ID_NAME).unlink()
    assert mark_directories()[0] == 0
    assert (tmp_path / "output" / SITE_ID_NAME).read_text() == f"{site_id}\n"


@pytest.mark.parametrize("entry", ["", "lost+found", ".schedulers/scheduler1"])
def test_nothing_is_archived_in_a_mount_point(tmp_path, entry):
    (tmp_path / entry).mkdir(parents=True, exist_ok=True)
    with pytest.raises(OSError, match="is not mounted"):
        write_archive_file(tmp_path, "segment", b"tasks")
    assert not (tmp_path / "segment").exists()


def test_write_fails_if_the_mount_was_absent_only_during_it(tmp_path, monkeypatch):
    write_site_id([tmp_path])
    monkeypatch.setattr(directory_markers, "replace_synced_file", lambda *_: None)
    with pytest.raises(FileNotFoundError):
        write_archive_file(tmp_path, "segment", b"tasks")


def test_local_cluster_marks_its_directories_once_and_later_only_those_that_it_creates(tmp_path):
    state = StateDirectory(tmp_path)
    (state.archive_directory / "events").mkdir(parents=True)  # As an earlier release has left it.
    state.create_subdirectories()
    site_id = directory_markers.read_site_id([state.output_directory, state.archive_directory])
    state.archive_directory.rename(tmp_path / "unmounted")
    state.archive_directory.mkdir()
    shutil.rmtree(state.output_directory)
    state.create_subdirectories()
    assert directory_markers.read_site_id([state.output_directory]) == site_id
    assert not list(state.archive_directory.iterdir())


def test_mount_point_is_the_innermost_one():
    paths = ("/proc", "/proc/absent", "/process")
    assert [find_mount_point(path) for path in paths] == ["/proc", "/proc", "/"]
