"""The memory that a server takes apart from its index."""

import psutil

MIB = 1 << 20


def test_threads_take_little_of_the_data_limit(shared_cluster) -> None:
    """RLIMIT_DATA counts whole stacks, and a server starts further threads under load."""
    for node in shared_cluster.list_nodes("server"):
        process = psutil.Process(node["pid"])
        untouched_bytes = process.memory_info().data - sum(
            mapping.anonymous for mapping in process.memory_maps()
        )
        assert untouched_bytes < 4 * MIB * process.num_threads()
