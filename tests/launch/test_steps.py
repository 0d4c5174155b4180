"""Steps from inside and outside a run, on a real cluster."""

import asyncio
import contextlib
import json
import os
import pty
import signal
import socket
import subprocess
from pathlib import Path

import msgspec
import pytest

from nodelease import AsyncClient, Client, ConflictError, ForbiddenError, NotFoundError
from nodelease.client.config import load_client_config
from nodelease.launch import channel
from nodelease.launch.layout import Step
from nodelease.launch.messages import Input, InputConsumed, Output, StartStep
from nodelease.protocol.message import Command
from nodelease.verify.waiting import start_thread, wait_until
from tests.launch.support import (
    MPICH,
    NODELEASE,
    OPEN_MPI,
    TIMEOUT_S,
    list_expected_lines,
    read_logs,
    run_request,
    select_world_lines,
    start_request,
)

WAIT_SCRIPT = "until [ -e stop ]; do sleep 0.1; done"


def run_script(client, script, *arguments, **options):
    argv = ["sh", "-c", f'PATH="{Path(NODELEASE).parent}:$PATH"; {script}', *arguments]
    return run_request(client, argv, 3, is_once=True, **options)


def run_cli(*arguments, **options):
    return subprocess.run([NODELEASE, *arguments], capture_output=True, timeout=TIMEOUT_S, **options)


def wait_for_file(name):
    wait_until(Path(name).exists, TIMEOUT_S, name)


def test_script_runs_once_and_starts_steps(client):
    script = """
        echo script $(hostname) $NODELEASE_NODE $NODELEASE_NODE_RANK
        export SCAN=7
        nodelease exec -- sh -c 'echo all $NODELEASE_NODE $NODELEASE_RANK/$NODELEASE_RANK_COUNT $SCAN'
        last=$(tail -n 1 $NODELEASE_HOSTFILE)
        echo input | nodelease exec --node $last -- sh -c 'echo $(cat) $NODELEASE_NODE'
        nodelease exec --all --ranks-per-node 1 -- sh -c '[ $NODELEASE_RANK != 1 ] || exit 5'
        echo status $?
    """
    request, output = run_script(client, script, ranks_per_node=2)
    nodes, lines = request.nodes, output.splitlines()
    assert request.state == "succeeded"
    assert sorted(lines[1:7]) == [f"all {nodes[rank // 2]} {rank}/6 7" for rank in range(6)]
    assert [lines[0], *lines[7:]] == [
        f"script {nodes[0]}",
        f"input {nodes[2]}",
        f"nodelease: the step has failed: rank 1 on {nodes[1]}: exit code 5",
        "status 5",
    ]


def test_script_survives_a_failed_world_and_starts_another(client, mpi, program):
    script = (
        'nodelease exec -- "$0" abort > /dev/null; echo status $?; nodelease exec --ranks-per-node 2 -- "$0"'
    )
    request, output = run_script(client, script, program, environment=mpi.environment)
    assert request.state == "succeeded", output
    assert f"rank 1 on {request.nodes[1]}: MPI_Abort with code 7\nstatus 7\n" in output
    assert select_world_lines(output) == list_expected_lines(3, 2)


def test_stock_mpirun_uses_all_nodes(client, mpi, program):
    argv = [mpi.launcher, program]
    request, output = run_request(
        client, argv, 3, is_once=True, ranks_per_node=2, environment=mpi.environment
    )
    assert request.state == "succeeded", output
    assert select_world_lines(output) == list_expected_lines(3, 2)


def test_remote_shell_that_outlives_mpirun_is_no_leftover_of_the_user(client):
    # The sleep follows each daemon of mpirun, so its remote shell is always alive at the exit.
    Path("agent").write_text('#!/bin/sh\nexec "$NODELEASE_RSH" "$@" "; sleep 600"\n')
    Path("agent").chmod(0o755)
    script = f"{OPEN_MPI.launcher} --mca plm_rsh_agent $PWD/agent true"
    request, output = run_script(client, script, environment=OPEN_MPI.environment)
    assert request.state == "succeeded", output
    assert [rank.reason for rank in request.ranks if rank.reason] == []


def test_remote_shell_waits_for_its_reader_in_another_session(client):
    Path("remote").write_text(
        "exec > >(exec setsid sh -c ': >reading; sort -n >part; sleep 0.5; mv part out')\n"
        "until [ -e reading ]; do sleep 0.02; done; seq 3"
    )
    request, output = run_script(client, "$NODELEASE_RSH $(tail -1 $NODELEASE_HOSTFILE) bash remote; cat out")
    assert (request.state, output) == ("succeeded", "1\n2\n3\n")


def test_signal_during_the_wait_for_leftovers_fails_the_step(client):
    Path("rank").write_text(
        "(while kill -0 $$ 2>&-; do sleep 0.02; done; sleep 0.3; : >waiting; sleep 600) &"
    )
    script = "nodelease exec --node $(tail -1 $NODELEASE_HOSTFILE) -- sh rank 2>/dev/null & "
    _, output = run_script(
        client, f"{script}until [ -e waiting ]; do sleep 0.02; done; kill $!; wait $!; echo $?"
    )
    assert output == f"{128 + signal.SIGTERM}\n"


def test_ranks_of_mpirun_get_the_rank_count_of_the_run_on_every_node(client, mpi):
    argv = [mpi.launcher, "sh", "-c", "echo count=$NODELEASE_RANK_COUNT"]
    _, output = run_request(client, argv, 3, is_once=True, ranks_per_node=2, environment=mpi.environment)
    assert [line for line in output.splitlines() if line.startswith("count=")] == ["count=6"] * 6


def test_no_rank_of_mpirun_gets_another_nodes_name(client, mpi):
    argv = [mpi.launcher, "sh", "-c", 'echo "host=$(hostname) ${NODELEASE_NODE-none}"']
    request, output = run_request(client, argv, 3, is_once=True, environment=mpi.environment)
    names = dict(line[5:].split() for line in output.splitlines() if line.startswith("host="))
    assert names.pop(request.nodes[0]) in (request.nodes[0], "none")
    assert names == {name: name for name in request.nodes[1:]}


@pytest.mark.xfail(raises=AssertionError, reason="Intel MPI would copy the variable to the other nodes")
def test_script_of_a_run_with_once_gets_its_node(client):
    request, output = run_request(client, ["sh", "-c", 'echo "$NODELEASE_NODE"'], 2, is_once=True)
    assert output.split() == request.nodes[:1]


@pytest.mark.parametrize("option", ["", "-genvall"])
def test_ranks_of_hydra_get_their_node_and_the_variables_of_the_script(client, option):
    script = """
        print_values() { echo $NODELEASE_NODE $NODELEASE_NODE_RANK $SCAN $HOME $EXTRA; }
        export -f print_values
        SCAN=7 HOME=/ "$0" $1 -genv EXTRA 8 bash -c print_values
    """
    request, output = run_request(client, ["bash", "-c", script, MPICH.launcher, option], 3, is_once=True)
    expected_lines = [f"{name} {index} 7 / 8" for index, name in enumerate(request.nodes)]
    assert sorted(output.splitlines()) == sorted(expected_lines)


def test_step_from_outside_through_each_interface(client):
    request = start_request(client, ["sh", "-c", WAIT_SCRIPT], 2)
    access, argv = client.get_urgent_access(request.id), ["sh", "-c", "echo $NODELEASE_NODE; echo e >&2"]
    result = client.run_step(access, argv, all_nodes=True)
    assert (result.exit_code, sorted(result.stdout.decode().split())) == (0, request.nodes)
    assert result.stderr == b"e\ne\n"

    async def run_async_step():
        async with AsyncClient() as async_client:
            return await async_client.run_step(access, argv, node=request.nodes[1])

    assert asyncio.run(run_async_step()).stdout.decode().split() == request.nodes[1:]
    data = os.urandom(3 * 2**20)
    assert run_cli("urgent", "exec", request.id, "--", "cat", input=data).stdout == data
    process = run_cli("urgent", "exec", request.id, "--json", "--", "missing-program")
    assert (process.returncode, json.loads(process.stdout)["exit_code"]) == (127, 127)
    assert "missing-program" in json.loads(process.stdout)["stderr"]
    with pytest.raises(NotFoundError, match="node='elsewhere'"):
        client.run_step(access, argv, node="elsewhere")
    assert run_cli("exec", "--", "true").returncode == 2


def test_input_that_arrives_with_the_start_is_kept(client):
    access = client.get_urgent_access(start_request(client, ["sh", "-c", WAIT_SCRIPT], 1).id)

    async def run_step(step_id):
        connection = await channel.connect_channel(access.addresses[0], access.secret)
        connection.send(
            StartStep(Step(step_id, 0, 1, access.nodes[0], 1, {}), Command(("cat",)), has_input=True)
        )
        for data in (b"early", b""):
            connection.send(Input(data))
        while isinstance(message := await connection.receive(), InputConsumed):
            pass
        connection.close()
        return message

    for index in range(20):
        assert asyncio.run(asyncio.wait_for(run_step(str(index)), TIMEOUT_S)) == Output(0, 1, b"early")


def test_idle_local_connections_delay_no_step(client):
    script = f"""
        [ $NODELEASE_RANK = 0 ] || exit 0
        echo $NODELEASE_LAUNCH_SOCKET $PMI_PORT > new; mv new addresses
        {WAIT_SCRIPT}
        {NODELEASE} exec -- true
    """
    request = start_request(client, ["sh", "-c", script], 1, ranks_per_node=2)
    wait_for_file("addresses")
    name, pmi_address = Path("addresses").read_text().split()
    with contextlib.ExitStack() as stack:
        pmi_sockets = [
            stack.enter_context(socket.create_connection(pmi_address.split(":"), 30)) for _ in range(520)
        ]
        assert pmi_sockets[0].recv(1) == b"", "the step server keeps every idle connection"
        local_sockets = [
            stack.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)) for _ in range(400)
        ]
        for local_socket in local_sockets:
            local_socket.connect(f"\0{name}")
        local_sockets[320].settimeout(20)  # In batches of 64 that wait for 5 s, it would close after 30 s.
        assert local_sockets[320].recv(1) == b""
        Path("stop").touch()
        assert client.wait_for_urgent(request.id).state == "succeeded"


def test_terminal_in_a_job(client):
    job = client.submit_job(["sh", "-c", f"touch started; {WAIT_SCRIPT}"], nodes=1, walltime_s=TIMEOUT_S)
    wait_for_file("started")
    terminal, child_end = pty.openpty()
    argv = [NODELEASE, "job", "exec", job.id, "--pty", "--", "sh", "-i"]
    with subprocess.Popen(argv, stdin=child_end, stdout=subprocess.PIPE) as process:
        os.write(terminal, b"tty > tty; sh -c 'touch sleeping; exec sleep 600'\n")
        wait_for_file("sleeping")
        os.write(terminal, b"\x03")  # Ctrl-C reaches the foreground process, and not the shell.
        wait_until(
            lambda: os.write(terminal, b"exit 4\n") and process.poll() is not None, TIMEOUT_S, "the exit"
        )
    for descriptor in (terminal, child_end):
        os.close(descriptor)
    assert (process.returncode, Path("tty").read_text()[:9]) == (4, "/dev/pts/")
    client.cancel_job(job.id)


@pytest.mark.parametrize(("signal_number", "exit_code"), [(signal.SIGTERM, 143), (signal.SIGKILL, -9)])
def test_step_ends_with_its_client(client, signal_number, exit_code):
    request = start_request(client, ["sh", "-c", WAIT_SCRIPT], 1)
    script = "exec 9> lock; flock 9; touch started; exec sleep 600"
    argv = [NODELEASE, "urgent", "exec", request.id, "--", "sh", "-c", script]
    with subprocess.Popen(argv, stdin=subprocess.DEVNULL) as process:
        wait_for_file("started")
        process.send_signal(signal_number)
    assert process.returncode == exit_code
    assert subprocess.run(["flock", "-w", str(TIMEOUT_S), "lock", "true"]).returncode == 0
    assert client.get_urgent(request.id).state == "running"
    Path("stop").touch()
    assert client.wait_for_urgent(request.id).state == "succeeded"


def test_step_from_outside_does_not_hold_a_finished_node(client):
    request = start_request(client, ["sh", "-c", WAIT_SCRIPT], 1, walltime_s=10 * TIMEOUT_S)
    access = client.get_urgent_access(request.id)
    step = start_thread(lambda: client.run_step(access, ["sh", "-c", "touch started; exec sleep 6000"]))
    wait_for_file("started")
    Path("stop").touch()
    assert client.wait_for_urgent(request.id, timeout_s=TIMEOUT_S).state == "succeeded"
    assert "the run has ended" in step.result(TIMEOUT_S).failure


def test_step_of_another_rank_outlives_the_rank_of_its_node(client):
    step = "touch started.$NODELEASE_RANK; until test -e exited; do sleep 0.05; done; sleep 0.5"
    script = f"test $NODELEASE_RANK = 1 || exec {NODELEASE} exec --all -- sh -c '{step}'; "
    script += "until test -e started.1; do sleep 0.05; done; touch exited"
    request, output = run_request(client, ["sh", "-c", script], 2)
    assert request.state == "succeeded", output


def test_step_does_not_outlive_its_epoch(client):
    request = start_request(client, ["sh", "-c", WAIT_SCRIPT], 4)
    access = client.get_urgent_access(request.id)
    script = "trap '' TERM; setsid flock -s lock sleep 600 & "
    script += "flock -s lock sh -c 'touch $NODELEASE_NODE; sleep 600'"
    step = start_thread(lambda: client.run_step(access, ["sh", "-c", script], all_nodes=True))
    for node in request.nodes:
        wait_for_file(node)
    client.release_urgent(request.id)
    successor = start_request(client, ["sh", "-c", WAIT_SCRIPT], 4)
    assert subprocess.run(["flock", "-n", "lock", "true"]).returncode == 0
    assert "the run has ended" in step.result(TIMEOUT_S).failure
    with pytest.raises(ConflictError, match="the run has ended there"):
        client.run_step(access, ["touch", "late"], all_nodes=True)
    with pytest.raises(ConflictError, match="cancelled"):
        client.get_urgent_access(request.id)
    assert not Path("late").exists()
    assert client.get_urgent(successor.id).state == "running"


def test_only_the_user_starts_steps(client, cluster, tmp_path, monkeypatch):
    request = start_request(client, ["sh", "-c", f"echo $NODELEASE_LAUNCH_SOCKET; {WAIT_SCRIPT}"], 1)
    config = load_client_config(cluster.client_config_path)
    for role in ("urgent", "admin"):
        token, _ = client.create_token("other", role)
        text = f"endpoints = {config.endpoints}\ntoken = {token!r}\nca_file = {config.ca_file!r}"
        (tmp_path / "other.toml").write_text(text)
        with Client(tmp_path / "other.toml") as other_client, pytest.raises(ForbiddenError):
            other_client.get_urgent_access(f"{request.id}@{request.user}")

    socket_name = wait_until(lambda: read_logs(client, request)[0].strip(), TIMEOUT_S, "the socket's name")
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as connection:  # From outside the containment.
        connection.connect(f"\0{socket_name}")
        connection.send(b"access")
        assert connection.recv(4096) == b""

    access = client.get_urgent_access(request.id)
    tag = channel.derive_run_tag(access.secret)  # It is visible on the network.
    monkeypatch.setattr(channel, "derive_run_tag", lambda _: tag)
    assert (
        client.run_step(msgspec.structs.replace(access, secret=b"wrong"), ["touch", "forged"]).exit_code
        == 255
    )
    assert client.run_step(access, ["test", "!", "-e", "forged"]).exit_code == 0


def test_notice_with_an_uncommon_signal_reaches_a_step_and_spares_its_client(client):
    rank_script = "trap 'echo saved; exit 0' XCPU; while :; do sleep 0.1 & wait; done"
    argv = [NODELEASE, "exec", "--", "sh", "-c", f"ulimit -c 0; {rank_script}"]
    options = {"signal_number": int(signal.SIGXCPU), "notice_s": TIMEOUT_S - 10}
    request, output = run_request(client, argv, 2, is_once=True, **options)
    assert (request.state, request.ranks[0].exit_code, output.count("saved")) == ("interrupted", 0, 2)


def test_signal_ends_a_remote_shell_whose_command_it_has_ended(client):
    script = """
        "$NODELEASE_RSH" "$(hostname)" 'sh -c "touch started; exec sleep 600"; echo continued' &
        until [ -e started ]; do sleep 0.05; done
        kill $!; wait $!; echo status $?
    """
    _, output = run_script(client, script)
    assert "status 143" in output
    assert "continued" not in output


@pytest.mark.slow
def test_filter_of_a_step_finishes_and_a_reader_of_its_input_is_killed(client):
    request = start_request(client, ["sh", "-c", WAIT_SCRIPT], 1)
    script = "sleep 600 <&0 & exec > >(sleep 0.3; tr a-z A-Z); sleep 600 & echo result"
    process = run_cli("urgent", "exec", request.id, "--", "bash", "-c", script, input=b"")
    assert (process.returncode, process.stdout) == (0, b"RESULT\n")
    assert process.stderr.endswith(b"background processes were killed after its exit: 'sleep'\n")


@pytest.mark.parametrize("reader_wrapper", ["timeout 600", "setsid", "setsid env -i"])
def test_step_waits_for_a_reader_in_another_process_group_and_keeps_its_daemons(client, reader_wrapper):
    """`timeout` creates a process group."""
    request = start_request(client, ["sh", "-c", WAIT_SCRIPT], 1)
    reader = ": >reading; while kill -0 $0 2>/dev/null; do sleep 0.01; done; sleep 0.3; tr a-z A-Z"
    script = f"""
        for wrapper in setsid 'timeout 600'; do
            $wrapper flock "${{wrapper% *}}.lock" sh -c ': >"$0"; exec sleep 600' "${{wrapper% *}}" &
        done
        exec > >(exec {reader_wrapper} sh -c '{reader}' $$)
        until [ -e reading -a -e setsid -a -e timeout ]; do sleep 0.01; done; echo result
    """
    process = run_cli("urgent", "exec", request.id, "--", "bash", "-c", script, input=b"")
    assert (process.returncode, process.stdout, process.stderr) == (0, b"RESULT\n", b"")
    for name in ("setsid.lock", "timeout.lock"):
        assert subprocess.run(["flock", "--nonblock", name, "true"]).returncode == 1


def test_step_neither_awaits_nor_kills_the_reader_of_another_step(client):
    reader = "exec > >(exec setsid sh -c ': >reading; cat >out'); until [ -e stop ]; do sleep 0.01; done"
    step = "until [ -e reading ]; do sleep 0.01; done"
    script = """
        nodelease exec --node $0 -- bash -c "$1; echo result" &
        nodelease exec --node $0 -- sh -c "$2" && touch stop && wait $!
    """
    run, _ = run_script(client, f'sh -c \'{script}\' $(tail -1 $NODELEASE_HOSTFILE) "$0" "$1"', reader, step)
    assert (run.state, Path("out").read_text()) == ("succeeded", "result\n")


@pytest.mark.slow
@pytest.mark.parametrize("wrapper", ["", "timeout 600", "setsid"])
def test_step_fails_if_its_filter_times_out(client, wrapper):
    request = start_request(client, ["sh", "-c", WAIT_SCRIPT], 1)
    script = f"exec > >(exec {wrapper} flock lock sh -c ': >reading; exec sleep 600'); "
    script += "until [ -e reading ]; do sleep 0.01; done; echo result"
    process = run_cli("urgent", "exec", request.id, "--", "bash", "-c", script, input=b"")
    assert process.returncode == 74 and b"files may be incomplete" in process.stderr
    assert subprocess.run(["flock", "-w", str(TIMEOUT_S // 3), "lock", "true"]).returncode == 0


def test_last_lines_of_ranks_that_share_a_log_stay_apart(client):
    _, output = run_request(client, ["printf", "12"], 1, ranks_per_node=2)
    assert output == "12\n12\n"


@pytest.mark.parametrize("name", ["CUDA_VISIBLE_DEVICES", "ROCR_VISIBLE_DEVICES", "ZE_AFFINITY_MASK"])
def test_step_gets_the_devices_that_its_caller_has_selected(client, name):
    request, output = run_script(client, f"{name}=1 nodelease exec -- nodelease exec -- printenv {name}")
    assert (request.state, output) == ("succeeded", "1\n" * 9)


@pytest.mark.parametrize("wrapper", ["timeout 600", "setsid"])
def test_failed_step_kills_the_other_process_groups_of_its_ranks(client, wrapper):
    request = start_request(client, ["sh", "-c", WAIT_SCRIPT], 2, walltime_s=10 * TIMEOUT_S)
    script = f"test $NODELEASE_RANK = 0 || {wrapper} flock lock sh -c 'touch started; sleep 600'; "
    script += "until test -e started; do sleep 0.05; done; kill -9 $PPID"  # The first node's step server.
    result = client.run_step(client.get_urgent_access(request.id), ["sh", "-c", script], all_nodes=True)
    assert f"the connection to {request.nodes[0]} has closed" in result.failure
    assert subprocess.run(["flock", "-w", str(TIMEOUT_S // 3), "lock", "true"]).returncode == 0
