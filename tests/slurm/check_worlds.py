"""MPI on the nodes that holder jobs bring from a real Slurm, whose variables must not mislead the library."""

import pytest

from tests.launch.support import INSTALLATIONS, list_expected_lines, run_request, select_world_lines
from tests.slurm.support import check_gate, fill_pool


@pytest.mark.parametrize("mpi", INSTALLATIONS, ids=lambda installation: installation.name)
def test_world_on_the_pool(start_site, mpi, tmp_path):
    program = mpi.build_program(tmp_path)
    site = start_site(max_nodes=3)
    fill_pool(site, 4)
    for argv in ([program], [mpi.launcher, program]):
        options = {"ranks_per_node": 2, "is_once": len(argv) > 1, "grace_s": 0}
        request, output = run_request(site.client, argv, 4, environment=mpi.environment, **options)
        assert (request.state, select_world_lines(output)) == ("succeeded", list_expected_lines(4, 2)), output
    check_gate(site)
