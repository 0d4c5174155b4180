"""Checks Slurm's configuration against what the pool's guarantee needs, and states the missing lines."""

import math
from collections.abc import Iterator
from typing import Literal

from nodelease.config import SiteConfig
from nodelease.deployment.doctor import Finding
from nodelease.integrations.slurm.allocation import parse_time_left
from nodelease.integrations.slurm.command_line import run_command
from nodelease.integrations.slurm.commands import (
    MAX_UNSPACED_NODE_COUNT,
    MIN_PASS_INTERVAL_US,
    check_partition,
    get_grace_s,
    has_spaced_passes,
)
from nodelease.integrations.slurm.holder import END_MARGIN_S
from nodelease.integrations.slurm.policy import Configuration, get_holder_qos, read_configuration
from nodelease.protocol.errors import InvalidInputError, UnavailableError

CHECK = "slurm"


def check_slurm(config: SiteConfig) -> list[Finding]:
    try:
        findings = check_configuration(config, read_configuration())
        if all(finding.status != "error" for finding in findings) and (error := _check_submission(config)):
            return [*(finding for finding in findings if finding.status != "ok"), error]
        return findings
    except UnavailableError as error:
        return [Finding(CHECK, "error", str(error))]


def _check_submission(config: SiteConfig) -> Finding | None:
    """Only Slurm knows all of its rules of access, such as `AllowAccounts` and the limits of a QOS."""
    pool = config.pool
    assert pool is not None
    argv = [
        "sbatch",
        "--test-only",
        "--exclusive",
        "--nodes=1",
        "--time=1",
        f"--partition={pool.urgent_partition}",
    ]
    argv += [*pool.submit_options, *([f"--qos={pool.urgent_qos}"] if pool.urgent_qos else [])]
    try:
        run_command([*argv, "--wrap=true"])
    except UnavailableError as error:
        detail = f"Slurm rejects a holder of this account in urgent_partition={pool.urgent_partition!r}"
        return Finding(
            CHECK, "error", f"{detail}, which the bridge's account must be able to submit: {error}"
        )
    return None


def check_configuration(config: SiteConfig, slurm: Configuration) -> list[Finding]:
    findings = [*_check_holder_partitions(config, slurm), *_check_guarantee(config, slurm)]
    return findings or [Finding(CHECK, "ok", "no job preempts or precedes a guaranteed holder")]


def _check_holder_partitions(config: SiteConfig, slurm: Configuration) -> Iterator[Finding]:
    pool = config.pool
    assert pool is not None
    min_grace_s = math.ceil(config.policy.reclaim_grace_s + END_MARGIN_S)
    for name in dict.fromkeys((pool.partition, pool.loan_partition or pool.partition)):
        if name not in slurm.partitions:
            mode = "CANCEL GraceTime=60" if name == pool.partition else "OFF"
            line = f"PartitionName={name} Nodes=ALL PriorityTier=1 PreemptMode={mode}"
            yield Finding(CHECK, "error", f"the partition {name!r} is missing; add to slurm.conf: {line}")
            continue
        try:
            check_partition(slurm.partitions[name], 0.0)
            grace_s = get_grace_s(slurm.settings, slurm.partitions[name])
        except InvalidInputError as error:
            yield Finding(CHECK, "error", str(error))
            continue
        if suspension := slurm.find_suspension(name, get_holder_qos(pool)):
            yield Finding(CHECK, "error", suspension)
        if (
            name == pool.partition
            and parse_time_left(slurm.partitions[name]["MaxTime"]) < pool.holder_time_limit_s // 60 * 60
        ):
            setting = f"MaxTime={pool.holder_time_limit_s // 60:.0f}"
            yield _require_setting(
                "warning", "holders do not start unless a QOS lifts the limit", name, setting
            )
        if slurm.is_preemptible(name) and (grace_s or 0) < min_grace_s:
            yield _require_setting(
                "warning", "preempted tasks get less than reclaim_grace_s", name, f"GraceTime={min_grace_s}"
            )
    if pool.partition in slurm.partitions and (
        slurm.is_preemptible(pool.partition) or slurm.has_qos_preemption
    ):
        if not slurm.has_preemption_notice:
            version = tuple(map(int, slurm.settings["SLURM_VERSION"].split(".")[:2]))
            line = "PreemptParameters=" if version >= (23, 2) else "SlurmctldParameters=preempt_"
            detail = "holders get no notice of a preemption, and keep a request waiting"
            yield Finding(CHECK, "error", f"{detail}; add to slurm.conf: {line}send_user_signal")
        if pool.max_nodes > MAX_UNSPACED_NODE_COUNT and not has_spaced_passes(
            slurm.settings["SchedulerParameters"]
        ):
            line = f"SchedulerParameters=sched_min_interval={MIN_PASS_INTERVAL_US}"
            yield Finding(
                CHECK, "warning", f"a large preemption can congest slurmctld; add to slurm.conf: {line}"
            )


def _check_guarantee(config: SiteConfig, slurm: Configuration) -> Iterator[Finding]:
    pool = config.pool
    assert pool is not None
    name = pool.urgent_partition or "urgent"
    tier = 1 + max(int(fields["PriorityTier"]) for other, fields in slurm.partitions.items() if other != name)
    if pool.urgent_partition is None:
        yield Finding(
            CHECK, "error", 'the pool has no guaranteed part; add to [pool]: urgent_partition = "urgent"'
        )
    if name not in slurm.partitions:
        line = f"PartitionName={name} Nodes=ALL PriorityTier={tier} PreemptMode=OFF"
        yield Finding(CHECK, "error", f"the partition {name!r} is missing; add to slurm.conf: {line}")
    if pool.urgent_partition not in slurm.partitions:
        return
    partition = slurm.partitions[name]
    if slurm.is_preemptible(name):
        yield _require_setting("error", "guaranteed holders would be preemptible", name, "PreemptMode=OFF")
    elif suspension := slurm.find_suspension(name, pool.urgent_qos):
        yield Finding(CHECK, "error", suspension)
    elif defect := slurm.find_guarantee_defect(pool):
        remedy = "`sacctmgr add qos NAME Preempt=HOLDERS_QOS`, allow it to the bridge, and add to [pool]"
        yield Finding(CHECK, "error", f'{defect}; run {remedy}: urgent_qos = "NAME"')
    if others := slurm.list_preceding_partitions(name):
        yield _require_setting(
            "error", f"jobs of {', '.join(others)} can get free nodes first", name, f"PriorityTier={tier}"
        )
    if partition["OverSubscribe"].startswith("FORCE") and partition["OverSubscribe"] != "FORCE:1":
        yield _require_setting("error", "other jobs would share a guaranteed node", name, "OverSubscribe=NO")
    if pool.partition in slurm.partitions and pool.partition not in slurm.list_competing_partitions(name):
        nodes = slurm.partitions[pool.partition]["Nodes"]
        yield _require_setting("error", "it has no node of the pool", name, f"Nodes={nodes}")
    if int(partition["MinNodes"]) > 1:
        yield _require_setting("error", "a guaranteed holder has one node", name, "MinNodes=0")
    if partition["State"] != "UP":
        yield _require_setting("error", "guaranteed holders cannot start", name, "State=UP")
    if (max_time := partition["MaxTime"]) != "UNLIMITED":
        detail = f"MaxTime={max_time} bounds each reservation and urgent command"
        yield _require_setting("warning", detail, name, "MaxTime=UNLIMITED")
    if partition["MaxNodes"].isdecimal() and int(partition["MaxNodes"]) < pool.max_nodes:
        detail = f"Slurm adds at most {partition['MaxNodes']} nodes for a request or a reservation"
        yield _require_setting("warning", detail, name, "MaxNodes=UNLIMITED")
    for other, limit_s in slurm.list_job_limits_s(pool).items():
        if limit_s == math.inf:
            detail = "its jobs may never end, so a reservation holds its nodes from its creation on"
            yield _require_setting("warning", detail, other, "MaxTime=2-00:00:00")


def _require_setting(
    status: Literal["warning", "error"], detail: str, partition: str, setting: str
) -> Finding:
    return Finding(CHECK, status, f"{detail}; set in slurm.conf: PartitionName={partition} {setting}")
