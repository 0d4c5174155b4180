"""A pass-through FUSE mount that stands in for a slow or hung NFS server. It needs root and libfuse."""

import contextlib
import ctypes.util
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from nodelease import linux
from nodelease.verify.waiting import wait_until

IS_AVAILABLE = os.geteuid() == 0 and os.path.exists("/dev/fuse") and bool(ctypes.util.find_library("fuse3"))
SKIP_REASON = "a FUSE mount needs root, /dev/fuse and libfuse3"
HELD_NAME = "held"  # The server reads a lookup of this name and never answers, so not even SIGKILL ends it.
_SYNC_DELAY_NAME = ".sync_delay_s"
_STAT_FIELDS = ("st_mode", "st_nlink", "st_uid", "st_gid", "st_size")


class SlowFileSystem:
    def __init__(self, server, mount_point, backing_directory):
        self.mount_point = mount_point
        self.backing_directory = backing_directory
        self._server = server

    def replace_directory(self, path):
        """Make the directory `path` a link to this file system, which gets a copy of its content."""
        for source in path.rglob("*"):
            target = Path(self.mount_point, source.relative_to(path))
            target.mkdir() if source.is_dir() else target.write_bytes(source.read_bytes())
        path.rename(f"{path}.replaced")
        path.symlink_to(self.mount_point)

    def set_sync_delay(self, delay_s):
        (path := self.backing_directory / _SYNC_DELAY_NAME).unlink(missing_ok=True)
        path.symlink_to(str(delay_s))

    def has_held_lookup(self):
        return (self.backing_directory / HELD_NAME).exists()

    def pause_server(self):
        """Block every operation, as on a hard NFS mount whose server is down."""
        self._server.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self._server.pid, os.WSTOPPED | os.WNOWAIT)  # Until then a thread may answer.

    def resume_server(self):
        self._server.send_signal(signal.SIGCONT)

    def kill_server(self):
        """Fail every operation with ENOTCONN."""
        self._server.kill()
        self._server.wait()


@contextlib.contextmanager
def mount_slow_file_system(mount_point, *, delay_s=0.0, flush_delay_s=0.0):
    """Each operation takes `delay_s`. A close, also in a process's exit, takes `flush_delay_s` more.

    Only the calling thread and the processes that it starts afterwards see the mount.
    """
    Path(mount_point).mkdir(parents=True, exist_ok=True)
    linux.enter_mount_namespace()
    with tempfile.TemporaryDirectory() as backing_directory:
        os.chmod(backing_directory, 0o777)
        arguments = map(str, (mount_point, backing_directory, delay_s, flush_delay_s))
        file_system = SlowFileSystem(
            subprocess.Popen([sys.executable, __file__, *arguments]),
            Path(mount_point),
            Path(backing_directory),
        )
        try:
            wait_until(lambda: os.path.ismount(mount_point), 60, f"the mount at {mount_point}")
            yield file_system
        finally:
            file_system.kill_server()
            with contextlib.suppress(OSError):
                linux.unmount(str(mount_point))


def serve_file_system(mount_point, root, delay_s, flush_delay_s):
    import mfusepy

    def get_attributes(path, _=None):
        if path == f"/{HELD_NAME}":
            Path(root, HELD_NAME).touch()
            time.sleep(3600)
        status = os.lstat(root + path)
        return {name: getattr(status, name) for name in _STAT_FIELDS}

    def sync_file(*_):
        with contextlib.suppress(FileNotFoundError):
            time.sleep(float(os.readlink(f"{root}/{_SYNC_DELAY_NAME}")))

    functions = {
        "getattr": get_attributes,
        "readdir": lambda path, _: os.listdir(root + path),
        "mkdir": lambda path, mode: os.mkdir(root + path, mode),
        "rmdir": lambda path: os.rmdir(root + path),
        "unlink": lambda path: os.unlink(root + path),
        "rename": lambda path, new_path: os.rename(root + path, root + new_path),
        "chmod": lambda path, mode: os.chmod(root + path, mode),
        "chown": lambda path, user_id, group_id: os.chown(root + path, user_id, group_id),
        "truncate": lambda path, size, _=None: os.truncate(root + path, size),
        "open": lambda path, flags: os.open(root + path, flags & os.O_ACCMODE),
        "create": lambda path, mode, flags: os.open(root + path, os.O_RDWR | os.O_CREAT, mode),
        "read": lambda _, size, offset, descriptor: os.pread(descriptor, size, offset),
        "write": lambda _, data, offset, descriptor: os.pwrite(descriptor, data, offset),
        "flush": lambda *_: time.sleep(flush_delay_s),
        "fsync": sync_file,
        "fsyncdir": lambda *_: None,
        "release": lambda _, descriptor: os.close(descriptor),
    }

    def add_delay(function):
        def call_function(*arguments):
            time.sleep(delay_s)
            return function(*arguments)

        return call_function

    operations = mfusepy.Operations()
    operations.use_ns = True
    for name, function in functions.items():
        setattr(operations, name, add_delay(function))
    linux.bind_to_parent(os.getppid())
    options = {"attr_timeout": 0, "entry_timeout": 0, "max_threads": 1000}
    mfusepy.FUSE(operations, mount_point, foreground=True, allow_other=True, **options)


if __name__ == "__main__":
    serve_file_system(sys.argv[1], sys.argv[2], float(sys.argv[3]), float(sys.argv[4]))
