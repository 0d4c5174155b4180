"""What NFS and Lustre need, with their behaviour imitated on a local file system."""

import asyncio
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import msgspec
import pytest

from nodelease.protocol.attempts import AttemptId, Cancel, Launch
from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.message import Command
from nodelease.results.directories import STAGING_VARIABLE, publish_attempt
from nodelease.results.publication import PublicationReply, PublicationRequest
from tests.agent.harness import AGENT_SCRIPT, CURRENT_USER, open_site, wait_until
from tests.agent.test_oom_kills import WORKER_PROGRAM

# A squashed root creates files, but cannot give them away.
SQUASHED_ROOT_SCRIPT = """
import os
def refuse_chown(*_):
    raise PermissionError(1, "Operation not permitted")
os.fchown = refuse_chown
"""
RECORDED_OPEN_SCRIPT = """
import sys
def record_open(event, arguments):
    if event == "open" and str(arguments[0]).endswith("/results"):
        open(f"{arguments[0]}/opened", "w").close()
sys.addaudithook(record_open)
"""
STALE_OPEN_SCRIPT = """
import errno, sys
from nodelease.results import directories
directories.PARENT_RETRY_DURATION_S = 0.1
def fail_open(event, arguments):
    if event == "open" and str(arguments[0]).endswith("/stale"):
        raise OSError(errno.ESTALE, "Stale file handle")
sys.addaudithook(fail_open)
"""
# It logs each fsync. That of task 2 fails, and that of task 3 waits for the file `resumed`.
RECORDED_SYNC_SCRIPT = """
import os, time
def record_sync(descriptor):
    path = os.readlink(f"/proc/self/fd/{{descriptor}}")
    with open("{0}/synced", "a") as file:
        print(path, file=file)
    if "/2.1" in path:
        raise OSError(122, "Disk quota exceeded")
    while "/3.1" in path and not os.path.exists("{0}/resumed"):
        time.sleep(0.01)
os.fsync = record_sync
"""


def test_success_needs_a_synced_result_directory_whose_sync_delays_no_handoff(tmp_path):
    async def run_tasks():
        async with open_site(shared_path=tmp_path) as site:
            script = RECORDED_SYNC_SCRIPT.format(tmp_path) + AGENT_SCRIPT
            await site.start_daemon("-c", script, site.directory, CURRENT_USER)
            pilot = await site.grant_to_pilot(1)

            def launch_task(task_id, exit_code=0):
                path = tmp_path / f"{task_id}.1"
                script = f"mkdir {path} && touch {path}/result && mkfifo {path}/fifo && exit {exit_code}"
                pilot.launch(task_id, script, environment={STAGING_VARIABLE: str(tmp_path)})

            launch_task(4, exit_code=7)
            assert (await pilot.receive_outcome(4)).exit_code == 7
            launch_task(1)
            outcome = await pilot.receive_outcome(1)
            assert (outcome.kind, outcome.exit_code) == ("exited", 0)
            assert (tmp_path / "synced").read_text().split() == [f"{tmp_path}/1.1/result", f"{tmp_path}/1.1"]
            launch_task(2)
            outcome = await pilot.receive_outcome(2)
            assert outcome.exit_code == 1 and b"Disk quota exceeded" in outcome.stderr.inline
            launch_task(3)
            await wait_until(lambda: "/3.1" in (tmp_path / "synced").read_text())
            pilot.send(Cancel(pilot.create_authority(), AttemptId(3, 1)))
            await site.revoke(2)
            attached = (await site.attach_pilot(1)).attached
            assert (attached.state, [each[0] for each in attached.running]) == ("draining", [AttemptId(3, 1)])
            (tmp_path / "resumed").touch()
            outcome = await pilot.receive_outcome(3)
            assert (outcome.kind, outcome.exit_code) == ("exited", 0)

    asyncio.run(run_tasks())


@pytest.mark.skipif(os.geteuid() != 0, reason="only a root agent changes the owner of output")
def test_owner_creates_the_output_directory_if_root_is_squashed():
    async def run_task():
        async with open_site() as site:
            (site.directory / "output/tasks").mkdir(parents=True)
            (site.directory / "output/tasks").chmod(0o1777)
            await site.start_daemon("-c", SQUASHED_ROOT_SCRIPT + AGENT_SCRIPT, site.directory, CURRENT_USER)
            pilot = await site.grant_to_pilot(1, user="nobody")
            pilot.launch(1, "seq 10000")
            output = (await pilot.receive_outcome(1)).stdout
            assert output.path, output.inline[-200:]
            assert Path(output.path).read_bytes() == subprocess.check_output(["seq", "10000"])

    asyncio.run(run_task())


def test_empty_mount_point_saves_neither_output_nor_a_result(tmp_path):
    async def run_tasks():
        async with open_site(shared_path=tmp_path) as site:
            await site.start_daemon("-c", AGENT_SCRIPT, site.directory, CURRENT_USER)
            pilot = await site.grant_to_pilot(1)
            (site.directory / "output/.site-id").unlink()
            pilot.launch(1, "seq 10000")
            assert "is not mounted" in (await pilot.receive_outcome(1)).output_error
            assert not list((site.directory / "output").iterdir())
            pilot.launch(2, "true", environment={STAGING_VARIABLE: str(tmp_path / "out/.attempts-p")})
            outcome = await pilot.receive_outcome(2)
            assert outcome.exit_code == 1 and b"cannot sync the result directory" in outcome.stderr.inline

    asyncio.run(run_tasks())


def test_publication_passes_a_cached_absence_of_the_directory(tmp_path, monkeypatch):
    (tmp_path / "results/.attempts-p/1.1").mkdir(parents=True)
    open_file, rename_file, opened_paths = os.open, Path.rename, set()

    def record_open(path, *arguments, **options):
        opened_paths.add(path)
        return open_file(path, *arguments, **options)

    def rename_after_revalidation(path, target_path):
        if tmp_path not in opened_paths:
            raise FileNotFoundError(2, "No such file or directory")
        return rename_file(path, target_path)

    monkeypatch.setattr(os, "open", record_open)
    monkeypatch.setattr(Path, "rename", rename_after_revalidation)
    assert publish_attempt(str(tmp_path / "results/.attempts-p"), 1, 1)
    assert (tmp_path / "results/1").is_dir()
    assert not publish_attempt(str(tmp_path / "results/.attempts-p"), 1, 1)


def test_publication_without_any_directory_is_an_error(tmp_path):
    with pytest.raises(NodeleaseError, match=r"cannot rename .*1\.1"):
        publish_attempt(str(tmp_path / ".attempts-p"), 1, 1)


def test_read_only_result_directory_is_published():
    user = "nobody" if os.geteuid() == 0 else CURRENT_USER  # Root needs no write permission.
    with tempfile.TemporaryDirectory() as directory:
        attempt_path = Path(directory, ".attempts-p/1.1")
        attempt_path.mkdir(mode=0o555, parents=True)
        for path in (directory, attempt_path.parent, attempt_path):
            shutil.chown(path, user if os.geteuid() == 0 else os.geteuid())
        request = msgspec.json.encode(PublicationRequest([(str(attempt_path.parent), 1, 1, None)]))
        command = [sys.executable, "-m", "nodelease.agent.publisher", user]
        reply = msgspec.json.decode(subprocess.check_output(command, input=request), type=PublicationReply)
        assert reply.errors == []
        assert not Path(directory, "1").stat().st_mode & 0o222


def test_node_opens_stale_directories_before_it_starts_a_task(tmp_path):
    async def run_task():
        async with open_site(shared_path=tmp_path) as site:
            await site.start_daemon("-c", RECORDED_OPEN_SCRIPT + AGENT_SCRIPT, site.directory, CURRENT_USER)
            pilot = await site.grant_to_pilot(1)
            directories = (str(tmp_path / "missing"), str(tmp_path / "results"))
            pilot.launch(1, f"test -e {tmp_path}/results/opened", stale_directories=directories)
            assert (await pilot.receive_outcome(1)).exit_code == 0

    (tmp_path / "results").mkdir()
    asyncio.run(run_task())


@pytest.mark.parametrize("is_worker", [False, True], ids=["task", "worker"])
def test_task_does_not_start_while_a_parent_is_stale(is_worker):
    async def run_tasks():
        async with open_site() as site:
            await site.start_daemon("-c", STALE_OPEN_SCRIPT + AGENT_SCRIPT, site.directory, CURRENT_USER)
            pilot, outcomes = await site.grant_to_pilot(1), []
            argv, request = (
                ((sys.executable, "-c", WORKER_PROGRAM), b"true") if is_worker else (("true",), None)
            )
            command = Command(argv, str(site.work_directory), worker_request=request)
            cases = [((), ()), (("/stale",), ()), (("/", "/stale"), ("/stale",)), (("/",), ())]
            for task_id, (stale, optional) in enumerate(cases, 1):
                launch = Launch(pilot.create_authority(), AttemptId(task_id, 1), command)
                pilot.send(
                    msgspec.structs.replace(launch, stale_directories=stale, optional_directories=optional)
                )
                outcomes.append(await pilot.receive_outcome(task_id))
            return [
                (each.exit_code, "Stale" in each.node_error, each.is_revalidated) for each in outcomes[1:]
            ]

    assert asyncio.run(run_tasks()) == [(127, True, False), (0, False, False), (0, False, True)]
