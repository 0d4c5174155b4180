"""Creates the processes of a containment's commands. A hung file system blocks only the starts that need it.

The search of PATH and `spawn_process` are each a `Call`. The child inherits the tag and the cgroup of the
whole supervisor, so the event loop waits until the child exists. It never waits for a blocked exec.
"""

import contextlib
import errno
import os
import resource
import time
from collections.abc import Callable
from functools import partial

from msgspec import Struct

from nodelease.agent.containment.cgroups import ContainmentCgroups
from nodelease.agent.containment.private_paths import PrivatePaths
from nodelease.agent.containment.process_table import ProcessTable
from nodelease.agent.effects import StartProcess
from nodelease.agent.supervisor.call_threads import Call, CallThreads
from nodelease.agent.supervisor.process_creation import EncodedVariables, spawn_process
from nodelease.agent.supervisor.revalidations import Revalidations
from nodelease.agent.supervisor.shared_state import SharedState
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.inheritance import compute_limits
from nodelease.protocol.message import Command
from nodelease.results.attempt_directory import prepare_attempt

# The command would get these on every node. Any other error is the node's.
_COMMAND_ERROR_NUMBERS = frozenset(
    (
        *(errno.ENOENT, errno.ENOTDIR, errno.EISDIR, errno.ELOOP, errno.ENAMETOOLONG, errno.EACCES),
        *(errno.EPERM, errno.ENOEXEC, errno.ELIBBAD, errno.ETXTBSY, errno.E2BIG, errno.EINVAL),
    )
)
_FORK_POLL_INTERVAL_S = 0.001


class StartMissedError(Exception):
    """The `start_by_s` of a start has passed."""


class MissingDirectoryError(OSError):
    """The working or the result directory is absent, as on a node that has not mounted its file system."""


def is_node_error(error: Exception) -> bool:
    """Return whether the node, and not the command, is the cause of a failed start."""
    return isinstance(error, OSError) and error.errno not in _COMMAND_ERROR_NUMBERS


class Spawn(Struct, eq=False):
    start: StartProcess
    command: Command
    defaults: EncodedVariables  # The rest of its environment.
    tag: int
    descriptors: dict[int, int]  # Sources by target. They must stay open until `on_fork` or `on_end`.
    on_fork: Callable[[int], None]  # Gets the pid, possibly before the exec, and 0 if the exec then fails.
    on_end: Callable[[Exception | None], None]  # Gets None after the exec, or if the child was killed.
    is_abandoned: bool = False  # No child is created any more, and `on_end` may not be called.
    path: str = ""  # Of the program, once it is found.
    is_revalidated: bool = False  # As in `Outcome`.


class Spawner:
    def __init__(
        self,
        threads: CallThreads,
        process_table: ProcessTable,
        cgroups: ContainmentCgroups | None,
        state: SharedState,
    ) -> None:
        self._threads = threads
        self._process_table = process_table
        self._cgroups = cgroups
        self._private_paths = state.settings.namespaces.private_paths
        self._revalidations = Revalidations(threads)
        self._default_limits = {resource.RLIMIT_NOFILE: state.command_descriptor_limits}
        self._inheritance_lock, self._is_lock_held = state.inheritance_lock, False
        self._cgroup_context = contextlib.ExitStack()

    def start_process(self, spawn: Spawn) -> None:
        """The leader must have switched to the owner's account."""
        if not spawn.command.argv:
            spawn.on_end(ValueError("argv is empty"))
        elif "/" in spawn.command.argv[0] and not (
            spawn.start.stale_directories or spawn.start.result_target or self._private_paths.directories
        ):
            self._submit_spawn(spawn, spawn.command.argv[0], None)
        else:
            revalidate = self._revalidations.start_revalidation(spawn.start)
            self._threads.submit_function(
                partial(_prepare_files, spawn, revalidate, self._private_paths),
                partial(self._submit_spawn, spawn),
            )

    def revalidate_directories(
        self, start: StartProcess, on_done: Callable[[bool | None, Exception | None], None]
    ) -> None:
        """For a start that may need no process."""
        self._threads.submit_function(self._revalidations.start_revalidation(start), on_done)

    def _submit_spawn(self, spawn: Spawn, path: str, error: Exception | None) -> None:
        if spawn.is_abandoned:
            return
        if error is not None:
            spawn.on_end(error)
            return
        spawn.path = path
        call = Call(
            partial(_call_spawn, spawn, self._default_limits),
            partial(self._finish_spawn, spawn),
            partial(self._prepare_spawn, spawn),
            partial(self._await_fork, spawn),
        )
        self._threads.submit_call(call)

    def _prepare_spawn(self, spawn: Spawn) -> bool:
        """Give this process the state that the child inherits, until `_record_fork`."""
        if spawn.is_abandoned:
            return False
        if spawn.start.start_by_s is not None and read_clock_s() > spawn.start.start_by_s:
            spawn.on_end(StartMissedError())
            return False
        if not self._inheritance_lock.acquire(blocking=False):  # The next containment is being created.
            self._threads.submit_function(
                self._wait_for_lock, lambda *_: self._submit_spawn(spawn, spawn.path, None)
            )
            return False
        self._is_lock_held = True
        self._process_table.add_current_thread()
        self._process_table.tag_children(spawn.tag)
        if self._cgroups:
            self._cgroup_context.enter_context(self._cgroups.enter_attempt(spawn.tag, spawn.start.limits))
        return True

    def _wait_for_lock(self) -> None:
        with self._inheritance_lock:
            pass

    def _await_fork(self, spawn: Spawn, call: Call) -> None:
        pid = 0
        while not call.is_done and not (pid := self._process_table.find_child(call.thread_id, spawn.tag)):
            time.sleep(_FORK_POLL_INTERVAL_S)
        self._record_fork(spawn, pid or call.result)

    def _record_fork(self, spawn: Spawn, pid: int | None) -> None:
        if self._is_lock_held:
            if self._cgroups:
                self._cgroup_context.close()
            self._is_lock_held = False
            self._inheritance_lock.release()
        if pid:
            spawn.on_fork(pid)

    def _finish_spawn(self, spawn: Spawn, call: Call) -> None:
        if not call.is_blocked:
            self._record_fork(spawn, call.result)
        if isinstance(error := call.error, OSError) and call.thread_id:
            spawn.on_fork(0)
            self._threads.submit_function(
                partial(_raise_cause, error, spawn), lambda _, cause: spawn.on_end(cause)
            )
        else:
            spawn.on_end(error)


def _call_spawn(spawn: Spawn, default_limits: dict[int, tuple[int, int]]) -> int:
    command = spawn.command
    affinity = os.sched_getaffinity(0) if spawn.start.cpu_indices else None  # Of this thread.
    try:
        if affinity is not None:
            with contextlib.suppress(OSError):
                os.sched_setaffinity(0, spawn.start.cpu_indices)
        return spawn_process(
            spawn.path,
            command.argv,
            command.environment,
            spawn.defaults,
            command.working_directory,
            spawn.descriptors,
            default_limits | compute_limits(command.inheritance),
            None if command.inheritance is None else command.inheritance.umask,
        )
    finally:
        if affinity is not None:
            os.sched_setaffinity(0, affinity)


def _prepare_files(spawn: Spawn, revalidate: Callable[[], bool], private_paths: PrivatePaths) -> str:
    """Return the path of the program."""
    start = spawn.start
    spawn.is_revalidated = revalidate()
    private_paths.validate_command(spawn.command)
    if start.result_target is not None:
        try:
            replacement = prepare_attempt(
                spawn.command, start.result_target, start.queue_id, lambda: spawn.is_abandoned
            )
        except OSError as error:
            # The pilot has found the directory writable, so a denial here is that of an empty mount point.
            error_type = OSError if is_node_error(error) else MissingDirectoryError
            raise error_type(
                f"cannot create the result directory {error.filename}: {error.strerror}"
            ) from None
        if replacement is not None:
            spawn.command = start.command = replacement
    return _find_program(spawn)


def _find_program(spawn: Spawn) -> str:
    """Return the path of the program. Unlike `shutil.which`, it tells an I/O error from a missing file."""
    program, working_directory = spawn.command.argv[0], spawn.command.working_directory
    if "/" in program:
        return program
    search_path = spawn.command.environment.get("PATH", spawn.defaults.variables.get("PATH", ""))
    paths = [f"{directory or '.'}/{program}" for directory in search_path.split(os.pathsep)]
    absolute_paths = [path if path[0] == "/" else f"{working_directory}/{path}" for path in paths]
    for path, absolute_path in zip(paths, absolute_paths, strict=True):
        if os.access(absolute_path, os.X_OK) and not os.path.isdir(absolute_path):
            return path
    for absolute_path in absolute_paths:
        try:
            os.stat(absolute_path)
        except OSError as error:
            if is_node_error(error):
                raise
    raise OSError(errno.ENOENT, f"Not found in PATH={search_path}", program)


def _raise_cause(error: OSError, spawn: Spawn) -> None:
    """`spawn_process` does not say whether chdir or execve has failed."""
    command, path = spawn.command, spawn.path
    try:
        os.stat(os.path.join(command.working_directory, "."))
    except OSError as directory_error:
        message = f"working_directory={command.working_directory!r}: {directory_error.strerror}"
        if directory_error.errno == errno.ENOENT:
            raise MissingDirectoryError(message) from None
        raise OSError(message) if is_node_error(directory_error) else ValueError(message) from None
    if error.errno == errno.ENOENT and os.path.isfile(os.path.join(command.working_directory, path)):
        raise ValueError(
            f"the interpreter of {path} does not exist; check its #! line, also for a CRLF line end"
        )
    raise OSError(error.errno, error.strerror, path)
