"""Matching the sessions that have a free slot with the launch window's tasks."""

from collections.abc import Iterator

from msgspec.structs import replace

from nodelease.pilot.dispatch.placement import Placement
from nodelease.pilot.dispatch.session import Session
from nodelease.pilot.dispatch.window import LaunchWindow
from nodelease.pilot.queue.entries import TaskStatus, create_command
from nodelease.pilot.queue.recent_publications import get_bounds
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.pilot.queue.written_results import EXTRA_RESULT_COUNT
from nodelease.protocol.attempts import AttemptId, Authority, Launch, ResultTarget
from nodelease.protocol.containers import mark_container
from nodelease.results.directories import format_marker_suffix, get_submitted_command, wrap_command

# One call of `iterate_matches` compares about this many tasks with a node, so that the event loop goes on.
MAX_COMPARISON_COUNT = 20_000
LAUNCH_COMPARISON_COUNT = 50  # What a launch counts as, and one more for each KiB of its command.
MAX_BATCH_COUNT = 16  # Of the tasks that are taken for a node between two checks of that limit.


class FreeSlots:
    """A session is examined once after each change, so no event scans the busy ones."""

    def __init__(self, queue: TaskQueue, window: LaunchWindow, placement: Placement) -> None:
        self._queue = queue
        self._window = window
        self._placement = placement
        self._free_sessions: dict[Session, None] = {}  # Those with a free slot, in a stable order.
        self._dirty_sessions: dict[Session, None] = {}  # Those that `iterate_matches` has to examine.
        self.is_interrupted = False  # The latest `iterate_matches` has left some of them for the next call.

    def add_session(self, session: Session) -> None:
        self._free_sessions[session] = self._dirty_sessions[session] = None

    def discard_session(self, session: Session) -> None:
        self._free_sessions.pop(session, None)

    def mark_all_dirty(self) -> None:
        self._dirty_sessions.update(self._free_sessions)

    def iterate_matches(self, now_s: float, clock_offset_s: float) -> Iterator[tuple[Session, TaskStatus]]:
        """Take tasks from the window. The caller adds each to its session before it asks for the next."""
        sessions, self._dirty_sessions = self._dirty_sessions, {}
        candidates = self._window.list_candidates() if sessions and not self._window.is_store_full else []
        budget, self.is_interrupted = MAX_COMPARISON_COUNT, False
        for session in sessions:
            if not candidates:
                return
            if budget <= 0 or session.position > self._queue.committed_position:
                self._dirty_sessions[session] = None
                continue
            while session.is_accepting and session.used_slots < session.capacity.slots:
                if budget <= 0:
                    self._dirty_sessions[session] = None
                    break
                budget -= len(candidates)
                self.is_interrupted = budget <= 0
                if len(candidates) == 1 and (
                    tasks := self._placement.take_uncontested_tasks(
                        session, candidates[0][1], MAX_BATCH_COUNT
                    )
                ):
                    for task in tasks:
                        budget -= LAUNCH_COMPARISON_COUNT + task.entry.byte_count // 1024
                        yield session, task
                    self.is_interrupted, candidates = budget <= 0, self._window.list_candidates()
                    continue
                selection = self._placement.select_task(session, candidates, now_s, clock_offset_s)
                if selection is None:
                    break
                self._window.take_task(*selection)
                if self._placement.claimed_sessions:
                    self._placement.remove_claim(selection[0][2])
                task = self._queue.tasks[selection[0][2]]
                budget -= LAUNCH_COMPARISON_COUNT + task.entry.byte_count // 1024
                self.is_interrupted = budget <= 0
                yield session, task
                candidates = self._window.list_candidates()
            if session.used_slots >= session.capacity.slots:
                self.discard_session(session)


def create_launch(
    authority: Authority, task: TaskStatus, queue: TaskQueue, node: str, queue_id: str
) -> Launch:
    """It sets `task.revalidated_ids`."""
    entry, spec, task.revalidated_ids = task.entry, task.entry.spec, ()
    command = create_command(spec, entry.submission)
    result_target, argv = None, get_submitted_command(spec) if spec.environment else spec.command
    if argv != spec.command:
        original_id = entry.get_original_id(task.id)
        marker_suffix = format_marker_suffix(queue_id, authority.epoch)
        result_target = ResultTarget(
            original_id or task.id,
            is_restored=False,
            marker_suffix=marker_suffix,
            task_digest=entry.compute_digest(task.id),
        )
        command = replace(command, argv=wrap_command(argv, original_id))
    if spec.container is not None:
        command = mark_container(command, spec.container, len(command.argv) - len(argv))
    stale_directories: tuple[str, ...] = ()
    optional_directories: tuple[str, ...] = ()
    if queue.recent_publications.by_staging_directory:
        stale_directories = queue.recent_publications.list_result_directories(entry.dependencies)
        optional_directories = queue.recent_publications.list_optional_directories(entry.dependencies)
    if (entry.dependencies or result_target) and node in (results := queue.written_results).by_node:
        extra_count = EXTRA_RESULT_COUNT if result_target else 0
        parent_ids, extra_ids = results.select_results(node, get_bounds(entry.dependencies), extra_count)
        task.revalidated_ids = (*parent_ids, *extra_ids)
        paths = results.list_paths(node, task.revalidated_ids)
        stale_directories += paths
        optional_directories += paths[len(parent_ids) :]
    return Launch(
        authority,
        AttemptId(task.id, task.attempt),
        command,
        entry.get_array_index(task.id) if spec.array else None,
        spec.slots,
        spec.memory_mb,
        spec.gpus,
        spec.time_limit_s,
        stale_directories,
        optional_directories,
        result_target,
    )
