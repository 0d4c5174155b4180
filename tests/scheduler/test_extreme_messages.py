"""Each field of each message that a scheduler receives takes extreme values, one at a time."""

import copy
import math

import msgspec
import pytest
from msgspec.structs import replace

from nodelease.config import Pool
from nodelease.protocol.allocation import (
    Accept,
    NodeCost,
    PilotHello,
    PilotToScheduler,
    Propose,
    Release,
    Renew,
)
from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.message import ClockWitness
from nodelease.protocol.node import AgentHello, AgentToScheduler, Holder
from nodelease.protocol.pool import NodeGroup, NodeType, PoolReport, TransferReport
from nodelease.protocol.resources import Principal, UrgentSpec
from nodelease.protocol.service_host import ServiceHello, ServiceToScheduler
from tests.scheduler.harness import COMMAND, DESCRIPTION, START_TIME_S, Cluster

LONG_TEXT = "x" * 100_000
MAX_RECORD_BYTES = 20_000
EXTREME_VALUES = (
    *(math.nan, math.inf, -math.inf, 1e308, -1e308, 1e30, -1e30),
    *(2**64 - 1, 2**62, 2**48, -(2**63)),
    *(LONG_TEXT, [LONG_TEXT], {LONG_TEXT: 1}, {"key": LONG_TEXT}),
    *({str(index): value for index in range(10_000)} for value in (1, "value")),
)


class BusyCluster(Cluster):
    """A pilot and a running request, and an urgent batch script that waits for the bridge."""

    def __init__(self):
        super().__init__(3, Pool(partition="pool", max_nodes=2, urgent_partition="urgent"))
        self.agents["n02"].description = replace(DESCRIPTION, holder=Holder("7"))
        self.connect_agent("n02")
        self.start_pilot("tomo", 2, max_nodes=3)
        [self.rank_node] = self.get_run(self.request_urgent(1)).nodes
        self.pilot_node = self.list_nodes_of("pilot:tomo")[0]

    def start_transfer(self):
        fields = {"nodes": 1, "deadline_s": 60, "walltime_s": 60, "is_batch_script": True}
        run = self.scheduler.request_urgent(
            UrgentSpec(id="script", command=COMMAND, **fields), Principal("user", "admin"), self.now_s
        )
        self.advance_time(0)
        return f"script.{run.record.sequence}"

    def send_as_agent(self, name, message):
        self.scheduler.handle_agent_message(name, message, self.now_s)


def create_report(cluster, node, **fields):
    report = replace(cluster.agents[node].build_report(cluster.now_s), **fields)
    return report, AgentToScheduler, lambda message: cluster.send_as_agent(node, message)


def create_hello(cluster):
    description = replace(DESCRIPTION, labels={"rack": "a"}, holder=Holder("8"))
    hello = AgentHello("boot1", description, ClockWitness(1, START_TIME_S))
    return hello, AgentToScheduler, lambda message: cluster.send_as_agent(cluster.pilot_node, message)


def create_pilot_message(cluster, message):
    return message, PilotToScheduler, lambda message: cluster.send_as_pilot("tomo", message)


def create_renewal(cluster):
    cost = NodeCost(cluster.pilot_node, 1, START_TIME_S, 1.0, [(START_TIME_S, START_TIME_S + 5, 1)], 1.0)
    renewal = Renew(0.0, 2, [cost], {"queued": 1}, required_sizes=[(1, 1, 0)])
    return create_pilot_message(cluster, renewal)


def create_release(cluster):
    nodes = {cluster.pilot_node: cluster.agents[cluster.pilot_node].epoch}
    return create_pilot_message(cluster, Release(nodes, "faulty", "evidence"))


def create_service_hello(cluster):
    def send_hello(message):
        cluster.scheduler.handle_service_message("host", message, cluster.now_s)

    return ServiceHello("boot"), ServiceToScheduler, send_hello


def create_pool_report(cluster, state, job_id):
    transfer = TransferReport(key=cluster.start_transfer(), state=state, job_id=job_id, reason="cause")
    group = NodeGroup(key="key", node_type=NodeType(slots=2, memory_mb=1, gpus=1), node_count=1)
    report = PoolReport(bridge_id="bridge", transfers=[transfer], node_groups=[group], warnings=["cause"])
    return report, PoolReport, lambda message: cluster.scheduler.apply_pool_report(message, cluster.now_s)


CASES = {
    "agent_hello": create_hello,
    "rank_report": lambda cluster: create_report(cluster, cluster.rank_node),
    "exit_report": lambda cluster: create_report(cluster, cluster.rank_node, exit_code=1),
    "faulty_report": lambda cluster: create_report(cluster, cluster.pilot_node, state="faulty"),
    "pilot_hello": lambda cluster: create_pilot_message(cluster, PilotHello("tomo", 1, "https://pilot")),
    "renewal": create_renewal,
    "release": create_release,
    "proposal": lambda cluster: create_pilot_message(cluster, Propose({"n00": "n01"})),
    "acceptance": lambda cluster: create_pilot_message(cluster, Accept("offer", ["n00"])),
    "service_hello": create_service_hello,
    "held_transfer": lambda cluster: create_pool_report(cluster, "held", "9"),
    "refused_transfer": lambda cluster: create_pool_report(cluster, "refused", None),
}


def list_paths(value, path=()):
    items = value.items() if isinstance(value, dict) else enumerate(value) if isinstance(value, list) else ()
    return [path, *(subpath for key, item in items for subpath in list_paths(item, (*path, key)))]


def list_accepted_variants(message, message_type):
    """Return (path, value, message) for each replacement of one value that the decoder accepts."""
    document, variants = msgspec.msgpack.decode(msgspec.msgpack.encode(message)), []
    for *parents, last in list_paths(document)[1:]:
        for value in EXTREME_VALUES:
            container = variant = copy.deepcopy(document)
            for key in parents:
                container = container[key]
            container[last] = value
            try:
                decoded = msgspec.msgpack.decode(msgspec.msgpack.encode(variant), type=message_type)
            except (msgspec.ValidationError, NodeleaseError):
                continue
            variants.append(((*parents, last), value, decoded))
    return variants


def run_variant(create_case, message):
    cluster = BusyCluster()
    create_case(cluster)[2](message)
    for _ in range(2):
        cluster.advance_time(2)
        run_id = cluster.request_urgent(2, grace_s=10, deadline_s=20)
        cluster.advance_time(30)
        cluster.finish_run(run_id)
        view = cluster.view
        answers = [view.build_status("leader"), view.list_nodes(), view.list_events(None, 100, None)]
        answers += [cluster.get_run("u1"), view.build_pilot(cluster.scheduler.get_pilot("tomo"))]
        for answer in answers:  # JSON has null for NaN and infinity, which a client cannot decode.
            answer_type = list[type(answer[0])] if isinstance(answer, list) else type(answer)
            encoded = msgspec.json.encode(answer)
            assert len(encoded) < MAX_RECORD_BYTES
            msgspec.json.decode(encoded, type=answer_type)
        assert max(map(len, cluster.store.values())) < MAX_RECORD_BYTES
        cluster.elect_leader()


@pytest.mark.parametrize("create_case", CASES.values(), ids=CASES)
def test_extreme_value_is_rejected_or_harmless(create_case):
    message, message_type, _ = create_case(BusyCluster())
    run_variant(create_case, message)
    failures = []
    for path, value, variant in list_accepted_variants(message, message_type):
        try:
            run_variant(create_case, variant)
        except Exception as error:
            failures.append(f"{path}={value!r:.20}: {error!r:.80}")
    assert not failures, "\n".join(failures)
