"""The Unix account of an owner's processes, and starting a command under it."""

import errno
import os
import pwd
import shutil
import signal

from nodelease import linux
from nodelease.agent.descriptor_limit import DescriptorLimit
from nodelease.protocol.message import Command

_DEFAULT_SIGNALS = signal.valid_signals() - {signal.SIGKILL, signal.SIGSTOP}


def create_base_environment(entry: pwd.struct_passwd | None) -> dict[str, str]:
    return {
        "PATH": os.environ.get("PATH", os.defpath),
        "HOME": entry.pw_dir if entry else "/",
        "USER": entry.pw_name if entry else str(os.geteuid()),
        "LANG": os.environ.get("LANG", "C.UTF-8"),
    }


class Account:
    """`user` under a root agent, and otherwise the agent's own account."""

    def __init__(self, user: str) -> None:
        self._is_root = os.geteuid() == 0
        self.error = ""  # Why nothing may run for `user`.
        self._entry: pwd.struct_passwd | None = None
        try:
            self._entry = pwd.getpwnam(user) if self._is_root else pwd.getpwuid(os.geteuid())
        except (KeyError, ValueError):
            if self._is_root:
                self.error = f"{user=} has no account on this node"
        self._base_environment = create_base_environment(self._entry)
        self._descriptor_limit = DescriptorLimit()

    def take_ownership(self, descriptor: int) -> int:
        """Make the account the owner of an open file or directory, and return `descriptor`."""
        if self._is_root and self._entry is not None and self._entry.pw_uid != 0:
            os.fchown(descriptor, self._entry.pw_uid, self._entry.pw_gid)
        return descriptor

    def drop_privileges(self, *, may_kill_any_process: bool = False) -> None:
        """Become the account for good. This clears the parent-death signal.

        Without CAP_KILL, no signal reaches a command that has changed its real user id, as `sudo` does.
        An init also keeps CAP_SYS_ADMIN, for the mounts of `Namespaces.prepare_command`.
        """
        if not self._is_root or self._entry is None or self._entry.pw_uid == 0:
            return
        try:
            os.initgroups(self._entry.pw_name, self._entry.pw_gid)
            os.setgid(self._entry.pw_gid)
            linux.set_process_option(linux.PR_SET_KEEPCAPS, may_kill_any_process)
            os.setuid(self._entry.pw_uid)
            if may_kill_any_process:
                linux.set_only_capabilities(linux.CAP_KILL, linux.CAP_SYS_ADMIN)
        except OSError as error:
            self.error = f"cannot become user={self._entry.pw_name!r}: {error}"
        # This process's memory is a copy of the agent's, with its key.
        linux.set_process_option(linux.PR_SET_DUMPABLE, 0)

    def spawn_command(
        self,
        command: Command,
        stdout_descriptor: int,
        stderr_descriptor: int,
        stdin_descriptor: int | None = None,
        *,
        blocks_signals: bool = False,
    ) -> int:
        """Start `command` in a new process group and return its pid, or raise OSError or ValueError."""
        if self.error:
            raise ValueError(self.error)
        if not command.argv:
            raise ValueError("argv is empty")
        environment = self._base_environment | command.environment
        try:
            os.chdir(command.working_directory)
        except OSError as error:
            raise ValueError(f"working_directory={command.working_directory!r}: {error.strerror}") from None
        umask = None if command.inheritance is None else command.inheritance.umask
        own_umask = None if umask is None else os.umask(umask)
        try:
            program = command.argv[0]
            path = program if "/" in program else shutil.which(program, path=environment["PATH"])
            if path is None:
                raise FileNotFoundError(errno.ENOENT, f"Not found in PATH={environment['PATH']}", program)
            descriptors = {} if stdin_descriptor is None else {0: stdin_descriptor}
            return self._descriptor_limit.spawn_process(
                descriptors | {1: stdout_descriptor, 2: stderr_descriptor},
                lambda sources: os.posix_spawn(
                    path,
                    command.argv,
                    environment,
                    file_actions=[(os.POSIX_SPAWN_DUP2, sources[target], target) for target in sources],
                    setpgroup=0,  # With autogroup scheduling, a session would cost a run queue on every CPU.
                    setsigmask=signal.valid_signals() if blocks_signals else (),
                    setsigdef=_DEFAULT_SIGNALS,
                ),
            )
        except FileNotFoundError:
            if path is not None and os.path.isfile(path):
                raise ValueError(
                    f"the interpreter of {path} does not exist; check its #! line, also for a CRLF line end"
                ) from None
            raise
        finally:
            os.chdir("/")
            if own_umask is not None:
                os.umask(own_umask)
