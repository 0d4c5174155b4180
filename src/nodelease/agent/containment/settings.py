"""What every containment of an agent has in common."""

from dataclasses import dataclass, field

from nodelease.agent.containment.cgroups import CgroupTree
from nodelease.agent.containment.private_directories import DirectoryStorage
from nodelease.agent.containment.private_paths import PrivatePaths
from nodelease.agent.spool import Spool


@dataclass(frozen=True, slots=True)
class VirtualHost:
    """The identity of a node that shares its machine with other nodes."""

    name: str
    hosts_file: str  # Replaces /etc/hosts.


@dataclass(frozen=True, slots=True)
class NamespaceSettings:
    storage: DirectoryStorage = field(default_factory=lambda: DirectoryStorage({}))
    private_paths: PrivatePaths = field(default_factory=PrivatePaths)
    virtual_host: VirtualHost | None = None
    device_variables: dict[str, str] = field(default_factory=dict)  # They override inherited ones.


@dataclass(frozen=True, slots=True)
class TeardownSettings:
    daemon_tag: int = 0
    collapses_memory: bool = False
    releases_in_parallel: bool = False
    collapses_descendants: bool = False


@dataclass(frozen=True, slots=True)
class ContainmentSettings:
    daemon_tag: int
    spool: Spool
    output_directory: str
    shares_session: bool = False
    namespaces: NamespaceSettings = field(default_factory=NamespaceSettings)
    cgroups: CgroupTree | None = None
    teardown: TeardownSettings = field(default_factory=TeardownSettings)
