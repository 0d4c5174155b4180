"""Makes a `GzipFile` readable while it stays open for writing."""

import fcntl
import io
import os
import stat
import struct
import weakref
import zlib
from typing import Any

_MEMBER_HEADER = b"\x1f\x8b\x08\0\0\0\0\0\0\xff"  # Deflate, without a name or a timestamp (RFC 1952).
_FINAL_BLOCK = b"\x03\0"  # An empty deflate block that starts at a byte boundary.

_trailer_offsets: weakref.WeakKeyDictionary[Any, int] = weakref.WeakKeyDictionary()  # By `GzipFile`.


class _MemberCompressor:
    """Writes the header of the next member only when that member is used."""

    def __init__(self, compressor: Any) -> None:
        self._compressor = compressor
        self.pending_header = b""

    def compress(self, data: bytes) -> bytes:
        return self._prepend_header(self._compressor.compress(data)) if memoryview(data).nbytes else b""

    def flush(self, mode: int = zlib.Z_FINISH) -> bytes:
        if self.pending_header and mode != zlib.Z_FINISH:
            return b""
        return self._prepend_header(self._compressor.flush(mode))

    def _prepend_header(self, data: bytes) -> bytes:
        header, self.pending_header = self.pending_header, b""
        return header + data


def flush_with_trailer(file: Any) -> None:
    """Prefer a trailer that the next write overwrites, because some readers stop after the first member."""
    if can_overwrite(file.fileobj):
        file.flush()
        if _trailer_offsets.get(file) != (offset := file.fileobj.tell()):
            file.fileobj.write(_encode_trailer(file))
            file.fileobj.flush()
            _trailer_offsets[file] = file.fileobj.seek(offset)
    else:
        _finish_member(file)


def can_overwrite(file: Any) -> bool:
    if type(file).__name__ == "_TemporaryFileWrapper":
        file = file.file
    return (
        type(file) in (io.BufferedWriter, io.BufferedRandom, io.FileIO)
        and stat.S_ISREG(os.fstat(file.fileno()).st_mode)
        and not fcntl.fcntl(file, fcntl.F_GETFL) & os.O_APPEND
    )


def _finish_member(file: Any) -> None:
    file.tell()  # Empties the buffer that precedes the compressor since Python 3.12.
    if not isinstance(file.compress, _MemberCompressor):
        file.compress = _MemberCompressor(file.compress)
    if not file.compress.pending_header:
        # After a full flush, the compressor's output refers to no earlier data.
        file.fileobj.write(file.compress.flush(zlib.Z_FULL_FLUSH) + _encode_trailer(file))
        file.compress.pending_header, file.crc, file.size = _MEMBER_HEADER, 0, 0
    file.fileobj.flush()


def _encode_trailer(file: Any) -> bytes:
    return _FINAL_BLOCK + struct.pack("<LL", file.crc, file.size & 0xFFFFFFFF)
