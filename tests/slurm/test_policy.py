"""What the bridge and `doctor` conclude from Slurm's configuration, starting with that of docs/slurm.md."""

import math
import re
from types import SimpleNamespace

import pytest

from nodelease.config import Policy, Pool
from nodelease.integrations.slurm.doctor import check_configuration
from nodelease.integrations.slurm.policy import LEAD_MARGIN_S, Configuration, create_policy, read_policy
from tests.documentation import ROOT
from tests.slurm.slurm_site import CONFIG_LINES

MANUAL_LINES = re.findall(r"^   (\w+=.*)$", (ROOT / "docs/slurm.md").read_text(), re.MULTILINE)
POOL_KEYS = {"partition": "pool", "loan_partition": "loan", "urgent_partition": "urgent", "max_nodes": 1000}
DEFAULT_FIELDS = {
    "GraceTime": "0",
    "MaxTime": "UNLIMITED",
    "MinNodes": "0",
    "MaxNodes": "UNLIMITED",
    "OverSubscribe": "NO",
    "State": "UP",
}
QOS_RECORDS = {
    "low": {"Preempt": "", "PreemptMode": "cluster", "GraceTime": "00:01:00"},
    "high": {"Preempt": "low", "PreemptMode": "cluster", "GraceTime": "00:00:00"},
    "mutual": {"Preempt": "", "PreemptMode": "within,cancel", "GraceTime": "00:00:00"},
}


def create_configuration(*changes):
    """Each of `changes` is a line that overrides the manual's. `batch` has a limit of a day."""
    settings, partitions = {"SLURM_VERSION": "22.05.8", "KillWait": "30 sec"}, {}
    for line in (*MANUAL_LINES, "PartitionName=batch MaxTime=1-00:00:00", *changes):
        fields = dict(field.split("=", 1) for field in line.replace("=ALL", "=n[1-4]").split())
        if name := fields.get("PartitionName"):
            partitions[name] = partitions.get(name, DEFAULT_FIELDS) | fields
        else:
            settings |= fields
    return Configuration(settings, partitions, QOS_RECORDS if "qos" in settings["PreemptType"] else {})


def list_findings(*changes, **pool):
    config = SimpleNamespace(pool=Pool(**POOL_KEYS | pool), policy=Policy())
    return check_configuration(config, create_configuration(*changes))


def test_real_slurm_of_the_tests_has_the_lines_of_the_manual():
    lines = {" ".join(line.split()) for line in MANUAL_LINES if not line.startswith("SchedulerParameters")}
    assert lines == set(CONFIG_LINES)
    helper_text = (ROOT / "tests/reproductions/slurm/_helpers.py").read_text()
    assert all(f'"{line}"' in helper_text for line in lines)


def test_configuration_of_the_manual_passes():
    assert [finding.status for finding in list_findings()] == ["ok"]
    assert [
        finding.status
        for finding in list_findings(
            "PreemptType=preempt/qos", "PartitionName=pool MaxTime=1-00:00:00", urgent_qos="high"
        )
    ] == ["ok"]


@pytest.mark.parametrize(
    ("change", "status"),
    [
        ("PartitionName=urgent PreemptMode=CANCEL", "error"),
        ("PartitionName=urgent PriorityTier=5", "error"),
        ("PartitionName=urgent OverSubscribe=FORCE:4", "error"),
        ("PartitionName=urgent State=DOWN", "error"),
        ("PartitionName=urgent Nodes=n5", "error"),
        ("PartitionName=urgent MinNodes=2", "error"),
        ("PartitionName=urgent MaxTime=04:00:00", "warning"),
        ("PartitionName=urgent MaxNodes=10", "warning"),
        ("PartitionName=batch MaxTime=UNLIMITED", "warning"),
        ("PartitionName=batch PreemptMode=GANG,SUSPEND", "error"),
        ("PartitionName=pool GraceTime=0", "warning"),
        ("SlurmctldParameters=(null)", "error"),
        ("SchedulerParameters=(null)", "warning"),
    ],
)
def test_printed_line_repairs_the_configuration(change, status):
    [finding] = list_findings(change)
    assert finding.status == status
    assert [finding.status for finding in list_findings(change, finding.detail.rpartition(": ")[2])] == ["ok"]


def test_preemptible_holders_may_suspend_no_job():
    findings = list_findings("PartitionName=batch PriorityTier=0 PreemptMode=SUSPEND")
    assert {finding.detail.split()[2] for finding in findings} == {"'pool'", "'loan'", "'urgent'"}


def test_missing_partition_is_printed_whole():
    [finding] = list_findings(urgent_partition="fast")
    line = finding.detail.rpartition(": ")[2]
    assert (finding.status, line) == ("error", "PartitionName=fast Nodes=ALL PriorityTier=11 PreemptMode=OFF")


@pytest.mark.parametrize(
    ("change", "pool", "expected_text"),
    [
        ("PreemptMode=CANCEL", {"urgent_partition": None}, 'urgent_partition = "urgent"'),
        ("PreemptType=preempt/qos", {}, "needs [pool] urgent_qos"),
        ("PreemptType=preempt/qos", {"urgent_qos": "low"}, "'high' can preempt"),
        ("PreemptType=preempt/qos", {"urgent_qos": "mutual"}, "PreemptMode=WITHIN"),
        ("PreemptType=preempt/qos PreemptMode=WITHIN,CANCEL", {"urgent_qos": "high"}, "PreemptMode=WITHIN"),
        (
            "PreemptType=preempt/qos PreemptMode=GANG,SUSPEND",
            {"urgent_qos": "high"},
            "qos low set PreemptMode",
        ),
        ("PartitionName=batch PreemptMode=SUSPEND", {}, "beside suspended jobs"),
    ],
)
def test_pool_without_a_guarantee_is_an_error(change, pool, expected_text):
    assert any(f.status == "error" and expected_text in f.detail for f in list_findings(change, **pool))
    assert create_policy(Pool(**POOL_KEYS | pool), create_configuration(change), [], 0).guarantee_defect


@pytest.mark.parametrize(
    ("change", "expected_s"),
    [
        ("PreemptMode=CANCEL", 86400),
        ("OverTimeLimit=10", 87000),
        ("PartitionName=batch PreemptMode=REQUEUE", 14400),
        ("PartitionName=batch MaxTime=UNLIMITED", math.inf),
        ("PartitionName=batch PriorityTier=10", math.inf),
    ],
)
def test_lead_time_covers_the_longest_job_that_is_not_preemptible(change, expected_s):
    assert (
        create_policy(Pool(**POOL_KEYS), create_configuration(change), [], 0).lead_s
        == expected_s + LEAD_MARGIN_S
    )


@pytest.mark.parametrize(
    ("nodes", "flags", "expected_limit_s"),
    [
        ("n[1-4]", "MAINT", 6900),
        ("n[1-2]", "MAINT", 14400),
        ("n[1-4]", "TIME_FLOAT", 14400),
        ("(null)", "", 14400),
    ],
)
def test_only_a_reservation_of_most_nodes_shortens_holders(nodes, flags, expected_limit_s):
    fields = {"ReservationName": "r", "StartTime": "7300", "EndTime": "9000", "Nodes": nodes, "Flags": flags}
    policy = create_policy(Pool(**POOL_KEYS), create_configuration(), [fields], 100)
    assert policy.compute_holder_limit_s(300, 14400) == expected_limit_s
    assert any(window.is_maintenance for window in policy.reservations) == (flags == "MAINT")


@pytest.mark.parametrize(
    ("sinfo_text", "expected_nodes"),
    [
        ("printf 'n1 allocated\\nn2 draining\\nn3 down*\\nn4 allocated@\\n'", {"n2", "n3", "n4"}),
        ("echo 'slurm_load_node: Access/permission denied' >&2; exit 1", set()),
    ],
    ids=["public", "private_data"],
)
def test_policy_has_the_drained_nodes_that_slurm_shows(tmp_path, monkeypatch, sinfo_text, expected_nodes):
    for name, text in (("sinfo", sinfo_text), ("scontrol", "true")):
        (tmp_path / name).write_text(f"#!/bin/sh\n{text}\n")
        (tmp_path / name).chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    assert read_policy(Pool(**POOL_KEYS), create_configuration()).drained_nodes == expected_nodes
