"""The server interface of libpmix 3 and later, through ctypes.

It loads the copy that the ranks have loaded, so the versions match and a node needs no PMIx of its own.
"""

import contextlib
import ctypes
import os
import re
from collections.abc import Callable, Iterable
from ctypes import CFUNCTYPE, POINTER, byref, c_char_p, c_int, c_size_t, c_uint16, c_uint32, c_void_p
from pathlib import Path
from typing import Any, Protocol

from nodelease.launch.layout import Step

SYSTEM_LIBRARY = "libpmix.so.2"
_SUCCESS, _NOT_SUPPORTED, _OPERATION_SUCCEEDED = 0, -47, -157
_BOOL, _STRING, _UINT16, _UINT32, _DATA_ARRAY, _INFO, _PROC_RANK = 1, 3, 13, 14, 39, 24, 40
_WILDCARD_RANK = 2**32 - 2
_MODULE_SIZE = 64  # More function pointers than any version's `pmix_server_module_t` has.
_LIBRARY_PATTERN = re.compile(r"/.*/(?:libpmix[^/]*\.so[.0-9]*|mca_pmix_pmix\dx\.so)$", re.MULTILINE)
# The rank may have found these through its LD_LIBRARY_PATH, which this process does not have.
_DEPENDENCY_PATTERN = re.compile(r"/.*/lib(?:event|hwloc|open-pal)[^/]*\.so[.0-9]*$", re.MULTILINE)


class _Process(ctypes.Structure):
    _fields_ = (("namespace", ctypes.c_char * 256), ("rank", c_uint32))


class _Data(ctypes.Union):
    _fields_ = (
        ("string", c_char_p),
        ("uint16", c_uint16),
        ("uint32", c_uint32),
        ("flag", ctypes.c_bool),
        ("pointer", c_void_p),
        ("padding", c_void_p * 3),
    )


class _Value(ctypes.Structure):
    _fields_ = (("type", c_uint16), ("data", _Data))


class _Info(ctypes.Structure):
    _fields_ = (("key", ctypes.c_char * 512), ("flags", c_uint32), ("value", _Value))


class _DataArray(ctypes.Structure):
    _fields_ = (("type", c_uint16), ("size", c_size_t), ("array", c_void_p))


_ReleaseCallback = CFUNCTYPE(None, c_void_p)
_ModexCallback = CFUNCTYPE(None, c_int, c_char_p, c_size_t, c_void_p, _ReleaseCallback, c_void_p)
_FinalizedCallback = CFUNCTYPE(c_int, POINTER(_Process), c_void_p, c_void_p, c_void_p)
_AbortCallback = CFUNCTYPE(c_int, POINTER(_Process), c_void_p, c_int, *[c_void_p] * 5)
_InfoCallback = CFUNCTYPE(None, c_int, c_void_p, c_size_t, c_void_p, c_void_p, c_void_p)
_GroupCallback = CFUNCTYPE(c_int, c_int, *[c_void_p] * 5, _InfoCallback, c_void_p)
_FenceCallback = CFUNCTYPE(
    c_int, POINTER(_Process), c_size_t, c_void_p, c_size_t, c_void_p, c_size_t, _ModexCallback, c_void_p
)


class Host(Protocol):
    """The library calls these on its own thread, and they must not block."""

    def handle_finalize(self, namespace: str, rank: int) -> None: ...

    def handle_abort(self, namespace: str, rank: int, abort_code: int) -> None: ...

    def handle_fence(self, namespace: str, part: bytes, callback: Callable[[list[bytes]], None]) -> None: ...


def find_library_paths(namespace: str) -> list[str]:
    """Return the files to load, of which the last has the PMIx functions."""
    variable = f"PMIX_NAMESPACE={namespace}".encode()
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if variable in (directory / "environ").read_bytes():
                maps = os.fsdecode((directory / "maps").read_bytes())
                if (match := _LIBRARY_PATTERN.search(maps)) and os.path.exists(match[0]):
                    return [*sorted(set(_DEPENDENCY_PATTERN.findall(maps))), match[0]]
    return [SYSTEM_LIBRARY]  # The program is linked statically, or runs in a container.


def _reject_group(*arguments: Any) -> int:
    """Without this callback, the library answers only the last local rank, and the others wait forever."""
    *_, info_callback, request = arguments
    info_callback(_NOT_SUPPORTED, None, 0, request, None, None)
    return _SUCCESS


class PmixLibrary:
    """A process can create one. Its methods raise OSError."""

    def __init__(self, paths: list[str], node_name: str, directory: str, host: Host) -> None:
        self._directory, self._host = directory, host
        self._rank_counts: dict[bytes, int] = {}
        self._references: list[object] = []  # Memory to which the library has pointers.
        self._results: dict[int, bytes] = {}  # Of fences, until the library releases them.
        self._release_result = _ReleaseCallback(self._results.pop)
        os.environ |= {"PMIX_MCA_gds": "hash", "PMIX_MCA_psec": "native", "PMIX_HOSTNAME": node_name}
        for path in paths[:-1]:
            with contextlib.suppress(OSError):
                ctypes.CDLL(path, ctypes.RTLD_GLOBAL)
        self._library = ctypes.CDLL(paths[-1], ctypes.RTLD_GLOBAL)
        self._callbacks = {  # By their index in `pmix_server_module_t`.
            1: _FinalizedCallback(self._handle_finalize),
            2: _AbortCallback(self._handle_abort),
            3: _FenceCallback(self._handle_fence),
            25: _GroupCallback(_reject_group),
        }
        self._module = (c_void_p * _MODULE_SIZE)()
        for index, callback in self._callbacks.items():
            self._module[index] = ctypes.cast(callback, c_void_p)
        options = self._create_infos(
            ("pmix.srvr.tmpdir", _STRING, directory),
            ("pmix.sys.tmpdir", _STRING, directory),
            ("pmix.hname", _STRING, node_name),
            ("pmix.srv.nspace", _STRING, "nodelease"),
            ("pmix.srv.rank", _PROC_RANK, 0),
        )
        self._call("PMIx_server_init", self._module, options, c_size_t(len(options)))

    def register_step(self, namespace: str, step: Step, node_names: list[str]) -> int:
        """Return the loopback port to which the step's local ranks connect."""
        name, local_ranks = namespace.encode(), range(step.ranks_per_node)
        if name in self._rank_counts:  # An earlier program of the same step has left its addresses.
            self._library.PMIx_server_deregister_nspace(name, None, None)
        self._rank_counts[name] = step.rank_count
        infos = self._create_infos(*self._describe_step(namespace, step, node_names))
        self._call(
            "PMIx_server_register_nspace", name, len(local_ranks), infos, c_size_t(len(infos)), None, None
        )
        for local_rank in local_ranks:
            process = _Process(name, step.get_rank(local_rank))
            self._call(
                "PMIx_server_register_client", byref(process), os.getuid(), os.getgid(), None, None, None
            )
        self._references.clear()
        variables = POINTER(c_char_p)()
        self._call("PMIx_server_setup_fork", byref(process), byref(variables))
        index = 0
        while (variable := variables[index]) is not None:
            if b";tcp4://" in variable:
                return int(variable.rpartition(b":")[2])
            index += 1
        raise OSError("PMIx_server_setup_fork names no TCP port")

    def _describe_step(self, namespace: str, step: Step, node_names: list[str]) -> list[tuple[str, int, Any]]:
        size = step.ranks_per_node
        rank_ranges = [
            range(step.get_first_rank(i), step.get_first_rank(i + 1)) for i in range(step.node_count)
        ]
        ranks_by_node = [",".join(map(str, ranks)) for ranks in rank_ranges]
        directory = os.path.join(self._directory, step.id)
        os.makedirs(directory, exist_ok=True)
        items: list[tuple[str, int, Any]] = [
            *(
                (key, _UINT32, step.rank_count)
                for key in ("pmix.univ.size", "pmix.job.size", "pmix.max.size")
            ),
            ("pmix.jobid", _STRING, namespace),
            ("pmix.job.napps", _UINT32, 1),
            ("pmix.appnum", _UINT32, 0),
            ("pmix.num.nodes", _UINT32, step.node_count),
            ("pmix.nmap", _STRING, f"pmix[{','.join(node_names)}]"),
            ("pmix.pmap", _STRING, f"pmix[{';'.join(ranks_by_node)}]"),
            ("pmix.local.size", _UINT32, size),
            ("pmix.lpeers", _STRING, ranks_by_node[step.node_index]),
            ("pmix.lldr", _PROC_RANK, step.get_rank(0)),
            ("pmix.tmpdir", _STRING, self._directory),
            ("pmix.nsdir", _STRING, directory),
            ("pmix.tdir.rmclean", _BOOL, True),
        ]
        locations = (
            (i, local_rank) for i, ranks in enumerate(rank_ranges) for local_rank in range(len(ranks))
        )
        for rank, (node_index, local_rank) in enumerate(locations):
            rank_items = (
                ("pmix.rank", _PROC_RANK, rank),
                ("pmix.lrank", _UINT16, local_rank),
                ("pmix.nrank", _UINT16, local_rank),
                ("pmix.nodeid", _UINT32, node_index),
                ("pmix.hname", _STRING, node_names[node_index]),
                ("pmix.appnum", _UINT32, 0),
            )
            items.append(("pmix.pdata", _DATA_ARRAY, rank_items))
        return items

    def _create_infos(self, *items: tuple[str, int, Any]) -> ctypes.Array[_Info]:
        infos = (_Info * len(items))()
        for info, (key, data_type, value) in zip(infos, items, strict=True):
            info.key, info.value.type = key.encode(), data_type
            if data_type == _DATA_ARRAY:
                array = _DataArray(_INFO, len(value), ctypes.addressof(self._create_infos(*value)))
                self._references.append(array)
                info.value.data.pointer = ctypes.addressof(array)
            elif data_type == _STRING:
                info.value.data.string = os.fsencode(value)
            else:
                setattr(info.value.data, {_BOOL: "flag", _UINT16: "uint16"}.get(data_type, "uint32"), value)
        self._references.append(infos)
        return infos

    def _call(self, function_name: str, *arguments: object) -> None:
        try:
            status = getattr(self._library, function_name)(*arguments)
        except AttributeError as error:
            raise OSError(str(error)) from None
        if status not in (_SUCCESS, _OPERATION_SUCCEEDED):
            raise OSError(f"{function_name} returned {status}")

    def _handle_finalize(self, process: Any, *_: object) -> int:
        self._host.handle_finalize(process[0].namespace.decode(), process[0].rank)
        return _OPERATION_SUCCEEDED

    def _handle_abort(self, process: Any, _object: object, abort_code: int, *_: object) -> int:
        self._host.handle_abort(process[0].namespace.decode(), process[0].rank, abort_code)
        return _SUCCESS  # The rank waits for an answer until it is killed.

    def _handle_fence(self, processes: Any, process_count: int, *arguments: Any) -> int:
        _, _, data, data_size, modex_callback, request = arguments
        namespace = processes[0].namespace
        if not self._is_whole_world(namespace, processes[:process_count]):
            modex_callback(_NOT_SUPPORTED, None, 0, request, _ReleaseCallback(), None)
            return _SUCCESS

        def finish_fence(parts: list[bytes]) -> None:
            result = self._results[request] = b"".join(parts)
            modex_callback(_SUCCESS, result, len(result), request, self._release_result, request)

        part = ctypes.string_at(data, data_size) if data_size else b""
        self._host.handle_fence(namespace.decode(), part, finish_fence)
        return _SUCCESS

    def _is_whole_world(self, namespace: bytes, processes: Iterable[_Process]) -> bool:
        ranks = {process.rank if process.namespace == namespace else None for process in processes}
        return None not in ranks and (_WILDCARD_RANK in ranks or len(ranks) == self._rank_counts[namespace])
