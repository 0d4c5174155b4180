"""Every state of one node, when any message of a fixed set may arrive at any time and any number of times.

That covers loss, delay, reordering, duplication, deposed leaders and replaced pilots. Time may pass without a
step of the agent, as when it is paused. Besides the invariants of `Node`:

wrong_epoch: a launch starts a process under another epoch than its own.
incarnation: a pilot launches after a later incarnation has been accepted.
lease:       a pilot's process runs after every lease that has arrived in time has expired.
end_time:    a process runs after the end of its grant, or a command starts after its latest start.
firm_end:    processes are killed before their lease and their grant end, without a Revoke.
"""

import math

from nodelease.protocol.attempts import Attach, AttemptId, Authority, Launch, RenewLease
from nodelease.protocol.message import Command
from nodelease.protocol.node import Grant, RankCommand, RenewNode, Revoke
from tests.exhaustive.node import Node
from tests.exhaustive.search import encode_values, require

TICK_S = 10.0  # The clock reads 5, 15, 25 and so on, and every time in a message is a multiple of `TICK_S`.
COMMAND = Command(("true",))


def create_pilot_grant(epoch, boot_id="boot1", version=0, end_by_s=100.0, lease_until_s=100.0, **fields):
    """A pilot's credential is the same in every epoch here, so only the epoch can reject a launch."""
    return Grant(
        epoch,
        version,
        boot_id,
        "pilot:a",
        "",
        end_by_s,
        lease_until_s=lease_until_s,
        queue_id="a",
        credential=b"a",
        **fields,
    )


def create_launch(epoch, incarnation=1, sequence=1):
    return Launch(Authority(epoch, b"a", incarnation, sequence), AttemptId(epoch, incarnation), COMMAND)


# Name: (messages, ticks, agent restarts). The scheduler binds each epoch to one boot of the agent.
CONFIGURATIONS = {
    # Pilot a, an urgent request, pilot a again, and pilot a after a restart of the agent.
    "epochs": (
        [
            create_pilot_grant(2),
            create_launch(2),
            Revoke(3, 0.0, 10.0),
            Revoke(3, 0.0, 0.0),
            Grant(4, 0, "boot1", "urgent:b", "", 100.0, rank_command=RankCommand(COMMAND, 10.0, "")),
            Revoke(5, 0.0, 0.0),
            create_pilot_grant(6),
            create_launch(6),
            Revoke(7, 0.0, 0.0),
            create_pilot_grant(8, "boot2"),
            create_launch(8),
        ],
        1,
        1,
    ),
    # Both the leader and the pilot renew the lease, and the pilot is replaced.
    "leases": (
        [
            create_pilot_grant(2, lease_until_s=10.0, incarnation=1),
            create_pilot_grant(2, version=1, lease_until_s=40.0, incarnation=2),
            RenewNode(2, 20.0),
            RenewNode(1, 40.0),
            RenewLease(Authority(2, b"a", 1, 2), 30.0),
            Attach("a", Authority(2, b"a", 2, 0)),
            create_launch(2),
            create_launch(2, incarnation=2),
            Revoke(3, 20.0, 30.0),
        ],
        3,
        0,
    ),
    # A loan is extended, and a later leader with a late clock reading states an earlier end.
    "loans": (
        [
            create_pilot_grant(2, end_by_s=20.0, is_loan=True),
            create_pilot_grant(2, version=1, end_by_s=30.0, is_loan=True),
            create_pilot_grant(2, version=2, end_by_s=10.0, is_loan=True),
            create_launch(2),
            create_launch(2, incarnation=2),
            Revoke(1, 0.0, 0.0),
            Revoke(3, 40.0, 40.0),
            Grant(4, 0, "boot1", "job:b", "", 40.0, rank_command=RankCommand(COMMAND, 30.0, "")),
        ],
        4,
        0,
    ),
}


class FenceModel:
    def __init__(self, configuration_name):
        self.configuration_name = configuration_name
        self.node, self.now_s = Node(), TICK_S / 2
        self.early_attach = None  # The agent applies it with the Grant of its epoch.
        self._reset_terms()

    def _reset_terms(self):
        """The terms of the open containment, computed from the messages alone."""
        self.lease_until_s = self.end_by_s = -math.inf
        self.version = self.incarnation = 0
        self.is_revoked = False

    def get_key(self):
        return encode_values(self)

    def list_actions(self):
        messages, tick_count, restart_count = CONFIGURATIONS[self.configuration_name]
        node = self.node
        actions = [
            ("deliver_message", index, type(message).__name__) for index, message in enumerate(messages)
        ]
        if self.now_s < tick_count * TICK_S:
            actions.append(("advance_time",))
        if node.fence.get_timer() <= self.now_s:
            actions.append(("fire_timer",))
        if node.epoch is not None and node.is_killed(self.now_s):
            actions.append(("end_containment",))
        if node.boot_count <= restart_count:
            actions.append(("restart_agent",))
        return actions

    def deliver_message(self, index, _):
        message = CONFIGURATIONS[self.configuration_name][0][index]
        node, previous_epoch = self.node, self.node.epoch
        was_killed = previous_epoch is None or node.is_killed(self.now_s)
        if isinstance(message, Attach) and message.authority.epoch > node.fence.epoch:
            self.early_attach = message
        if isinstance(message, Grant | Revoke | RenewNode):
            effects = node.fence.handle_scheduler_message(message, self.now_s)
        else:
            effects = node.fence.handle_pilot_message("peer", message, self.now_s)
        _, starts = node.apply_effects(effects, self.now_s)
        if node.epoch != previous_epoch:
            self._reset_terms()
            self.version, self.end_by_s = message.version, message.end_by_s
            self.lease_until_s = message.lease_until_s or math.inf
            if self.early_attach:
                self._apply_terms(self.early_attach)
        if starts:
            self._check_start(message)
        if node.epoch is not None and (node.epoch != previous_epoch or not was_killed):
            self._apply_terms(message)
        self._check_terms()
        return f"start by {type(message).__name__}" if starts else None

    def _check_start(self, message):
        if isinstance(message, Grant):
            require(self.now_s <= message.rank_command.start_by_s, "end_time", "a command starts late")
        else:
            authority = message.authority
            require(authority.epoch == self.node.epoch, "wrong_epoch", f"{authority} in {self.node.epoch}")
            require(authority.incarnation >= self.incarnation, "incarnation", f"{authority} is replaced")

    def _apply_terms(self, message):
        authority = getattr(message, "authority", None)
        epoch = authority.epoch if authority else message.epoch
        self.is_revoked |= isinstance(message, Revoke) and epoch > self.node.epoch
        if epoch != self.node.epoch:
            return
        if isinstance(message, Grant) and message.version >= self.version and not self.is_revoked:
            self.version, self.end_by_s = message.version, max(self.end_by_s, message.end_by_s)
            self.incarnation = max(self.incarnation, message.incarnation)
        elif isinstance(message, RenewNode) or (
            isinstance(message, RenewLease) and authority.incarnation >= self.incarnation
        ):
            self.lease_until_s = max(self.lease_until_s, message.lease_until_s)
        if authority and not self.is_revoked:
            self.incarnation = max(self.incarnation, authority.incarnation)

    def _check_terms(self):
        node = self.node
        if node.is_running(self.now_s):
            require(self.now_s < self.lease_until_s, "lease", f"it runs after {self.lease_until_s}")
            require(self.now_s < self.end_by_s, "end_time", f"it runs after {self.end_by_s}")
        elif node.has_processes and not self.is_revoked:
            is_over = self.now_s > min(self.lease_until_s, self.end_by_s)
            require(is_over, "firm_end", f"killed before {self.lease_until_s} and {self.end_by_s}")

    def advance_time(self):
        was_running = self.node.is_running(self.now_s)
        self.now_s += TICK_S
        self._check_terms()
        return "kill by the kernel timer" if was_running and not self.node.is_running(self.now_s) else None

    def fire_timer(self):
        self.node.apply_effects(self.node.fence.handle_timer(self.now_s), self.now_s)
        self._check_terms()

    def end_containment(self):
        self.node.apply_effects(self.node.end_containment(self.now_s), self.now_s)
        self._reset_terms()

    def restart_agent(self):
        self.node.restart_agent()
        self._reset_terms()
