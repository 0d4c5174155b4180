"""The Linux calls that Python 3.11 does not expose, or that conda's builds of Python omit."""

import contextlib
import ctypes
import functools
import os
import signal
import socket
import stat
import struct
import time
from collections.abc import Iterator, Sequence
from typing import NamedTuple

CAP_DAC_OVERRIDE = 1
CAP_KILL = 5
CAP_SYS_ADMIN = 21
CAP_SYS_RESOURCE = 24
CLONE_FS = 0x00000200
CLONE_NEWNS = 0x00020000
CLONE_NEWUTS = 0x04000000
CLONE_NEWIPC = 0x08000000
CLONE_NEWUSER = 0x10000000
CLONE_NEWPID = 0x20000000
P_PIDFD = 3
STAT_FLAGS = 6  # An index into the result of `read_process_stat`.
PF_FORKNOEXEC = 0x40
PR_SET_PDEATHSIG = 1
PR_SET_DUMPABLE = 4
PR_SET_NAME = 15
PR_SET_CHILD_SUBREAPER = 36
PROC_MOUNT_FLAGS = 0xE  # MS_NOSUID, MS_NODEV and MS_NOEXEC.

# The same on x86, Arm, POWER and RISC-V.
_SYS_PIDFD_SEND_SIGNAL, _SYS_PIDFD_OPEN, _SYS_PIDFD_GETFD = 424, 434, 438
SYS_CLOSE_RANGE = 436
_CAPABILITY_HEADER = (ctypes.c_uint32 * 2)(0x20080522, 0)  # Version 3, and the calling thread.
_CapabilitySets = ctypes.c_uint32 * 6  # Effective, permitted and inheritable: the low words, then the high.
_SYSTEM_CALL_NAMES = ("keyctl", "setgroups", "setresgid", "setresuid")
_SYSTEM_CALL_NUMBERS = {
    "x86_64": (250, 116, 119, 117),
    **dict.fromkeys(("aarch64", "riscv64"), (219, 159, 149, 147)),
    **dict.fromkeys(("ppc64le", "ppc64"), (271, 81, 169, 164)),
    "s390x": (280, 206, 210, 208),
}
_KEYCTL_JOIN_SESSION_KEYRING = 1
_M_ARENA_MAX = -8
_MFD_CLOEXEC = 1
_MS_NOSUID_NODEV = 0x6
_MS_NOEXEC = 0x8
_MS_REC_BIND = 0x4000 | 0x1000
_MS_REC_SLAVE = 0x4000 | 0x80000
_MNT_DETACH_NOFOLLOW = 0x2 | 0x8
_STATX_FLAGS = 0x100 | 0x800 | 0x1000 | 0x4000  # SYMLINK_NOFOLLOW, NO_AUTOMOUNT, EMPTY_PATH and DONT_SYNC.
_STATX_TYPE_INO = 0x1 | 0x100
_STATX_FORMAT = struct.Struct("=28xH2xQ96xQ112x")  # stx_mode, stx_ino, and both numbers of the device.
_StatxBuffer = ctypes.c_char * _STATX_FORMAT.size
_SIGEV_SIGNAL = 0
_TIMER_ABSTIME = 1
_MAX_TIMER_S = 2.0**32
_PROC_READ_BYTES = 2**14
_TimerSpecification = ctypes.c_long * 4  # The interval and the expiry, in seconds and nanoseconds.

_libc = ctypes.CDLL(None, use_errno=True)
_librt = ctypes.CDLL("librt.so.1", use_errno=True)  # Has the timer calls before glibc 2.34.
_nonblocking_libc = ctypes.PyDLL(None)  # Its calls keep the GIL.
_proc_descriptor: int | None = None
_proc_prefix = "/proc/"


class _SignalEvent(ctypes.Structure):
    _fields_ = (
        ("value", ctypes.c_void_p),
        ("signal_number", ctypes.c_int),
        ("notify", ctypes.c_int),
        ("padding", ctypes.c_char * 48),
    )


def _check_result(call_name: str, result: int) -> int:
    if result < 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"{call_name}: {os.strerror(error_number)}")
    return result


def call_kernel(call_name: str, *arguments: int) -> int:
    return _check_result(call_name, _libc.syscall(*map(ctypes.c_long, arguments)))


@functools.cache
def _get_call_number(call_name: str) -> int:
    return _SYSTEM_CALL_NUMBERS[os.uname().machine][_SYSTEM_CALL_NAMES.index(call_name)]


def limit_malloc_arenas() -> None:
    """Have all threads share one heap. Under the GIL, further ones only add pages and system calls."""
    _libc.mallopt(_M_ARENA_MAX, 1)


def sync_file_system(descriptor: int) -> None:
    _check_result("syncfs", _libc.syncfs(descriptor))


def pin_proc_directory() -> None:
    """Have the functions below read the present /proc, also in a thread that mounts another over it."""
    global _proc_descriptor, _proc_prefix
    _proc_descriptor, _proc_prefix = os.open("/proc", os.O_RDONLY | os.O_DIRECTORY), "./"


def open_proc_path(path: str, flags: int = os.O_RDONLY) -> int:
    return os.open(_proc_prefix + path, flags, dir_fd=_proc_descriptor)


def read_proc_link(path: str) -> str:
    return os.readlink(_proc_prefix + path, dir_fd=_proc_descriptor)


def read_proc_link_mode(path: str) -> int:
    return os.lstat(_proc_prefix + path, dir_fd=_proc_descriptor).st_mode


def list_proc_directory(path: str) -> list[str]:
    descriptor = open_proc_path(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        return os.listdir(descriptor)
    finally:
        os.close(descriptor)


def read_proc_file(path: str, ignored_errors: tuple[type[OSError], ...] = (OSError,)) -> bytes:
    """Return the content of /proc/`path`, or no bytes if its process has gone."""
    try:
        descriptor, content = open_proc_path(path), b""
        try:
            while data := os.read(descriptor, _PROC_READ_BYTES):
                content += data
            return content
        finally:
            os.close(descriptor)
    except ignored_errors:
        return b""


def read_process_stat(path: str) -> list[bytes]:
    return read_proc_file(f"{path}/stat").rpartition(b")")[2].split()


def list_thread_ids(proc_pid: int) -> list[str]:
    with contextlib.suppress(OSError):
        return list_proc_directory(f"{proc_pid}/task")
    return []


def list_children(proc_pid: int) -> list[int]:
    paths = (f"{proc_pid}/task/{thread_id}/children" for thread_id in list_thread_ids(proc_pid))
    return [int(child) for path in paths for child in read_proc_file(path).split()]


def iterate_descendants(proc_pid: int) -> Iterator[int]:
    """It may miss a process that is forked or adopted meanwhile."""
    parents = [proc_pid]
    while parents:
        children = list_children(parents.pop())
        parents += children
        yield from children


def get_status_field(status: bytes, name: bytes) -> list[bytes]:
    return status.partition(b"\n%b:" % name)[2].partition(b"\n")[0].split()


def open_pidfd(pid: int) -> int:
    return call_kernel("pidfd_open", _SYS_PIDFD_OPEN, pid, 0)


def duplicate_descriptor(pidfd: int, descriptor: int) -> int:
    """Needs Linux 5.6, and the permission to trace the process."""
    return call_kernel("syscall", _SYS_PIDFD_GETFD, pidfd, descriptor, 0)


def signal_pidfd(pidfd: int, signal_number: int) -> None:
    call_kernel("pidfd_send_signal", _SYS_PIDFD_SEND_SIGNAL, pidfd, signal_number, 0, 0)


def queue_signal(pid: int, signal_number: int) -> None:
    """Unlike with kill(2), the recipient sees a negative `si_code`. An error is ignored."""
    _libc.sigqueue(pid, signal_number, ctypes.c_void_p())


def open_signalfd(signal_number: int) -> int:
    """Return a non-blocking descriptor that reads `signal_number`, which every thread must block."""
    signals = (ctypes.c_ulong * 16)(1 << (signal_number - 1))  # A sigset_t. The number is at most 32.
    return _check_result("signalfd", _libc.signalfd(-1, signals, os.O_NONBLOCK | os.O_CLOEXEC))


def create_memory_file(name: str) -> int:
    return _check_result("memfd_create", _libc.memfd_create(name.encode(), _MFD_CLOEXEC))


def join_new_session_keyring() -> None:
    """It affects the calling thread, and the threads and processes that it starts."""
    call_kernel("keyctl", _get_call_number("keyctl"), _KEYCTL_JOIN_SESSION_KEYRING, 0)


def unshare_namespaces(flags: int) -> None:
    _check_result("unshare", _libc.unshare(flags))


def set_child_pid_namespace(namespace_descriptor: int) -> None:
    """It affects the calling thread."""
    _check_result("setns", _libc.setns(namespace_descriptor, CLONE_NEWPID))


def set_process_option(option: int, value: int | bytes) -> None:
    argument = value if isinstance(value, bytes) else ctypes.c_ulong(value)
    zero = ctypes.c_ulong(0)
    _check_result("prctl", _libc.prctl(option, argument, zero, zero, zero))


def limit_capabilities(effective: int, *permitted: int) -> None:
    """Drop all others of the calling thread. Each is below 32, and no program inherits it."""
    permitted_mask = sum(1 << capability for capability in (effective, *permitted))
    _check_result("capset", _libc.capset(_CAPABILITY_HEADER, _CapabilitySets(1 << effective, permitted_mask)))


def drop_capability(capability: int) -> None:
    """Make `capability`, which is below 32, ineffective in the calling thread and in those that it starts."""
    _check_result("capget", _libc.capget(_CAPABILITY_HEADER, sets := _CapabilitySets()))
    sets[0] &= ~(1 << capability)
    _check_result("capset", _libc.capset(_CAPABILITY_HEADER, sets))


@contextlib.contextmanager
def raise_capability(capability: int) -> Iterator[None]:
    """Make a permitted `capability`, which is below 32, effective in the calling thread."""
    _check_result("capget", _libc.capget(_CAPABILITY_HEADER, previous_sets := _CapabilitySets()))
    sets = _CapabilitySets(previous_sets[0] | 1 << capability, *previous_sets[1:])
    _check_result("capset", _libc.capset(_CAPABILITY_HEADER, sets))
    try:
        yield
    finally:
        _check_result("capset", _libc.capset(_CAPABILITY_HEADER, previous_sets))


def list_group_ids(user: str, group_id: int) -> tuple[int, ...]:
    """Unlike `os.getgrouplist`, it releases the GIL while it waits for a directory service."""
    capacity, count = 0, ctypes.c_int(256)
    while count.value > capacity:
        capacity, group_ids = count.value, (ctypes.c_uint * count.value)()
        _libc.getgrouplist(os.fsencode(user), ctypes.c_uint(group_id), group_ids, ctypes.byref(count))
    return tuple(group_ids[: count.value])


def set_file_system_ids(user_id: int, group_id: int) -> None:
    """Set the ids with which the calling thread, and no other, accesses files. It needs root."""
    _libc.setfsgid(ctypes.c_uint(group_id))
    _libc.setfsuid(ctypes.c_uint(user_id))


def set_thread_groups(group_ids: Sequence[int]) -> None:
    """Unlike glibc's functions, this and the next two affect only the calling thread."""
    groups = (ctypes.c_uint * len(group_ids))(*group_ids)
    call_kernel("setgroups", _get_call_number("setgroups"), len(groups), ctypes.addressof(groups))


def set_thread_group_id(group_id: int) -> None:
    call_kernel("setresgid", _get_call_number("setresgid"), group_id, group_id, group_id)


def set_thread_user_ids(real_id: int, effective_id: int) -> None:
    """The saved user id stays."""
    call_kernel("setresuid", _get_call_number("setresuid"), real_id, effective_id, -1)


def bind_to_parent(parent_pid: int) -> None:
    """Have the kernel kill this process when its parent dies. Exit if that has already happened."""
    set_process_option(PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_pid:
        os._exit(1)


def _mount(source: str, target: str, file_system_type: str, flags: int, options: str = "") -> None:
    names = map(os.fsencode, (source, target, file_system_type))
    _check_result(f"mount on {target}", _libc.mount(*names, ctypes.c_ulong(flags), options.encode() or None))


def enter_mount_namespace() -> None:
    """Keep the caller's later mounts from the host. The host's later mounts still propagate inward."""
    unshare_namespaces(CLONE_NEWNS)
    _mount("none", "/", "none", _MS_REC_SLAVE)


def mount_file_system(
    file_system_type: str, target: str, options: str = "", *, is_executable: bool = False
) -> None:
    """Mount a file system that has no device. Call `enter_mount_namespace` first."""
    flags = _MS_NOSUID_NODEV | (0 if is_executable else _MS_NOEXEC)
    _mount(file_system_type, target, file_system_type, flags, options)


def mount_proc() -> None:
    """Mount the caller's PID namespace on /proc. Call `enter_mount_namespace` first."""
    mount_file_system("proc", "/proc")


def bind_mount(source: str, target: str) -> None:
    _mount(source, target, "none", _MS_REC_BIND)


def unmount(target: str) -> None:
    _check_result(f"umount of {target}", _libc.umount2(os.fsencode(target), _MNT_DETACH_NOFOLLOW))


def bind_descriptors(source: int, target: int) -> None:
    """Like `bind_mount`, for two O_PATH descriptors. The thread's working directory becomes the root."""
    os.chdir("/proc" if _proc_descriptor is None else _proc_descriptor)
    try:
        bind_mount(f"self/fd/{source}", f"self/fd/{target}")
    finally:
        os.chdir("/")


class FileIdentity(NamedTuple):
    file_type: int
    inode: int
    device: int


def read_file_identity(descriptor: int, name: bytes = b"") -> FileIdentity | None:
    """Return that of the entry `name` of a directory, or else of `descriptor`, or None after an error.

    Unlike `os.lstat`, it does not ask the server of a network or FUSE file system for attributes.
    """
    buffer = _StatxBuffer()
    if _libc.statx(descriptor, name, _STATX_FLAGS, _STATX_TYPE_INO, buffer):
        return None
    mode, inode, device = _STATX_FORMAT.unpack(buffer)
    return FileIdentity(stat.S_IFMT(mode), inode, device)


class KillTimer:
    """A kernel timer that sends `signal_number` to the calling process, even while that is stopped."""

    def __init__(self, signal_number: int = signal.SIGKILL, interval_s: float = 0.0) -> None:
        """With `interval_s`, the signal is repeated after the deadline."""
        self._interval = divmod(int(interval_s * 1e9), 10**9)
        self._timer_id = ctypes.c_void_p()
        event = _SignalEvent(signal_number=signal_number, notify=_SIGEV_SIGNAL)
        result = _librt.timer_create(time.CLOCK_BOOTTIME, ctypes.byref(event), ctypes.byref(self._timer_id))
        _check_result("timer_create", result)

    def set_deadline(self, kill_at_s: float) -> None:
        # An expiry time of zero would disarm the timer.
        seconds, nanoseconds = divmod(max(1, int(min(max(kill_at_s, 0.0), _MAX_TIMER_S) * 1e9)), 10**9)
        timer_spec = _TimerSpecification(*self._interval, seconds, nanoseconds)
        _check_result("timer_settime", _librt.timer_settime(self._timer_id, _TIMER_ABSTIME, timer_spec, None))


@functools.cache
def _create_timer_specification(interval_s: float, timeout_s: float) -> ctypes.Array[ctypes.c_long]:
    return _TimerSpecification(*divmod(int(interval_s * 1e9), 10**9), *divmod(int(timeout_s * 1e9), 10**9))


class IntervalTimer:
    """A timerfd. Each expiry wakes one of the threads that wait for it."""

    def __init__(self) -> None:
        result = _libc.timerfd_create(time.CLOCK_MONOTONIC, os.O_CLOEXEC)
        self._descriptor = _check_result("timerfd_create", result)

    def set_interval(self, interval_s: float) -> None:
        """0 disarms the timer."""
        specification = _create_timer_specification(interval_s, interval_s)
        _nonblocking_libc.timerfd_settime(self._descriptor, 0, specification, None)

    def set_timeout(self, timeout_s: float) -> None:
        _nonblocking_libc.timerfd_settime(
            self._descriptor, 0, _create_timer_specification(0, timeout_s), None
        )

    def wait_for_expiry(self) -> None:
        os.read(self._descriptor, 8)

    def close(self) -> None:
        os.close(self._descriptor)


def receive_descriptor(unix_socket: socket.socket, max_bytes: int) -> tuple[bytes, int | None]:
    """Return a packet and its descriptor. Python 3.11's `socket.recv_fds` ignores MSG_CMSG_CLOEXEC."""
    space = socket.CMSG_LEN(struct.calcsize("i"))
    packet, messages, _, _ = unix_socket.recvmsg(max_bytes, space, socket.MSG_CMSG_CLOEXEC)
    return packet, struct.unpack("i", messages[0][2])[0] if messages and messages[0][2] else None


class PeerCredentials(NamedTuple):
    pid: int  # 0 for a process outside the caller's PID namespace.
    uid: int
    gid: int


def read_peer_credentials(unix_socket: socket.socket) -> PeerCredentials:
    option = unix_socket.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, struct.calcsize("iII"))
    return PeerCredentials(*struct.unpack("iII", option))
