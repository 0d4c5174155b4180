"""What Slurm's configuration and reservations mean for holders: preemption, precedence and time limits."""

import math
import re
import time
from collections.abc import Mapping
from dataclasses import dataclass, replace

from nodelease.config import Pool
from nodelease.integrations.slurm.allocation import parse_time_left
from nodelease.integrations.slurm.batch_system import SitePolicy, Window
from nodelease.integrations.slurm.command_line import (
    list_visible_node_states,
    parse_records,
    run_command,
    show_records,
)
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.host_lists import expand_host_list

Fields = Mapping[str, str]

MAX_TIME_LIMIT_S = 365 * 86400.0  # What Slurm itself plans with for a job that has no limit.
LEAD_MARGIN_S = 600.0  # For the last job's epilog, and the holder's start.
GRACE_CHECK_INTERVAL_S = 30.0  # slurmctld's PERIODIC_TIMEOUT, at which it notices that a grace has ended.
# A floating reservation never starts, and a magnetic one may contain the holders themselves.
_IGNORED_FLAGS = {"TIME_FLOAT", "MAGNETIC"}
_DRAINED_STATE_PATTERN = re.compile(r"^(down|drain|fail|inval)|@")  # Of sinfo. "@": it waits for a reboot.


@dataclass(frozen=True)
class Configuration:
    settings: Fields
    partitions: Mapping[str, Fields]  # By name, as is the next.
    qos_records: Mapping[str, Fields]  # Only if they decide on preemption.

    @property
    def has_qos_preemption(self) -> bool:
        return self.settings["PreemptType"] == "preempt/qos"

    @property
    def has_preemption_notice(self) -> bool:
        return "send_user_signal" in " ".join(self.settings.values())

    def get_partition(self, name: str) -> Fields:
        if name not in self.partitions:
            raise InvalidInputError(
                f"[pool] names the partition {name!r}, and Slurm has {list(self.partitions)}"
            )
        return self.partitions[name]

    def is_preemptible(self, name: str) -> bool:
        """Return whether its partition alone makes a job preemptible."""
        has_tiers = self.settings["PreemptType"] == "preempt/partition_prio"
        return has_tiers and self.partitions[name]["PreemptMode"] != "OFF"

    def list_competing_partitions(self, name: str) -> list[str]:
        """Return the other partitions that share a node with it."""
        nodes = _parse_nodes(self.partitions[name])
        return [
            other
            for other, fields in self.partitions.items()
            if other != name and nodes & _parse_nodes(fields)
        ]

    def list_preceding_partitions(self, name: str) -> list[str]:
        """Return those whose waiting jobs can get a node before its own."""
        tier = int(self.partitions[name]["PriorityTier"])
        others = self.list_competing_partitions(name)
        return [other for other in others if int(self.partitions[other]["PriorityTier"]) >= tier]

    def list_job_limits_s(self, pool: Pool) -> dict[str, float]:
        """Return, by partition, the longest time for which a waiting guaranteed holder may wait for a job."""
        own_names = (pool.partition, pool.loan_partition)
        return {
            name: min(
                parse_time_left(self.partitions[name]["MaxTime"]) + self._get_overrun_s(name),
                pool.holder_time_limit_s if name in own_names else math.inf,
            )
            for name in self.list_competing_partitions(str(pool.urgent_partition))
            if not self.is_preemptible(name)
        }

    def _get_overrun_s(self, name: str) -> float:
        value = self.partitions[name].get("OverTimeLimit", "NONE")
        value = self.settings.get("OverTimeLimit", "0") if value == "NONE" else value
        return math.inf if value == "UNLIMITED" else 60.0 * int(value.split()[0])

    def find_suspension(self, name: str, qos: str | None) -> str | None:
        """Describe which jobs a holder of that partition and QOS would suspend. They stay on their nodes."""
        if self.has_qos_preemption:
            victims = self.qos_records.get(qos or "", {}).get("Preempt", "").split(",")
            for victim in filter(self.qos_records.__contains__, victims):
                if "SUSPEND" in self._list_qos_modes(victim):
                    remedy = f"sacctmgr modify qos {victim} set PreemptMode=requeue"
                    return f"holders of {qos=} would run beside suspended jobs; run: {remedy}"
        tier = int(self.partitions[name]["PriorityTier"])
        for other in filter(self.is_preemptible, self.list_competing_partitions(name)):
            fields = self.partitions[other]
            if int(fields["PriorityTier"]) < tier and "SUSPEND" in fields["PreemptMode"].split(","):
                remedy = f"PartitionName={other} PreemptMode=REQUEUE"
                return f"holders of {name!r} would run beside suspended jobs; set in slurm.conf: {remedy}"
        return None

    def _list_qos_modes(self, qos: str) -> list[str]:
        modes = self.qos_records[qos]["PreemptMode"].upper().split(",")
        has_own_mode = not {"CANCEL", "REQUEUE", "SUSPEND"}.isdisjoint(modes)
        cluster_modes = self.settings["PreemptMode"].upper().split(",")
        return modes + [mode for mode in cluster_modes if mode == "WITHIN" or not has_own_mode]

    def find_guarantee_defect(self, pool: Pool) -> str | None:
        """Return why a holder in `urgent_partition` would not be guaranteed."""
        if (name := pool.urgent_partition) is None:
            return "[pool] has no urgent_partition"
        mode = self.get_partition(name)["PreemptMode"]
        if self.is_preemptible(name):
            return f"urgent_partition={name!r} has PreemptMode={mode}, expected OFF"
        if suspension := self.find_suspension(name, pool.urgent_qos):
            return suspension
        if not self.has_qos_preemption:
            return None
        if (qos := pool.urgent_qos) is None:
            return "PreemptType=preempt/qos needs [pool] urgent_qos"
        if qos not in self.qos_records:
            return f"urgent_qos={qos!r} is not among Slurm's {list(self.qos_records)}"
        if "WITHIN" in self._list_qos_modes(qos):
            return f"urgent_qos={qos!r} or the cluster has PreemptMode=WITHIN, so its jobs preempt each other"
        names = [name for name, fields in self.qos_records.items() if qos in fields["Preempt"].split(",")]
        return f"the QOS {names[0]!r} can preempt urgent_qos={qos!r}" if names else None

    def compute_preemption_delay_s(self, pool: Pool) -> float:
        """Return the longest time from the preemption of a job that is no holder until its end."""
        graces_s = [parse_time_left(fields["GraceTime"]) for fields in self.qos_records.values()]
        graces_s += (
            int(fields["GraceTime"])
            for name, fields in self.partitions.items()
            if name != pool.partition and self.is_preemptible(name)
        )
        grace_s = max(graces_s, default=0.0)
        return (grace_s and grace_s + GRACE_CHECK_INTERVAL_S) + int(self.settings["KillWait"].split()[0])


def get_holder_qos(pool: Pool) -> str | None:
    """Return that of the holders that are not guaranteed, unless it is the account's default."""
    names = (
        option.partition("=")[2] for option in reversed(pool.submit_options) if option.startswith("--qos=")
    )
    return next(names, None)


def read_settings() -> dict[str, str]:
    return dict(re.findall(r"^(\w+) += (.*)$", run_command(["scontrol", "show", "config"]), re.MULTILINE))


def read_configuration() -> Configuration:
    settings, qos_records = read_settings(), {}
    if settings["PreemptType"] == "preempt/qos":
        keys = ("Name", "Preempt", "PreemptMode", "GraceTime")
        output = run_command(
            ["sacctmgr", "--noheader", "--parsable2", "show", "qos", f"format={','.join(keys)}"]
        )
        rows = (dict(zip(keys, line.split("|"), strict=True)) for line in output.splitlines())
        qos_records = {row["Name"]: row for row in rows}
    partitions = parse_records(show_records("partitions"), "PartitionName")
    return Configuration(settings, {fields["PartitionName"]: fields for fields in partitions}, qos_records)


def read_policy(pool: Pool, configuration: Configuration) -> SitePolicy:
    reservations = parse_records(show_records("reservations"), "ReservationName")
    policy, states = (
        create_policy(pool, configuration, reservations, time.time()),
        list_visible_node_states(pool.partition),
    )
    drained_nodes = frozenset(name for name, state in states.items() if _DRAINED_STATE_PATTERN.search(state))
    return replace(policy, drained_nodes=drained_nodes)


def create_policy(
    pool: Pool, configuration: Configuration, reservations: list[dict[str, str]], now: float
) -> SitePolicy:
    """`now` is Unix time."""
    own_names = [
        o.partition("=")[2].split(",") for o in pool.submit_options if o.startswith("--reservation=")
    ]
    windows = [
        Window(
            frozenset(_parse_nodes(fields)),
            max(0.0, int(fields["StartTime"]) - now),
            "MAINT" in fields["Flags"].split(","),
        )
        for fields in sorted(reservations, key=lambda fields: int(fields["StartTime"]))
        if now < int(fields["EndTime"]) and _IGNORED_FLAGS.isdisjoint(fields["Flags"].split(","))
        if not any(fields["ReservationName"] in names for names in own_names)
    ]
    holder_nodes = frozenset(_parse_nodes(configuration.get_partition(pool.partition)))
    if defect := configuration.find_guarantee_defect(pool):
        return SitePolicy(windows, holder_nodes, defect)
    name = str(pool.urgent_partition)
    lead_s = max(configuration.list_job_limits_s(pool).values(), default=0.0) + LEAD_MARGIN_S
    return SitePolicy(
        windows,
        holder_nodes,
        None,
        frozenset(_parse_nodes(configuration.partitions[name])),
        min(parse_time_left(configuration.partitions[name]["MaxTime"]), MAX_TIME_LIMIT_S),
        math.inf if configuration.list_preceding_partitions(name) else lead_s,
    )


def _parse_nodes(fields: Fields) -> set[str]:
    return set() if fields["Nodes"] in ("", "(null)") else set(expand_host_list("Nodes", fields["Nodes"]))
