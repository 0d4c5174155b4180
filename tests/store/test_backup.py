import asyncio
import json
import socket
from pathlib import Path

import msgspec
import pytest

from nodelease.directory_markers import write_site_id
from nodelease.pilot.log.queue_log import QueueLog, list_archived_files
from nodelease.pilot.log.storage import SiteStorage
from nodelease.pilot.queue.submissions import Conditions, submit_tasks
from nodelease.pilot.queue.validation import validate_submission
from nodelease.protocol.errors import InvalidInputError, NodeleaseError
from nodelease.protocol.identifiers import GENERATION_SHIFT, split_address
from nodelease.protocol.tasks import Submission
from nodelease.store import backup
from nodelease.store.backup import create_site_backup, restore_backup
from nodelease.store.credentials import find_credentials
from nodelease.store.election import Election
from nodelease.store.peer_states import fetch_peer_states
from nodelease.store.writer import FencedError, acquire_writer
from tests.pilot.harness import create_task


def restore_members(store, source, generation=1):
    """Replace the data of all members, start them, and return the generations that were reported."""
    store.kill_members(*store.processes)
    generations = set()
    for name in store.names:
        result = restore_member(store, name, source, generation)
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
        assert restore_members(store, backup_path, expected_generation) == {expected_generation}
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


async def test_restore_refuses_a_generation_that_another_restore_has_used(single_store, tmp_path):
    config, paths = single_store.config, [tmp_path / "first.db", tmp_path / "second.db"]
    async with single_store.create_client() as client:
        for path in paths:
            await client.put("key", path.name.encode())
            await create_site_backup(config, client, path)
    (tmp_path / "output/.store-generations-v1").mkdir()
    (tmp_path / "output/.store-generations-v1/replaced-member").write_text("4\n")  # Of release 0.5.0.
    with pytest.raises(InvalidInputError, match="generation=4 is not between 5"):
        await restore_backup(config, "a", paths[0], tmp_path / "first", 4)
    await restore_backup(config, "a", paths[0], tmp_path / "first", 5)
    await restore_backup(config, "a", paths[0], tmp_path / "repeated", 5)
    with pytest.raises(InvalidInputError, match="generation=5 is not between 6"):
        await restore_backup(config, "a", paths[1], tmp_path / "second", 5)


def test_restore_rejects_bad_input(single_store, tmp_path):
    backup_path, damaged_path = tmp_path / "store.db", tmp_path / "damaged.db"
    single_store.run_command("backup", backup_path, "--config", single_store.config_path)
    damaged_path.write_bytes(backup_path.read_bytes()[:-4096])
    single_store.kill_members("a")

    def assert_rejected(expected_text, *arguments):
        result = single_store.run_command("restore", *arguments, *single_store.get_member_options("a"))
        assert result.returncode == 2
        assert expected_text in result.stdout

    assert_rejected("contains store data", backup_path, "--generation=1")
    single_store.erase_disk("a")
    assert_rejected("--generation", backup_path)
    assert_rejected("absent.db", tmp_path / "absent.db", "--generation=1")
    assert_rejected("damaged.db", damaged_path, "--generation=1")
    assert_rejected("generation=0", backup_path, "--generation", "0")
    assert list((single_store.directory / "a").iterdir()) == []


@pytest.mark.parametrize("name", ["output", "archive"])
@pytest.mark.parametrize("entry", [None, "lost+found", ".schedulers/unused"])
async def test_restore_refuses_a_mount_point(single_store, tmp_path, name, entry):
    config = await create_archived_backup(single_store, tmp_path, "store.db")
    (tmp_path / name).rename(tmp_path / "unmounted")
    (tmp_path / name / (entry or "")).mkdir(parents=True)
    with pytest.raises(InvalidInputError, match=f"{name} is not mounted"):
        await restore_backup(config, "a", tmp_path / "store.db", tmp_path / "restored", 1)
    assert not (tmp_path / "restored").exists() and not (tmp_path / "archive/segment").exists()


async def test_backup_reports_an_unmounted_archive(single_store, tmp_path):
    (tmp_path / "archive/lost+found").mkdir(parents=True)
    config = msgspec.structs.replace(single_store.config, archive_directory=str(tmp_path / "archive"))
    async with single_store.create_client() as client:
        await Election(client, "first", 1.0).campaign()
        with pytest.raises(NodeleaseError, match=r"incomplete.*not mounted"):
            await create_site_backup(config, client, tmp_path / "store.db")
    assert (tmp_path / "store.db").exists()


def test_status_fails_while_a_member_is_unreachable(store):
    store.kill_members("c")
    asyncio.run(store.wait_for_members("a", "b"))
    assert store.run_command("status", "--config", store.config_path).returncode == 1


def restore_member(store, name, backup_path, generation=1):
    store.erase_disk(name)
    options = [f"--generation={generation}", *store.get_member_options(name)]
    return store.run_command("restore", backup_path, *options)


async def test_started_generation_is_refused_and_a_late_member_copies_the_others(store, tmp_path):
    backup_path, (late_name, *names) = tmp_path / "store.db", store.names
    async with store.create_client() as client:
        await client.put("key", b"before")
    store.run_command("backup", backup_path, "--config", store.config_path)
    store.kill_members(*store.names)
    assert [restore_member(store, name, backup_path).returncode for name in (*names, *names)] == [0] * 4
    store.start_members(*names)
    await wait_for_gate(store, names)
    store.kill_members(*names)
    result = restore_member(store, late_name, backup_path)
    assert result.returncode == 2 and "generation=1 has already started" in result.stdout
    store.start_members(*store.names)
    await store.wait_for_members()
    async with store.create_client(late_name) as client:
        assert (await client.get("key"), await client.get("store/generation")) == (b"before", b"1")
    assert restore_members(store, backup_path, 2) == {2}
    await store.wait_for_members()


async def test_members_are_restored_after_a_minority_has_started(store, tmp_path):
    store.run_command("backup", backup_path := tmp_path / "store.db", "--config", store.config_path)
    store.kill_members(*store.names)
    assert restore_member(store, "a", backup_path).returncode == 0
    store.start_members("a")
    await wait_for_gate(store, ["a"])
    assert [restore_member(store, name, backup_path).returncode for name in "bc"] == [0, 0]
    store.start_members("b", "c")
    await store.wait_for_members()
    store.kill_members("c")
    assert "generation=1 has already started" in restore_member(store, "c", backup_path).stdout


async def wait_for_gate(store, names):
    async with store.create_client() as client, asyncio.timeout(60):
        credentials = find_credentials(store.config, names[0])
        while "unreachable" in map((await fetch_peer_states(client, credentials)).get, names):
            await asyncio.sleep(0.1)


def test_restored_member_does_not_start_without_its_record(store, tmp_path):
    store.run_command("backup", tmp_path / "store.db", "--config", store.config_path)
    store.kill_members("a")
    restore_member(store, "a", tmp_path / "store.db")
    Path(store.config.output_directory, ".store-generations-v1").rename(tmp_path / "unmounted")
    result = store.run_command("run", *store.get_member_options("a"))
    assert result.returncode == 2
    assert "cannot record the first start" in result.stdout + result.stderr


async def test_restore_fills_a_new_archive_that_the_administrator_has_marked(single_store, tmp_path):
    config = await create_archived_backup(single_store, tmp_path, "store.db")
    (tmp_path / "archive/.site-id").unlink()
    write_site_id([tmp_path / "output", tmp_path / "archive"])
    await restore_backup(config, "a", tmp_path / "store.db", tmp_path / "restored", 1)
    assert (tmp_path / "archive/segment").read_bytes() == b"tasks"


async def create_archived_backup(single_store, tmp_path, *names):
    """Write a backup to each of `names`, delete the archive's only file, and return the configuration."""
    (archive_directory := tmp_path / "archive").mkdir()
    write_site_id([tmp_path / "output", archive_directory])
    (archive_directory / "segment").write_bytes(b"tasks")
    config = msgspec.structs.replace(single_store.config, archive_directory=str(archive_directory))
    async with single_store.create_client() as client:
        await Election(client, "first", 1.0).campaign()
        for name in names:
            await create_site_backup(config, client, tmp_path / name)
    (archive_directory / "segment").unlink()
    return config


async def test_restore_accepts_new_head_machines(single_store, tmp_path):
    config = await create_archived_backup(single_store, tmp_path, "store.db")
    single_store.write_config(["b"])
    replicas = [msgspec.structs.replace(config.scheduler[0], name="new")]
    config = msgspec.structs.replace(config, store=single_store.config.store, scheduler=replicas)
    await restore_backup(config, "b", tmp_path / "store.db", tmp_path / "restored", 1)
    assert (tmp_path / "archive/segment").read_bytes() == b"tasks"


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
        log = QueueLog(await SiteStorage.open(client, "p-a", 1, config.archive_directory), "p-a")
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
    await restore_backup(*arguments, list_queue_files=list_archived_files)


async def test_repeated_backup_deletes_only_the_files_of_deleted_queues(single_store, tmp_path):
    config = await create_archived_backup(single_store, tmp_path, "store.db")
    (tmp_path / "store.db.archive/p-a.segment1.1").touch()
    async with single_store.create_client() as client:
        await client.put("queues/p-a/log/1", b"\x04")
        await create_site_backup(config, client, tmp_path / "store.db")
    assert [path.name for path in (tmp_path / "store.db.archive").iterdir()] == ["p-a.segment1.1"]


def test_no_other_program_can_take_the_ports_of_a_restore(start_store, tmp_path, monkeypatch):
    store, backup_path = start_store(), tmp_path / "store.db"
    assert store.run_command("backup", backup_path, "--config", store.config_path).returncode == 0

    def bind_staging_ports(_config, member, *_, **__):
        for address in (member.address, member.peer_address):
            with socket.socket() as other_socket, pytest.raises(OSError, match="already in use"):
                other_socket.bind(split_address(address))
        raise InterruptedError

    monkeypatch.setattr(backup, "create_etcd_command", bind_staging_ports)
    with pytest.raises(InterruptedError):
        asyncio.run(restore_backup(store.config, store.names[0], backup_path, tmp_path / "data", 1))
