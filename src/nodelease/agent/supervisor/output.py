"""Where the output from a command's pipes goes: memory, then a local staged file."""

from collections.abc import Callable

from nodelease.agent.output.staging import StagedFile
from nodelease.protocol.attempts import Output

MAX_INLINE_BYTES = 4096


class OutputCapture:
    """One stream of a task, or the log of all commands of a run.

    A pipe feeds it, because `> /dev/stderr` would truncate a file. A failure discards the rest of the stream,
    because a full disk must not stop a command.
    """

    def __init__(self, stage_file: Callable[[], StagedFile], max_inline_bytes: int) -> None:
        """`stage_file` is called when the stream exceeds `max_inline_bytes`, and may raise OSError."""
        self.inline = b""
        self.file: StagedFile | None = None
        self.error = ""
        self._stage_file = stage_file
        self._max_inline_bytes = max_inline_bytes

    def append(self, data: bytes, *, requires_file: bool = False) -> None:
        if self.error:
            return
        try:
            if self.file is None:
                data = self.inline + data
                self.inline = data[: self._max_inline_bytes]
                if len(data) <= self._max_inline_bytes and not requires_file:
                    return
                self.file = self._stage_file()
            self.file.append(data)
        except OSError as error:
            self.error = f"cannot write to the node's run_directory or /dev/shm: {error.strerror}"

    def is_backlogged(self) -> bool:
        return self.file is not None and not self.error and self.file.is_backlogged()

    def get_output(self) -> Output | None:
        """With a `path`, `inline` is the start of the stream, which the agent keeps if the copy fails."""
        path = "" if self.file is None else self.file.job.path
        return Output(self.inline, path, self.error) if self.inline or path or self.error else None
