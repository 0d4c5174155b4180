import asyncio
import inspect

import pytest

from tests.store.harness import StoreCluster


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    """Run each coroutine test in its own event loop."""
    if not inspect.iscoroutinefunction(pyfuncitem.obj):
        return None
    names = inspect.signature(pyfuncitem.obj).parameters
    asyncio.run(pyfuncitem.obj(**{name: pyfuncitem.funcargs[name] for name in names}))
    return True


@pytest.fixture
def start_store(tmp_path):
    clusters = []

    def start_store(**options):
        cluster = StoreCluster(tmp_path, **options)
        clusters.append(cluster)
        cluster.start_members(*cluster.names, is_new_cluster=True)
        asyncio.run(cluster.wait_for_members())
        return cluster

    yield start_store
    for cluster in clusters:
        cluster.close()


@pytest.fixture
def store(start_store):
    return start_store()


@pytest.fixture
def single_store(start_store):
    return start_store(member_count=1, quota_mb=16)
