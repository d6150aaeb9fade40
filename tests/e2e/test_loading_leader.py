"""Commands beside a new leader that needs longer than their timeout to load the metadata."""

import time

from mock_manager import replace_first_manager

LOADING_SECONDS = 17


def test_command_waits_while_a_new_leader_loads(start_cluster):
    cluster = start_cluster(servers=2, managers=1, coordinators=0, etcd=1)
    request_times = []

    def create_response(_):
        request_times.append(time.monotonic())
        if request_times[-1] - request_times[0] > LOADING_SECONDS:
            return 200, {"items": [], "next": None}
        error = {"code": "not_leader", "message": "", "loaded_record_count": len(request_times)}
        return 421, {"error": error}

    with replace_first_manager(cluster, create_response):
        assert cluster.run_json("disk", "list") == []
