import pytest

from rig import Cluster


@pytest.fixture(scope="session")
def cluster():
    """Shared, so each test keeps to keys of its own and harms no node."""
    with Cluster() as cluster:
        yield cluster


@pytest.fixture
def own_cluster():
    with Cluster() as cluster:
        yield cluster
