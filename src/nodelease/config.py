"""The site configuration: one TOML file that every daemon reads."""

import math
import os
import re
import tomllib
from pathlib import Path
from typing import Annotated, Any, TypeVar

import msgspec
from msgspec import Meta, Struct

from nodelease.protocol.durations import MAX_DURATION_S, parse_duration
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.identifiers import split_address, validate_name
from nodelease.protocol.message import LeaseTimeouts
from nodelease.protocol.validation import create_validation_error

Seconds = Annotated[float, Meta(gt=0, le=MAX_DURATION_S)]
Duration = Annotated[float, Meta(ge=0, le=MAX_DURATION_S)]
SectionT = TypeVar("SectionT", bound=Struct)

NOBODY_USER_ID = 65534  # A system account, although its id is above `min_user_id`.
STEP_ALLOWANCE_PER_NODE_S = 50e-6  # About five times what a step needs. See journal/large-steps.md.


class Section(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class StoreMember(Section, frozen=True):
    name: str
    address: str  # "host:port" for clients.
    peer_address: str


class SchedulerReplica(Section, frozen=True):
    name: str
    address: str  # "host:port" for agents and pilots.
    http_address: str


class BaseHook(Section, frozen=True, kw_only=True):
    name: str
    command: Annotated[tuple[str, ...], Meta(min_length=1)]
    timeout_s: Seconds = 10.0

    def __post_init__(self) -> None:
        if any("\0" in argument for argument in self.command):
            raise ValueError(f"command={list(self.command)} contains a NUL character")


class Hook(BaseHook, frozen=True, kw_only=True):
    """A command that every agent runs between two owners."""

    retry_interval_s: Seconds = 30.0  # After a failure.


class HealthHook(BaseHook, frozen=True, kw_only=True):
    """A command that every agent runs periodically, also while the node has an owner."""

    interval_s: Seconds = 60.0  # From the end of one run until the next.


class NodeSettings(Section, frozen=True, kw_only=True):
    """How every agent separates one owner from the next."""

    private_directories: tuple[str, ...] = ("/tmp", "/var/tmp", "/dev/shm")  # Each grant has its own.
    shared_paths: tuple[str, ...] = ()  # Entries of those directories that every command sees.
    # On a dedicated node, the processes of these accounts, and of those below this id, outlive a grant.
    exempt_users: tuple[str, ...] = ()
    min_user_id: Annotated[int, Meta(ge=1)] = 1000
    # With cgroups, what commands cannot use. Default: 3% of the memory, and at least 256.
    reserved_memory_mb: Annotated[int, Meta(ge=0)] | None = None
    # These shorten the exit of tasks that hold much memory; see journal/heavy-victims.md.
    huge_pages: bool = True  # Moves what a task's main process has fully written into huge pages.
    # Does so for its descendants too, which then exit about 15 times faster. It is off because one that exits
    # during the copy frees its memory only after its parent has seen the exit, so the next program of a
    # script could run out of memory. Turn it on if tasks run one large program under a wrapper script.
    huge_pages_in_descendants: bool = False
    parallel_release: bool = True  # Frees the memory of a large, killed process on several cores.

    def __post_init__(self) -> None:
        for name in ("private_directories", "shared_paths"):
            for path in getattr(self, name):
                if not os.path.isabs(path) or not os.path.normpath(path).strip("/") or "\0" in path:
                    raise ValueError(f"{name} contains {path!r}, which is not an absolute path below /")


class Container(Section, frozen=True, kw_only=True):
    command: Annotated[tuple[str, ...], Meta(min_length=1)]  # The user's command follows it.

    def __post_init__(self) -> None:
        text = " ".join(self.command).replace("{{", "").replace("}}", "")
        if "{image}" not in text or re.search(
            r"[{}\0]", re.sub(r"\{(image|(working|run)_directory)\}", "", text)
        ):
            raise ValueError(
                f"command={list(self.command)} must contain {{image}}, and no other placeholder than "
                "{working_directory} and {run_directory}"
            )


class Timeouts(Section, frozen=True, kw_only=True):
    leader_timeout_s: Seconds = 1.0  # A follower takes over after this long without a leader's write.
    # A follower takes over sooner, after this long, if the leader's machine is silent or its process stopped.
    replica_timeout_s: Annotated[float, Meta(ge=0.05, le=MAX_DURATION_S)] = 0.2
    # A member of the store calls an election after one to two times this. It must exceed the disks' fsync.
    store_election_timeout_s: Annotated[float, Meta(ge=0.05, le=50)] = 0.15
    heartbeat_interval_s: Seconds = 4.0
    node_timeout_s: Seconds = 12.0  # A silent node is quarantined.
    node_lease_s: Seconds = 30.0
    lease_margin_s: Seconds = 5.0  # Added to an expired node lease before its attempts count as dead.
    pilot_renewal_interval_s: Seconds = 1.0
    pilot_lease_s: Seconds = 10.0
    outage_limit_s: Seconds = 600.0
    substitution_timeout_s: Seconds = 0.75  # Without progress, a handoff takes substitute nodes.
    offer_timeout_s: Seconds = 2.0
    return_margin_s: Seconds = 2.0  # A loan's processes are killed this long before its return time.
    start_margin_s: Seconds = 2.0  # From the time that its nodes are due until a job's planned start.

    @property
    def authority_timeout_s(self) -> float:
        """The longest time that a leader acts without a confirmed write."""
        return 3 * self.leader_timeout_s

    def compute_step_allowance_s(self, node_count: int) -> float:
        """Return by how much a leader's step may exceed `authority_timeout_s`. It can change every node."""
        return min(STEP_ALLOWANCE_PER_NODE_S * node_count, self.pilot_lease_s / 2)

    @property
    def lease_timeouts(self) -> LeaseTimeouts:
        return LeaseTimeouts(self.node_lease_s, self.lease_margin_s, self.outage_limit_s)

    def __post_init__(self) -> None:
        for name, factor, base_name in (
            ("node_timeout_s", 2, "heartbeat_interval_s"),
            ("node_lease_s", 3, "heartbeat_interval_s"),
            ("pilot_lease_s", 3, "pilot_renewal_interval_s"),
            ("outage_limit_s", 1, "pilot_lease_s"),
            ("lease_margin_s", 4, "leader_timeout_s"),
            ("leader_timeout_s", 1, "replica_timeout_s"),
        ):
            value, base = getattr(self, name), getattr(self, base_name)
            if value < factor * base:
                raise ValueError(
                    f"{name}={value} is less than {factor} * {base_name} ({base}); "
                    f"set {name} to at least {factor * base} or decrease {base_name}"
                )


class Policy(Section, frozen=True, kw_only=True):
    urgent_headroom_nodes: Annotated[int, Meta(ge=0)] | None = None  # Default: 10% of the nodes.
    # Apply the headroom to batch jobs and pilots' minimums too. Default: true, unless there is a [pool].
    headroom_limits_jobs: bool | None = None
    # The next four limit every role but `admin`.
    max_walltime_s: Seconds = 7 * 86_400.0
    max_priority: int = 100
    max_user_min_nodes_fraction: Annotated[float, Meta(ge=0, le=1)] = 0.5  # Over all pilots of one user.
    requires_account: bool = False
    max_pilot_min_nodes: Annotated[int, Meta(ge=0)] | None = None
    reclaim_grace_s: Duration = 30.0  # For every reclaim but an urgent request's.
    preference_loss_s: Duration = 60.0  # For each slot: what `prefer_label` may add to twice the least loss.
    idle_release_s: Seconds = 60.0  # A pilot releases a node that others want after this idle time.
    fault_exclusion_s: Seconds = 600.0  # A node that a pilot finds faulty is out of use for this time.
    refuses_oversized_tasks: bool = True  # Those that fit no registered node.
    lends_nodes: bool = True
    min_loan_s: Seconds = 3.0
    max_loan_s: Seconds = 300.0  # A loan is extended while its job waits; see journal/planner-checker.md.
    urgent_estimate_s: Seconds = 60.0  # Loans assume this run time of a young urgent command.
    urgent_charge_factor: Annotated[float, Meta(ge=0, le=1000)] = 1.0
    fair_share_half_life_s: Duration = 7 * 86_400.0  # With 0, there is no fair share.
    history_record_count: Annotated[int, Meta(ge=1)] = 2_000  # Ended requests and jobs that are kept.
    run_log_retention_s: Duration = 90 * 86_400.0  # After a run's end. With 0, no log is deleted.
    pilot_retention_s: Duration = 0.0  # Of an ended pilot with its results. With 0, until it is deleted.
    history_event_count: Annotated[int, Meta(ge=1)] = 10_000
    # Unix time, which `slurm exec` sets. An earlier attempt has ended with a former job, and is not lost.
    allocation_start_time: float = 0.0

    def get_headroom(self, node_count: int) -> int:
        if self.urgent_headroom_nodes is None:
            return math.ceil(node_count / 10)
        return self.urgent_headroom_nodes


class Gateway(Section, frozen=True, kw_only=True):
    """The child processes of each scheduler replica that hold its connections to agents."""

    process_count: Annotated[int, Meta(ge=0, le=64)] | None = None  # Default: from the nodes and the cores.


class Pool(Section, frozen=True, kw_only=True):
    """The nodes that a bridge gets from a batch system."""

    partition: str
    max_nodes: Annotated[int, Meta(ge=1)]
    min_nodes: Annotated[int, Meta(ge=0)] = 0
    loan_partition: str | None = None  # Without it, the bridge does not read the batch system's plan.
    urgent_partition: str | None = None  # Of guaranteed holders, and of urgent batch scripts.
    urgent_qos: str | None = None  # Of guaranteed holders, where a QOS decides on preemption.
    job_name: Annotated[str, Meta(pattern=r"^[\w.-]+$")] = "nodelease"  # The prefix of the bridge's jobs.
    submit_options: tuple[str, ...] = ()  # For each holder, such as an account.
    slots: Annotated[int, Meta(ge=1)] | None = None  # Default: the holder's CPUs.
    memory_mb: Annotated[int, Meta(ge=0)] | None = None  # Default: the node's, as is the next.
    gpus: Annotated[int, Meta(ge=0)] | None = None
    holder_time_limit_s: Annotated[float, Meta(ge=60)] = 4 * 3600.0
    idle_timeout_s: Seconds = 120.0  # A node that nobody needs for this long is released.
    min_loan_s: Annotated[float, Meta(ge=60)] = 300.0  # The shortest time limit of a loan's holder.
    loan_slack_s: Seconds = 120.0  # From that limit until the waiting job's planned start.
    transfer_margin_s: Seconds = 30.0  # Of an urgent deadline, for the batch system to start the job.
    poll_interval_s: Seconds = 10.0
    plan_interval_s: Seconds = 30.0

    def __post_init__(self) -> None:
        if self.min_nodes > self.max_nodes:
            raise ValueError(f"min_nodes={self.min_nodes} is greater than max_nodes={self.max_nodes}")


class Auth(Section, frozen=True, kw_only=True):
    """How users authenticate without a token from an administrator, and the role of each Unix group."""

    munge_socket: str | None = None  # It enables `nodelease login`.
    login_lifetime_s: Seconds = 12 * 3600.0
    admin_groups: tuple[str, ...] = ()
    urgent_groups: tuple[str, ...] = ()
    user_groups: tuple[str, ...] | None = None  # Default: every account that no other group gives a role.
    viewer_groups: tuple[str, ...] = ()
    urgent_node_quota: Annotated[int, Meta(ge=1)] | None = None  # Of each user in `urgent_groups`.
    oidc_issuer: str | None = None
    oidc_audience: str | None = None
    oidc_user_claim: str = "sub"  # The name of the Unix account. No user may be able to choose its value.
    oidc_ca_file: str | None = None  # Default: the authorities of the operating system.

    @property
    def issuer_settings(self) -> tuple[str | None, ...]:
        return self.oidc_issuer, self.oidc_audience, self.oidc_user_claim, self.oidc_ca_file

    def __post_init__(self) -> None:
        if self.munge_socket is not None and (
            not os.path.isabs(self.munge_socket) or "\0" in self.munge_socket
        ):
            raise ValueError(f"munge_socket={self.munge_socket!r} is not an absolute path")
        if self.oidc_issuer is not None and not self.oidc_issuer.startswith("https://"):
            raise ValueError(f"oidc_issuer={self.oidc_issuer!r} is not an HTTPS URL")
        if bool(self.oidc_issuer) != bool(self.oidc_audience):
            raise ValueError(
                "oidc_issuer and oidc_audience need each other, or any service's token would pass"
            )


class SiteConfig(Section, frozen=True, kw_only=True):
    """Paths are relative to the directory of the file."""

    store: Annotated[list[StoreMember], Meta(min_length=1)]
    scheduler: Annotated[list[SchedulerReplica], Meta(min_length=1)]
    tls_directory: str
    output_directory: str  # On a file system that all machines share.
    archive_directory: str | None = None  # Must survive the loss of any one machine.
    admin_token_sha256: str = ""
    admin_user: str = "nobody"  # The Unix account of the admin token's commands.
    store_quota_mb: Annotated[int, Meta(ge=16)] = 6400  # etcd's own limit stays below its maximum, 8 GiB.
    timeouts: Timeouts = Timeouts()
    policy: Policy = Policy()
    node: NodeSettings = NodeSettings()
    gateway: Gateway = Gateway()
    auth: Auth = Auth()
    pool: Pool | None = None
    container: Container | None = None
    hook: tuple[Hook, ...] = ()
    health_hook: tuple[HealthHook, ...] = ()

    @property
    def headroom_limits_jobs(self) -> bool:
        """A pool has only the nodes that its owners ask for, so by default it keeps none beside them."""
        return (
            self.pool is None
            if self.policy.headroom_limits_jobs is None
            else self.policy.headroom_limits_jobs
        )

    @property
    def hook_timeout_s(self) -> float:
        """The longest time from an empty node until its agent reports the result of the hooks."""
        return sum(hook.timeout_s for hook in self.hook)

    def __post_init__(self) -> None:
        if not re.fullmatch(r"([0-9a-fA-F]{64})?", self.admin_token_sha256.strip()):
            # The value is omitted because it may be the token itself.
            raise ValueError("admin_token_sha256 is not a SHA-256 digest of 64 hexadecimal digits")
        for table_name in ("store", "scheduler", "hook", "health_hook"):
            entries = getattr(self, table_name)
            names = {f"{table_name}[{index}].name": entry.name for index, entry in enumerate(entries)}
            for key, name in names.items():
                validate_name(key, name)
            _reject_duplicates(names)
        addresses = {
            f"{table_name}[{index}].{key}": getattr(entry, key)
            for table_name in ("store", "scheduler")
            for index, entry in enumerate(getattr(self, table_name))
            for key in entry.__struct_fields__
            if key.endswith("address")
        }
        for key, address in addresses.items():
            split_address(address, key)
        _reject_duplicates({key: value for key, value in addresses.items() if not value.endswith(":0")})


def _reject_duplicates(values_by_key: dict[str, str]) -> None:
    first_keys: dict[str, str] = {}
    for key, value in values_by_key.items():
        if first_keys.setdefault(value, key) != key:
            raise ValueError(f"{key}={value!r} duplicates {first_keys[value]}")


def load_toml(path: Path, section_type: type[SectionT]) -> SectionT:
    """Read and validate a configuration file. A key that ends in `_s` also takes a duration such as "2m"."""
    try:
        table = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        document = _resolve_values(table, path.absolute().parent)
        return msgspec.convert(document, section_type)
    except msgspec.ValidationError as error:
        cause = str(error if error.__cause__ else create_validation_error(error, document, section_type))
    except tomllib.TOMLDecodeError as error:
        cause = f"it is not valid TOML: {error}"
    except RecursionError:
        cause = "its values are nested deeper than any key's type"
    except (OSError, ValueError, InvalidInputError) as error:
        cause = str(error)
    raise InvalidInputError(f"configuration file {path}: {cause}")


def load_site_config(path: Path) -> SiteConfig:
    return load_toml(path, SiteConfig)


def _resolve_values(table: dict[str, Any], base_directory: Path) -> dict[str, Any]:
    resolved = dict(table)
    for key, value in table.items():
        if isinstance(value, dict):
            resolved[key] = _resolve_values(value, base_directory)
        elif isinstance(value, list):
            resolved[key] = [_resolve_values(v, base_directory) if isinstance(v, dict) else v for v in value]
        elif isinstance(value, str) and key.endswith("_s"):
            resolved[key] = parse_duration(key, value)
        elif isinstance(value, str) and key.endswith(("_directory", "_file")):
            resolved[key] = str(base_directory / os.path.expanduser(value))
    return resolved
