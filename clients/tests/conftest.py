import pytest

from rig import Cluster


@pytest.fixture(scope="session")
def shared_cluster():
    with Cluster() as cluster:
        yield cluster


@pytest.fixture
def cluster(shared_cluster):
    """Shared, so each test keeps to keys of its own and harms no node. Its leaders move at any time, for balance."""
    yield shared_cluster
    shared_cluster.print_logs()


@pytest.fixture
def own_cluster():
    with Cluster() as cluster:
        yield cluster
