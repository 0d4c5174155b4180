import asyncio
import json
from pathlib import Path

import msgspec
import pytest

from nodelease.directory_markers import MARKED_SITE_KEY, create_marker
from nodelease.pilot.log.queue_log import QueueLog, list_archived_files
from nodelease.pilot.log.storage import SiteStorage
from nodelease.pilot.queue.submissions import Conditions, submit_tasks
from nodelease.pilot.queue.validation import validate_submission
from nodelease.protocol.errors import InvalidInputError, NodeleaseError
from nodelease.protocol.identifiers import GENERATION_SHIFT
from nodelease.protocol.tasks import Submission
from nodelease.scheduler.records import CHECKPOINT_KEY, EventRecord
from nodelease.store.backup import create_site_backup, restore_backup
from nodelease.store.credentials import find_credentials
from nodelease.store.election import Election
from nodelease.store.peer_states import fetch_peer_states
from nodelease.store.writer import FencedError, acquire_writer
from tests.pilot.harness import create_task


def restore_members(store, source):
    """Replace the data of all members, start them, and return the generations that were reported."""
    store.kill_members(*store.processes)
    generations = set()
    for name in store.names:
        store.erase_disk(name)
        result = store.run_command("restore", source, *store.get_member_options(name))
        assert result.returncode == 0, result.stdout + result.stderr
        generations.add(json.loads(result.stdout)["generation"])
    store.start_members(*store.names)
    return generations


async def test_each_restore_of_a_backup_is_a_new_generation(store, tmp_path):
    backup_path = tmp_path / "backups/store.db"
    async with store.create_client() as client:
        await client.put("key", b"before")
        result = store.run_command("backup", backup_path, "--config", store.config_path)
        assert json.loads(result.stdout)["revision"] == client.revision
        await client.put("key", b"after")
    assert backup_path.stat().st_mode & 0o077 == 0
    for expected_generation in (1, 2):
        assert restore_members(store, backup_path) == {expected_generation}
        await store.wait_for_members()
        async with store.create_client() as client:
            assert await client.get("key") == b"before"
            leadership = await Election(client, "first", 1.0).campaign()
            assert leadership.writer.term >> GENERATION_SHIFT == expected_generation
    status = json.loads(store.run_command("status", "--config", store.config_path).stdout)
    assert status["generation"] == 2
    assert sorted(member["state"] for member in status["members"]) == ["follower", "follower", "leader"]


async def test_restore_from_a_data_directory_fences_earlier_writers(single_store):
    async with single_store.create_client() as client:
        writer = await acquire_writer(client, "guard", 1)
        await writer.commit({"key": b"before"})
        process = single_store.processes.pop("a")
        process.terminate()
        process.wait()
        single_store.save_disk("a")
        assert restore_members(single_store, single_store.directory / "a-saved") == {1}
        await single_store.wait_for_members()
        with pytest.raises(FencedError):
            await writer.commit({"key": b"after"})
        assert await client.get("key") == b"before"


async def test_restore_from_a_killed_member_includes_the_end_of_its_log(store):
    survivor, other, stopped = store.names
    store.kill_members(stopped)
    expected = {f"key/{index}": b"value" for index in range(50)}
    async with store.create_client() as client:
        await client.get_entry(b"key", 60.0)  # Waits for a leader.
        for key, value in expected.items():
            await client.put(key, value)
        store.kill_members(survivor, other)
    store.save_disk(survivor)
    assert restore_members(store, store.directory / f"{survivor}-saved") == {1}
    await store.wait_for_members()
    async with store.create_client() as client:
        assert await client.get_prefix("key/") == expected


async def test_a_new_member_does_not_reuse_a_generation(single_store, tmp_path):
    backup_path, config = tmp_path / "store.db", single_store.config
    single_store.run_command("backup", backup_path, "--config", single_store.config_path)
    config = msgspec.structs.replace(config, output_directory=str(tmp_path))
    (tmp_path / ".store-generations-v1").mkdir()
    (tmp_path / ".store-generations-v1/replaced-member").write_text("4\n")
    assert await restore_backup(config, "a", backup_path, tmp_path / "first") == 5
    assert await restore_backup(config, "a", backup_path, tmp_path / "second") == 6


def test_restore_rejects_bad_input(single_store, tmp_path):
    backup_path, damaged_path = tmp_path / "store.db", tmp_path / "damaged.db"
    single_store.run_command("backup", backup_path, "--config", single_store.config_path)
    damaged_path.write_bytes(backup_path.read_bytes()[:-4096])
    single_store.kill_members("a")

    def assert_rejected(expected_text, *arguments):
        result = single_store.run_command("restore", *arguments, *single_store.get_member_options("a"))
        assert result.returncode == 2
        assert expected_text in result.stdout

    assert_rejected("contains store data", backup_path)
    single_store.erase_disk("a")
    assert_rejected("absent.db", tmp_path / "absent.db")
    assert_rejected("damaged.db", damaged_path)
    assert_rejected("generation=0", backup_path, "--generation", "0")
    assert list((single_store.directory / "a").iterdir()) == []


async def test_restore_refuses_an_unmounted_output_directory(single_store, tmp_path):
    backup_path, config = tmp_path / "store.db", single_store.config
    async with single_store.create_client() as client:
        await Election(client, "first", 1.0).campaign()
    single_store.run_command("backup", backup_path, "--config", single_store.config_path)
    (output_directory := tmp_path / "output").mkdir()
    create_marker(output_directory, "unused")
    assert await restore_backup(config, "a", backup_path, tmp_path / "first") == 1
    output_directory.rename(tmp_path / "unmounted")
    output_directory.mkdir()
    with pytest.raises(InvalidInputError, match="not mounted"):
        await restore_backup(config, "a", backup_path, tmp_path / "second")
    assert await restore_backup(config, "a", backup_path, tmp_path / "second", 2) == 2


async def test_backup_reports_an_unmounted_archive(single_store, tmp_path):
    (tmp_path / "archive").mkdir()
    config = msgspec.structs.replace(single_store.config, archive_directory=str(tmp_path / "archive"))
    async with single_store.create_client() as client:
        await Election(client, "first", 1.0).campaign()
        with pytest.raises(NodeleaseError, match=r"incomplete.*not mounted"):
            await create_site_backup(config, client, tmp_path / "store.db")
    assert (tmp_path / "store.db").exists()


@pytest.mark.parametrize("key", [CHECKPOINT_KEY, "queues/p-a/segments/1/0", "queues/p-a/log/1"])
async def test_backup_needs_no_marker_until_the_store_may_refer_to_the_archive(single_store, tmp_path, key):
    (tmp_path / "archive").mkdir()
    config = msgspec.structs.replace(single_store.config, archive_directory=str(tmp_path / "archive"))
    async with single_store.create_client() as client:
        await Election(client, "first", 1.0).campaign()
        await client.put(CHECKPOINT_KEY, b"history")
        await client.put(EventRecord(2, 0.0, "queued").key, b"event")  # Its job has sequence number 1.
        await create_site_backup(config, client, tmp_path / "first.db")
        await client.put(key, b"\x01")
        with pytest.raises(NodeleaseError, match=r"incomplete.*not mounted"):
            await create_site_backup(config, client, tmp_path / "second.db")


def test_status_fails_while_a_member_is_unreachable(store):
    store.kill_members("c")
    asyncio.run(store.wait_for_members("a", "b"))
    assert store.run_command("status", "--config", store.config_path).returncode == 1


def restore_member(store, name, backup_path, *options):
    store.erase_disk(name)
    result = store.run_command("restore", backup_path, *options, *store.get_member_options(name))
    return json.loads(result.stdout)["generation"]


async def test_members_share_a_generation_after_an_incomplete_restore_has_started(store, tmp_path):
    backup_path, (first, *others) = tmp_path / "store.db", store.names
    store.run_command("backup", backup_path, "--config", store.config_path)
    store.kill_members(*store.names)
    assert [restore_member(store, name, backup_path) for name in others] == [1, 1]
    store.start_members(*others)
    await wait_for_gate(store, others)
    assert restore_members(store, backup_path) == {2}
    await store.wait_for_members()

    store.kill_members(*store.names)
    assert [restore_member(store, name, backup_path) for name in others] == [3, 3]
    store.start_members(*others)
    await wait_for_gate(store, others)
    assert restore_member(store, first, backup_path) == 3  # It joins the members that run.
    store.start_members(first)
    await store.wait_for_members()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is taken for the first member of a restore")
async def test_member_joins_a_restore_whose_other_members_have_started_and_stopped(store, tmp_path):
    backup_path, (first, *others) = tmp_path / "store.db", store.names
    generations = await restore_start_and_stop(store, others, backup_path)
    assert [*generations, restore_member(store, first, backup_path)] == [1, 1, 1]


async def test_member_with_an_explicit_generation_joins_stopped_members(store, tmp_path):
    backup_path, (first, *others) = tmp_path / "store.db", store.names
    assert await restore_start_and_stop(store, others, backup_path) == [1, 1]
    assert restore_member(store, first, backup_path, "--generation=1") == 1
    store.start_members(*store.names)
    await store.wait_for_members()


async def restore_start_and_stop(store, names, backup_path):
    store.run_command("backup", backup_path, "--config", store.config_path)
    store.kill_members(*store.names)
    generations = [restore_member(store, name, backup_path) for name in names]
    store.start_members(*names)
    await wait_for_gate(store, names)
    store.kill_members(*names)
    return generations


async def wait_for_gate(store, names):
    async with store.create_client() as client, asyncio.timeout(60):
        credentials = find_credentials(store.config, names[0])
        while "unreachable" in map((await fetch_peer_states(client, credentials)).get, names):
            await asyncio.sleep(0.1)


def test_restored_member_does_not_start_without_its_record(store, tmp_path):
    store.run_command("backup", tmp_path / "store.db", "--config", store.config_path)
    store.kill_members("a")
    store.erase_disk("a")
    store.run_command("restore", tmp_path / "store.db", *store.get_member_options("a"))
    Path(store.config.output_directory, ".store-generations-v1").rename(tmp_path / "unmounted")
    result = store.run_command("run", *store.get_member_options("a"))
    assert result.returncode == 2
    assert "cannot record the first start" in result.stdout + result.stderr


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="it looks like an empty mount point")
async def test_restore_accepts_an_unmarked_archive_that_a_purge_has_emptied(single_store, tmp_path):
    single_store.run_command("backup", tmp_path / "store.db", "--config", single_store.config_path)
    for name in ("archive", "store.db.archive"):
        (tmp_path / name).mkdir()
    (tmp_path / "store.db.archive/segment").write_bytes(b"tasks")
    config = msgspec.structs.replace(single_store.config, archive_directory=str(tmp_path / "archive"))
    await restore_backup(config, "a", tmp_path / "store.db", tmp_path / "restored")
    assert (tmp_path / "archive/segment").read_bytes() == b"tasks"


async def create_archived_backup(single_store, tmp_path, *names):
    """Write a backup to each of `names`, delete the archive's only file, and return the configuration."""
    (archive_directory := tmp_path / "archive").mkdir()
    create_marker(archive_directory, "unused")
    (archive_directory / "segment").write_bytes(b"tasks")
    config = msgspec.structs.replace(single_store.config, archive_directory=str(archive_directory))
    async with single_store.create_client() as client:
        await Election(client, "first", 1.0).campaign()
        for name in names:
            await create_site_backup(config, client, tmp_path / name)
    (archive_directory / "segment").unlink()
    return config


async def test_restore_through_a_symbolic_link_finds_the_archives_copy(single_store, tmp_path):
    config = await create_archived_backup(single_store, tmp_path, "store.db")
    (tmp_path / "latest.db").symlink_to("store.db")
    await restore_backup(config, "a", tmp_path / "latest.db", tmp_path / "restored", 1)
    assert (tmp_path / "archive/segment").read_bytes() == b"tasks"


async def test_backup_inside_the_archive_copies_no_backup(single_store, tmp_path):
    await create_archived_backup(single_store, tmp_path, "archive/backups/1.db", "archive/2.db")
    for name in ("archive/backups/1.db.archive", "archive/2.db.archive"):
        assert [path.name for path in (tmp_path / name).rglob("*") if path.is_file()] == ["segment"]


@pytest.mark.parametrize("remedy", ["file", "empty_copy"])
async def test_restore_refuses_a_backup_whose_archived_files_are_nowhere(single_store, tmp_path, remedy):
    config = await create_archived_backup(single_store, tmp_path)
    async with single_store.create_client() as client:
        log = QueueLog(await SiteStorage.open(client, "p-a", 1, config.archive_directory, ["unused"]), "p-a")
        queue = await log.recover_queue()
        submission = await validate_submission(Submission(key="key", tasks=[create_task(1)]), queue.source)
        await submit_tasks(queue, submission, Conditions())
        queue.is_cleanup_requested, records = True, queue.take_records()
        log.capture_if_due(queue)
        await log.write_batch(records)
        await log.save_snapshot()
        await create_site_backup(config, client, tmp_path / "store.db")
    [segment_path] = (tmp_path / "archive").glob("p-a.*")
    segment_path.unlink()
    arguments = (config, "a", (tmp_path / "store.db").rename(tmp_path / "moved.db"), tmp_path / "restored", 1)
    with pytest.raises(InvalidInputError, match=f"moved.db.archive does not exist.*{segment_path.name}"):
        await restore_backup(*arguments, list_queue_files=list_archived_files)
    if remedy == "file":
        (tmp_path / "store.db.archive" / segment_path.name).rename(segment_path)
    else:
        (tmp_path / "moved.db.archive").mkdir()
    assert await restore_backup(*arguments, list_queue_files=list_archived_files) == 1


async def test_marked_site_takes_no_nonempty_mount_point_for_a_shared_directory(single_store, tmp_path):
    async with single_store.create_client() as client:
        await client.put(MARKED_SITE_KEY, b"1")
        config = await create_archived_backup(single_store, tmp_path, "store.db")
        (tmp_path / "archive").rename(tmp_path / "unmounted")
        for directory in (config.archive_directory, config.output_directory):
            Path(directory, "lost+found").mkdir(parents=True)
        with pytest.raises(NodeleaseError, match=r"incomplete.*not mounted"):
            await create_site_backup(config, client, tmp_path / "second.db")
    arguments = (config, "a", tmp_path / "store.db", tmp_path / "restored")
    with pytest.raises(InvalidInputError, match="output is not mounted"):
        await restore_backup(*arguments)
    with pytest.raises(InvalidInputError, match="archive is not mounted"):
        await restore_backup(*arguments, 1)
    (tmp_path / "archive/segment").write_bytes(b"tasks")  # The copy replaces a lost archive.
    assert await restore_backup(*arguments, 1) == 1


async def test_repeated_backup_deletes_only_the_files_of_deleted_queues(single_store, tmp_path):
    config = await create_archived_backup(single_store, tmp_path, "store.db")
    (tmp_path / "store.db.archive/p-a.segment1.1").touch()
    async with single_store.create_client() as client:
        await client.put("queues/p-a/log/1", b"\x04")
        await create_site_backup(config, client, tmp_path / "store.db")
    assert [path.name for path in (tmp_path / "store.db.archive").iterdir()] == ["p-a.segment1.1"]
