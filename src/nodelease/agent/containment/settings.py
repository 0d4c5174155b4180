"""What every containment of an agent has in common."""

from dataclasses import dataclass, field

from nodelease.agent.containment.cgroups import CgroupTree
from nodelease.agent.containment.namespaces import NamespaceSettings
from nodelease.agent.spool import Spool
from nodelease.agent.teardown.manager import TeardownSettings


@dataclass(frozen=True, slots=True)
class ContainmentSettings:
    daemon_tag: int
    spool: Spool
    output_directory: str
    shares_session: bool = False
    namespaces: NamespaceSettings = field(default_factory=NamespaceSettings)
    cgroups: CgroupTree | None = None
    teardown: TeardownSettings = field(default_factory=TeardownSettings)
