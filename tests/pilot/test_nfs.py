"""Runs check_nfs.py in a virtual machine, whose kernel is both the NFS server and its clients."""

import pytest

from tests.guest import needs_guest, run_guest_checks


@needs_guest
@pytest.mark.release
@pytest.mark.cores(3)  # Two virtual cores, and the thread that serves the files.
@pytest.mark.timeout(1800)
def test_results_and_permits_on_nfs(tmp_path):
    run_guest_checks(tmp_path, "tests/pilot/check_nfs.py")
