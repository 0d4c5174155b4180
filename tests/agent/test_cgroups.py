"""Runs check_cgroups.py in a virtual machine."""

import pytest

from tests.guest import needs_guest, run_guest_checks


@needs_guest
@pytest.mark.release
@pytest.mark.cores(3)  # Two virtual cores, and the thread that serves the files.
@pytest.mark.timeout(2400)
def test_cgroups_in_a_guest_kernel(tmp_path):
    run_guest_checks(tmp_path, "tests/agent/check_cgroups.py")
