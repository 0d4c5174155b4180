import os
import signal
import subprocess
import uuid

import pytest
from msgspec.structs import replace

from nodelease.local.processes import find_status, is_running, kill_process_trees, read_status


@pytest.fixture
def start_shell():
    """Return a function that runs a script and returns the ids of the shell and of the pid that it prints."""
    shells = []

    def start(script, **environment):
        shell = subprocess.Popen(["sh", "-c", script], stdout=subprocess.PIPE, env=os.environ | environment)
        shells.append(shell)
        shell_id = read_status(shell.pid).id
        return shell_id, read_status(int(shell.stdout.readline())).id

    yield start
    for shell in shells:
        shell.kill()
        shell.wait()
        shell.stdout.close()


@pytest.fixture
def marker():
    return str(uuid.uuid4())


def test_stopped_descendant_in_other_session_is_killed(start_shell, marker):
    shell_id, child_id = start_shell("setsid env -i sleep 60 & echo $!; wait")
    for process_id in (child_id, shell_id):
        os.kill(process_id.pid, signal.SIGSTOP)
    assert find_status(shell_id) is not None
    assert kill_process_trees([shell_id], f"MARKER={marker}") == 2
    assert (find_status(shell_id), find_status(child_id)) == (None, None)


def test_unrecorded_process_is_found_by_exact_environment_entry(start_shell, marker):
    marked_id, _ = start_shell("echo $$; kill -STOP $$", MARKER=marker)
    other_id, _ = start_shell("echo $$; kill -STOP $$", MARKER=f"{marker}2")
    assert kill_process_trees([], f"MARKER={marker}") == 1
    assert find_status(marked_id) is None
    assert is_running(other_id)


@pytest.mark.parametrize("difference", [{"start_ticks": 1}, {"boot_id": "earlier"}])
def test_reused_pid_is_not_killed(start_shell, marker, difference):
    shell_id, _ = start_shell("echo $$; exec sleep 60")
    assert kill_process_trees([replace(shell_id, **difference)], f"MARKER={marker}") == 0
    assert is_running(shell_id)


def test_killed_process_is_never_reported_as_running(start_shell):
    for _ in range(50):
        shell_id, _ = start_shell("echo $$; exec sleep 60")
        os.kill(shell_id.pid, signal.SIGKILL)
        assert not is_running(shell_id)
