"""The daemons that each feature after release 0.5.0 involves. See `nodelease.protocol.upgrades`."""

from typing import Literal

from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.resources import JobSpec, PilotSpec, UrgentSpec
from nodelease.protocol.upgrades import require_upgraded
from nodelease.scheduler.api.call import Call
from nodelease.scheduler.records import FORMAT_VERSION

NodeRole = Literal["service host", "agent"]

# The new fields of a spec, with the daemons that act on each besides the schedulers.
NEW_FIELDS: dict[str, tuple[NodeRole, ...]] = {
    "account": (),
    "after": (),
    "array": (),
    "is_preemptible": (),
    "mpi": (),
    "prefer_label": (),
    "container": ("agent",),
    "is_script": ("agent",),
}


def require_feature(call: Call, feature: str, *roles: NodeRole) -> None:
    """Raise `RefusedError` unless all replicas, and the connected daemons with `roles`, are upgraded."""
    replica = call.replica
    if not call.leader.are_replicas_upgraded:
        versions = replica.leadership.decision.get_format_versions(read_clock_s())
        names = [each.name for each in replica.config.scheduler if each.name != replica.name]
        require_upgraded(feature, "scheduler", [n for n in names if versions.get(n, 0) < FORMAT_VERSION])
    for role in roles:
        require_upgraded(
            feature, role, replica.peers.outdated_names["agent" if role == "agent" else "service"]
        )


def require_spec_features(call: Call, spec: UrgentSpec | JobSpec | PilotSpec) -> None:
    for name, roles in NEW_FIELDS.items():
        if getattr(spec, name, None) not in (None, False, (), "auto" if name == "mpi" else None):
            require_feature(call, "a batch script" if name == "is_script" else name, *roles)
    feature = f"signal_target={spec.signal_target!r}"
    if not isinstance(spec, PilotSpec) and spec.signal_target != "auto":
        require_feature(call, feature, *(() if spec.signal_target == "main" else ("agent",)))
    elif spec.signal_target in ("all", "handlers"):  # A pilot of 0.5.0 can have "main".
        require_feature(call, feature, "service host", "agent")
