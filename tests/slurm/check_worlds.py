"""MPI on the nodes that holder jobs bring from a real Slurm, whose variables must not mislead the library."""

import pytest

from tests.launch.support import INSTALLATIONS, MPICH, list_expected_lines, run_request, select_world_lines
from tests.slurm.support import check_gate, fill_pool, list_pool_nodes


@pytest.mark.parametrize("mpi", INSTALLATIONS, ids=lambda installation: installation.name)
def test_world_on_the_pool(start_site, mpi, tmp_path):
    program = mpi.build_program(tmp_path)
    site = start_site(max_nodes=3)
    fill_pool(site, 3)
    # The private Slurm's machines have only the loopback interface, on which UCX finds no transport.
    environment = mpi.environment | {"OMPI_MCA_btl_tcp_if_include": "lo", "MPIR_CVAR_CH4_NETMOD": "ofi"}
    if mpi is MPICH:  # Its default libfabric provider, `sockets`, can hang in MPI_Init under any launcher.
        environment["FI_PROVIDER"] = "tcp"
    options = {"ranks_per_node": 2, "grace_s": 0, "environment": environment}
    request, output = run_request(site.client, [program], 3, **options)
    assert (request.state, select_world_lines(output)) == ("succeeded", list_expected_lines(3, 2)), output
    assert set(request.nodes) == set(list_pool_nodes(site))
    if mpi is MPICH:  # n2 has an address of that interface, so Open MPI's mpirun takes it for its own node.
        request, output = run_request(site.client, [mpi.launcher, program], 3, is_once=True, **options)
        assert (request.state, select_world_lines(output)) == ("succeeded", list_expected_lines(3, 2)), output
    check_gate(site)
