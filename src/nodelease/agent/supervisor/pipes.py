"""The pipes of a containment's attempts, and the local files into which it copies them."""

import os
import select
from functools import partial

from nodelease.agent.account import FileOwner
from nodelease.agent.containment.channel import Channel, OutputStaged, RankOutputFailed
from nodelease.agent.effects import OpenContainment
from nodelease.agent.output.staging import (
    CopyJob,
    StagedFile,
    StagingDirectory,
    UnsavedFiles,
    create_job_name,
)
from nodelease.agent.supervisor.attempt import Attempt
from nodelease.agent.supervisor.descriptor_limit import require_free_descriptors
from nodelease.agent.supervisor.output import MAX_INLINE_BYTES, OutputCapture
from nodelease.launch.leftovers import KILLED_READER_ERROR
from nodelease.launch.line_buffer import LineBuffer
from nodelease.protocol.attempts import AttemptId, format_task_output_path

BACKLOG_POLL_INTERVAL_S = 0.005
_PIPE_READ_BYTES = 2**16


class OutputPipes:
    def __init__(
        self, staging: StagingDirectory, output_directory: str, channel: Channel, poller: "select.poll"
    ) -> None:
        self.owner: FileOwner | None = None
        self.captures: dict[int, OutputCapture] = {}  # By the reader of a pipe.
        self.paused_readers: set[int] = set()  # Their captures wait for the copier.
        self._line_buffers: dict[int, LineBuffer] = {}  # By reader, for the ranks that share a log.
        self._output_directory = output_directory
        self._channel = channel
        self._poller = poller
        self._rank_log = OutputCapture(lambda: self._stage_file(self._grant.rank_output_path), 0)
        self._is_rank_error_sent = False
        self._staging = staging

    def open_grant(self, grant: OpenContainment) -> None:
        """It needs the agent's privileges."""
        self._grant = grant
        self._staging.open_disk()

    def open_pipes(self, attempt: Attempt) -> list[int]:
        """Return the descriptors for standard output and standard error. A rank has one pipe for both."""
        if not self._grant.queue_id:
            return [self._open_pipe(attempt, self._rank_log)] * 2
        attempt_id = attempt.start.attempt_id
        stdout = OutputCapture(partial(self._stage_task_file, attempt_id, "stdout"), MAX_INLINE_BYTES)
        stderr = OutputCapture(partial(self._stage_task_file, attempt_id, "stderr"), MAX_INLINE_BYTES)
        attempt.captures = {"stdout": stdout, "stderr": stderr}
        return [self._open_pipe(attempt, stdout), self._open_pipe(attempt, stderr)]

    def write_error(self, attempt: Attempt, message: str) -> None:
        capture = attempt.captures["stderr"] if self._grant.queue_id else self._rank_log
        capture.append(message.encode(errors="replace"))

    def copy_from_pipe(self, reader: int) -> None:
        capture = self.captures[reader]
        self._copy_chunk(reader)
        if capture.is_backlogged():
            self.paused_readers.add(reader)
            self._poller.modify(reader, 0)
        self._report_rank_error()

    def resume_pipes(self) -> None:
        for reader in [each for each in self.paused_readers if not self.captures[each].is_backlogged()]:
            self.paused_readers.remove(reader)
            self._poller.modify(reader, select.POLLIN)

    def drain_pipes(self, attempt: Attempt) -> UnsavedFiles | None:
        """Every process of `attempt` must be dead or killed."""
        for reader, _ in attempt.pipes:
            while self._copy_chunk(reader):
                pass
            if reader in self._line_buffers:
                self._rank_log.append(self._line_buffers[reader].take_last_line())
        reader_error = KILLED_READER_ERROR if attempt.has_killed_reader else ""
        if self._grant.queue_id:
            # The standard output of a worker's request is its result.
            is_request = attempt.start.command.worker_request is not None
            for stream, capture in attempt.captures.items() if reader_error else ():
                if stream == "stderr" or not is_request:
                    capture.error = capture.error or reader_error
            return attempt.list_unsaved_files(self.owner)
        # Also after the run's own notice, or a kill because its world has failed.
        has_exited = attempt.get_kind() == "exited" or attempt.kill_kind in (None, "cancelled")
        self._rank_log.append(b"", requires_file=has_exited and self._grant.requires_log_file)
        self._report_rank_error(reader_error)
        if (file := self._rank_log.file) is None:
            return None
        return UnsavedFiles([(file.job, file.size_bytes)], "", self.owner)

    def close_pipes(self, attempt: Attempt) -> None:
        for reader, writer in attempt.pipes:
            del self.captures[reader]
            self.paused_readers.discard(reader)
            self._line_buffers.pop(reader, None)
            self._poller.unregister(reader)
            os.close(reader)
            os.close(writer)
        for capture in attempt.captures.values():
            if capture.file is not None:
                capture.file.close()

    def close(self) -> None:
        if self._rank_log.file is not None:
            self._rank_log.file.close()
        self._staging.close_disk()

    def _open_pipe(self, attempt: Attempt, capture: OutputCapture) -> int:
        require_free_descriptors()
        reader, writer = os.pipe()
        os.set_blocking(reader, False)
        self.captures[reader] = capture
        if attempt.start.is_log_shared:
            self._line_buffers[reader] = LineBuffer()
        attempt.pipes.append((reader, writer))
        self._poller.register(reader, select.POLLIN)
        return writer

    def _copy_chunk(self, reader: int) -> bool:
        """Copy one read, and return whether it had data."""
        try:
            data = os.read(reader, _PIPE_READ_BYTES)
        except BlockingIOError:
            return False
        line_buffer = self._line_buffers.get(reader)
        self.captures[reader].append(data if line_buffer is None else line_buffer.take_lines(data))
        return bool(data)

    def _stage_task_file(self, attempt_id: AttemptId, stream: str) -> StagedFile:
        require_free_descriptors()
        suffix = format_task_output_path(self._grant.queue_id, attempt_id, self._grant.epoch, stream)
        return self._stage_file(self._output_directory + suffix)

    def _stage_file(self, path: str) -> StagedFile:
        file = StagedFile(
            self._staging,
            CopyJob(create_job_name(), self._grant.epoch, path, not self._grant.queue_id, self.owner),
        )
        self._channel.enqueue(OutputStaged(file.job))
        return file

    def _report_rank_error(self, reader_error: str = "") -> None:
        if (error := self._rank_log.error or reader_error) and not self._is_rank_error_sent:
            self._is_rank_error_sent = True
            self._channel.enqueue(RankOutputFailed(error))
