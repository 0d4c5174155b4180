from tests.cluster.conftest import patch_daemons

__all__ = ["patch_daemons"]
