"""Names that programs take as theirs: pids, host names, temporary directories and IPC keys."""

import asyncio
import glob
import os
import sys
import tempfile
import uuid
from pathlib import Path

import pytest

from nodelease import Client
from nodelease.protocol.node import NodeReport
from tests.agent.harness import open_site, wait_until
from tests.agent.test_containment import IS_ROOT, with_agent
from tests.agent.test_starts import requires_fuse
from tests.slow_file_system import mount_slow_file_system

DIRECTORIES = ("/tmp", "/var/tmp", "/dev/shm")


async def run_script(pilot, task_id, script, **options):
    pilot.launch(task_id, script, **options)
    outcome = await pilot.receive_outcome(task_id)
    assert outcome.exit_code == 0, outcome
    return outcome.stdout.inline.decode() if outcome.stdout else ""


def find_stored_files(site, name):
    roots = [site.directory / "run", *map(Path, DIRECTORIES)]
    # `Path.glob` raises an error for a directory that the agent deletes meanwhile.
    return [
        Path(path)
        for root in roots
        for path in glob.glob(f"{root}/.nodelease-private-*/*/{name}", include_hidden=True)
    ]


@with_agent
async def test_next_owner_finds_no_file_or_ipc_object_of_the_former(site):
    name = uuid.uuid4().hex
    paths = " ".join(f"{directory}/{name}" for directory in DIRECTORIES)
    list_objects = f"ls -d {paths} 2>/dev/null; ipcs | grep ^0x; true"
    pilot = await site.grant_to_pilot(1)
    create_files = f"for path in {paths}; do mkdir $path; touch $path/file; chmod 0 $path; done; "
    await run_script(pilot, 1, create_files + "ipcmk -M 4096; ipcmk -Q; ipcmk -S 1")
    assert len((await run_script(pilot, 2, list_objects)).splitlines()) == 6  # One owner's tasks share them.
    assert not any(map(os.path.lexists, paths.split()))
    assert len(find_stored_files(site, name)) == 2

    await site.revoke(2)
    assert await run_script(await site.grant_to_pilot(3), 3, list_objects) == ""
    await wait_until(lambda: not find_stored_files(site, name))


@with_agent
async def test_files_of_each_amount_are_deleted_without_following_a_link(site):
    (kept_path := site.work_directory / "kept").mkdir()
    (kept_path / "file").touch()
    scripts = ["true", "touch /tmp/file", "cd /tmp; seq 200 | xargs touch", "cd /tmp; mkdir -p a/b/c/d"]
    for index, script in enumerate(scripts):
        pilot = await site.grant_to_pilot(2 * index + 1)
        await run_script(pilot, index + 1, f"ln -s {kept_path} /tmp/link; {script}")
        await site.revoke(2 * index + 2)
    await wait_until(
        lambda: len(list((site.directory / "run").glob(".nodelease-private-*"))) == 1
    )  # The spare's.
    assert (kept_path / "file").exists()


@with_agent
async def test_restarted_agent_deletes_the_files_of_its_predecessor(site):
    name = uuid.uuid4().hex
    await run_script(await site.grant_to_pilot(1), 1, f"touch /tmp/{name}")
    site.process.kill()
    assert find_stored_files(site, name)
    await site.start_daemon()
    await wait_until(lambda: not find_stored_files(site, name))


@with_agent
async def test_first_pid_differs_between_grants(site):
    pids = set()
    for epoch in (1, 3, 5):
        pids.add(await run_script(await site.grant_to_pilot(epoch), epoch, "echo $$"))
        await site.revoke(epoch + 1)
    assert len(pids) > 1


@pytest.mark.skipif(not IS_ROOT, reason="needs a root agent")
def test_link_in_the_machine_directory_gives_no_access_to_its_target():
    async def run_test(link):
        async with open_site() as site:
            (target := site.directory / "secret" / "inner").mkdir(parents=True)
            target.parent.chmod(0o700)
            link.symlink_to(target)
            with site.config_path.open("a") as file:
                file.write(f'node = {{shared_paths = ["{link}"]}}')
            await site.start_daemon()
            pilot = await site.grant_to_pilot(1, user="nobody")
            script = f"ls {link}/ 2>&1; grep CapEff /proc/self/status"
            error, capabilities = (await run_script(pilot, 1, script)).splitlines()
            assert "Permission denied" in error
            assert int(capabilities.split()[1], 16) == 0

    try:
        asyncio.run(run_test(link := Path("/tmp", uuid.uuid4().hex)))
    finally:
        link.unlink()


@requires_fuse
def test_hung_mount_in_the_machine_directory_blocks_neither_the_init_nor_the_agent():
    async def run_test(file_system):
        async with open_site() as site:
            with site.config_path.open("a") as file:
                file.write(
                    f'health_hook = [{{name = "hung", command = ["{mount_point}/check"], timeout_s = 0.1}}]\n'
                    f'node = {{shared_paths = ["{mount_point}"]}}'
                )
            file_system.pause_server()
            await site.start_daemon()
            await site.scheduler.receive(NodeReport, health_error="hook 'hung' exceeded timeout_s=0.1")
            pilot = await site.grant_to_pilot(1)
            for task_id in (1, 2):
                assert mount_point in await run_script(pilot, task_id, f"grep {mount_point} /proc/mounts")
            await site.revoke(2)
            file_system.resume_server()

    with (
        tempfile.TemporaryDirectory(dir="/tmp") as mount_point,
        mount_slow_file_system(mount_point) as file_system,
    ):
        asyncio.run(run_test(file_system))


def test_local_nodes_have_their_own_host_names_and_directories(start_cluster):
    program = """
import os, socket
for directory in "/tmp", "/dev/shm", os.environ["TMPDIR"]:
    os.makedirs(directory + "/exclusive/read-only")
    os.chmod(directory + "/exclusive", 0o500)
print(socket.gethostname(), *(socket.gethostbyname(name) for name in ("node0001", "node0002", "localhost")))
"""
    cluster = start_cluster(2, 1, replicas=1, node={"private_directories": list(DIRECTORIES)})
    addresses = [node.host for node in cluster.read_topology().list_daemons("node")]
    with Client(cluster.client_config_path) as client:
        request = client.request_urgent(
            [sys.executable, "-c", program], nodes=2, deadline_s=60, walltime_s=60
        )
        client.wait_for_urgent(request.id)
        for rank, node in enumerate(request.nodes):
            output = client.read_urgent_logs(request.id, rank=rank).decode()
            assert output.split() == [node, *addresses, "127.0.0.1"]
    cluster.stop(delete_data=True)
    assert not cluster.state_directory.exists()


def test_deleted_tmpdir_without_private_directories_exists_for_the_next_task():
    async def run_test():
        async with open_site() as site:
            with site.config_path.open("a") as file:
                file.write("node = {private_directories = []}")
            await site.start_daemon()
            pilot = await site.grant_to_pilot(1)
            await run_script(pilot, 1, 'rmdir "$TMPDIR"')
            assert await run_script(pilot, 2, "mktemp")

    asyncio.run(run_test())
