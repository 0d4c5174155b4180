"""Where mounts are forbidden, MPICH's `mpirun` fails on more than one node.

Steps: the agents run under a seccomp filter that denies mount(2), as a container's profile can. The script of
    a `--once` job on 2 nodes exports a variable and calls `mpirun`. The control run has no filter.
Promise: MPI-5. docs/containment.md names shared temporary directories as the only limit of such a profile.
Expected: both ranks have the variable, as in release 0.4.0.
Got: the remote shell fails, and so does the job.
Cause: `_read_parent_variables` in launch/remote_shell.py reads /proc/{os.getppid()}/environ. Without a
    private /proc, that pid of the node's namespace names another process of the machine, or none.
Needs: the package `mpich`.
"""

import ctypes
import errno
import platform
import struct
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import NO_HEADROOM, Result, require_control, require_setup, run_reproduction, start_cluster

HYDRA_PATHS = (
    Path(sys.executable).with_name("mpiexec.hydra"),
    Path(__file__).resolve().parents[3] / ".venv/bin/mpiexec.hydra",
)
MOUNT_SYSCALL_NUMBER = {"x86_64": 165, "aarch64": 40}[platform.machine()]
PR_SET_SECCOMP, SECCOMP_MODE_FILTER = 22, 2
BPF_LOAD, BPF_JUMP_IF_EQUAL, BPF_RETURN = 0x20, 0x15, 0x06
SECCOMP_RET_ERRNO, SECCOMP_RET_ALLOW = 0x50000, 0x7FFF0000


def forbid_mounts():
    instructions = [
        (BPF_LOAD, 0, 0, 0),
        (BPF_JUMP_IF_EQUAL, 0, 1, MOUNT_SYSCALL_NUMBER),
        (BPF_RETURN, 0, 0, SECCOMP_RET_ERRNO | errno.EPERM),
        (BPF_RETURN, 0, 0, SECCOMP_RET_ALLOW),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    result = ctypes.CDLL(None).prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program, 0, 0)
    require_setup(result == 0, "the kernel has rejected the seccomp filter")


def check_variables(hydra_path, prepare_agent):
    with start_cluster(2, settings=[NO_HEADROOM]) as cluster:
        client = cluster.client
        for node in client.list_nodes():
            agent = cluster.replace_agent(node.name, "--slots", 1, preexec_fn=prepare_agent)
            require_setup(agent.poll() is None, f"the agent of {node.name} has exited")
        command = ["sh", "-c", "export MODE=exact; \"$0\" sh -c 'echo ${MODE-unset}'", str(hydra_path)]
        job = client.wait_for_job(client.submit_job(command, nodes=2, walltime_s=10, is_once=True).id)
        lines = client.read_job_logs(job.id).decode().splitlines()[-3:]
        return Result(lines == ["exact", "exact"], f"the job is {job.state}, and its log ends with {lines=}")


def check_forbidden_mounts():
    hydra_path = next(filter(Path.exists, HYDRA_PATHS), None)
    require_setup(hydra_path, "MPICH is not installed")
    require_control(check_variables(hydra_path, None))
    return check_variables(hydra_path, forbid_mounts)


run_reproduction(check_forbidden_mounts)
