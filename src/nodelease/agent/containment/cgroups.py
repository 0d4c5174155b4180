"""Limits of memory and cores, in a delegated cgroup v2 subtree. See journal/cgroups.md.

    ROOT/agent                     the agent, its keeper, copiers and hooks
    ROOT/commands                  limited to the machine's memory less `reserved_memory_mb`
    ROOT/commands/supervisor       the supervisor, its inits, and the ranks of a run
    ROOT/commands/ID.TAG           one attempt or worker of containment ID

Root keeps the ownership of the files, so a command under another account cannot change its limits.
"""

import contextlib
import logging
import os
import resource
from collections.abc import Container, Iterator
from dataclasses import dataclass
from pathlib import Path

from nodelease import linux
from nodelease.agent.effects import ResourceLimits
from nodelease.protocol.errors import InvalidInputError

_MOUNT_POINT = Path("/sys/fs/cgroup")
_CONTROLLERS = ("cpu", "memory")
_CPU_PERIOD_US = 100_000
_MAX_CPU_WEIGHT = 10_000
_CPU_WEIGHT_PER_SLOT = 10
_MIN_RESERVED_BYTES = 256 * 2**20
_RESERVED_FRACTION = 0.03
# When all commands together exhaust the memory, the kernel kills one without `memory_mb` first, and no init.
_LIMITED_OOM_SCORE, _UNLIMITED_OOM_SCORE = b"500", b"1000"

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class CgroupTree:
    commands_path: Path
    cores_per_slot: float

    def remove_containment(self, containment_id: str) -> None:
        """Remove the cgroups of a containment whose init has exited. "*" stands for every containment."""
        for path in self.commands_path.glob(f"{containment_id}.*/"):
            with contextlib.suppress(OSError):
                path.rmdir()


def create_cgroup_tree(slots: int, reserved_memory_mb: int | None) -> CgroupTree:
    """Divide the caller's cgroup, in which no other process may be. Call it before the first fork."""
    try:
        root = _find_delegated_cgroup()
        tree = CgroupTree(root / "commands", max(1.0, len(os.sched_getaffinity(0)) / slots))
        (root / "agent").mkdir(exist_ok=True)
        (root / "agent/cgroup.procs").write_text("0")
        tree.commands_path.mkdir(exist_ok=True)
        for path in (root, tree.commands_path):
            (path / "cgroup.subtree_control").write_text(" ".join(f"+{name}" for name in _CONTROLLERS))
        (root / "agent/cpu.weight").write_text(str(_MAX_CPU_WEIGHT))
        (tree.commands_path / "memory.max").write_text(str(_compute_command_bytes(root, reserved_memory_mb)))
    except OSError as error:
        raise InvalidInputError(
            f"cannot enforce limits: {error}; pass --no-cgroups to run without them"
        ) from None
    tree.remove_containment("*")
    return tree


def has_unified_hierarchy() -> bool:
    return (_MOUNT_POINT / "cgroup.controllers").exists()


def _find_delegated_cgroup() -> Path:
    root = _MOUNT_POINT / Path("/proc/self/cgroup").read_text().partition("0::/")[2].partition("\n")[0]
    if (root / "cgroup.procs").read_text().split() != [str(os.getpid())]:
        raise OSError(f"the agent shares the cgroup {root}, so start it in a unit with Delegate=yes")
    if missing := set(_CONTROLLERS) - set((root / "cgroup.controllers").read_text().split()):
        raise OSError(f"the cgroup {root} lacks the controllers {sorted(missing)}, which Delegate=yes gives")
    return root


def _compute_command_bytes(root: Path, reserved_memory_mb: int | None) -> int:
    limits = [
        path.read_text().strip() for each in (root, *root.parents) if (path := each / "memory.max").exists()
    ]
    machine_bytes = os.sysconf("SC_PHYS_PAGES") * resource.getpagesize()
    total_bytes = min([machine_bytes, *(int(limit) for limit in limits if limit != "max")])
    if reserved_memory_mb is None:
        return total_bytes - min(
            max(_MIN_RESERVED_BYTES, int(_RESERVED_FRACTION * total_bytes)), total_bytes // 2
        )
    if reserved_memory_mb >= (total_mb := total_bytes // 2**20):
        raise InvalidInputError(f"{reserved_memory_mb=} is not less than this node's {total_mb=}")
    return total_bytes - reserved_memory_mb * 2**20


class SupervisorCgroup:
    """The calling process enters it."""

    def __init__(self, tree: CgroupTree) -> None:
        self.tree, self.path = tree, tree.commands_path / "supervisor"
        self.path.mkdir(exist_ok=True)
        (self.path / "cpu.weight").write_text(str(_MAX_CPU_WEIGHT))
        (self.path / "cgroup.procs").write_text("0")
        # A thread that has switched to an account cannot open this file.
        self.oom_score_descriptor = os.open("/proc/self/oom_score_adj", os.O_RDWR)
        self.oom_score = os.read(self.oom_score_descriptor, 16)


class ContainmentCgroups:
    """The cgroups of one containment's attempts."""

    def __init__(self, parent: SupervisorCgroup, containment_id: str) -> None:
        self._parent, self._tree, self._containment_id = parent, parent.tree, containment_id
        self._tags: set[int] = set()  # Those that have a cgroup.

    @contextlib.contextmanager
    def enter_attempt(self, tag: int, limits: ResourceLimits | None) -> Iterator[None]:
        """A child that is created inside this context gets `limits`. Only the entry raises OSError."""
        path = self._get_path(tag)
        if limits is not None:
            try:
                with linux.raise_capability(linux.CAP_DAC_OVERRIDE):
                    path.mkdir()
                    self._tags.add(tag)
                    (path / "cgroup.procs").write_text("0")
            except OSError as error:  # Without an error number, it counts as the node's fault.
                raise OSError(f"cannot create a cgroup: {error}") from None
        os.write(
            self._parent.oom_score_descriptor,
            _LIMITED_OOM_SCORE if limits and limits.memory_mb else _UNLIMITED_OOM_SCORE,
        )
        try:
            yield
        finally:
            os.write(self._parent.oom_score_descriptor, self._parent.oom_score)
            if limits is not None:
                self._leave_attempt(path, limits)

    def describe_oom_kill(self, tag: int, limits: ResourceLimits) -> str:
        """Return why the kernel has killed a process of the attempt for its memory, or an empty string."""
        try:
            words = (self._get_path(tag) / "memory.events").read_text().split()
        except OSError:
            return ""
        counts = dict(zip(words[::2], map(int, words[1::2]), strict=True))
        if not counts["oom_kill"]:
            return ""
        if counts["oom"]:
            return f"killed for exceeding memory_mb={limits.memory_mb}"
        return "killed because the node ran out of memory"

    def remove_unused(self, used_tags: Container[int]) -> None:
        for tag in [tag for tag in self._tags if tag not in used_tags]:
            with contextlib.suppress(OSError), linux.raise_capability(linux.CAP_DAC_OVERRIDE):
                self._get_path(tag).rmdir()  # It fails while a killed worker is still exiting.
                self._tags.remove(tag)

    def _leave_attempt(self, path: Path, limits: ResourceLimits) -> None:
        """The limits are set last, so that they cannot throttle or kill the supervisor."""
        values: dict[str, object] = {
            "memory.oom.group": 1,  # A script must not go on, and succeed, without its killed child.
            "cpu.weight": min(_CPU_WEIGHT_PER_SLOT * limits.slots, _MAX_CPU_WEIGHT),
            "cpu.max": f"{round(limits.slots * self._tree.cores_per_slot * _CPU_PERIOD_US)} {_CPU_PERIOD_US}",
        }
        if limits.memory_mb:
            values |= {"memory.swap.max": 0, "memory.max": limits.memory_mb * 2**20}
        try:
            with linux.raise_capability(linux.CAP_DAC_OVERRIDE):
                (self._parent.path / "cgroup.procs").write_text("0")
                for name, value in values.items():
                    with contextlib.suppress(FileNotFoundError):  # The kernel was built without that limit.
                        descriptor = os.open(path / name, os.O_WRONLY)
                        with open(descriptor, "w") as file:
                            file.write(str(value))
        except OSError as error:
            _logger.warning("cannot apply %s: %s", limits, error)

    def _get_path(self, tag: int) -> Path:
        return self._tree.commands_path / f"{self._containment_id}.{tag}"
