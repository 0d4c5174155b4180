import pytest

from nodelease import Client
from nodelease.local.cluster import LocalCluster
from tests.launch.support import INSTALLATIONS


@pytest.fixture(scope="session")
def shared_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("launch")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    state_directory = tmp_path_factory.mktemp("cluster")
    with LocalCluster.create(
        state_directory, 4, 2, replicas=1, policy={"urgent_headroom_nodes": 0}
    ) as cluster:
        yield cluster


@pytest.fixture
def client(cluster, monkeypatch, tmp_path):
    monkeypatch.setenv("NODELEASE_CONFIG", str(cluster.client_config_path))
    monkeypatch.chdir(tmp_path)
    with Client() as client:
        yield client
        for request in client.list_urgent():
            if request.state == "running":
                client.release_urgent(request.id)


@pytest.fixture(params=INSTALLATIONS, ids=lambda installation: installation.name)
def mpi(request):
    return request.param


@pytest.fixture
def program(mpi, shared_directory):
    return mpi.build_program(shared_directory)
