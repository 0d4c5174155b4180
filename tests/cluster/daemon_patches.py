"""Changes that tests apply inside a cluster's daemons, through sitecustomize."""

import os

import msgspec
from msgspec.structs import replace

from nodelease.protocol.attempts import Launch


def record_launches(directory):
    """Write each `Launch` that a pilot sends, with the agent's address, to a file in `directory`."""
    from nodelease.transport.connection import Connection

    send = Connection.send

    def record_and_send(self, message, *arguments, **options):
        if isinstance(message, Launch) and self._transport is not None:
            host, port = self._transport.get_extra_info("peername")
            with open(os.path.join(directory, f"{self.peer.name}.jsonl"), "ab") as file:
                file.write(msgspec.json.encode((f"{host}:{port}", message)) + b"\n")
        send(self, message, *arguments, **options)

    Connection.send = record_and_send


def fail_starts(node):
    """Every start on `node` gets the error of a lost NFS mount."""
    import errno

    from nodelease.agent.supervisor import spawner

    spawn_process = spawner.spawn_process

    def spawn_unless_broken(path, argv, environment, *arguments):
        if environment["NODELEASE_NODE"] == node:
            raise OSError(errno.ESTALE, os.strerror(errno.ESTALE))
        return spawn_process(path, argv, environment, *arguments)

    spawner.spawn_process = spawn_unless_broken


def block_syncs(marker_path):
    """Every fsync hangs while `marker_path` exists, as on a file system whose server is down."""
    import time

    fsync = os.fsync

    def wait_and_sync(descriptor):
        while os.path.exists(marker_path):
            time.sleep(0.05)
        fsync(descriptor)

    os.fsync = wait_and_sync


def disable_fence():
    """Bug: the agent starts a launch of an earlier epoch."""
    from nodelease.agent.fence import Fence

    apply_command = Fence._apply_command

    def apply_without_check(self, peer, command, now_s):
        ownership = self._get_live_ownership()
        if ownership is None or not isinstance(command, Launch) or command.authority.epoch == self.epoch:
            return apply_command(self, peer, command, now_s)
        ownership._node = replace(ownership._node, slots=1000)
        self._effects.append(ownership.start_attempt(command, now_s))
        return None

    Fence._apply_command = apply_without_check


def miss_daemons():
    """Bug: the agent tracks only main processes, and reports a clean node without emptying the namespace."""
    from nodelease.agent.handles.handle import Containment
    from nodelease.agent.supervisor.init import Init
    from nodelease.agent.supervisor.reaper import Reaper

    unreleased_containments = []  # The supervisor would otherwise kill the daemons.
    Containment.release = lambda self: unreleased_containments.append(self)
    Init.kill = lambda self: setattr(self, "is_reaped", True)
    Reaper._group_orphans = lambda _: {}


def mark_attempts_before_their_signal(log_line):
    """Bug: the supervisor marks every attempt as reclaimed, and signals them only after they have exited.

    It writes `log_line` to the agent's log between the two.
    """
    import contextlib

    from nodelease.agent.supervisor import event_loop

    def signal_late(command, supervisor, _):
        assert os.getpid() == 1
        supervisor.reap_children()
        for attempt in supervisor.running.values():
            attempt.signal_kind = "reclaimed"
        os.write(2, f"{log_line}\n".encode())
        for pid in supervisor.running:
            os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
        with contextlib.suppress(ProcessLookupError):
            os.kill(-1, command.signal_number)

    event_loop.Notice = signal_late


def drop_reclaimed_tasks():
    """Bug: the pilot never dispatches a task again after its node was reclaimed."""
    from nodelease.pilot.queue.task_queue import TaskQueue

    end_attempt = TaskQueue._end_attempt

    def end_without_requeue(self, record):
        end_attempt(self, record)
        if record.outcome.kind == "reclaimed":
            self.tasks[record.outcome.attempt_id.task_id].phase = "admitted"

    TaskQueue._end_attempt = end_without_requeue


def ignore_return_times():
    """Bug: the agent lets a borrower's processes run until it is told to kill them."""
    from nodelease.agent.ownership import Ownership

    initialize = Ownership.__init__

    def initialize_with_late_end(self, grant, *arguments, **options):
        initialize(self, grant, *arguments, **options)
        if grant.is_loan:
            self._end_margin_s = -600.0

    Ownership.__init__ = initialize_with_late_end


def reboot_schedulers_with_wall_clock_error(error_s):
    """A scheduler has a new kernel boot id, and a wall clock that is wrong by `error_s`."""
    import time

    from nodelease.scheduler.service.cluster_time import ClusterClock

    initialize = ClusterClock.__init__
    ClusterClock.__init__ = lambda self: initialize(
        self, f"boot-{os.getpid()}", read_unix_time_s=lambda: time.time() + error_s
    )


def advance_cluster_time_in_elections(advance_s):
    from nodelease.scheduler.service.cluster_time import ClusterClock

    start_term = ClusterClock.start_term

    def start_term_ahead(self, leadership):
        start_term(self, leadership)
        self.offset_s += advance_s

    ClusterClock.start_term = start_term_ahead


def release_another_node():
    """Bug: `urgent release --node` takes a node of the pilot that it does not name."""
    from nodelease.scheduler.owners import urgent_pilots

    release_nodes = urgent_pilots.release_nodes
    urgent_pilots.release_nodes = lambda ledger, run, pilot, nodes, **_: release_nodes(
        ledger, run, pilot, [node for node in run.nodes.values() if node not in nodes][:1]
    )


def name_foreign_node_in_grant():
    """Bug: the grant of an urgent pilot's start names a node that the pilot does not get."""
    from nodelease.scheduler.owners import urgent_pilots

    commit_request = urgent_pilots.commit_request

    def commit_with_foreign_node(ledger, run, pilot, nodes, epoch):
        commit_request(ledger, run, pilot, nodes, epoch)
        if run.record.spec.id == "start0":
            run.record.nodes[-1] = next(name for name in ledger.nodes if name not in run.nodes)

    urgent_pilots.commit_request = commit_with_foreign_node


def preempt_jobs_first_and_without_notice():
    """Bug: a request takes preemptible jobs before any pilot's node, and kills them at once."""
    from nodelease.scheduler import reconcile
    from nodelease.scheduler.planning.selection import NodeSelector

    take_jobs, preempt_job = NodeSelector._take_jobs, reconcile.preempt_job
    NodeSelector._take_jobs = lambda self, victims, _: take_jobs(self, type(victims)(0.0), [])
    reconcile.preempt_job = lambda ledger, job, request, _: preempt_job(ledger, job, request, ledger.now_s)


def end_preempted_jobs():
    """Bug: a preempted job does not return to the queue."""
    from nodelease.scheduler import reconcile

    preempt_job = reconcile.preempt_job

    def preempt_without_restart(ledger, job, request, kill_time_s):
        preempt_job(ledger, job, request, kill_time_s)
        job.record.preempting_owner = None

    reconcile.preempt_job = preempt_without_restart
