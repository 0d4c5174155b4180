"""Who may get a node, and what nobody may take.

`overlap`, a Grant to a node that is not clean, comes from `ModelAgent`.

wrong_node:      a node is drained, is long silent, or lacks what its new owner requires.
wrong_count:     an entry starts on too few or too many nodes.
firm_revocation: a running command or a loan loses a node.
below_minimum:   a pilot is shrunk below its `min_nodes`.
headroom:        a loan, a job or a pilot's minimum leaves urgent requests less than the headroom.
wrong_rejection: a job or a pilot that fits beside the headroom is rejected.
"""

from nodelease.protocol.allocation import Release
from tests.planner.bounds import count_most_nodes
from tests.planner.checks.base import FAILOVER_DELAY_S, Check
from tests.planner.state import group_nodes

MAX_PROOF_AGE_S = 2.0
ENDING_S = 0.3  # The scheduler counts a node as free 0.25 s before its end, and clocks differ by a little.


class OwnershipCheck(Check):
    def __init__(self, state):
        super().__init__(state)
        self._released_grants = set()
        self._headroom_users = []
        self._exempt_start_s = None
        self._exempt_grant_times_s = {}  # By node.

    def _is_message_delayed(self, node):
        return self.is_after_failover() or node.repair_time_s > self.state.now_s - FAILOVER_DELAY_S

    def handle_answer(self, entry):
        state, spec = self.state, entry.spec
        nodes = [state.nodes[name] for name in entry.resource.nodes]
        if not nodes:
            return
        min_count = entry.min_node_count if entry.kind == "urgent" else spec.nodes
        if not (entry.resize or min_count <= len(set(nodes)) == len(nodes) <= spec.nodes):
            state.report_violation("wrong_count", f"{entry.owner} starts on {entry.resource.nodes}")
        if len(group_nodes(nodes, spec)) > 1:
            state.report_violation("wrong_node", f"the nodes of {entry.owner} differ in {spec.same_label}")
        for node in nodes:
            silence_s = state.now_s - node.fault_time_s if node.fault else 0.0
            if (
                entry.kind == "urgent"
                and silence_s > MAX_PROOF_AGE_S + FAILOVER_DELAY_S * self.is_after_failover()
            ):
                state.report_violation("wrong_node", f"{entry.owner} gets {node.name} after {silence_s=:.1f}")
        is_oversized = spec.nodes > len(state.nodes) - state.get_headroom()
        is_firm = (
            not spec.is_preemptible if entry.kind == "job" else entry.kind == "pilot" and spec.min_nodes > 0
        )
        if entry.user == "root" and is_oversized:
            self._exempt_start_s = state.now_s  # Others may have started before it, in the same commit.
        elif is_firm and state.config.policy.headroom_limits_jobs:
            self._headroom_users.append(entry.owner)

    def handle_grant(self, node, grant):
        is_drained = node.is_drained and not self._is_message_delayed(node)
        if is_drained or not node.matches(self.state.entries[grant.owner].spec):
            self.state.report_violation("wrong_node", f"{grant.owner} gets {node.name}, with {is_drained=}")
        if grant.is_loan and not self._is_message_delayed(node):
            self._headroom_users.append(f"the loan of {node.name}")
        elif not self.state.config.policy.headroom_limits_jobs and self._is_minimum_or_job(grant):
            # It may take what a loan has left in the same instant.
            self._exempt_grant_times_s[node] = self.state.now_s

    def _is_minimum_or_job(self, grant):
        entry = self.state.entries[grant.owner]
        held_count = len(self.state.list_nodes_of(grant.owner))
        return entry.kind == "job" or (entry.kind == "pilot" and held_count <= entry.spec.min_nodes)

    def handle_pilot_message(self, pilot, message):
        if isinstance(message, Release):
            self._released_grants.update(message.nodes.items())

    def handle_release(self, node):
        self._released_grants.add((node.name, node.agent.epoch))

    def handle_revoke(self, node, revoke):
        state, agent = self.state, node.agent
        entry = state.entries[agent.owner]
        is_over = (
            entry.is_cancelled or agent.exit_code is not None or revoke.kill_at_s > agent.kill_time_s - 0.2
        )
        if is_over or entry.is_cancelled_after_end or (node.name, agent.epoch) in self._released_grants:
            return
        is_preempted = agent.owner in state.yielding_owners or self._is_message_delayed(node)
        if node.is_firmly_held or (node.is_preemptible and not is_preempted):
            state.report_violation(
                "firm_revocation",
                f"{agent.owner} loses {node.name}, which it has until {agent.kill_time_s:.3f}",
            )
        elif (
            entry.is_running
            and not node.is_preemptible
            and not (node.is_drained or node.is_closed(state.now_s))
            and not self._is_message_delayed(node)
        ):
            held_count = sum(n.agent.owner == agent.owner or bool(n.fault) for n in state.nodes.values())
            if held_count <= entry.spec.min_nodes:
                state.report_violation(
                    "below_minimum", f"{agent.owner} has {held_count} nodes and loses {node.name}"
                )

    def handle_rejection(self, entry, error):
        spec, state = entry.spec, self.state
        fits = any(len(group) >= spec.nodes for group in group_nodes(entry.matching_nodes, spec))
        limit = len(state.nodes) - (0 if entry.user == "root" else state.get_headroom())
        if fits and spec.nodes <= limit and not getattr(spec, "min_nodes", 0):
            state.report_violation("wrong_rejection", f"{entry.owner}: {error}")

    def check_state(self):
        state = self.state
        if self._headroom_users and self._exempt_start_s != state.now_s and not self.is_after_failover():
            available_count = count_most_nodes(state, state.nodes.values(), state.now_s + ENDING_S)
            available_count += list(self._exempt_grant_times_s.values()).count(state.now_s)
            if available_count < state.get_headroom():
                state.report_violation(
                    "headroom",
                    f"{self._headroom_users[0]} leaves {available_count} of {state.get_headroom()} nodes",
                )
        self._headroom_users.clear()
