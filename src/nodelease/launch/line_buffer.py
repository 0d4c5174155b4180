"""Keeps the lines of ranks whole where several of them write to one stream."""

MAX_LINE_BYTES = 2**16  # A longer line may be interleaved with other ranks' output.


class LineBuffer:
    """Holds the unterminated last line of one stream of one rank."""

    def __init__(self) -> None:
        self._partial_line = b""

    def take_lines(self, data: bytes) -> bytes:
        """Add `data`, and return the lines that it completes."""
        lines, separator, self._partial_line = (self._partial_line + data).rpartition(b"\n")
        if len(self._partial_line) > MAX_LINE_BYTES:
            separator, self._partial_line = separator + self._partial_line, b""
        return lines + separator

    def take_last_line(self) -> bytes:
        """Return the rest of an ended stream. It gets a newline, because another rank's line may follow."""
        partial_line, self._partial_line = self._partial_line, b""
        return partial_line and partial_line + b"\n"
