"""An idle node whose mount is absent or hung fails no request, and `status` names it meanwhile."""

import pytest

from nodelease import Client
from nodelease.verify.waiting import wait_until

FAULTY_NODE = "node0001"
# While the marker file exists, that node's lookups hang, or see no working directory.
LOOKUP_PATCH = """import sys, time
if "nodelease.local.launcher" in sys.orig_argv:
    from nodelease.agent import program_queries, service
    explain, initialize, names = program_queries.explain_missing_program, service.AgentService.__init__, []
    def record_name(self, name, *arguments, **options):
        names.append(name)
        initialize(self, name, *arguments, **options)
    def explain_with_fault(program, directory, *arguments):
        while names == [{node!r}] and os.path.exists({path!r}):
            if not {is_hung}:
                return explain(program, "/absent", *arguments)
            time.sleep(0.05)
        return explain(program, directory, *arguments)
    service.AgentService.__init__, program_queries.explain_missing_program = record_name, explain_with_fault
"""


@pytest.mark.slow
@pytest.mark.parametrize(("is_hung", "cause"), [(False, "is not a directory"), (True, "hung mount")])
def test_requests_avoid_the_node_until_its_mount_works(
    start_cluster, patch_daemons, tmp_path, is_hung, cause
):
    (marker_path := tmp_path / "broken").touch()
    patch_daemons(LOOKUP_PATCH.format(node=FAULTY_NODE, path=str(marker_path), is_hung=is_hung))
    with Client(start_cluster(4, 1, replicas=1).client_config_path) as client:

        def run_request(node_count):
            answer = client.request_urgent(["true"], nodes=node_count, deadline_s=120, walltime_s=60)
            assert client.wait_for_urgent(answer.id, timeout_s=60).state == "succeeded"
            return answer.nodes

        def has_warning():
            return any(
                FAULTY_NODE in warning and cause in warning for warning in client.get_status().warnings
            )

        wait_until(lambda: client.get_status().node_counts == {"free": 4}, 60, "the nodes")
        first_answer = client.request_urgent(["true"], nodes=4, min_nodes=3, deadline_s=120, walltime_s=60)
        assert sorted(first_answer.nodes) == ["node0002", "node0003", "node0004"]
        wait_until(has_warning, 60, "the warning")
        assert FAULTY_NODE not in run_request(3)
        marker_path.unlink()
        assert FAULTY_NODE in run_request(4) and not has_warning()
