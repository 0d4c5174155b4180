"""The dynamic linking information of an ELF file. See journal/probe-before-kill.md for the choice of parser.

A user controls the file, so the size of each read and the length of each loop are bounded.
"""

import os
import stat
import struct
from collections.abc import Iterator
from dataclasses import dataclass, field

MAX_CACHED_FILE_COUNT = 512
MAX_ENTRY_COUNT = 1024  # Of the segments, the dynamic entries, and the symbol versions.
MAX_STRING_BYTES = 2**15  # Of all strings that are read from one file.
_HEADER = struct.Struct("=6s12xH12xQ14xHH")  # e_ident, e_machine, e_phoff, e_phentsize and e_phnum.
_SEGMENT = struct.Struct("=I4xQQ8xQ16x")  # p_type, p_offset, p_vaddr and p_filesz.
_DYNAMIC_ENTRY = struct.Struct("=qQ")
_VERDEF = struct.Struct("=12xII")  # vd_aux and vd_next.
_VERDAUX = struct.Struct("=I")  # vda_name.
_VERNEED = struct.Struct("=4xIII")  # vn_file, vn_aux and vn_next.
_VERNAUX = struct.Struct("=4xH2xII")  # vna_flags, vna_name and vna_next.
_ELF64_MAGIC = b"\x7fELF\x02"
_PT_LOAD, _PT_DYNAMIC, _PT_INTERP = 1, 2, 3
_DT_NEEDED, _DT_STRTAB, _DT_SONAME, _DT_RPATH, _DT_RUNPATH = 1, 5, 14, 15, 29
_DT_VERDEF, _DT_VERNEED = 0x6FFFFFFC, 0x6FFFFFFE
_DT_DEPAUDIT, _DT_AUDIT, _DT_AUXILIARY, _DT_FILTER = 0x6FFFFEFB, 0x6FFFFEFC, 0x7FFFFFFD, 0x7FFFFFFF
_VER_FLG_WEAK = 2


@dataclass(slots=True)
class ElfFile:
    machine: int
    loader: str | None = None
    soname: str | None = None
    rpath: str | None = None
    runpath: str | None = None
    needed_names: list[str] = field(default_factory=list)
    needed_versions: list[tuple[str, str]] = field(default_factory=list)  # A library's name and a version.
    defined_versions: set[str] = field(default_factory=set)
    has_redirection: bool = False  # An audit or filter library can supply other libraries.


_files: dict[tuple[int, ...], ElfFile | None] = {}


def read_elf_file(path: str) -> ElfFile | None:
    """Return None if `path` is no 64-bit ELF file. Raise `ValueError` if it is malformed or over a limit."""
    if not stat.S_ISREG(os.stat(path).st_mode):  # Opening a device can have effects.
        return None
    descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK | os.O_NOCTTY)
    try:
        status = os.fstat(descriptor)
        if file := _files.get(key := (status.st_dev, status.st_ino, status.st_size, status.st_ctime_ns)):
            return file
        if len(_files) >= MAX_CACHED_FILE_COUNT:
            _files.clear()
        file = _files[key] = _ElfReader(descriptor).read_file()
        return file
    except (struct.error, KeyError, OverflowError) as error:
        raise ValueError(f"{path=} is a malformed ELF file") from error
    finally:
        os.close(descriptor)


class _ElfReader:
    def __init__(self, descriptor: int) -> None:
        self._descriptor, self._string_table_offset, self._entry_count = descriptor, 0, 0
        self._remaining_bytes = MAX_STRING_BYTES
        self._segments: list[tuple[int, int, int, int]] = []

    def read_file(self) -> ElfFile | None:
        if not (header := os.pread(self._descriptor, _HEADER.size, 0)).startswith(_ELF64_MAGIC):
            return None
        _, machine, offset, segment_bytes, segment_count = _HEADER.unpack(header)
        if segment_bytes != _SEGMENT.size or segment_count > MAX_ENTRY_COUNT:
            raise ValueError(f"{segment_bytes=} or {segment_count=} is invalid")
        data, file = os.pread(self._descriptor, segment_bytes * segment_count, offset), ElfFile(machine)
        self._segments = list(_SEGMENT.iter_unpack(data))
        segments = {kind: (offset, size) for kind, offset, _, size in self._segments}
        if _PT_INTERP in segments:
            file.loader = self._read_string(segments[_PT_INTERP][0])
        if _PT_DYNAMIC in segments:
            self._read_dynamic_segment(file, *segments[_PT_DYNAMIC])
        return file

    def _read_dynamic_segment(self, file: ElfFile, offset: int, size: int) -> None:
        data = os.pread(self._descriptor, min(size, MAX_ENTRY_COUNT * _DYNAMIC_ENTRY.size), offset)
        entries = list(_DYNAMIC_ENTRY.iter_unpack(data))
        entries = entries[: [tag for tag, _ in entries].index(0)]
        values = dict(entries)
        self._string_table_offset = self._convert_address(values[_DT_STRTAB])
        file.needed_names = [self._read_string(value) for tag, value in entries if tag == _DT_NEEDED]
        file.soname, file.rpath, file.runpath = (
            self._read_string(values[tag]) if tag in values else None
            for tag in (_DT_SONAME, _DT_RPATH, _DT_RUNPATH)
        )
        file.has_redirection = not values.keys().isdisjoint(
            (_DT_DEPAUDIT, _DT_AUDIT, _DT_AUXILIARY, _DT_FILTER)
        )
        if _DT_VERDEF in values:
            for offset, (distance, _) in self._iterate_list(
                _VERDEF, self._convert_address(values[_DT_VERDEF])
            ):
                (name,) = _VERDAUX.unpack(os.pread(self._descriptor, _VERDAUX.size, offset + distance))
                file.defined_versions.add(self._read_string(name))
        if _DT_VERNEED in values:
            first_offset = self._convert_address(values[_DT_VERNEED])
            for offset, (library, distance, _) in self._iterate_list(_VERNEED, first_offset):
                library_name = self._read_string(library)
                file.needed_versions += (
                    (library_name, self._read_string(name))
                    for _, (flags, name, _) in self._iterate_list(_VERNAUX, offset + distance)
                    if not flags & _VER_FLG_WEAK
                )

    def _iterate_list(self, layout: struct.Struct, offset: int) -> Iterator[tuple[int, tuple[int, ...]]]:
        """Yield the offset and the fields of each entry. The last field is the distance to the next."""
        while self._entry_count < MAX_ENTRY_COUNT:
            self._entry_count += 1
            yield offset, (fields := layout.unpack(os.pread(self._descriptor, layout.size, offset)))
            if not fields[-1]:
                return
            offset += fields[-1]
        raise ValueError(f"the symbol versions exceed {MAX_ENTRY_COUNT=}")

    def _convert_address(self, address: int) -> int:
        for kind, offset, start_address, size in self._segments:
            if kind == _PT_LOAD and start_address <= address < start_address + size:
                return offset + address - start_address
        raise ValueError(f"{address=} is in no segment")

    def _read_string(self, offset: int) -> str:
        offset += self._string_table_offset
        if b"\0" not in (data := os.pread(self._descriptor, min(256, self._remaining_bytes), offset)):
            data = os.pread(self._descriptor, self._remaining_bytes, offset)
        self._remaining_bytes -= (length := data.index(b"\0"))
        return os.fsdecode(data[:length])
