"""The wrapper of an urgent script, run as Slurm runs it, and the nodes that a held job can use."""

import os
import pwd
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from nodelease.directory_markers import write_site_id
from nodelease.integrations.slurm.requirements import compute_requirements, list_reserved_nodes
from nodelease.integrations.slurm.scripts import BatchScript, ScriptDirectories
from nodelease.protocol.errors import InvalidInputError
from nodelease.verify.waiting import wait_until

JOB = {
    "Partition": "urgent",
    "NumNodes": "2-2",
    "NumCPUs": "2",
    "MinCPUsNode": "1",
    "NtasksPerN:B:S:C": "0:0:*:*",
}
NODE = {
    "Partitions": "pool,urgent",
    "State": "ALLOCATED",
    "CPUTot": "4",
    "RealMemory": "1000",
    "TmpDisk": "0",
}
NODES = [
    NODE | {"NodeName": "n1", "AvailableFeatures": "(null)", "Gres": "(null)"},
    NODE | {"NodeName": "n2", "AvailableFeatures": "ib", "Gres": "gpu:a100:2(S:0,1)", "RealMemory": "4096"},
    NODE | {"NodeName": "n3", "AvailableFeatures": "ib,ssd", "Gres": "gpu:v100:4", "CPUTot": "8"},
]


@pytest.fixture
def directories(tmp_path):
    write_site_id([tmp_path])
    return ScriptDirectories(tmp_path / "scripts")


@pytest.fixture
def create_job(tmp_path, directories):
    def create(text, start_within_s=600):
        directory = directories.create_directory("scan.5", pwd.getpwuid(os.geteuid()))
        directories.permit_start("scan.5", None)
        script = BatchScript("scan.sh", text)
        wrapper = script.create_wrapper(
            directory, time.time() + start_within_s, ["ä 'b"], {"SAMPLE": "7"}, 600
        )
        (path := tmp_path / "slurm_script").write_bytes(wrapper)
        path.chmod(0o700)
        return path

    return create


@pytest.mark.parametrize(("exit_code", "expected_state"), [(0, "succeeded"), (3, "failed")])
def test_script_runs_once_with_its_interpreter_and_variables(
    create_job, directories, exit_code, expected_state
):
    header = b"#SBATCH --mem=1G # \xe4\n"
    path = create_job(
        b'#!/bin/bash -u\n%secho "$1 $SAMPLE ${LC_CTYPE-} $-"; f; exit %d\n' % (header, exit_code)
    )
    assert path.read_bytes().split(b'"""')[0].endswith(header)
    first, second = (
        subprocess.run([path], capture_output=True, text=True, env={"BASH_FUNC_f%%": "() { echo f; }"})
        for _ in range(2)
    )
    assert (first.returncode, first.stdout) == (exit_code, "ä 'b 7  huB\nf\n")
    assert (second.returncode, second.stdout) == (1, "") and "has run before" in second.stderr
    directories.refuse_start("scan.5")
    assert directories.read_states() == {"scan.5": expected_state}


@pytest.mark.parametrize("cause", ["late", "refused", "deleted"])
def test_script_does_not_start(create_job, directories, cause):
    path = create_job(b"#!/bin/sh\necho started\n", -1 if cause == "late" else 600)
    if cause == "refused":
        directories.refuse_start("scan.5")
    elif cause == "deleted":
        directories.delete_directories(["scan.5"])
    process = subprocess.run([path], capture_output=True)
    assert (process.returncode, process.stdout) == (1, b"")
    assert set(directories.read_states().values()) <= {"pending", "refused"}


@pytest.mark.parametrize(("name", "expected_state"), [("USR1", "succeeded"), ("TERM", "started")])
def test_signal_to_the_batch_step_reaches_the_script(create_job, directories, name, expected_state):
    path = create_job(f"#!/bin/sh\ntrap exit\\ 0 {name}; echo ready; while sleep 0.05; do :; done\n".encode())
    with subprocess.Popen([path], stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"ready\n"
        process.send_signal(signal.Signals[f"SIG{name}"])
        assert process.wait() == 0
    assert directories.read_states() == {"scan.5": expected_state}


SIGNAL_PRINTER = """
import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, numbers := (signal.SIGTERM, signal.SIGWINCH))
print(os.getpid(), flush=True)
while signal.sigwait(numbers) == signal.SIGTERM:
    print("SIGTERM", flush=True)
"""


def wait_for_recorders(wrapper_pid, script_pid):
    def list_recorders():
        children_path = Path(f"/proc/{wrapper_pid}/task/{wrapper_pid}/children")
        return set(map(int, children_path.read_text().split())) - {script_pid}

    wait_until(lambda: len(set(map(os.getpgid, list_recorders()))) == 2, 30, "the signal recorders")
    return list_recorders()


def test_signal_to_the_process_group_reaches_a_script_that_has_left_it(create_job):
    path = create_job(f"#!{sys.executable}\nimport os; os.setpgid(0, 0){SIGNAL_PRINTER}".encode())
    with subprocess.Popen([path], stdout=subprocess.PIPE, bufsize=0, process_group=0) as process:
        wait_for_recorders(process.pid, int(process.stdout.readline()))
        os.killpg(process.pid, signal.SIGTERM)
        process.send_signal(signal.SIGWINCH)
        assert process.stdout.read() == b"SIGTERM\n"


@pytest.mark.parametrize("prefix", ["", "import os; os.setpgid(0, 0)"])
def test_sigterm_to_every_process_of_the_job_reaches_the_script_once(create_job, prefix):
    path = create_job(f"#!{sys.executable}\n{prefix}{SIGNAL_PRINTER}".encode())
    with subprocess.Popen([path], stdout=subprocess.PIPE, bufsize=0) as process:
        script_pid = int(process.stdout.readline())
        recorder_pids = wait_for_recorders(process.pid, script_pid)
        for pid in (script_pid, *recorder_pids):
            os.kill(pid, signal.SIGTERM)
        first_line = process.stdout.readline()
        paths = [Path(f"/proc/{pid}/status") for pid in recorder_pids]
        wait_until(lambda: all(f"ShdPnd:\t{0:016}" in p.read_text() for p in paths), 30, "the signals")
        process.send_signal(signal.SIGTERM)
        process.send_signal(signal.SIGWINCH)  # It ends the script, after the signals with lower numbers.
        assert first_line + process.stdout.read() == b"SIGTERM\n"


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        (b"true\n", "#!INTERPRETER"),
        (b"#!/bin/sh\r\ntrue\r\n", "DOS"),
        (b"#!/bin/sh\n#SBATCH --mem=1G -a0-3\n", "--array"),
        (b"#!/bin/sh\n\n#SBATCH --arr 0-3\n", "--array"),
        (b"#!/bin/sh\n#SBATCH --wait\n", "--wait"),
        (b"#!/bin/sh\n#SBATCH -N1\n#SBATCH hetjob\n#SBATCH -N1\n", "hetjob"),
    ],
)
def test_script_that_cannot_be_one_urgent_job_is_rejected(text, cause):
    with pytest.raises(InvalidInputError, match=cause):
        BatchScript("scan.sh", text)


def test_only_the_directives_before_the_first_command_count():
    header = b"#!/bin/sh\n##SBATCH --wait\n#SBATCH --wait-all-nodes=1 -D /a # --array\n"
    script = BatchScript("scan.sh", header + b"true\n#SBATCH --wait --export=NONE\n")
    assert script.has_option("--chdir", "-D") and not script.has_option("--export")


@pytest.mark.parametrize(
    ("fields", "expected_names", "expected_count"),
    [
        ({"Features": "(null)", "ExcNodeList": "(null)", "MinMemoryNode": "0"}, [], 0),
        ({"TresPerNode": "gres:gpu:3"}, ["n1", "n2"], 0),
        ({"TresPerNode": "gres/gpu:a100"}, ["n1", "n3"], 0),
        ({"TresPerTask": "cpu=2,gres/gpu=1"}, ["n1"], 0),
        ({"TresPerJob": "gres:gpu:7"}, ["n1"], 2),
        ({"Features": "ib&ssd"}, ["n1", "n2"], 0),
        ({"Features": "ib&(x|ssd)"}, ["n1", "n2"], 0),
        ({"Features": "ssd|(x&y)|ib"}, ["n1"], 0),
        ({"Features": "[ib*1&ssd*1]"}, [], 0),
        ({"MinMemoryNode": "4G"}, ["n1", "n3"], 0),
        ({"MinMemoryCPU": "600M", "MinCPUsNode": "2", "NumCPUs": "4"}, ["n1", "n3"], 0),
        ({"MinCPUsNode": "6", "NumCPUs": "12"}, ["n1", "n2"], 0),
        ({"NumCPUs": "12"}, [], 2),
        ({"NumCPUs": "12-16", "NtasksPerN:B:S:C": "*:*:*:*"}, [], 2),
        ({"ExcNodeList": "n[2-3]"}, ["n2", "n3"], 0),
        ({"Partition": "other"}, ["n1", "n2", "n3"], 0),
    ],
)
def test_requirements_of_a_held_job(fields, expected_names, expected_count):
    requirements = compute_requirements(JOB | fields, NODES)
    assert (requirements.excluded_nodes, requirements.min_node_count) == (expected_names, expected_count)


def test_script_is_refused_if_its_user_cannot_run_the_python_of_the_bridge(
    directories, tmp_path, monkeypatch
):
    (python_path := tmp_path / "python").touch(0o600)
    monkeypatch.setattr("nodelease.integrations.slurm.scripts._PYTHON_PATH", str(python_path))
    with pytest.raises(InvalidInputError, match=f"or run {python_path}"):
        directories.create_directory("scan.5", pwd.getpwuid(os.geteuid()))


@pytest.mark.parametrize(
    "line", ["#SBATCH --begin=now+60", "#SBATCH -b 12:00", "#PBS -a 1200", "#PBS -J 1-3", "#PBS -t 1-3"]
)
def test_script_with_a_start_time_or_a_pbs_array_is_rejected(line):
    with pytest.raises(InvalidInputError, match=line.split()[0]):
        BatchScript("scan.sh", f"#!/bin/sh\n{line}\ntrue\n".encode())


@pytest.mark.parametrize(
    ("job_fields", "expected_nodes"),
    [
        ({"TimeLimit": "00:05:00"}, set()),
        ({"TimeLimit": "00:30:00"}, {"n2", "n3"}),
        ({"TimeLimit": "00:20:00"}, set()),
        ({"TimeLimit": "00:30:00", "Reservation": "beamtime"}, {"n1"}),
    ],
)
def test_time_limit_that_reaches_into_a_reservation_excludes_its_nodes(job_fields, expected_nodes):
    reservations = [
        {"ReservationName": "beamtime", "StartTime": "2200", "EndTime": "5800", "Nodes": "n[2-3]"},
        {"ReservationName": "past", "StartTime": "100", "EndTime": "900", "Nodes": "n1"},
        {"ReservationName": "license", "StartTime": "100", "EndTime": "5800", "Nodes": "(null)"},
    ]
    nodes = [{"NodeName": name} for name in ("n1", "n2", "n3")]
    assert list_reserved_nodes(job_fields, nodes, reservations, 1000) == expected_nodes
