"""The formats of Slurm's commands, as the manuals of 22.05 and 26.11 give them."""

import os
import pwd
import select
import subprocess
import sys
from types import SimpleNamespace

import pytest

from nodelease.cli.main import run_command
from nodelease.integrations.slurm.batch_system import Window
from nodelease.integrations.slurm.command_line import format_node_list
from nodelease.integrations.slurm.commands import (
    SlurmSystem,
    check_partition,
    fold_job_ids,
    get_grace_s,
    has_spaced_passes,
    parse_jobs,
    parse_windows,
)
from nodelease.integrations.slurm.node_types import parse_node_types
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.pool import NodeType

JOBS = """\
5_0|nl-holder|me|RUNNING|9|n1|N/A|N/A|None|(null)
5_1|nl-holder|me|PENDING|9||N/A|N/A|Resources|(null)
5_2|nl-holder|other|RUNNING|9|n2|N/A|N/A|None|(null)
5_3|NL-holder|me|RUNNING|9|n2|N/A|N/A|None|(null)
6_0|nl-loan|me|FAILED|9|n3|N/A|N/A|NonZeroExitCode|(null)
6_1|nl-loan|me|COMPLETING|9|n4|N/A|N/A|None|(null)
7|nl-transfer|other|PENDING|0||N/A|N/A|JobHeldUser|scan.5
8|nl-transfer|me|DEADLINE|9||N/A|N/A|DeadLine|scan.6
9|nl-transfer|me|CANCELLED|9|n[5-6]|1000|1030|None|scan.7
10|nl-transfer|me|CONFIGURING|9|n[5-6]|N/A|N/A|None|scan.8
11|nl-transfer|me|TIMEOUT|9|n7|1000|1075|TimeLimit|scan.9
"""


def split_rows(text):
    return [line.split("|") for line in text.splitlines()]


def test_parse_jobs():
    jobs = parse_jobs(split_rows(JOBS), "nl", "me", has_other_users=True)
    assert [(job.id, job.kind, job.state, job.node or job.key) for job in jobs] == [
        ("5_0", "holder", "running", "n1"),
        ("5_1", "holder", "pending", ""),
        ("6_0", "loan", "failed", "n3"),
        ("6_1", "loan", "ending", "n4"),
        ("7", "transfer", "held", "scan.5"),
        ("8", "transfer", "not_started", "scan.6"),
        ("9", "transfer", "failed", "scan.7"),
        ("10", "transfer", "running", "scan.8"),
        ("11", "transfer", "failed", "scan.9"),
    ]
    assert {job.id: job.timeout_after_s for job in jobs if job.timeout_after_s} == {"11": 75}
    assert [job.id for job in jobs if job.has_crashed] == ["6_0"]


def test_parse_node_types():
    output = (
        "NodeName=n1 CPUTot=1 ActiveFeatures=(null) Gres=(null) OS=Linux 6 RealMemory=1 Partitions=pool,b\n"
        "NodeName=n2 CPUEfctv=6 CPUTot=8 ActiveFeatures=ib,mig=on "
        "Gres=gpu:a100:4(S:0,1),shard:gpu:8,gpu:2 RealMemory=9000 "
        "MemSpecLimit=1000 Partitions=pool CfgTRES=cpu=2,mem=9000M Reason=was RealMemory=5\n"
        "NodeName=n3 ActiveFeatures=(null) Gres=(null) RealMemory=1 Partitions=pool2\n"
    )
    assert parse_node_types(output, "pool") == {
        "n1": NodeType(),
        "n2": NodeType(slots=6, labels={"ib": "yes", "mig": "on"}, gpus=6, memory_mb=8000),
    }


def test_window_ends_at_the_earliest_start_of_another_job():
    output = (
        "1900|n[1-4]|big\n1500|n[2-3],n9|other\nN/A|(null)|unplanned\n1200|(null)|late\n1100|n1|nl-holder\n"
    )
    assert parse_windows(split_rows(output), {"n1", "n2", "n3", "n7"}, ["nl-holder"], 1000) == [
        Window(frozenset({"n2", "n3"}), 500),
        Window(frozenset({"n1"}), 900),
    ]


@pytest.mark.parametrize(
    ("preempt_type", "mode", "expected_grace_s"),
    [
        ("preempt/none", "OFF", None),
        ("(null)", "OFF", None),
        ("preempt/partition_prio", "OFF", None),
        ("preempt/partition_prio", "REQUEUE", 60),
        ("preempt/qos", "OFF", 0),
    ],
)
def test_holder_is_firm_only_if_slurm_cannot_preempt_it(preempt_type, mode, expected_grace_s):
    partition = {"PartitionName": "p", "PreemptMode": mode, "GraceTime": "60"}
    assert get_grace_s({"PreemptType": preempt_type}, partition) == expected_grace_s


def test_suspending_partition_is_an_error():
    with pytest.raises(InvalidInputError, match="PreemptMode=GANG,SUSPEND"):
        get_grace_s({}, {"PartitionName": "p", "PreemptMode": "GANG,SUSPEND"})


@pytest.mark.parametrize("mode", ["NO", "EXCLUSIVE", "YES:4", "FORCE:1"])
def test_partition_that_keeps_holders_exclusive_is_accepted(mode, caplog):
    check_partition({"PartitionName": "p", "OverSubscribe": mode, "MaxTime": "1-00:00:00"}, 86400)
    assert not caplog.text


def test_partition_that_shares_nodes_is_an_error():
    with pytest.raises(InvalidInputError, match="OverSubscribe=FORCE:4"):
        check_partition({"PartitionName": "p", "OverSubscribe": "FORCE:4", "MaxTime": "UNLIMITED"}, 60)


def test_time_limit_above_that_of_the_partition_is_logged(caplog):
    check_partition({"PartitionName": "p", "OverSubscribe": "NO", "MaxTime": "00:30:00"}, 3600)
    assert "holder_time_limit_s=3600 exceeds MaxTime=00:30:00" in caplog.text


def test_fold_job_ids():
    assert fold_job_ids(["5_1", "7", "5_2", "5_10", "6_0"]) == ["5_[1-2,10]", "7", "6_[0]"]


def test_bridge_without_a_pool_table_names_it(capsys):
    assert run_command(["slurm", "run", "--config=deploy/site.toml"]) == 2
    assert "[pool]" in capsys.readouterr().err


@pytest.mark.parametrize(
    ("nodes", "expected_list"),
    [
        ([], ""),
        (["n10", "n9", "n8", "n12", "gpu01", "gpu02"], "gpu[01-02],n[8-10,12]"),
        (["x1c0n0", "x1c1n0", "x1c1n1"], "x1c0n0,x1c1n[0-1]"),
        (["n1-ib", "n2-ib", "n", "n1"], "n1,n,n1-ib,n2-ib"),
    ],
)
def test_node_list_has_a_range_only_at_the_end_of_a_name(nodes, expected_list):
    assert format_node_list(nodes) == expected_list


@pytest.mark.parametrize(
    ("parameters", "is_expected"),
    [
        ("(null)", False),
        ("bf_continue,Defer", True),
        ("defer_batch,sched_min_interval=2", False),
        ("bf_interval=30,sched_min_interval=2000000", True),
    ],
)
def test_either_setting_spaces_the_scheduling_passes(parameters, is_expected):
    assert has_spaced_passes(parameters) == is_expected


def test_transfer_of_a_root_alias_is_refused(monkeypatch, tmp_path):
    monkeypatch.setattr(os, "geteuid", lambda: 0)
    monkeypatch.setattr(pwd, "getpwnam", lambda _: pwd.getpwuid(0))
    system = SlurmSystem(SimpleNamespace(job_name="nl"), tmp_path / "site.toml", tmp_path)
    with pytest.raises(InvalidInputError, match="user='toor' has user id 0"):
        system.submit_transfer(SimpleNamespace(user="toor"), 10)


def test_holder_dies_with_its_parent(tmp_path):
    """The holder blocks on its configuration."""
    os.mkfifo(config_path := tmp_path / "site.toml")
    argv = [sys.executable, "-m", "nodelease.integrations.slurm.holder", config_path, "holder"]
    parent = subprocess.Popen(["sh", "-c", '"$@"; true', "sh", *argv], stdout=subprocess.PIPE)
    with parent, config_path.open("w"):
        parent.kill()
        assert select.select([parent.stdout], [], [], 60)[0], "the holder still has its output open"
