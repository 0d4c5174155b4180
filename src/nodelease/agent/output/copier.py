"""The process that writes one account's output to the shared file system, outside every containment.

Each stream and each request has a thread of its own, so a blocked one delays no other. All state is in the
staging directory: a successor repeats the writes that were not synced, with the same offsets.
"""

import contextlib
import errno
import os
import queue
import resource
import select
import socket
import stat
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import msgspec

from nodelease import linux
from nodelease.agent.account import FileOwner
from nodelease.agent.containment.channel import Channel, encode_frame
from nodelease.agent.forking import run_and_exit
from nodelease.agent.output.staging import MAX_SEGMENT_COUNT, SEGMENT_BYTES, CopyJob, StagingDirectory
from nodelease.agent.supervisor.output import MAX_INLINE_BYTES
from nodelease.directory_markers import require_mounted_directory
from nodelease.protocol.message import Message

MAX_CHUNK_BYTES = 2**20
_MIN_POLL_INTERVAL_S = 0.02  # It doubles while a stream does not grow.
_MAX_RANK_POLL_INTERVAL_S = 0.1  # Users read a rank's log from the copy, and a task's from the node.
_MAX_TASK_POLL_INTERVAL_S = 1.0
_MAX_THREAD_COUNT = 2**14
_FILE_FLAGS = os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW


class FollowStream(Message):
    """Copies the stream as it grows. It is answered by the first error, or by the end of the copy."""

    job: CopyJob
    ignores_errors: bool = False


class SyncStream(Message):
    """Answered when what has been staged is durable. With `is_final`, the stream is then deleted."""

    job: CopyJob
    min_size_bytes: int
    is_final: bool
    # No outcome names the stream. After a power loss its staged files can be older than a copy that was
    # already reported as saved, so the copy is only appended to.
    is_abandoned: bool = False


class ReadStream(Message):
    job: CopyJob
    offset: int


class SyncDirectory(Message):
    """Only the attempt's node can do this: Lustre keeps written data in that node's cache after a close."""

    path: str
    marker_suffix: str = ""  # Without that marker, a mount has changed since the attempt's start.


class CopierReply(Message):
    error: str = ""
    has_file: bool = True  # False if a failed copy had no more than the inline output, and was deleted.
    data: bytes = b""


CopierRequest = FollowStream | SyncStream | ReadStream | SyncDirectory
REPLY_DECODER = msgspec.msgpack.Decoder(tuple[int, CopierReply])
_REQUEST_DECODER = msgspec.msgpack.Decoder(tuple[int, CopierRequest])
_Reply = Callable[[CopierReply], None]


def run_copier(
    agent_socket: socket.socket, agent_pid: int, run_directory: Path, owner: FileOwner | None
) -> None:
    linux.bind_to_parent(agent_pid)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    if owner is not None:
        os.setgroups(owner.group_ids)
        linux.drop_capability(linux.CAP_SYS_RESOURCE)  # It overrides disk quotas, whatever the user id.
    _Copier(agent_socket, run_directory, owner).serve_requests()


@contextlib.contextmanager
def _access_files_as(owner: FileOwner | None) -> Iterator[None]:
    """It affects only this thread, and the owner can still not signal or trace it."""
    if owner is not None:
        linux.set_file_system_ids(owner.user_id, owner.group_id)
    try:
        yield
    finally:
        if owner is not None:
            linux.set_file_system_ids(os.geteuid(), os.getegid())


class _Copier:
    def __init__(self, agent_socket: socket.socket, run_directory: Path, owner: FileOwner | None) -> None:
        self._channel = Channel(agent_socket, _REQUEST_DECODER)
        self._run_directory = run_directory
        self._owner = owner
        self._lock = threading.Lock()  # Of `_copies` and of writes to the socket.
        self._copies: dict[CopyJob, _Copy] = {}
        self._executor = ThreadPoolExecutor(_MAX_THREAD_COUNT)

    def serve_requests(self) -> None:
        while not self._channel.is_at_end:
            self._wait_for_socket(select.POLLIN)
            for request_id, request in self._channel.receive():
                self._start_request(request_id, request)

    def _wait_for_socket(self, events: int) -> None:
        poller = select.poll()
        poller.register(self._channel.socket, events)
        poller.poll()

    def _start_request(self, request_id: int, request: CopierRequest) -> None:
        def send_reply(reply: CopierReply) -> None:
            data = encode_frame((request_id, reply))
            with self._lock:
                while data:
                    self._wait_for_socket(select.POLLOUT)
                    data = data[self._channel.socket.send(data, socket.MSG_NOSIGNAL) :]

        if isinstance(request, SyncDirectory):
            self._start_thread(lambda: send_reply(self._sync_directory(request.path, request.marker_suffix)))
        elif isinstance(request, ReadStream):
            self._start_thread(lambda: send_reply(CopierReply(data=self._read_stream(request))))
        else:
            if (copy := self._copies.get(request.job)) is None:
                copy = self._copies[request.job] = _Copy(self._run_directory, request.job)
                is_abandoned = isinstance(request, SyncStream) and request.is_abandoned
                self._start_thread(partial(copy.run, is_append_only=is_abandoned))
            if isinstance(request, SyncStream) and request.is_final:
                del self._copies[request.job]
            copy.requests.put((request, send_reply))

    def _start_thread(self, function: Callable[[], None]) -> None:
        """An unexpected exception ends the process, so that the agent repeats each open request."""
        self._executor.submit(function).add_done_callback(
            lambda future: future.exception() and run_and_exit(future.result)
        )

    def _sync_directory(self, path: str, marker_suffix: str) -> CopierReply:
        try:
            with _access_files_as(self._owner):
                if stat.S_ISDIR(os.stat(path).st_mode):  # An absence is an error: a mount may have changed.
                    _sync_tree(path)
                if marker_suffix:
                    os.stat(path + marker_suffix)
        except OSError as error:
            return CopierReply(f"cannot sync the result directory {path}: {error.strerror}")
        return CopierReply()

    def _read_stream(self, request: ReadStream) -> bytes:
        index, offset = divmod(request.offset, SEGMENT_BYTES)
        with contextlib.closing(StagingDirectory(self._run_directory).open_disk()) as staging:
            if (descriptor := staging.open_segment(request.job, index)) is not None:
                return _read_and_close(descriptor, offset)
        with contextlib.suppress(OSError), _access_files_as(self._owner):
            return _read_and_close(os.open(request.job.path, os.O_RDONLY | os.O_NOFOLLOW), request.offset)
        return b""


def _read_and_close(descriptor: int, offset: int) -> bytes:
    try:
        return os.pread(descriptor, MAX_CHUNK_BYTES, offset)
    finally:
        os.close(descriptor)


def _sync_tree(path: str) -> None:
    """It follows no link. If the owner cannot open an entry, it syncs the whole file system instead."""
    directories = [path]
    try:
        while directories:
            with os.scandir(directory := directories.pop()) as entries:
                for entry in entries:
                    if entry.is_dir(follow_symlinks=False):
                        directories.append(entry.path)
                    elif entry.is_file(follow_symlinks=False):
                        is_readable = entry.stat(follow_symlinks=False).st_mode & stat.S_IRUSR
                        _sync_entry(entry.path, os.O_RDONLY if is_readable else os.O_WRONLY, os.fsync)
            _sync_entry(directory, os.O_RDONLY, os.fsync)
    except OSError as error:
        if error.errno not in (errno.EACCES, errno.EPERM, errno.ENAMETOOLONG):
            raise
        _sync_entry(f"{os.path.dirname(path)}/.", os.O_RDONLY, linux.sync_file_system)


def _sync_entry(path: str, flags: int, sync: Callable[[int], None]) -> None:
    descriptor = os.open(path, flags | os.O_NOFOLLOW | os.O_NONBLOCK)
    try:
        sync(descriptor)
    finally:
        os.close(descriptor)


class _Copy:
    """Copies one stream. After an error it discards the rest, so that the command runs on."""

    def __init__(self, run_directory: Path, job: CopyJob) -> None:
        self.requests: queue.SimpleQueue[tuple[FollowStream | SyncStream, _Reply]] = queue.SimpleQueue()
        self._job = job
        self._name = job.name
        self._staging = StagingDirectory(run_directory).open_disk()
        self._descriptor: int | None = None
        self._directory_descriptor: int | None = None
        self._first_index = 0  # Of the segments that exist.
        self._offset = 0
        self._kept_bytes = 0  # Of the target. They are not written again.
        self._has_unsynced_data = False
        self._error = ""

    def run(self, *, is_append_only: bool) -> None:
        indices = self._staging.list_segment_indices(self._job)
        self._first_index = indices[0] if indices else 0
        self._offset = self._first_index * SEGMENT_BYTES
        with self._record_error():
            output_directory = Path(self._job.path).parents[2]
            require_mounted_directory(output_directory)
            self._open_target()
            # The mount may have been lost, and may also have returned, since the first check.
            require_mounted_directory(output_directory)
            with contextlib.suppress(PermissionError):  # Root may be squashed.
                os.lstat(self._job.path)
            if is_append_only:
                self._kept_bytes = self._get_size()
            elif indices[:1] == [0] and self._get_size() > self._get_first_segment_size():
                os.ftruncate(self._get_descriptor(), 0)  # It is too long to be a copy of this stream.
            self._require_size(self._offset)
        max_interval_s = _MAX_RANK_POLL_INTERVAL_S if self._job.is_rank_log else _MAX_TASK_POLL_INTERVAL_S
        interval_s = 0.0
        followers: list[_Reply] = []
        error_followers: list[_Reply] = []
        while True:
            try:
                request, send_reply = self.requests.get(timeout=interval_s)
            except queue.Empty:
                request = None
            byte_count = self._copy_staged_data()
            interval_s = min(max_interval_s, max(_MIN_POLL_INTERVAL_S, 0 if byte_count else 2 * interval_s))
            interval_s *= byte_count < SEGMENT_BYTES
            if isinstance(request, FollowStream):
                (followers if request.ignores_errors else error_followers).append(send_reply)
            elif request is not None and request.is_final:
                reply = self._finish(request.min_size_bytes)
                for send in (*followers, *error_followers, send_reply):
                    send(reply)
                return
            elif request is not None:
                self._sync(request.min_size_bytes)
                send_reply(CopierReply(self._error))
            while self._error and error_followers:
                error_followers.pop()(CopierReply(self._error))

    @contextlib.contextmanager
    def _record_error(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            self._error = self._error or f"cannot write to output_directory: {error.strerror or error}"

    def _open_target(self) -> None:
        """Root creates what the owner could not. Where the server squashes root, the owner creates it."""
        owner, (directory, file_name) = self._job.owner, os.path.split(self._job.path)
        shared_mode = 0o777 if os.geteuid() else 0o755  # Readers trust the content of root's directories.
        directory_mode = shared_mode if self._job.is_rank_log else 0o700
        with contextlib.suppress(OSError):
            os.makedirs(os.path.dirname(directory), shared_mode, exist_ok=True)
            os.makedirs(directory, directory_mode, exist_ok=True)
            if self._job.is_rank_log:
                self._descriptor = self._open_rank_log()
            else:
                self._open_task_directory(directory)
        if self._descriptor is None:
            with _access_files_as(owner):
                if self._directory_descriptor is None:
                    os.makedirs(directory, directory_mode, exist_ok=True)
                    self._directory_descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
                self._descriptor = os.open(file_name, _FILE_FLAGS, 0o600, dir_fd=self._directory_descriptor)

    def _open_rank_log(self) -> int:
        """Root gives an empty file to the owner, who opens it again: NFS writes as the user who opened it."""
        descriptor, owner = os.open(self._job.path, _FILE_FLAGS, 0o600), self._job.owner
        if owner is None:
            return descriptor
        try:
            status = os.fstat(descriptor)
            if status.st_uid != owner.user_id and (status.st_size, status.st_nlink) == (0, 1):
                try:
                    os.fchown(descriptor, owner.user_id, owner.group_id)
                except PermissionError:  # Root is squashed, so its descriptor has no privileges.
                    return os.dup(descriptor)
            with _access_files_as(owner):
                return os.open(f"/proc/self/fd/{descriptor}", os.O_RDWR)
        finally:
            os.close(descriptor)

    def _open_task_directory(self, path: str) -> None:
        """A directory in which another user has files keeps its owner."""
        descriptor, owner = os.open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW), self._job.owner
        try:
            user_id = os.fstat(descriptor).st_uid
            if owner is not None and user_id != owner.user_id and not (user_id and os.listdir(descriptor)):
                os.fchown(descriptor, owner.user_id, owner.group_id)
        except OSError:
            os.close(descriptor)
            os.rmdir(path)
        else:
            self._directory_descriptor = descriptor

    def _get_descriptor(self) -> int:
        assert self._descriptor is not None
        return self._descriptor

    def _get_size(self) -> int:
        return 0 if self._descriptor is None else os.fstat(self._descriptor).st_size

    def _get_first_segment_size(self) -> int:
        if (descriptor := self._staging.open_segment(self._job, 0)) is None:
            raise OSError("cannot open the first staged segment")
        with open(descriptor, "rb", buffering=0) as segment:
            return segment.seek(0, os.SEEK_END)

    def _require_size(self, min_size_bytes: int) -> None:
        if (size_bytes := self._get_size()) < min_size_bytes:
            raise OSError(f"only {size_bytes} of {min_size_bytes} bytes arrived")

    def _copy_staged_data(self) -> int:
        """Copy at least what was staged before the call, and return the number of bytes."""
        first_offset = self._offset
        for _ in range(MAX_SEGMENT_COUNT + 2):
            index, offset = divmod(self._offset, SEGMENT_BYTES)
            if (descriptor := self._staging.open_segment(self._job, index)) is None:
                break
            with open(descriptor, "rb", buffering=0) as segment:
                if self._first_index < index:  # Only now, because a successor resumes at the first segment.
                    self._sync(self._offset)
                    self._staging.delete_file(f"{self._name}.{self._first_index}")
                    self._first_index = index
                segment.seek(offset)
                while data := segment.read(MAX_CHUNK_BYTES):
                    self._write_data(data)
            if self._offset < (index + 1) * SEGMENT_BYTES:
                break
        return self._offset - first_offset

    def _write_data(self, data: bytes) -> None:
        offset = max(self._offset, self._kept_bytes)
        data, self._offset = data[offset - self._offset :], self._offset + len(data)
        self._has_unsynced_data = True
        with self._record_error(), _access_files_as(self._job.owner):
            while data and not self._error:
                byte_count = os.pwrite(self._get_descriptor(), data, offset)
                data, offset = data[byte_count:], offset + byte_count

    def _sync(self, min_size_bytes: int) -> None:
        """NFS reports a failed write only now, and other machines see the data only afterwards."""
        with self._record_error():
            if self._descriptor is not None and self._has_unsynced_data:
                self._has_unsynced_data = False
                os.fsync(self._descriptor)
            self._require_size(min_size_bytes)

    def _finish(self, min_size_bytes: int) -> CopierReply:
        while self._copy_staged_data():
            pass
        self._sync(min_size_bytes)
        has_file = not self._error or self._job.is_rank_log
        with self._record_error():
            has_file = has_file or self._get_size() > MAX_INLINE_BYTES
            if self._directory_descriptor is not None:
                os.fsync(self._directory_descriptor)
        if not has_file and self._directory_descriptor is not None:
            with contextlib.suppress(OSError), _access_files_as(self._job.owner):  # No purge would find it.
                os.unlink(os.path.basename(self._job.path), dir_fd=self._directory_descriptor)
        for descriptor in (self._descriptor, self._directory_descriptor):
            if descriptor is not None:
                with self._record_error():
                    os.close(descriptor)
        for index in self._staging.list_segment_indices(self._job):
            self._staging.delete_file(f"{self._name}.{index}")
        self._staging.delete_file(self._name)
        self._staging.close()
        return CopierReply(self._error, has_file)
