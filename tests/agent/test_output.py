"""The way of output from a pipe through the staging directory to a file system that is full or hangs."""

import asyncio
import os
import signal
import subprocess
from pathlib import Path

import pytest

from nodelease import InvalidInputError
from nodelease.agent.output.staging import MAX_SEGMENT_COUNT, SEGMENT_BYTES
from nodelease.agent.site.shared_paths import require_writable_directory
from nodelease.directory_markers import write_site_id
from nodelease.pilot.output import read_output
from nodelease.protocol.attempts import (
    AttemptId,
    AttemptsEnded,
    Cancel,
    Output,
    OutputChunk,
    OwnershipEnded,
    ReadOutput,
)
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.message import Command
from nodelease.protocol.node import NodeReport, RankCommand
from tests.agent.harness import (
    AGENT_SCRIPT,
    CURRENT_USER,
    QUEUE_ID,
    list_children,
    open_patched_site,
    wait_until,
)

FULL_DISK_SCRIPT = """
import os
write = os.pwrite
def write_until_full(descriptor, data, offset):
    if "/output/" not in os.readlink(f"/proc/self/fd/{{descriptor}}"):
        return write(descriptor, data, offset)
    if offset >= {0}:
        raise OSError(28, "No space left on device")
    return write(descriptor, data[: {0} - offset], offset)
os.pwrite = write_until_full
"""
FAILED_SYNC_SCRIPT = """
import os
def fail_sync(_):
    raise OSError(122, "Disk quota exceeded")
os.fsync = fail_sync
"""
HUNG_SYNC_SCRIPT = """
import os, sys, time
def wait_for_server(_):
    while not os.path.exists(f"{sys.argv[1]}/work/resumed"):
        time.sleep(0.01)
os.fsync = wait_for_server
"""
NUMBERS = subprocess.check_output(["seq", "10000"])


def list_staged_files(site):
    return list((site.directory / "run/staging/files").glob("*"))


def start_rank(site, script, **fields):
    output_path = site.directory / "output/urgent/u1/0.log"
    command = Command(("sh", "-c", script), str(site.work_directory))
    rank_command = RankCommand(command, read_clock_s() + 60, str(output_path))
    site.send_grant(1, queue_id="", rank_command=rank_command, **fields)
    return output_path


@pytest.mark.parametrize(("free_bytes", "expected_bytes"), [(0, 4096), (10_000, 10_000)])
def test_full_disk_keeps_the_written_part_and_the_cause(free_bytes, expected_bytes):
    async def run_task():
        async with open_patched_site(FULL_DISK_SCRIPT.format(free_bytes)) as site:
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, f"head -c {2 * MAX_SEGMENT_COUNT * SEGMENT_BYTES} /dev/zero")
            result, content = (await pilot.receive_outcome(1)).stdout, b""
            while chunk := await read_output(result, len(content), str(site.directory / "output")):
                content += chunk
            data, notice = content.splitlines()
            assert data == bytes(expected_bytes)
            assert b"No space left on device" in notice
            files = list((site.directory / "output/tasks" / QUEUE_ID).iterdir())
            assert (files, list_staged_files(site)) == ([Path(result.path)] if free_bytes else [], [])

    asyncio.run(run_task())


def test_command_runs_on_when_its_failed_copy_outlasts_the_idle_timeout_of_the_copier():
    prologue = "from nodelease.agent.output import copier_handle\ncopier_handle.IDLE_TIMEOUT_S = 0.01\n"
    script = "echo data; until test -e failed; do sleep 0.01; done; sleep 0.2; "
    script += f"head -c {2 * MAX_SEGMENT_COUNT * SEGMENT_BYTES} /dev/zero"

    async def run_rank():
        async with open_patched_site(FULL_DISK_SCRIPT.format(0) + prologue) as site:
            start_rank(site, script)
            error = "cannot write to output_directory: No space left on device"
            await site.scheduler.receive(NodeReport, output_error=error)
            (site.work_directory / "failed").touch()
            assert (await site.scheduler.receive(NodeReport, exit_code=0)).output_error == error

    asyncio.run(run_rank())


def test_rank_reports_a_write_that_fails_only_at_the_sync():
    async def run_rank():
        async with open_patched_site(FAILED_SYNC_SCRIPT) as site:
            start_rank(site, "echo data")
            report = await site.scheduler.receive(NodeReport, exit_code=0)
            assert report.output_error == "cannot write to output_directory: Disk quota exceeded"

    asyncio.run(run_rank())


def test_agent_that_resumes_after_the_walltime_reports_the_exit_with_the_error_of_its_log():
    async def run_rank():
        async with open_patched_site(FAILED_SYNC_SCRIPT) as site:
            end_by_s = read_clock_s() + 4
            start_rank(site, "until test -e stopped; do sleep 0.01; done; echo data", end_by_s=end_by_s)
            await site.scheduler.receive(NodeReport, is_started=True)
            site.process.send_signal(signal.SIGSTOP)
            (site.work_directory / "stopped").touch()
            await asyncio.sleep(end_by_s - read_clock_s() + 0.1)
            site.process.send_signal(signal.SIGCONT)
            report = await site.scheduler.receive(NodeReport, state="ended")
            assert (report.exit_code, "quota" in report.output_error) == (0, True)

    asyncio.run(run_rank())


def test_silent_rank_gets_an_empty_log():
    async def run_rank():
        async with open_patched_site("") as site:
            output_path = start_rank(site, "true")
            assert (await site.scheduler.receive(NodeReport, exit_code=0)).output_error == ""
            assert output_path.read_bytes() == b""

    asyncio.run(run_rank())


def test_slow_log_is_complete_when_the_exit_code_is_reported():
    async def run_rank():
        async with open_patched_site(HUNG_SYNC_SCRIPT) as site:
            output_path = start_rank(site, "seq 10000; touch printed")
            await site.wait_for_files("printed")
            await asyncio.sleep(3)
            (site.work_directory / "resumed").touch()
            assert (await site.scheduler.receive(NodeReport, exit_code=0)).output_error == ""
            assert output_path.read_bytes() == NUMBERS

    asyncio.run(run_rank())


def test_hung_log_delays_the_exit_code_of_a_rank_only_briefly_and_is_completed_later():
    async def run_rank():
        async with open_patched_site(HUNG_SYNC_SCRIPT) as site:
            output_path = start_rank(site, "seq 10000")
            assert "still in progress" in (await site.scheduler.receive(NodeReport, exit_code=0)).output_error
            await site.revoke(2)
            (site.work_directory / "resumed").touch()
            await wait_until(lambda: not list_staged_files(site))
            assert output_path.read_bytes() == NUMBERS

    asyncio.run(run_rank())


@pytest.mark.parametrize("victim", [None, "copier", "agent"])
def test_finished_attempt_outlasts_a_handoff_while_its_output_hangs(victim):
    async def run_tasks():
        async with open_patched_site(HUNG_SYNC_SCRIPT) as site:
            pilot = await site.grant_to_pilot(1, user="nobody")
            pilot.launch(1, "seq 10000; echo small >&2")
            pilot.launch(2, "seq 10000; touch printed; exec sleep 600")
            await site.wait_for_files("printed")
            pilot.send(Cancel(pilot.create_authority(), AttemptId(2, 1)))
            assert "still in progress" in (await pilot.receive_outcome(2)).output_error
            await site.revoke(2)
            for request_id, (stream, expected_data) in enumerate(
                [("stdout", NUMBERS), ("stderr", b"small\n")]
            ):
                pilot.send(ReadOutput(request_id, QUEUE_ID, AttemptId(1, 1), stream, 0))
                assert (await pilot.receive(OutputChunk, request_id=request_id)).data == expected_data
            if victim == "copier":
                children = list_children(site.process.pid)
                [pid] = (
                    pid for pid in children if Path(f"/proc/{pid}/comm").read_text() == "nodelease-copy\n"
                )
                os.kill(pid, signal.SIGKILL)
            elif victim == "agent":
                site.process.kill()
                await site.start_daemon("-c", HUNG_SYNC_SCRIPT + AGENT_SCRIPT, site.directory, CURRENT_USER)
            await site.revoke(3)
            pilot = await site.attach_pilot(1)
            assert (pilot.attached.state, pilot.attached.running[0][0]) == ("draining", AttemptId(1, 1))

            (site.work_directory / "resumed").touch()
            await pilot.receive(OwnershipEnded, epoch=1)
            outcome = await pilot.receive_outcome(1)
            assert (outcome.kind, outcome.exit_code, outcome.stderr) == ("exited", 0, Output(b"small\n"))
            assert (outcome.output_error, Path(outcome.stdout.path).read_bytes()) == ("", NUMBERS)
            await wait_until(lambda: not list_staged_files(site))

    asyncio.run(run_tasks())


@pytest.mark.parametrize("tail", [b"", bytes(100)], ids=["short", "zeroed"])
def test_staged_files_of_an_old_disk_change_no_saved_output(tail):
    """A power loss can undo the deletion of the staged files, and lose or zero their last writes."""

    async def run_task():
        async with open_patched_site("") as site:
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, "seq 5000; until test -e resumed; do sleep 0.01; done; seq 5001 10000")
            await wait_until(lambda: any(path.stat().st_size > 4096 for path in list_staged_files(site)))
            old_files = {path: path.read_bytes() for path in list_staged_files(site)}
            (site.work_directory / "resumed").touch()
            output_path = Path((await pilot.receive_outcome(1)).stdout.path)
            assert (output_path.read_bytes(), list_staged_files(site)) == (NUMBERS, [])

            site.process.kill()
            for path, data in old_files.items():
                path.write_bytes(data + tail if path.suffix else data)
            await site.start_daemon()
            await wait_until(lambda: not list_staged_files(site))
            assert output_path.read_bytes() == NUMBERS

    asyncio.run(run_task())


@pytest.mark.parametrize("copied_bytes", [0, 100])
def test_next_agent_completes_the_log_of_a_lost_rank(copied_bytes):
    async def run_rank():
        async with open_patched_site("") as site:
            output_path = start_rank(site, "seq 10000; exec sleep 600")
            await wait_until(lambda: output_path.exists() and output_path.read_bytes() == NUMBERS)
            site.process.kill()
            os.truncate(output_path, copied_bytes)
            await site.start_daemon()
            await wait_until(lambda: not list_staged_files(site))
            assert output_path.read_bytes() == NUMBERS

    asyncio.run(run_rank())


def test_hung_output_bounds_the_staged_files_and_delays_no_other_task():
    async def run_tasks():
        async with open_patched_site(HUNG_SYNC_SCRIPT) as site:
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, "seq 5000000")
            await wait_until(lambda: len(list_staged_files(site)) == MAX_SEGMENT_COUNT + 2)
            pilot.launch(2, "sleep 0.3; echo small")
            assert (await pilot.receive_outcome(2)).stdout == Output(b"small\n")
            assert len(list_staged_files(site)) == MAX_SEGMENT_COUNT + 2
            assert sum(isinstance(message, AttemptsEnded) for message in pilot.messages) == 1
            (site.work_directory / "resumed").touch()
            output = (await pilot.receive_outcome(1)).stdout
            assert Path(output.path).read_bytes() == subprocess.check_output(["seq", "5000000"])

    asyncio.run(run_tasks())


@pytest.mark.parametrize("name", ["missing", "file", "mount-point", "release-0.5.0"])
def test_output_directory_that_can_save_no_output_is_rejected(tmp_path, name):
    write_site_id([tmp_path])
    (tmp_path / "file").touch()
    (tmp_path / "mount-point").mkdir()
    (tmp_path / "release-0.5.0/.schedulers").mkdir(parents=True)
    require_writable_directory(str(tmp_path))
    with pytest.raises(InvalidInputError, match=f"output_directory=.*{name}"):
        require_writable_directory(str(tmp_path / name))


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to mount a small file system")
@pytest.mark.parametrize("options", ["size=100k", "nr_inodes=1"], ids=["blocks", "inodes"])
def test_full_disk_of_the_node_loses_no_output(options):
    prologue = f"""
import os, sys
from nodelease import linux
linux.enter_mount_namespace()
os.makedirs(f"{{sys.argv[1]}}/run/staging")
linux.mount_file_system("tmpfs", f"{{sys.argv[1]}}/run/staging", "{options}")
"""

    async def run_task():
        async with open_patched_site(prologue) as site:
            pilot = await site.grant_to_pilot(1, user="nobody")
            pilot.launch(1, "seq 4000000")
            output = (await pilot.receive_outcome(1)).stdout
            assert output.error == ""
            assert Path(output.path).read_bytes() == subprocess.check_output(["seq", "4000000"])

    asyncio.run(run_task())


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to mount a small file system")
@pytest.mark.parametrize("disk_size", ["100k", "100m"])
def test_copier_that_dies_after_the_deletion_of_a_segment_loses_no_output(disk_size):
    prologue = f"""
import os, sys, time
from nodelease import linux
from nodelease.agent.output import copier_handle, staging
linux.enter_mount_namespace()
os.makedirs(f"{{sys.argv[1]}}/run/staging")
linux.mount_file_system("tmpfs", f"{{sys.argv[1]}}/run/staging", "size={disk_size}")
copier_handle._RETRY_INTERVAL_S = 0.01
def unlink(name, *, dir_fd=None, original=os.unlink):
    original(name, dir_fd=dir_fd)
    if str(name).startswith("nodelease-") and name.endswith(".0"):
        os._exit(1)
os.unlink = unlink
def create_segment(self, original=staging.StagedFile._create_segment):
    time.sleep(0.5 * (self.size_bytes == staging.SEGMENT_BYTES))  # The copier reaches the first one's end.
    return original(self)
staging.StagedFile._create_segment = create_segment
"""

    async def run_task():
        async with open_patched_site(prologue) as site:
            pilot = await site.grant_to_pilot(1)
            pilot.launch(1, "seq 4000000")
            output = (await pilot.receive_outcome(1)).stdout
            assert output.error == ""
            assert Path(output.path).read_bytes() == subprocess.check_output(["seq", "4000000"])

    asyncio.run(run_task())
