"""The commands with which the bridge submits, finds and releases an urgent script. Slurm is a stub."""

import os
import pwd
import subprocess
import threading

import pytest
from msgspec.structs import replace

from nodelease.config import Pool
from nodelease.directory_markers import write_site_id
from nodelease.integrations.slurm import commands, scripts
from nodelease.integrations.slurm.batch_system import ScriptPendingError
from nodelease.protocol.errors import InvalidInputError, UnavailableError
from nodelease.protocol.message import Command
from tests.slurm.test_bridge import TRANSFER
from tests.slurm.test_scripts import JOB

PARTITION = {"PartitionName": "urgent", "MaxTime": "01:00:00", "MaxNodes": "4", "MinNodes": "2"}


class StubSlurm:
    """It prints the records that the test has set, and keeps the last script. Every test of a job fails."""

    def __init__(self, directory):
        self.directory, self.calls, self.script = directory, [], b"#!/bin/sh\n"
        self.records = {"partitions": [PARTITION]}
        pool = Pool(partition="pool", max_nodes=4, urgent_partition="urgent", job_name="nl")
        self.system = commands.SlurmSystem(pool, directory / "site.toml", directory)

    def show_records(self, kind, *_):
        return "\n".join(" ".join(map("=".join, record.items())) for record in self.records[kind])

    def run_command(self, argv, stdin=None, **_):
        self.calls.append(argv)
        self.script = stdin or self.script
        if "--test-only" in argv:
            raise UnavailableError("allocation failure")
        return "9"

    def submit_script(self, text, **fields):
        (self.directory / "scan.sh").write_text(f"#!/bin/sh\n{text}\n")
        command = Command(("scan.sh",), str(self.directory), {"SAMPLE": "7"})
        user = pwd.getpwuid(os.geteuid()).pw_name
        self.system.submit_transfer(replace(TRANSFER, user=user, command=command, **fields), 600)
        return self.calls[-1]

    def run_job(self, **environment):
        (path := self.directory / "slurm_script").write_bytes(self.script)
        path.chmod(0o700)
        return subprocess.run([path], stdout=subprocess.PIPE, text=True, env=environment).stdout


@pytest.fixture
def slurm(tmp_path, monkeypatch):
    write_site_id([tmp_path])
    slurm = StubSlurm(tmp_path)
    monkeypatch.setattr(commands, "run_command", slurm.run_command)
    monkeypatch.setattr(commands, "run_binary_command", lambda _: slurm.script)
    monkeypatch.setattr(commands, "show_records", slurm.show_records)
    monkeypatch.setattr(scripts, "SCRIPT_WAIT_S", 60)
    monkeypatch.setattr(scripts, "MIN_READ_TIMEOUT_S", 60)
    return slurm


def test_script_with_an_export_line_gets_its_variables_and_its_submit_directory(slurm):
    argv = slurm.submit_script("#SBATCH --export=NONE\necho $SAMPLE $SLURM_SUBMIT_DIR")
    assert "--export=ALL" not in argv
    slurm.system.permit_script(TRANSFER.key, None)
    assert slurm.run_job(SLURM_SUBMIT_DIR="/") == f"7 {slurm.directory}\n"


def test_chdir_line_is_not_overridden(slurm):
    option = f"--chdir={slurm.directory}"
    argv = slurm.submit_script("true")
    assert argv[0] == "sbatch" and option in argv
    argv = slurm.submit_script("#SBATCH --chdir=data")
    assert argv[:3] == ["env", option, "sbatch"] and option not in argv[3:]


def test_time_min_line_cannot_move_the_latest_start(slurm):
    assert {"--time=30", "--time-min=30"} <= set(slurm.submit_script("#SBATCH --time-min=1", walltime_s=1800))


@pytest.mark.parametrize(
    ("fields", "limit"),
    [({"walltime_s": 3601}, "MaxTime"), ({"node_count": 5}, "MaxNodes"), ({"node_count": 1}, "MinNodes")],
)
def test_script_beyond_a_limit_of_the_partition_gets_no_job(slurm, fields, limit):
    with pytest.raises(InvalidInputError, match=limit):
        slurm.submit_script("true", **fields)
    assert all("--test-only" in argv for argv in slurm.calls)


def test_job_that_somebody_else_has_released_does_not_start_its_script(slurm):
    slurm.submit_script("echo started")
    assert slurm.run_job() == ""
    slurm.system.permit_script(TRANSFER.key, None)
    assert slurm.run_job() == "started\n"


@pytest.mark.parametrize(
    ("line", "tasks_per_node", "expected_fields"),
    [
        ("#SBATCH --ntasks-per-node=1 -c2", 1, {"NumTasks=3", "NumCPUs=6"}),
        ("#SBATCH -c2", 0, {"NumCPUs=6"}),
        ("#SBATCH --ntasks=4 -c2", 0, set()),
    ],
)
def test_release_on_fewer_nodes_lowers_the_derived_totals(slurm, line, tasks_per_node, expected_fields):
    slurm.submit_script(line, node_count=4)
    totals = {"NumNodes": "4-4", "NumCPUs": "8", "CPUs/Task": "2", "NtasksPerN:B:S:C": f"{tasks_per_node}:0"}
    slurm.records["job"] = [{"JobId": "9"} | JOB | totals]
    slurm.system.release_job("9", ["n1", "n2", "n3"], [])
    assert set(slurm.calls[-2][2:]) == {"JobId=9", "ReqNodeList=n[1-3]", "NumNodes=3-3", *expected_fields}


def test_script_on_fewer_nodes_gets_a_lower_task_count(slurm):
    slurm.submit_script("echo $SLURM_NTASKS")
    slurm.system.permit_script(TRANSFER.key, None)
    assert slurm.run_job(SLURM_NTASKS="8", SLURM_NTASKS_PER_NODE="2", SLURM_JOB_NUM_NODES="3") == "6\n"


@pytest.mark.parametrize(("name", "comment"), [("sample-7", TRANSFER.key), ("nl-transfer", "50%")])
def test_job_with_a_changed_name_or_comment_is_identified_by_its_script(slurm, monkeypatch, name, comment):
    def read_job_rows(_, *options):
        is_hidden = name != "nl-transfer" and any(option.startswith("--name=") for option in options)
        return (
            [] if is_hidden else [["9", name, "ana", "RUNNING", "1", "n1", "1000", "1060", "None", comment]]
        )

    def list_keys(recorded_key):
        return [job.key for job in slurm.system.list_jobs({"9": recorded_key})[0]]

    slurm.submit_script("true")
    monkeypatch.setattr(commands, "_read_job_rows", read_job_rows)
    assert list_keys(TRANSFER.key) == [TRANSFER.key]
    assert "other.6" not in list_keys("other.6")  # A controller that has lost its state reuses the id.


def test_hung_script_does_not_block_the_submission_of_another(slurm, monkeypatch):
    def read_after_recovery(path, account):
        has_recovered.wait(60)
        return read_script(path, account)

    has_recovered, read_script = threading.Event(), commands.read_script
    with monkeypatch.context() as patch:
        patch.setattr(scripts, "SCRIPT_WAIT_S", 0.01)
        patch.setattr(commands, "read_script", read_after_recovery)
        with pytest.raises(ScriptPendingError):
            slurm.submit_script("true", key="hung.4")
    assert f"--comment={TRANSFER.key}" in slurm.submit_script("true")
    has_recovered.set()


def test_deletion_of_a_script_spares_a_directory_that_its_user_has_moved_there(slurm):
    slurm.submit_script("true")
    (directory := slurm.directory / "scripts" / TRANSFER.key / "project").mkdir()
    (directory / "data").touch()
    slurm.system.delete_scripts([TRANSFER.key])
    assert (directory / "data").exists() and not (directory.parent / "pending").exists()


def test_nothing_is_written_to_an_empty_mount_point(slurm, monkeypatch):
    def mount_directory(_):
        assert not os.listdir(mount_point)
        write_site_id([mount_point])

    (mount_point := slurm.directory / "unmounted").mkdir()
    with pytest.raises(UnavailableError):
        scripts.ScriptDirectories(mount_point / "scripts").create_directory("a.1", pwd.getpwuid(os.geteuid()))
    system = commands.SlurmSystem(Pool(partition="pool", max_nodes=4), slurm.directory, mount_point)
    monkeypatch.setattr(system, "_check_partitions", lambda: None)
    monkeypatch.setattr(commands.time, "sleep", mount_directory)
    system.prepare_submissions()
    assert len(os.listdir(mount_point)) == 2  # The marker, and the holders' log directory.
