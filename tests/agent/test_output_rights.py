"""A daemon that runs as root does nothing with output files that their user could not do."""

import asyncio
import os
import pwd
from types import SimpleNamespace

import pytest

from nodelease.output_files import read_output_file
from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.node import NodeReport
from nodelease.scheduler.service.cleanup import _delete_queue_files
from tests.agent.harness import open_patched_site, open_site
from tests.agent.test_output import start_rank

OTHER_USER_ID = 65533
CAP_SYS_RESOURCE = 24
# The kernel exempts a write from quotas and reserved blocks by these two values of the writing thread.
RECORDED_WRITE_SCRIPT = f"""
import os
write = os.pwrite
def write_credentials(descriptor, data, offset):
    status = dict(line.split(":", 1) for line in open("/proc/thread-self/status"))
    overrides_quota = int(status["CapEff"], 16) >> {CAP_SYS_RESOURCE} & 1
    text = f"{{status['Uid'].split()[3]}} {{overrides_quota}}"
    return write(descriptor, text.encode().ljust(len(data))[: len(data)], offset)
os.pwrite = write_credentials
"""

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to create files of other accounts")


@pytest.mark.parametrize("file_user_id", [0, OTHER_USER_ID - 1])
def test_foreign_file_in_a_users_directory_is_not_read(tmp_path, file_user_id):
    (path := tmp_path / "1.1.stdout").write_text("content")
    os.chown(tmp_path, OTHER_USER_ID, -1)
    os.chown(path, OTHER_USER_ID, -1)
    assert read_output_file(path, 0, 100) == b"content"
    os.chown(path, file_user_id, -1)
    with pytest.raises(NodeleaseError, match=f"belongs to user id {file_user_id}"):
        read_output_file(path, 0, 100)


def test_deletion_of_a_queue_enters_no_subdirectory(tmp_path):
    (directory := tmp_path / "tasks/queue/project").mkdir(parents=True)
    (directory / "thesis").touch()
    (directory.parent / "1.1.stdout").touch()
    config = SimpleNamespace(archive_directory=None, output_directory=str(tmp_path))
    with pytest.raises(OSError, match="not empty"):
        _delete_queue_files(config, "queue")
    assert sorted(directory.parent.rglob("*")) == [directory, directory / "thesis"]


def test_copier_writes_within_the_owners_disk_quota():
    async def run_task():
        async with open_patched_site(RECORDED_WRITE_SCRIPT) as site:
            pilot = await site.grant_to_pilot(1, user="nobody")
            pilot.launch(1, "head -c 10000 /dev/zero")
            with open((await pilot.receive_outcome(1)).stdout.path) as file:
                assert file.read().split()[:2] == [str(pwd.getpwnam("nobody").pw_uid), "0"]

    asyncio.run(run_task())


@pytest.mark.parametrize("content", ["", "foreign\n"])
def test_copier_takes_only_an_empty_log_from_another_user(content):
    async def run_rank():
        async with open_patched_site("") as site:
            (path := site.directory / "output/urgent/u1/0.log").parent.mkdir(mode=0o700, parents=True)
            path.write_text(content)
            path.chmod(0o600)
            os.chown(path, OTHER_USER_ID, -1)
            assert start_rank(site, "echo own", user="nobody") == path
            error = (await site.scheduler.receive(NodeReport, exit_code=0)).output_error
            assert (path.read_text(), "Permission denied" in error) == (content or "own\n", bool(content))
            assert (path.stat().st_uid == OTHER_USER_ID) == bool(content)

    asyncio.run(run_rank())


def test_copier_takes_no_directory_from_another_user():
    async def run_tasks():
        async with open_site() as site:
            await site.start_daemon()
            pilot = await site.grant_to_pilot(1, user="nobody")
            pilot.launch(1, "seq 10000")
            directory = os.path.dirname((await pilot.receive_outcome(1)).stdout.path)
            os.chown(directory, OTHER_USER_ID, -1)
            pilot.launch(2, "seq 10000")
            assert "Permission denied" in (await pilot.receive_outcome(2)).stdout.error
            assert os.stat(directory).st_uid == OTHER_USER_ID

    asyncio.run(run_tasks())
