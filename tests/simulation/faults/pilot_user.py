"""A user who keeps one pilot running until its tasks have ended, and then stops it."""

import contextlib
from functools import partial
from random import Random

from nodelease.pilot import views
from nodelease.pilot.dispatch.dispatcher import Dispatcher
from nodelease.pilot.queue import selections, submissions
from nodelease.pilot.queue.validation import validate_submission
from nodelease.protocol.errors import ConflictError
from nodelease.protocol.resources import PilotResize, PilotSpec, PilotState
from nodelease.protocol.tasks import Receipt, Submission, Task, TaskSelection, TaskSpec
from nodelease.scheduler.core import Scheduler
from tests.simulation.faults.client import POLL_INTERVAL_S, USER, Client
from tests.simulation.faults.commands import draw_argv
from tests.simulation.faults.evidence import ViolationError

MAX_BACKLOG_TASKS = 16
PRIORITY_PROBABILITY = 0.4  # That a pilot's tasks have priorities, and some of them `preempt`.


class PilotUser:
    def __init__(self, client: Client, spec: PilotSpec, end_time_s: float) -> None:
        """Tasks are submitted until `end_time_s`."""
        self._client, self._spec, self._name, self._end_time_s = client, spec, spec.name, end_time_s
        self._loop, self._random, self._checker = client.loop, client.loop.random, client.site.checker
        self._secret = self._random.randbytes(16)
        self._priority_random = Random(self._secret)
        self._priorities = (0, 0, 1, 2) if self._priority_random.random() < PRIORITY_PROBABILITY else (0,)
        self._tasks: dict[int, TaskSpec] = {}  # The accepted ones, by id.
        self._cancelled_ids: set[int] = set()
        self._unfinished_ids: list[int] = []
        self._purged_count = 0
        self._state: PilotState | None = None

    def __repr__(self) -> str:
        return f"pilot {self._name} is {self._state} with unfinished_ids={self._unfinished_ids}"

    async def run(self) -> None:
        client = self._client
        while self._loop.now_s < self._end_time_s or self._unfinished_ids:
            self._state = await client.call_scheduler(self._get_state)
            if self._state in (None, "stopping", "ended"):
                self._state = await self._start_pilot()
            if self._loop.now_s < self._end_time_s:
                await self._send_random_request()
            await client.sleep(POLL_INTERVAL_S)
            await self._read_tasks()
        while self._state != "ended":
            self._state = await client.call_scheduler(partial(stop_pilot, client, self._name))
            await client.sleep(POLL_INTERVAL_S)
        await self._read_tasks()

    async def _send_random_request(self) -> None:
        random, client, draw = self._random, self._client, self._random.random()
        if not self._tasks or (draw < 0.4 and len(self._unfinished_ids) < MAX_BACKLOG_TASKS):
            await self._submit_tasks()
        elif draw > 0.95:
            task_id = random.choice(list(self._tasks)[-10:])
            self._cancelled_ids.add(task_id)
            await client.call_pilot(self._name, partial(_cancel_task, task_id))
        elif draw > 0.92:
            resize = PilotResize(max_nodes=random.randint(1, self._spec.node_limit))
            await client.call_scheduler(partial(self._resize_pilot, resize))
        elif draw > 0.91:
            await client.call_scheduler(partial(stop_pilot, client, self._name))
        elif draw > 0.85 and (last_id := self._find_purgeable_id()):
            await client.call_pilot(self._name, partial(_purge_tasks, last_id))
            self._purged_count = last_id

    def _find_purgeable_id(self) -> int:
        """Return the last of the leading tasks whose results are checked, sparing the latest submission.

        A delayed copy of a submission would be a new one once all of its tasks are purged.
        """
        unfinished_id = min(self._unfinished_ids, default=len(self._tasks))
        return max(self._purged_count, min(unfinished_id, len(self._tasks) - MAX_BACKLOG_TASKS) - 1)

    async def _submit_tasks(self) -> None:
        random, task_count = self._random, len(self._tasks)
        duration_s = random.choice((0.3, 1.5, 4.0, 10.0))
        specs = [
            TaskSpec(
                command=draw_argv(random, f"{self._name}/{task_id}", duration_s * random.uniform(0.5, 1)),
                estimate_s=random.choice((None, duration_s, duration_s / 4)),
                retries=random.choice((0, 0, 1)),
                slots=random.choice((1, 1, 1, 2)),
                priority=(priority := self._priority_random.choice(self._priorities)),
                preempt=priority > 0 and self._priority_random.random() < 0.7,
            )
            for task_id in range(task_count + 1, task_count + random.randint(2, 15))
        ]
        self._checker.record_submission(self._spec, specs)
        submission = Submission(key=str(task_count), tasks=specs)
        receipt = await self._client.call_pilot(self._name, partial(_submit_tasks, submission))
        self._tasks.update(zip((first for first, _ in receipt.id_ranges), specs, strict=True))

    async def _read_tasks(self) -> None:
        tasks = await self._client.call_pilot(self._name, _list_tasks)
        if (task_ids := [task.id for task in tasks]) != list(self._tasks)[self._purged_count :]:
            raise ViolationError(
                "accepted_task",
                f"{self._name} lists {task_ids=} of {len(self._tasks)}, and purged {self._purged_count}",
            )
        self._unfinished_ids = [task.id for task in tasks if task.state in ("queued", "running")]
        for task in tasks:
            spec, is_cancel_requested = self._tasks[task.id], task.id in self._cancelled_ids
            self._checker.record_task(
                spec.command[0], task, retries=spec.retries, is_cancel_requested=is_cancel_requested
            )

    async def _start_pilot(self) -> PilotState | None:
        return await self._client.call_scheduler(self._submit_pilot)

    def _resize_pilot(self, resize: PilotResize, scheduler: Scheduler, now_s: float) -> None:
        with contextlib.suppress(ConflictError):  # It has ended, or an urgent resize is pending.
            scheduler.resize_pilot(scheduler.get_pilot(self._name), resize, now_s, is_admin=True)

    def _submit_pilot(self, scheduler: Scheduler, now_s: float) -> PilotState:
        return scheduler.submit_pilot(self._spec, USER, self._secret, now_s, is_admin=True).record.state

    def _get_state(self, scheduler: Scheduler, now_s: float) -> PilotState:
        return scheduler.get_pilot(self._name).record.state


def stop_pilot(client: Client, name: str, scheduler: Scheduler, now_s: float) -> PilotState:
    pilot = scheduler.get_pilot(name)
    client.site.checker.ledger.abandoned_grants.update((n.name, n.state.epoch) for n in pilot.nodes.values())
    scheduler.stop_pilot(pilot, now_s)
    return pilot.record.state


async def _submit_tasks(submission: Submission, dispatcher: Dispatcher) -> Receipt:
    validated = await validate_submission(submission, dispatcher.queue.source)
    return await submissions.submit_tasks(dispatcher.queue, validated, submissions.Conditions())


async def _cancel_task(task_id: int, dispatcher: Dispatcher) -> None:
    for record in selections.plan_cancellation(
        dispatcher.queue, TaskSelection(id_ranges=[(task_id, task_id)])
    ):
        dispatcher.cancel_tasks(record)


async def _purge_tasks(last_id: int, dispatcher: Dispatcher) -> None:
    async def reject_outputs(paths: list[str]) -> None:
        """No simulated attempt writes a file. Only one whose end nobody has seen may name its two."""
        for path in paths:
            task_id, attempt, _ = path.rpartition("/")[2].split(".")
            status = await views.find_status(dispatcher.queue, int(task_id))
            if status is None and int(task_id) <= last_id:
                continue  # Another copy of this call has checked and purged it meanwhile.
            history = status.history
            [outcome] = [r.outcome for r in history if r.outcome.attempt_id.attempt == int(attempt)]
            if int(task_id) > last_id or outcome.exit_code is not None or outcome.kind == "exited":
                raise ViolationError("true_result", f"no attempt wrote the output file {path}")

    await selections.purge_tasks(dispatcher.queue, TaskSelection(id_ranges=[(1, last_id)]), reject_outputs)


async def _list_tasks(dispatcher: Dispatcher) -> list[Task]:
    return (await views.list_tasks(dispatcher.queue, 0, dispatcher.queue.next_id, None)).tasks
