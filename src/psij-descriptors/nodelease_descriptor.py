"""PSI/J finds its executors in each directory of this name on `sys.path`."""

from packaging.version import Version
from psij.descriptor import Descriptor

__PSI_J_EXECUTORS__ = [
    Descriptor(
        name="nodelease", version=Version("1.0.0"), cls="nodelease.integrations.psij.NodeleaseExecutor"
    )
]
