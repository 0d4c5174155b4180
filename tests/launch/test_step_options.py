"""The input, output, variables and signals that a step has from its caller."""

import asyncio
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from tests.agent.harness import open_patched_site
from tests.launch.support import NODELEASE, TIMEOUT_S, start_request
from tests.launch.test_agent import run_ranks
from tests.launch.test_steps import WAIT_SCRIPT, run_script, wait_for_file

IDLE_PEERS_PROGRAM = f"""
import asyncio, socket, subprocess
from nodelease.launch.step_client import fetch_own_access
address = asyncio.run(fetch_own_access()).addresses[0].split(":")
connections = [socket.create_connection(address) for _ in range(320)]
subprocess.run([{NODELEASE!r}, "exec", "--", "true"], check=True)
"""


def test_step_under_nohup_gets_no_sighup(client):
    request = start_request(client, ["sh", "-c", WAIT_SCRIPT], 1)
    script = "trap 'exit 0' USR1; touch started; while :; do sleep 0.05 & wait; done"
    argv = ["nohup", NODELEASE, "urgent", "exec", request.id, "--", "sh", "-c", script]
    with subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL) as process:
        wait_for_file("started")
        process.send_signal(signal.SIGHUP)
        process.send_signal(signal.SIGUSR1)  # Its number is higher, so it cannot overtake SIGHUP.
        assert process.wait(TIMEOUT_S) == 0


def test_step_ends_with_closed_streams_and_at_the_end_of_a_terminals_input(client):
    script = """
        nodelease exec -- cat <&-; echo input $?
        $NODELEASE_RSH $(head -n 1 $NODELEASE_HOSTFILE) cat <&-; echo remote $?
        nodelease exec -- sh -c 'echo text >&2; exit 3' 2>&-; echo error $?
        printf 'a\\nb' | nodelease exec --pty -- sh -c 'cat >first; cat' >/dev/null; echo terminal $?
    """
    assert run_script(client, script)[1].splitlines() == ["input 0", "remote 0", "error 3", "terminal 0"]
    assert Path("first").read_text() == "a\nb"


def test_step_gets_what_its_script_has_exported_and_otherwise_its_nodes_tmpdir(client):
    step = f"{NODELEASE} exec --node $(tail -n 1 $NODELEASE_HOSTFILE) -- printenv"
    script = (
        f"printenv TMPDIR; {step} TMPDIR; export HOME=/a TMPDIR=/b DISPLAY=:7; {step} HOME TMPDIR DISPLAY"
    )
    first_tmpdir, other_tmpdir, *values = run_script(client, script)[1].split()
    assert first_tmpdir != other_tmpdir and values == ["/a", "/b", ":7"]


def test_remote_shell_has_the_master_port_of_the_script(client):
    script = 'printenv MASTER_PORT; "$NODELEASE_RSH" $(tail -n 1 $NODELEASE_HOSTFILE) printenv MASTER_PORT'
    _, output = run_script(client, script, environment={"MASTER_PORT": "19500"})
    local_port, remote_port = output.split()
    assert local_port == remote_port


def test_remote_shell_without_input_leaves_it_to_the_loop(client):
    script = 'while read node; do "$NODELEASE_RSH" -n $node echo $node; done'
    request, output = run_script(client, f"{script} < $NODELEASE_HOSTFILE")
    assert output.split() == request.nodes


def test_output_of_the_only_writing_rank_is_unchanged(client):
    script = "for _ in 1 2; do nodelease exec -- sh -c '[ $NODELEASE_RANK != 0 ] || printf a' >> data; done"
    run_script(client, script)
    assert Path("data").read_bytes() == b"aa"


def run_on_gpu_node(argv, prologue=""):
    """Return the exit code and the log of a run on one agent with two GPUs."""

    async def run_command():
        async with open_patched_site(prologue) as site:
            command = ("sh", "-c", '"$@" > log 2>&1', "sh", *argv)
            addresses = {0: f"127.0.0.1:{site.hello.description.launch_port}"}
            report = await run_ranks(site, command, secret=b"secret", peer_addresses=addresses)
            return report.exit_code, (site.work_directory / "log").read_text()

    return asyncio.run(run_command())


@pytest.mark.parametrize(("name", "value"), [("MASTER_PORT", "19501"), ("CUDA_VISIBLE_DEVICES", "1")])
def test_step_gets_the_value_that_its_caller_has_replaced(name, value):
    script = f"printenv {name}; {name}={value} $0 exec -- printenv {name}; "
    script += f"$0 exec --env {name}={value} -- printenv {name}"
    _, log = run_on_gpu_node(("sh", "-c", script, NODELEASE))
    run_value, *step_values = log.split()
    assert run_value != value and step_values == [value, value]


def test_ranks_of_a_step_divide_the_selected_gpus():
    script = "CUDA_VISIBLE_DEVICES=1,0 $0 exec --ranks-per-node 2 -- sh -c "
    script += "'echo $NODELEASE_RANK:$CUDA_VISIBLE_DEVICES'"
    _, log = run_on_gpu_node(("sh", "-c", script, NODELEASE))
    assert sorted(log.split()) == ["0:1", "1:0"]


def test_step_does_not_wait_for_the_timeout_of_idle_peers():
    prologue = "from nodelease.agent.runs import launcher\nlauncher.HEADER_TIMEOUT_S = 3600\n"
    assert run_on_gpu_node((sys.executable, "-c", IDLE_PEERS_PROGRAM), prologue) == (0, "")
