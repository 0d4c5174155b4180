"""Which nodes Slurm could give to a held job, from the fields that `scontrol show` prints."""

import math
import re
from collections import Counter
from collections.abc import Collection, Iterable, Mapping

from nodelease.integrations.slurm.allocation import parse_time_left
from nodelease.integrations.slurm.node_types import count_cpus
from nodelease.protocol.host_lists import expand_host_list
from nodelease.protocol.pool import ScriptRequirements

Fields = Mapping[str, str]

TASKS_PER_NODE_KEY = "NtasksPerN:B:S:C"
# A running holder stays on such a node, but Slurm starts no job there.
_UNAVAILABLE_STATE_PATTERN = re.compile(r"DOWN|DRAIN|FAIL|INVALID|NOT_RESPONDING|REBOOT")
_UNITS = {"": 1, "K": 2**10, "M": 2**20, "G": 2**30, "T": 2**40, "P": 2**50}


def compute_requirements(
    job: Fields,
    nodes: Iterable[Fields],
    reserved_nodes: Collection[str] = (),
    *,
    has_task_count: bool = False,
) -> ScriptRequirements:
    """A requirement that is not understood excludes no node. `has_task_count` is for `--ntasks`."""
    exclusion = _get_field(job, "ExcNodeList")
    excluded_names = set(expand_host_list("ExcNodeList", exclusion) if exclusion else ()).union(
        reserved_nodes
    )
    max_cpu_count, max_gres_counts = 1, Counter[str]()
    for node in nodes:
        if node["NodeName"] in excluded_names or not _is_suitable(job, node):
            excluded_names.add(node["NodeName"])
        else:
            max_cpu_count = max(max_cpu_count, count_cpus(node))
            max_gres_counts |= _count_node_gres(node)
    ratios = [count / max(1, max_gres_counts[name]) for name, count in _parse_gres(job, "TresPerJob")]
    cpu_count = parse_count(job, "NumCPUs")
    exceeds_minimum = cpu_count > parse_count(job, "NumNodes") * parse_count(job, "MinCPUsNode")
    if not parse_count(job, TASKS_PER_NODE_KEY) and (has_task_count or exceeds_minimum):
        ratios.append(cpu_count / max_cpu_count)  # Otherwise the total follows the node count.
    return ScriptRequirements(
        excluded_nodes=sorted(excluded_names), min_node_count=math.ceil(max(ratios, default=0))
    )


def list_reserved_nodes(
    job: Fields, nodes: Iterable[Fields], reservations: Iterable[Fields], start_time: float
) -> set[str]:
    """Return the nodes that reservations keep from the job. `start_time` is Unix time."""
    if own_names := _get_field(job, "Reservation"):
        own = [r for r in reservations if r["ReservationName"] in own_names.split(",")]
        if not own or any(_has_flag(r, "FLEX") or _has_flag(r, "ANY_NODES") for r in own):
            return set()
        return {node["NodeName"] for node in nodes} - list_nodes(own)
    # With MaxStartDelay, Slurm may let a job run into a reservation.
    return list_nodes(
        r for r in _list_overlapping(job, reservations, start_time) if not _get_field(r, "MaxStartDelay")
    )


def list_magnetic_reservations(job: Fields, reservations: Iterable[Fields], start_time: float) -> list[str]:
    """Return those that attract the job, if its user has access."""
    end_time = start_time + parse_time_left(job["TimeLimit"])
    return [
        r["ReservationName"]
        for r in _list_overlapping(job, reservations, start_time)
        if _has_flag(r, "MAGNETIC") and not _get_field(job, "Reservation")
        if _has_flag(r, "FLEX")
        or (parse_count(r, "StartTime") <= start_time and end_time <= parse_count(r, "EndTime"))
    ]


def find_missing_license(
    job: Fields, licenses: Iterable[Fields], reservations: Collection[Fields], start_time: float
) -> str | None:
    """Slurm counts those of running jobs, and those of the other reservations within the job's time limit."""
    own_names = [
        *_get_field(job, "Reservation").split(","),
        *list_magnetic_reservations(job, reservations, start_time),
    ]
    free_counts = Counter(
        {r["LicenseName"]: parse_count(r, "Total") - parse_count(r, "Used") for r in licenses}
    )
    for reservation in _list_overlapping(job, reservations, start_time):
        if reservation["ReservationName"] not in own_names:
            free_counts.subtract(_count_licenses(_get_field(reservation, "Licenses")))
    alternatives = map(_count_licenses, job["Licenses"].split("|"))
    if any(
        all(free_counts.get(name, count) >= count for name, count in counts.items())
        for counts in alternatives
    ):
        return None
    return f"the script's Licenses={job['Licenses']} are in use or reserved"


def _count_licenses(text: str) -> Counter[str]:
    return Counter({name: int(count or 1) for name, count in re.findall(r"([^,;:=]+)(?:[:=](\d+))?", text)})


def _list_overlapping(job: Fields, reservations: Iterable[Fields], start_time: float) -> list[Fields]:
    end_time = start_time + parse_time_left(job["TimeLimit"])
    return [
        r
        for r in reservations
        if parse_count(r, "StartTime") < end_time and start_time < parse_count(r, "EndTime")
    ]


def _has_flag(reservation: Fields, flag: str) -> bool:
    return flag in _get_field(reservation, "Flags").split(",")


def list_nodes(records: Iterable[Fields]) -> set[str]:
    node_lists = (_get_field(record, "Nodes") for record in records)
    return {name for node_list in node_lists if node_list for name in expand_host_list("Nodes", node_list)}


def parse_count(fields: Fields, key: str) -> int:
    """Return the first number of a field such as "2-4" or "1:0:*:*", and 0 for one that is not set."""
    match = re.match(r"\d+", fields.get(key, ""))
    return int(match[0]) if match else 0


def _is_suitable(job: Fields, node: Fields) -> bool:
    gres_counts = _count_node_gres(node)
    required_gres = [
        *(item for key in ("TresPerNode", "TresPerSocket", "TresPerTask") for item in _parse_gres(job, key)),
        *((name, min(1, count)) for name, count in _parse_gres(job, "TresPerJob")),
    ]
    cpu_count = parse_count(job, "MinCPUsNode")
    memory_mb = _parse_size_mb(job, "MinMemoryNode") or cpu_count * _parse_size_mb(job, "MinMemoryCPU")
    return (
        job["Partition"] in node.get("Partitions", "").split(",")
        and not _UNAVAILABLE_STATE_PATTERN.search(node["State"])
        and cpu_count <= count_cpus(node)
        and memory_mb <= int(node["RealMemory"])
        and _parse_size_mb(job, "MinTmpDiskNode") <= parse_count(node, "TmpDisk")
        and all(count <= gres_counts[name] for name, count in required_gres)
        and _has_features(_get_field(job, "Features"), set(node["AvailableFeatures"].split(",")))
    )


def _has_features(expression: str, features: set[str]) -> bool:
    """Slurm evaluates from left to right. Brackets and counts apply to the nodes as a set."""
    if not expression or re.search(r"[\[*]", expression):
        return True
    stack, operator = [(True, "&")], "&"  # The value so far, and the operator before its parenthesis.
    for token in re.findall(r"[&,|()]|[^&,|()]+", expression):
        if token in ("&", ",", "|"):
            operator = token
        elif token == "(":
            stack.append((True, operator))
            operator = "&"
        else:
            value, operator = stack.pop() if token == ")" else (token in features, operator)
            left, outer_operator = stack.pop()
            stack.append((left or value if operator == "|" else left and value, outer_operator))
    return stack[0][0]


def _get_field(fields: Fields, key: str) -> str:
    return fields.get(key, "").replace("(null)", "")


def _parse_size_mb(job: Fields, key: str) -> float:
    match = re.fullmatch(r"([\d.]+)([MGTP]?)", job.get(key, ""))
    return float(match[1]) * _UNITS[match[2] or "M"] / _UNITS["M"] if match else 0.0


def _parse_gres(fields: Fields, key: str) -> list[tuple[str, int]]:
    """Return pairs such as ("gpu:a100", 2). A job's entries start with `gres:` or, from 23.02 on, `gres/`."""
    entries = re.sub(r"\([^)]*\)", "", fields.get(key, "")).replace(":no_consume", "").split(",")
    prefix = "" if key == "Gres" else "gres[:/]"
    matches = (
        re.fullmatch(rf"{prefix}(.+?)(?:[:=](\d+)([KMGTP]?))?", entry, re.IGNORECASE) for entry in entries
    )
    return [(m[1], int(m[2] or 1) * _UNITS[(m[3] or "").upper()]) for m in matches if m]


def _count_node_gres(node: Fields) -> Counter[str]:
    """Count each resource under its name, with and without its type."""
    counts = Counter[str]()
    for name, count in _parse_gres(node, "Gres"):
        counts.update(dict.fromkeys((name, name.partition(":")[0]), count))
    return counts
