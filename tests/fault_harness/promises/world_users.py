"""A user whose urgent requests form MPI worlds and get steps, which an administrator tries to start too."""

import contextlib
import itertools
import time

from nodelease import Client
from nodelease.protocol.errors import ConflictError, ForbiddenError, NotFoundError
from nodelease.verify.waiting import start_thread
from nodelease.verify.worlds import read_world_ranks, write_pmi_program
from tests.fault_harness.promises.cluster_users import FEASIBLE_DEADLINE_S
from tests.fault_harness.promises.interfaces import create_user_client
from tests.fault_harness.promises.record import OUTAGE_TIMEOUT_S, WorldCall, retry_call
from tests.fault_harness.promises.supervision_users import ENDLESS_S, LAST_ROUND_DELAY_S

NODE_COUNT = 2
WALLTIME_S = 40.0
START_TIMEOUT_S = 5.0  # After it, the scenario continues although a process has not started.
STEP_LABEL, LATE_STEP_LABEL, FOREIGN_STEP_LABEL = "step", "late_step", "foreign_step"
# By scenario: the recorder's duration and behavior. No request has `kill_on_failure`.
SCENARIOS = {
    "world": (0.3, "plain"),
    "world_failure": (ENDLESS_S, "rank_1_fails_at_once"),
    "world_loss": (ENDLESS_S, "plain"),
    "steps": (ENDLESS_S, "plain"),
}
_WORLD_SCRIPT = 'path=$1; shift; "$0" >> "$path" && exec "$@"'


def run_worlds(config_path, record, kill_containment, generator, is_finished):
    """The last round follows every fault, so that the promises about time are judged at least once."""
    user = _WorldUser(config_path, record, kill_containment, generator)
    for index in itertools.count():
        if is_last := is_finished.is_set():
            time.sleep(LAST_ROUND_DELAY_S)
        for scenario in (name for name in SCENARIOS if kill_containment or name != "world_loss"):
            record.supervised_calls.append(call := WorldCall(f"{scenario}{index}", scenario))
            with contextlib.suppress(NotFoundError):  # An `unavailable` request may not be recorded.
                user.run_scenario(call)
        if is_last:
            return


def _wait_for_start(condition):
    deadline_s = time.monotonic() + START_TIMEOUT_S
    while not condition() and time.monotonic() < deadline_s:
        time.sleep(0.05)


class _WorldUser:
    def __init__(self, config_path, record, kill_containment, generator):
        self._config_path, self._record, self._generator = config_path, record, generator
        self._kill_containment = kill_containment
        self._client = Client(config_path)
        self._program = write_pmi_program(record.directory)
        self._other_client = create_user_client(config_path, record, "other", "admin")

    def run_scenario(self, call):
        client, record, owner = self._client, self._record, f"urgent:{call.id}"
        command = record.create_command(owner, call.id, *SCENARIOS[call.scenario])
        if call.scenario != "steps":
            path = record.directory / f"world.{owner}"
            command = ("sh", "-c", _WORLD_SCRIPT, str(self._program), str(path), *command)
        grant = client.request_urgent(
            command,
            id=call.id,
            nodes=NODE_COUNT,
            deadline_s=FEASIBLE_DEADLINE_S,
            walltime_s=WALLTIME_S,
            grace_s=0,
        )
        if grant.status == "granted" and call.scenario == "world_loss":
            _wait_for_start(lambda: len(read_world_ranks(record.directory, owner)) == NODE_COUNT)
            time.sleep(self._generator.uniform(0.2, 1.0))
            self._kill_containment(self._generator.choice(grant.nodes))
        elif grant.status == "granted" and call.scenario == "steps":
            with contextlib.suppress(ConflictError):  # A fault has ended the run.
                self._run_steps(call, grant)
        self._wait_for_end(call)
        call.world_ranks = read_world_ranks(record.directory, owner)

    def _wait_for_end(self, call):
        if call.ended_answer is None:
            wait_for_urgent = self._client.wait_for_urgent
            call.ended_answer = retry_call(wait_for_urgent, call.id, timeout_s=2 * OUTAGE_TIMEOUT_S)
            call.ended_time = time.time()

    def _run_steps(self, call, grant):
        """Release the run under a step that leaves a daemon, and then use its access again."""
        access = retry_call(self._client.get_urgent_access, call.id)
        step = start_thread(lambda: self._run_step(call, access, STEP_LABEL, ENDLESS_S, "leaves_daemon"))
        try:
            foreign_access = retry_call(self._other_client.get_urgent_access, f"{call.id}@{grant.user}")
            self._run_step(call, foreign_access, FOREIGN_STEP_LABEL, 0)
        except ForbiddenError:
            call.rejected_labels.append(FOREIGN_STEP_LABEL)
        paths = [self._record.directory / "nodes" / node for node in grant.nodes]
        identity = f" urgent:{call.id} {STEP_LABEL} "
        _wait_for_start(lambda: all(path.exists() and identity in path.read_text() for path in paths))
        call.answer = retry_call(self._client.release_urgent, call.id)
        call.answered_time = time.time()
        self._wait_for_end(call)
        self._run_step(call, access, LATE_STEP_LABEL, 0)
        step.result(OUTAGE_TIMEOUT_S)

    def _run_step(self, call, access, label, *arguments):
        command = self._record.create_command(f"urgent:{call.id}", label, *arguments)
        with Client(self._config_path) as client:
            try:
                client.run_step(access, command, all_nodes=True)
            except ConflictError:
                call.rejected_labels.append(label)
