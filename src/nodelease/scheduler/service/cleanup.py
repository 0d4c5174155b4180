"""The leader's deletions outside the ledger: the queues of deleted pilots, and old logs of runs."""

import asyncio
import contextlib
import logging
import math
import os
import re
import time
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from pathlib import Path

from nodelease.config import SiteConfig
from nodelease.directory_markers import list_shared_directories, require_mounted_directory
from nodelease.file_calls import start_file_call
from nodelease.lease_permits import LeasePermits
from nodelease.output_files import RUN_LOG_PATTERN, delete_output_directory
from nodelease.protocol.errors import UnavailableError
from nodelease.scheduler.entities import Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.owners.incarnations import DELETION_TOPIC
from nodelease.scheduler.owners.pilot_deletion import (
    delete_expired_pilots,
    list_deletable_pilots,
    remove_pilot,
)
from nodelease.scheduler.owners.runs import get_output_path
from nodelease.scheduler.service.leader import Leader
from nodelease.store.client import StoreClient
from nodelease.store.reservations import get_reservation_prefix

RETRY_INTERVAL_S = 1.0
MOUNT_RETRY_INTERVAL_S = 5.0
MOUNT_TIMEOUT_S = 60.0  # After it, a missing mount no longer keeps the name of a deleted pilot in use.
FILE_TIMEOUT_S = 10.0  # After it, the files of a deleted pilot no longer keep its name in use.
EXPIRY_INTERVAL_S = 3600.0
FIRST_EXPIRY_DELAY_S = 60.0  # A new leader has other work first.
PENDING_PREFIX = "pending-file-deletions/"  # The queue id of a forgotten pilot whose files remain follows.

_logger = logging.getLogger(__name__)


async def delete_pilot_data(leader: Leader, client: StoreClient, config: SiteConfig) -> None:
    """Complete each deletion of a pilot. Every step can be repeated, also by the next leader."""
    ledger = leader.scheduler.ledger
    # By id of a queue whose files wait for a mount.
    deadlines_s = dict.fromkeys(await _load_pending_queue_ids(client), 0.0)
    while True:
        timeout_s = MOUNT_RETRY_INTERVAL_S if deadlines_s else EXPIRY_INTERVAL_S
        await leader.wait_until(DELETION_TOPIC, lambda: bool(list_deletable_pilots(ledger)), timeout_s)
        for queue_id in list(deadlines_s):
            if not await _try_file_deletion(config, queue_id):
                break
            with contextlib.suppress(UnavailableError):
                await client.delete(PENDING_PREFIX + queue_id)
                del deadlines_s[queue_id]
        for pilot in list_deletable_pilots(ledger):
            await leader.wait_for_commit()  # The decision is durable before any data is gone.
            try:
                await client.delete_prefix(f"queues/{pilot.record.queue_id}/")
                await client.delete_prefix(get_reservation_prefix(pilot.record.queue_id))
            except UnavailableError as error:
                _logger.warning("cannot delete the queue of %s yet: %s", pilot.owner, error)
                await asyncio.sleep(RETRY_INTERVAL_S)
                continue
            if not await _try_file_deletion(config, pilot.record.queue_id):
                now_s = time.monotonic()
                if now_s < deadlines_s.setdefault(pilot.record.queue_id, now_s + MOUNT_TIMEOUT_S):
                    await asyncio.sleep(MOUNT_RETRY_INTERVAL_S)
                    continue
                try:
                    await client.put(PENDING_PREFIX + pilot.record.queue_id, b"")
                except UnavailableError:
                    await asyncio.sleep(RETRY_INTERVAL_S)
                    continue
            with leader.guard_changes():
                remove_pilot(ledger, pilot)
            leader.request_step()


async def _load_pending_queue_ids(client: StoreClient) -> list[str]:
    while True:
        try:
            return [key.removeprefix(PENDING_PREFIX) for key in await client.get_prefix(PENDING_PREFIX)]
        except UnavailableError:
            await asyncio.sleep(RETRY_INTERVAL_S)


async def _try_file_deletion(config: SiteConfig, queue_id: str) -> bool:
    """Return False if a mount is missing. A call that exceeds `FILE_TIMEOUT_S` goes on in its thread."""
    deletion = start_file_call(partial(_delete_mounted_queue_files, config, queue_id))
    await asyncio.wait([deletion], timeout=FILE_TIMEOUT_S)
    return not deletion.done() or deletion.result()


async def apply_retention(leader: Leader, config: SiteConfig) -> None:
    ledger, deletion = leader.scheduler.ledger, None
    await asyncio.sleep(min(FIRST_EXPIRY_DELAY_S, config.policy.run_log_retention_s or math.inf))
    while True:
        with leader.guard_changes():
            delete_expired_pilots(ledger)
        leader.request_step()
        retention_s = ledger.policy.run_log_retention_s
        interval_s = min(EXPIRY_INTERVAL_S, retention_s or math.inf)
        if retention_s and (deletion is None or deletion.done()):
            # The logs of a run stay for the whole retention after its end, however early they were written.
            runs = (
                r for r in ledger.runs.values() if (r.record.end_time_s or 0.0) > ledger.now_s - retention_s
            )
            open_names = _list_directory_names(ledger, ledger.open_runs.values())
            kept_names = open_names | _list_directory_names(ledger, runs)
            directory, now = Path(config.output_directory, "runs"), time.time()
            modified_times = dict.fromkeys(open_names, now + interval_s)
            delete_logs = partial(delete_old_logs, directory, now - retention_s, kept_names, modified_times)
            deletion = start_file_call(partial(_log_deletion_error, delete_logs))
        await asyncio.sleep(interval_s)


def _list_directory_names(ledger: Ledger, runs: Iterable[Run]) -> set[str]:
    return {
        Path(get_output_path(ledger, run, 0, restart)).parent.name
        for run in runs
        for restart in (0, *run.record.start_generation_bases)
    }


def delete_old_logs(
    directory: Path, oldest_time: float, kept_names: set[str], modified_times: Mapping[str, float] = {}
) -> None:
    """Delete the logs in each run's directory in which nothing was modified after `oldest_time`.

    The directories of open runs get `modified_times`, because a run's record may not outlast the retention.
    """
    for name, modified_time in modified_times.items():
        with contextlib.suppress(OSError):  # A queued run has no directory.
            os.utime(directory / name, (modified_time, modified_time), follow_symlinks=False)
    with contextlib.suppress(FileNotFoundError):
        for name in os.listdir(directory):
            if name not in kept_names and re.fullmatch(r"(urgent|job)-.+-[0-9]+", name):
                try:
                    _delete_run_directory(directory / name, oldest_time)
                except OSError as error:
                    _logger.warning("cannot delete the old logs in %s: %s", directory / name, error)


def _delete_run_directory(path: Path, oldest_time: float) -> None:
    """The user may own `path`, so no link is followed, and files other than logs stay."""
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        if os.fstat(descriptor).st_mtime > oldest_time:
            return
        entries = list(os.scandir(descriptor))
        if any(entry.stat(follow_symlinks=False).st_mtime > oldest_time for entry in entries):
            return
        log_names = [entry.name for entry in entries if RUN_LOG_PATTERN.fullmatch(entry.name)]
        for name in log_names:
            os.unlink(name, dir_fd=descriptor)
    finally:
        os.close(descriptor)
    if len(log_names) == len(entries):
        path.rmdir()


def _delete_mounted_queue_files(config: SiteConfig, queue_id: str) -> bool:
    """Return False if this machine lacks a mount, under which the files would stay for good."""
    try:
        for directory in list_shared_directories(config):
            require_mounted_directory(directory)
    except OSError as error:
        _logger.warning("cannot delete the files of queue %s yet: %s", queue_id, error)
        return False
    _log_deletion_error(partial(_delete_queue_files, config, queue_id))
    return True


def _delete_queue_files(config: SiteConfig, queue_id: str) -> None:
    LeasePermits(config.output_directory, queue_id).delete_permits()
    if config.archive_directory is not None:
        pattern = re.compile(rf"{re.escape(queue_id)}\.(segment)?[0-9]+\.[0-9]+")
        for name in filter(pattern.fullmatch, os.listdir(config.archive_directory)):
            Path(config.archive_directory, name).unlink(missing_ok=True)
    with contextlib.suppress(FileNotFoundError):
        delete_output_directory(Path(config.output_directory, "tasks", queue_id))


def _log_deletion_error(function: Callable[[], None]) -> None:
    try:
        function()
    except OSError as error:
        _logger.warning("cannot delete files: %s", error)
