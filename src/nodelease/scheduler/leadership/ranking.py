"""Compares the replicas' reports. No result depends on which replica leads, so no two can alternate."""

from collections.abc import Iterable, Mapping
from typing import Literal, NamedTuple, get_args

from nodelease.scheduler.leadership.reports import ReplicaReport

Part = Literal["agents", "clients", "store", "service_hosts"]  # The most important first.
Reports = Mapping[str, ReplicaReport]  # By replica.

PARTS: tuple[Part, ...] = get_args(Part)
PEER_COUNT_FACTOR = 2
COMMIT_LATENCY_FACTOR = 4
MIN_SLOW_COMMIT_S = 0.25


class Fault(NamedTuple):
    part: Part
    description: str  # It follows the replica's name.


def rank_replicas(reports: Reports, candidates: Iterable[str]) -> tuple[list[str], dict[str, Fault]]:
    """Return the best of `candidates`, and the fault of each other one.

    Each part in turn excludes those that are clearly worse in it than a remaining candidate.
    """
    remaining, faults = list(candidates), dict[str, Fault]()
    for part in PARTS:
        part_faults = {
            name: fault for name in remaining if (fault := find_fault(reports, part, name, remaining))
        }
        if len(part_faults) < len(remaining):
            faults |= part_faults
            remaining = [name for name in remaining if name not in part_faults]
    return remaining, faults


def find_fault(reports: Reports, part: Part, name: str, rivals: Iterable[str]) -> Fault | None:
    """Return how the replica `name` is clearly worse in `part` than one of `rivals`."""
    for rival in rivals:
        if rival != name and (description := _compare_part(reports, part, name, rival)):
            return Fault(part, description)
    return None


def _compare_part(reports: Reports, part: Part, name: str, rival: str) -> str | None:
    report, other = reports[name], reports[rival]
    match part:
        case "agents" if other.agent_count > PEER_COUNT_FACTOR * report.agent_count:
            return f"reaches {report.agent_count} agents, and {rival} reaches {other.agent_count}"
        case "clients" if _has_completed_call(reports, rival) and not _has_completed_call(reports, name):
            return _describe_failed_call(reports, name)
        case "store" if not report.is_busy and report.min_commit_s > max(
            MIN_SLOW_COMMIT_S, COMMIT_LATENCY_FACTOR * other.max_commit_s
        ):
            return f"needs {report.min_commit_s:.2f} s for a commit, and {rival} {other.max_commit_s:.2f} s"
        case "service_hosts" if other.service_host_count > PEER_COUNT_FACTOR * report.service_host_count:
            count, other_count = report.service_host_count, other.service_host_count
            return f"reaches {count} service hosts, and {rival} reaches {other_count}"
    return None


def _has_completed_call(reports: Reports, name: str) -> bool:
    """One caller suffices, because the fault may be at the other."""
    return any(name in report.calls and report.calls[name] is None for report in reports.values())


def _describe_failed_call(reports: Reports, name: str) -> str | None:
    for caller, report in reports.items():
        if (failure := report.calls.get(name)) and not (failure.is_stall and reports[name].is_busy):
            return f"completes no full-size call to its http_address ({caller} reports: {failure.cause})"
    return None
