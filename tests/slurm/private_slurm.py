"""A real Slurm of many nodes on one machine, for tests and benchmarks. It needs root on Debian or Ubuntu.

Usage: python -m tests.slurm.private_slurm COMMAND...

That runs COMMAND in the namespaces that `start_private_slurm` needs. A script can call `enter_namespaces`
instead. The network has only the loopback device, and every daemon ends with the PID namespace.
"""

import contextlib
import functools
import os
import shutil
import socket
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from nodelease import linux
from nodelease.local.processes import kill_process_trees
from nodelease.protocol.errors import NodeleaseError
from nodelease.verify.waiting import start_thread, wait_until

MAX_NODE_COUNT = 1200
BASE_PORT = 7000  # slurmd binds every address, so its ports stay below those of a local cluster.
START_TIMEOUT_S = 120.0
HEAD_HOST = "head"
DUAL_STACK_NODE = "n2"  # Its name also has an IPv6 address.

_NAMESPACE_VARIABLE = "NODELEASE_SLURM_NAMESPACE"
_PACKAGES = ("slurmctld", "slurmd", "slurm-client", "slurm-wlm-basic-plugins", "munge", "iproute2")
# The shell is PID 1, and reaps orphans. getaddrinfo with AI_ADDRCONFIG needs an address besides 127.0.0.1.
_INIT_SCRIPT = f"""set -e
ip link set lo up
ip address add 127.0.0.2/8 dev lo
ip address add fd00::2 dev lo nodad
hostname {HEAD_HOST}
mount --bind "$0" /etc/hosts
trap 'rm "$0"' EXIT  # No earlier, because nothing can be mounted over a deleted file.
"$@"
exit
"""
# slurmd takes the parent of the cgroup of its PID 1 for the root.
_CGROUP_SCRIPT = """unset INVOCATION_ID
mkdir -p /sys/fs/cgroup/{0}/init /sys/fs/cgroup/{0}/system.slice
for path in . {0} {0}/system.slice; do
    echo +cpu +cpuset +memory > /sys/fs/cgroup/$path/cgroup.subtree_control
done
echo 0 > /sys/fs/cgroup/{0}/init/cgroup.procs
"""


def enter_namespaces(argv: Sequence[str] = ()) -> None:
    """Replace this process by `argv` (default: its own command line) in private namespaces.

    Return at once if this process is already in them. Install Slurm if it is missing.
    """
    if _NAMESPACE_VARIABLE in os.environ:
        return
    if os.geteuid() != 0:
        raise NodeleaseError("a private Slurm needs root, to install Slurm and to create namespaces")
    if not all(map(shutil.which, ("slurmctld", "slurmd", "sbatch", "munged", "ip"))):
        subprocess.run(["apt-get", "update"], check=True)
        subprocess.run(
            ["apt-get", "install", "--yes", "--no-install-recommends", *_PACKAGES],
            env={**os.environ, "DEBIAN_FRONTEND": "noninteractive"},
            check=True,
        )
    with tempfile.NamedTemporaryFile("w", delete=False) as hosts_file:
        os.chmod(hosts_file.name, 0o644)
        print(f"127.0.0.1 localhost {HEAD_HOST}", file=hosts_file)
        for number in range(1, MAX_NODE_COUNT + 1):
            print(f"127.1.{number // 250}.{number % 250 + 1} n{number}", file=hosts_file)
        print(f"fd00::2 {DUAL_STACK_NODE}", file=hosts_file)
    unshare = ["unshare", "--net", "--pid", "--uts", "--fork", "--kill-child", "--mount-proc"]
    os.execvpe(
        "unshare",
        [*unshare, "bash", "-c", _INIT_SCRIPT, hosts_file.name, *(argv or sys.orig_argv)],
        {**os.environ, _NAMESPACE_VARIABLE: "1"},
    )


def run_slurm_command(*argv: str, script: str | None = None) -> str:
    """Return the command's stripped output. `script` is its standard input."""
    process = subprocess.run(argv, input=script, capture_output=True, text=True)
    if process.returncode != 0:
        raise NodeleaseError(f"{argv} exited with {process.returncode}: {process.stderr.strip()}")
    return process.stdout.strip()


def list_default_files() -> dict[str, str]:
    """From 24.05 on, slurmd would use this machine's cgroups even without a plugin that needs them."""
    version = tuple(map(int, run_slurm_command("slurmctld", "-V").split()[-1].split(".")[:2]))
    return {"cgroup.conf": "CgroupPlugin=disabled\n"} if version >= (24, 5) else {}


class PrivateSlurm:
    """munged, slurmctld and one slurmd for each of the nodes n1, n2, ..., which are also their host names."""

    def __init__(self, directory: Path, node_count: int) -> None:
        self.directory = directory
        self.config_path = directory / "slurm.conf"
        self.controller_log_path = directory / "slurmctld.log"
        self.node_names = [f"n{number}" for number in range(1, node_count + 1)]
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def start_controller(self) -> None:
        """Start slurmctld with its saved state, and return when it answers."""
        self._start_daemon("slurmctld", "slurmctld", "-D")
        wait_until(
            lambda: subprocess.run(["scontrol", "ping"], capture_output=True).stdout.endswith(b"UP\n"),
            START_TIMEOUT_S,
            f"slurmctld (see {self.controller_log_path})",
        )

    def stop_controller(self, is_crash: bool = False) -> None:
        process = self._processes.pop("slurmctld")
        if is_crash:
            process.kill()
        else:
            process.terminate()
        process.wait()

    def wait_until_idle(self, timeout_s: float = START_TIMEOUT_S) -> None:
        """Return when every node is idle. A slurmd that has exited is started again."""

        def is_idle() -> bool:
            for name in self.node_names:
                if name not in self._processes or self._processes[name].poll() is not None:
                    start_thread(functools.partial(self._start_node, name)).result()
            states = run_slurm_command("sinfo", "--noheader", "--Node", "--format=%t").split()
            return set(states) == {"idle"}

        wait_until(is_idle, timeout_s, f"{len(self.node_names)} idle nodes")

    def _start_node(self, name: str) -> None:
        """Start a slurmd with its own process table, whose PID 1 is a shell. Call it in a new thread.

        slurmstepd reads all of /proc when a step ends. With one table for all nodes, that would take most
        of a large preemption's time. See journal/slurm-start-delay.md.
        """
        linux.unshare_namespaces(linux.CLONE_NEWPID)  # `unshare --fork` would use one more pid for each node.
        command = f"hostname {name} && slurmd -D -N {name}; exit"
        if "proctrack/cgroup" in self.config_path.read_text():
            assert os.environ["IS_GUEST"]
            command = _CGROUP_SCRIPT.format(name) + command
        self._start_daemon(name, "unshare", "--uts", "--mount-proc", "sh", "-c", command)

    def _start_munge(self) -> None:
        paths = {name: self.directory / f"munge.{name}" for name in ("key", "pid", "log", "seed", "sock")}
        paths["key"].touch(mode=0o600)
        paths["key"].write_bytes(os.urandom(128))
        socket_path = paths.pop("sock")
        options = [f"--{name}-file={path}" for name, path in paths.items()]
        # One munged serves all nodes, where a real site has one on each.
        self._start_daemon("munged", "munged", "-F", "--num-threads=16", f"--socket={socket_path}", *options)
        wait_until(socket_path.exists, START_TIMEOUT_S, "munged")

    def _start_daemon(self, name: str, *argv: str) -> None:
        self._processes[name] = subprocess.Popen(
            argv,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            env={**os.environ, "SLURM_CONF": str(self.config_path)},
            cwd=self.directory,
        )

    def _kill_daemons(self) -> None:
        kill_process_trees([], f"SLURM_CONF={self.config_path}")
        for process in self._processes.values():
            process.wait()


def format_config(
    directory: Path, node_count: int, cpu_count: int, base_port: int, config_lines: Sequence[str]
) -> str:
    default_lines = f"""\
ClusterName=private
SlurmctldHost={HEAD_HOST}
SlurmctldPort={base_port}
SlurmUser=root
AuthInfo=socket={directory}/munge.sock
StateSaveLocation={directory}/state
SlurmdSpoolDir={directory}/spool/%n
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/%n.pid
SlurmctldLogFile={directory}/slurmctld.log
SlurmdLogFile={directory}/%n.log
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
MailProg=/bin/true
SlurmdParameters=config_overrides
ReturnToService=2
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SchedulerParameters=sched_interval=1,batch_sched_delay=0
NodeName=n[1-{node_count}] Port=[{base_port + 1}-{base_port + node_count}] CPUs={cpu_count}
PartitionName=batch Nodes=ALL Default=YES""".splitlines()
    return "\n".join([*replace_config_lines(default_lines, config_lines), ""])


def replace_config_lines(lines: Sequence[str], new_lines: Sequence[str]) -> list[str]:
    """Return `new_lines`, after those of `lines` whose first key is not among theirs."""
    replaced_keys = {line.partition("=")[0] for line in new_lines}
    return [*(line for line in lines if line.partition("=")[0] not in replaced_keys), *new_lines]


@contextlib.contextmanager
def start_private_slurm(
    node_count: int,
    cpu_count: int = 2,
    config_lines: Sequence[str] = (),
    base_port: int = BASE_PORT,
    files: Mapping[str, str] = {},
) -> Iterator[PrivateSlurm]:
    """Yield a Slurm whose nodes are all idle, with SLURM_CONF set in this process's environment.

    Each of `config_lines` replaces the lines of `format_config` that have the same first key. The daemons use
    the ports from `base_port` to `base_port + node_count`. On exit, every process that was started with that
    SLURM_CONF is killed, with its descendants. `files` has the texts of further files beside slurm.conf.
    """
    if _NAMESPACE_VARIABLE not in os.environ or socket.gethostname() != HEAD_HOST:
        raise NodeleaseError(f"call enter_namespaces first, or run the command with `python -m {__name__}`")
    if not 1 <= node_count <= MAX_NODE_COUNT:
        raise NodeleaseError(f"{node_count=} must be between 1 and {MAX_NODE_COUNT}")
    with tempfile.TemporaryDirectory(prefix="slurm-") as directory:
        slurm = PrivateSlurm(Path(directory), node_count)
        slurm.directory.chmod(0o755)
        for name in ("state", "spool"):
            (slurm.directory / name).mkdir()
        config = format_config(slurm.directory, node_count, cpu_count, base_port, config_lines)
        slurm.config_path.write_text(config)
        if any(line.startswith("GresTypes=") for line in config_lines):  # Any device file stands for a GPU.
            (slurm.directory / "gres.conf").write_text("Name=gpu File=/dev/null\nName=gpu File=/dev/zero\n")
        for name, text in {**list_default_files(), **files}.items():
            (slurm.directory / name).write_text(text)
        os.environ["SLURM_CONF"] = str(slurm.config_path)
        try:
            slurm._start_munge()
            slurm.start_controller()
            slurm.wait_until_idle()
            yield slurm
        finally:
            del os.environ["SLURM_CONF"]
            slurm._kill_daemons()


if __name__ == "__main__":
    try:
        enter_namespaces(sys.argv[1:])
    except NodeleaseError as error:
        sys.exit(f"error: {error}")
    os.execvp(sys.argv[1], sys.argv[1:])
