"""The rule of a rolling upgrade: a new feature is refused while a daemon that it involves lacks it.

Such a daemon would ignore the feature, or could not decode what is stored for it.
"""

from collections.abc import Collection

from nodelease.protocol.errors import RefusedError
from nodelease.protocol.node import NodeDescription
from nodelease.protocol.version import FEATURE_LEVEL

MAX_NAMED_DAEMON_COUNT = 5


def is_outdated_agent(description: NodeDescription) -> bool:
    """Only a simulated agent states no release."""
    return bool(description.version) and description.feature_level < FEATURE_LEVEL


def require_upgraded(feature: str, role: str, outdated_names: Collection[str]) -> None:
    if outdated_names:
        names = ", ".join(sorted(outdated_names)[:MAX_NAMED_DAEMON_COUNT])
        other_count = len(outdated_names) - MAX_NAMED_DAEMON_COUNT
        raise RefusedError(
            f"{feature} needs this release on every {role}, and it is not known to run on {names}"
            f"{f' and {other_count} more' if other_count > 0 else ''}; complete the rolling upgrade first"
        )
