import pytest

from nodelease.config import Timeouts


def test_replica_timeout_may_not_exceed_leader_timeout():
    assert Timeouts(replica_timeout_s=1.0).leader_timeout_s == 1.0
    with pytest.raises(ValueError, match=r"leader_timeout_s=1.0 is less than .*replica_timeout_s"):
        Timeouts(replica_timeout_s=1.5)
