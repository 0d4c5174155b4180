"""On a dedicated node, the owner's debugger keeps the node from every next owner for as long as it stays
attached.

Promise: NODE-4, URG-8 (a pilot "cannot veto or delay").
Steps: on a `--dedicated` node, a process of the owner's account outside the containment, as from an `ssh`
    login, attaches to the owner's task with ptrace(2) and waits, as `gdb -p` does at its prompt. An urgent
    request needs the node. In the control run that process does not attach.
Expected: the login's process is killed with the grant, and the request is granted.
Got: the request is refused after the task was killed. The debugger lives on, and the node is `draining` until
    it exits.
Cause: only its tracer can release a killed tracee, so the PID namespace cannot end. The sweep that would kill
    the tracer starts only after that end (src/nodelease/agent/service.py).
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import create_user_client
from access._helpers import ANA, get_account_options, run_isolated_reproduction
from support import NO_HEADROOM, Result, require_control, require_setup, start_cluster, wait_until

DEBUGGER_PROGRAM = """
import ctypes, os, sys, time
PTRACE_ATTACH, pid = 16, int(sys.argv[1])
if pid:
    assert ctypes.CDLL(None).ptrace(PTRACE_ATTACH, pid, 0, 0) == 0
    os.waitpid(pid, 0)
print("ready", flush=True)
time.sleep(900)
"""


def find_task_pid():
    return subprocess.run(["pgrep", "-x", "-u", ANA, "sleep"], capture_output=True, text=True).stdout.strip()


def run_request(*, is_attached):
    with start_cluster(1, settings=[NO_HEADROOM]) as cluster:
        agent = cluster.replace_agent("node0001", "--slots", 1, "--dedicated")
        require_setup(agent.poll() is None, f"the agent has exit code {agent.returncode}")
        client = create_user_client(cluster, ANA)
        client.start_pilot("tomo", 1, min_nodes=0)
        client.submit_tasks("tomo", [("sleep", "900")])
        task_pid = wait_until(find_task_pid, "the task started")
        command = [sys.executable, "-c", DEBUGGER_PROGRAM, task_pid if is_attached else "0"]
        debugger = subprocess.Popen(command, stdout=subprocess.PIPE, **get_account_options(ANA))
        cluster.child_processes.append(debugger)
        require_setup(
            debugger.stdout.readline() == b"ready\n", "the debugger cannot attach; see yama/ptrace_scope"
        )
        request = cluster.client.request_urgent(["true"], nodes=1, deadline_s=20, walltime_s=5, grace_s=0)
        is_debugger_alive, node_state = debugger.poll() is None, cluster.client.get_node("node0001").state
    return Result(
        request.status == "granted" and not is_debugger_alive,
        f"{is_attached=}: the request is {request.status} ({request.reason}); "
        f"{is_debugger_alive=}, {node_state=}",
    )


def check_request():
    require_control(run_request(is_attached=False))
    return run_request(is_attached=True)


run_isolated_reproduction(check_request)
