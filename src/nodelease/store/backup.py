"""Backups, and restoring one as a new generation."""

import asyncio
import contextlib
import hashlib
import os
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import IO

import grpc
from aetcd import rpc
from msgspec import Struct

from nodelease.config import SiteConfig, StoreMember
from nodelease.directory_markers import list_shared_directories, read_site_id, require_mounted_directory
from nodelease.files import sync_path
from nodelease.protocol.errors import InvalidInputError, NodeleaseError, UnavailableError
from nodelease.protocol.revocations import (
    CERTIFICATE_REVOCATION_DIRECTORY_NAME,
    CERTIFICATE_REVOCATION_PREFIX,
)
from nodelease.protocol.tokens import REVOCATION_DIRECTORY_NAME, TOKEN_PREFIX
from nodelease.store.archive_copies import (
    QueueFileLister,
    copy_missing_files,
    get_archive_copy_path,
    list_deleted_queue_files,
    list_referenced_files,
)
from nodelease.store.binary import find_restore_program
from nodelease.store.client import CALL_TIMEOUT_S, StoreClient, create_checked_put, get_first_entry
from nodelease.store.generations import get_record_path, record_restore, require_unused_generation
from nodelease.store.integrity import list_differing_members
from nodelease.store.maintenance import clear_space_alarms
from nodelease.store.process import (
    create_etcd_command,
    create_etcd_environment,
    create_membership_flags,
    find_member,
    get_peer_url,
    get_peer_urls,
    lock_data_directory,
    run_child_etcd,
)
from nodelease.store.snapshot_files import find_corruption
from nodelease.store.versions import read_etcd_version, record_data_version
from nodelease.store.wal import commit_logged_entries, read_disk_state
from nodelease.store.writer import GENERATION_KEY, decode_generation
from nodelease.transport.endpoints import resolve_address

SNAPSHOT_TIMEOUT_S = 3600.0
START_TIMEOUT_S = 300.0


class CorruptBackupError(NodeleaseError):
    """The backup is written, because it replaces none, but has a corrupt key or value."""


class Backup(Struct, frozen=True):
    path: str
    generation: int
    revision: int  # The backup contains at least this revision.
    size_bytes: int


async def create_site_backup(config: SiteConfig, client: StoreClient, path: Path) -> Backup:
    """Write a snapshot, and copy the archive's files that it refers to."""
    if config.archive_directory is None:
        return await create_backup(client, path)
    archive_directory = Path(config.archive_directory)
    errors: list[str] = []

    def copy_archive() -> None:
        errors.clear()
        try:
            require_mounted_directory(archive_directory)
            path.parent.mkdir(parents=True, exist_ok=True)
            if names := copy_missing_files(archive_directory, get_archive_copy_path(path)):
                errors.append(f"a purge has deleted {names[0]} meanwhile")
        except OSError as error:
            errors.append(str(error))

    def create_copy_error(prefix: str) -> NodeleaseError:
        return NodeleaseError(
            f"{prefix} copy of archive_directory is incomplete: {errors[0]}; "
            "repeat the backup as root on a machine that mounts that directory"
        )

    def check_replacement() -> None:
        if errors and path.exists():
            raise create_copy_error(f"kept the previous {path}, because the new backup's")

    obsolete_paths = await list_deleted_queue_files(client, archive_directory, get_archive_copy_path(path))
    for _ in range(2):  # The second pass is short, so it ends just before the snapshot begins.
        await asyncio.to_thread(copy_archive)
    backup = await create_backup(client, path, copy_archive, check_replacement)
    if errors:
        raise create_copy_error(f"wrote {path}, but its")
    for obsolete_path in obsolete_paths:  # Only the replaced backup has referred to them.
        obsolete_path.unlink(missing_ok=True)
    return backup


async def create_backup(
    client: StoreClient,
    path: Path,
    on_start: Callable[[], None] | None = None,
    check_replacement: Callable[[], None] | None = None,
) -> Backup:
    """Write an etcd snapshot that contains every write acknowledged before this call.

    `on_start` runs in a thread once the snapshot's content is fixed. If `check_replacement` raises, which
    runs after the download, `path` stays as it was. A corrupt snapshot replaces no file either.
    """
    await client.get_entry(GENERATION_KEY)  # Waits for a quorum, and prefers a member that responds.
    channel, differing_channels = client.preferred_channel, await list_differing_members(client)
    if len(differing_channels) > 1:
        names = [differing.member.name for differing in differing_channels]
        raise UnavailableError(f"the databases of the members {names} differ, and no majority agrees")
    if channel in differing_channels:
        channel = next(other for other in client.channels if other not in differing_channels)
    try:
        # A linearizable read returns only after this member has applied all acknowledged writes.
        response = await channel.kv.Range(rpc.RangeRequest(key=GENERATION_KEY), timeout=CALL_TIMEOUT_S)
        with _write_atomically(path) as file:
            async for part in channel.maintenance.Snapshot(rpc.SnapshotRequest(), timeout=SNAPSHOT_TIMEOUT_S):
                if on_start is not None and not file.tell():
                    await asyncio.to_thread(on_start)
                file.write(part.blob)
            file.flush()
            if (corruption := await asyncio.to_thread(find_corruption, Path(file.name))) and path.exists():
                raise NodeleaseError(
                    f"kept the previous {path}, because in the store {corruption}; restore it"
                )
            if check_replacement is not None:
                check_replacement()
    except grpc.RpcError as error:
        raise UnavailableError(
            f"member {channel.member.name} failed in the backup: {error.details()}"
        ) from None
    if corruption:
        raise CorruptBackupError(f"wrote {path}, but in it {corruption}; restore an earlier backup")
    generation = decode_generation(get_first_entry(response))
    return Backup(str(path), generation, response.header.revision, path.stat().st_size)


async def restore_backup(
    config: SiteConfig,
    name: str,
    source: Path,
    data_directory: Path,
    generation: int,
    *,
    list_queue_files: QueueFileLister | None = None,
) -> None:
    """Create the data of member `name` from a backup file or a stopped member's data directory.

    Members that restore the same source as the same generation form a cluster.
    With `list_queue_files`, refuse a backup file whose queues would lack archived files.
    """
    member = find_member(config, name)
    version = read_etcd_version()
    try:
        read_site_id(list_shared_directories(config))
    except OSError as error:
        raise InvalidInputError(f"a restore needs the shared directories: {error}") from None
    revocations = _read_revocations(config)
    digest = _compute_restore_digest(config, source, revocations)
    record_path = get_record_path(config.output_directory, generation, digest)
    with (
        lock_data_directory(data_directory),
        tempfile.TemporaryDirectory(dir=data_directory) as temporary,
        _reserve_staging_member(member) as staging_member,
    ):
        if (data_directory / "member").exists():
            raise InvalidInputError(
                f"data_directory={data_directory} contains store data; move it away first"
            )
        staging_urls = {name: get_peer_url(staging_member)}
        staging_directory, staged_path = Path(temporary, "staging"), Path(temporary, "staged.db")
        flags = create_membership_flags(staging_member, staging_directory, staging_urls)
        command = create_etcd_command(config, staging_member, staging_directory, peer_urls=staging_urls)
        if read_disk_state(source).is_empty:
            _unpack_snapshot(_get_database_path(source), [*flags, f"--skip-hash-check={source.is_dir()}"])
        else:  # The latest writes are only in the log, which `snapshot restore` ignores.
            _copy_member(source, staging_directory)
            command.append("--force-new-cluster")
        with run_child_etcd(command) as process:
            async with StoreClient(config, name, [staging_member]) as client:
                source_generation = await _read_source_generation(client, process)
                require_unused_generation(record_path, generation, source_generation)
                if list_queue_files is not None and not source.is_dir():
                    await _require_archived_files(config, client, source, list_queue_files)
                await clear_space_alarms(client)
                try:  # Exactly these writes, so that all members restore the same revisions.
                    for key, value in (*revocations, (GENERATION_KEY, str(generation).encode())):
                        request = rpc.TxnRequest(success=create_checked_put(key, value))
                        await client.preferred_channel.kv.Txn(request, timeout=START_TIMEOUT_S)
                except grpc.RpcError as error:
                    raise NodeleaseError(f"cannot write {generation=}: {error.details()}") from None
                with contextlib.suppress(CorruptBackupError):  # The rest may be all that the site has.
                    await create_backup(client, staged_path)
        corruption = find_corruption(staged_path)
        restored_directory = Path(temporary, "restored")
        flags = create_membership_flags(member, restored_directory, get_peer_urls(config))
        _unpack_snapshot(staged_path, [*flags, f"--initial-cluster-token=nodelease-{generation}-{digest}"])
        for path in _list_source_paths(source):
            _restore_archive(config, path)
        record_restore(record_path, generation, data_directory)
        for path in restored_directory.rglob("*"):
            sync_path(path)
        record_data_version(version, data_directory)
        (restored_directory / "member").rename(data_directory / "member")
        sync_path(data_directory)
    if corruption:
        raise CorruptBackupError(
            f"restored {source}, but in it {corruption}, and no daemon serves what depends on that; "
            f"if you have an earlier backup, restore that with --generation {generation + 1}"
        )


def _get_database_path(source: Path) -> Path:
    return source / "member/snap/db" if source.is_dir() else source


def _read_revocations(config: SiteConfig) -> list[tuple[bytes, bytes]]:
    """Return the key and the value of each revocation of a token or a certificate. The backup may lack it."""
    entries: list[tuple[bytes, bytes]] = []
    for prefix, directory_name in (
        (TOKEN_PREFIX, REVOCATION_DIRECTORY_NAME),
        (CERTIFICATE_REVOCATION_PREFIX, CERTIFICATE_REVOCATION_DIRECTORY_NAME),
    ):
        directory = Path(config.output_directory, directory_name)
        try:
            paths = sorted(directory.iterdir()) if directory.exists() else []
            entries += [((prefix + p.name).encode(), p.read_bytes()) for p in paths if p.name[0] != "."]
        except OSError as error:
            raise InvalidInputError(f"cannot read the revocations in {directory}: {error}") from None
    return entries


def _list_source_paths(source: Path) -> list[Path]:
    return sorted({source.absolute(), source.resolve()})  # `source` may be a symbolic link.


async def _require_archived_files(
    config: SiteConfig, client: StoreClient, source: Path, list_queue_files: QueueFileLister
) -> None:
    """Raise if `source` has no copy of the archive, and refers to a file that the archive lacks."""
    copy_paths = map(get_archive_copy_path, _list_source_paths(source))
    if config.archive_directory is None or any(map(os.path.isdir, copy_paths)):
        return
    directory = Path(config.archive_directory)
    names = await list_referenced_files(client, list_queue_files)
    if missing_names := [name for name in names if not os.path.exists(directory / name)]:
        raise InvalidInputError(
            f"{get_archive_copy_path(source)} does not exist, and archive_directory={directory} lacks "
            f"{len(missing_names)} of the backup's files, such as {missing_names[0]}; "
            "put that copy beside the backup, or, if they are lost, create it as an empty directory"
        )


def _restore_archive(config: SiteConfig, source: Path) -> None:
    copy_path = get_archive_copy_path(source)
    if config.archive_directory is None or not any(copy_path.glob("[!.]*")):
        return
    try:
        copy_missing_files(copy_path, Path(config.archive_directory))
    except OSError as error:
        raise InvalidInputError(f"cannot copy {copy_path} to archive_directory: {error}") from None


def _compute_restore_digest(config: SiteConfig, source: Path, revocations: list[tuple[bytes, bytes]]) -> str:
    """Return a digest of what the members of one restore share: the data and the members' names."""
    try:
        with _get_database_path(source).open("rb") as file:
            digest = hashlib.file_digest(file, "sha256")
        digest.update(repr((read_disk_state(source).position, sorted(get_peer_urls(config)))).encode())
        digest.update(repr(revocations).encode())
    except OSError as error:
        raise InvalidInputError(f"cannot read source={source}: {error}") from None
    return digest.hexdigest()


def _copy_member(source: Path, staging_directory: Path) -> None:
    try:
        staging_directory.mkdir(0o700)
        shutil.copytree(source / "member", staging_directory / "member", copy_function=shutil.copyfile)
        commit_logged_entries(staging_directory)
    except OSError as error:
        raise InvalidInputError(f"cannot copy source={source}: {error}") from None


async def _read_source_generation(client: StoreClient, process: subprocess.Popen[bytes]) -> int:
    read = asyncio.create_task(client.get_entry(GENERATION_KEY, START_TIMEOUT_S))
    while not read.done():
        if (exit_code := process.poll()) is not None:
            read.cancel()
            raise InvalidInputError(f"etcd cannot open the source, and has ended with {exit_code=}")
        await asyncio.wait([read], timeout=1.0)
    return decode_generation(read.result())


@contextlib.contextmanager
def _reserve_staging_member(member: StoreMember) -> Iterator[StoreMember]:
    """Yield `member` on unused ports, where no daemon connects to it."""
    with contextlib.ExitStack() as reservations:
        addresses = []
        try:
            family, host, _ = resolve_address(member.address)
            for _ in range(2):
                reservation = reservations.enter_context(socket.socket(family))
                reservation.bind((host, 0))
                reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)  # For etcd's listener.
                addresses.append(f"{member.address.rpartition(':')[0]}:{reservation.getsockname()[1]}")
        except OSError as error:
            raise InvalidInputError(
                f"run this on the machine with address={member.address}: {error}"
            ) from None
        yield StoreMember(member.name, *addresses)


def _unpack_snapshot(snapshot_path: Path, flags: list[str]) -> None:
    command = [str(find_restore_program()), "snapshot", "restore", str(snapshot_path.absolute()), *flags]
    result = subprocess.run(command, env=create_etcd_environment(), capture_output=True, text=True)
    if result.returncode:
        reason = result.stderr.strip()[-300:].rpartition("\n")[2]
        raise InvalidInputError(f"cannot restore source={snapshot_path}: {reason}")


@contextlib.contextmanager
def _write_atomically(path: Path) -> Iterator[IO[bytes]]:
    """Replace `path` with a complete, synchronized file that only its owner can read."""
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=path.parent, prefix=".") as temporary:
            partial_path = Path(temporary, "partial")
            partial_path.touch(0o600)
            with partial_path.open("wb") as file:
                yield file
            sync_path(partial_path)
            partial_path.replace(path)
        sync_path(path.parent)
    except OSError as error:
        raise InvalidInputError(f"cannot write path={path}: {error}") from None
