"""The PMI-1 wire protocol, which MPICH and Intel MPI speak. RFC 13 of the Flux project describes it."""

import asyncio
import contextlib

import msgspec

from nodelease.launch.world_service import WorldService

GREETING = b"cmd="
_MAPPING_KEY = "PMI_process_mapping"
_FIXED_ANSWERS = {
    "init": "response_to_init pmi_version=1 pmi_subversion=1 rc=0",
    "get_maxes": "maxes rc=0 kvsname_max=256 keylen_max=64 vallen_max=1024",
    "get_appnum": "appnum rc=0 appnum=0",
    "publish_name": "publish_result info=ok rc=1 msg=not_supported",
    "unpublish_name": "unpublish_result info=ok rc=1 msg=not_supported",
    "lookup_name": "lookup_result info=ok rc=1 msg=not_supported",
}


def parse_request(line: bytes) -> dict[str, str]:
    head, separator, value = line.decode("latin-1").rstrip("\n").partition(" value=")  # It may have spaces.
    fields = {name: text for name, _, text in (word.partition("=") for word in head.split())}
    return fields | {"value": value} if separator else fields


class Pmi1Server:
    """Serves the local ranks of one step."""

    def __init__(self, service: WorldService, store_name: str) -> None:
        self._service, self._world = service, service.world
        self._store_name = store_name  # Intel MPI derives the names of shared memory from it.
        node_index, mapping = 0, "(vector"
        for node_count, ranks_per_node in self._world.step.blocks:
            mapping += f",({node_index},{node_count},{ranks_per_node})"
            node_index += node_count
        self._values = {_MAPPING_KEY: f"{mapping})"}
        self._new_values: dict[str, str] = {}
        self._barrier_writers: list[asyncio.StreamWriter] = []

    async def serve_rank(
        self, local_rank: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        """The rank has sent `initack`."""
        with self._service.update() as now_s:
            if not self._world.handle_init(local_rank, now_s):
                return
        step = self._world.step
        for answer in ("initack", f"set size={step.rank_count}", f"set rank={step.get_rank(local_rank)}"):
            _send_answer(writer, answer)
        _send_answer(writer, "set debug=0")
        with contextlib.suppress(OSError, ValueError):
            while line := await reader.readline():
                request = parse_request(line)
                self._handle_request(local_rank, request, writer)
                if request.get("cmd") == "finalize":
                    return
        with self._service.update() as now_s:
            self._world.handle_disconnect(local_rank, now_s)

    def _handle_request(self, local_rank: int, request: dict[str, str], writer: asyncio.StreamWriter) -> None:
        match request:
            case {"cmd": "get", "key": key} if key in self._values:
                _send_answer(writer, f"get_result rc=0 msg=success value={self._values[key]}")
            case {"cmd": "get"}:
                _send_answer(writer, "get_result rc=-1 msg=key_not_found value=unknown")
            case {"cmd": "put", "key": key, "value": value}:
                self._values[key] = self._new_values[key] = value
                _send_answer(writer, "put_result rc=0 msg=success")
            case {"cmd": "barrier_in"}:
                self._enter_barrier(writer)
            case {"cmd": "get_my_kvsname"}:
                _send_answer(writer, f"my_kvsname rc=0 kvsname={self._store_name}")
            case {"cmd": "get_universe_size"}:
                _send_answer(writer, f"universe_size rc=0 size={self._world.step.rank_count}")
            case {"cmd": "finalize"}:
                with self._service.update():
                    self._world.handle_finalize(local_rank)
                _send_answer(writer, "finalize_ack rc=0")
            case {"cmd": "abort"}:
                with self._service.update() as now_s:
                    self._world.handle_abort(local_rank, int(request.get("exitcode", 1)), now_s)
            case {"cmd": command} if command in _FIXED_ANSWERS:
                _send_answer(writer, _FIXED_ANSWERS[command])
            case _:
                command = request.get("cmd") or request.get("mcmd", "")
                with self._service.update() as now_s:
                    self._world.fail_rank(local_rank, f"the PMI command {command!r} is not supported", now_s)

    def _enter_barrier(self, writer: asyncio.StreamWriter) -> None:
        self._barrier_writers.append(writer)
        if len(self._barrier_writers) < self._world.step.ranks_per_node:
            return
        writers, self._barrier_writers = self._barrier_writers, []
        part, self._new_values = msgspec.msgpack.encode(self._new_values), {}

        def leave_barrier(parts: list[bytes]) -> None:
            for node_part in parts:
                self._values |= msgspec.msgpack.decode(node_part)
            for waiting_writer in writers:
                _send_answer(waiting_writer, "barrier_out rc=0")

        with self._service.update() as now_s:
            self._world.start_allgather(part, leave_barrier, now_s)


def _send_answer(writer: asyncio.StreamWriter, answer: str) -> None:
    if not writer.is_closing():
        writer.write(f"cmd={answer}\n".encode("latin-1"))
