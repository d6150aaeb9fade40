"""Commands beside a new leader that needs longer than their timeout to load the metadata."""

import http.server
import json
import ssl
import threading
import time
from urllib.parse import urlsplit

LOADING_SECONDS = 17


def test_command_waits_while_a_new_leader_loads(start_cluster):
    cluster = start_cluster(servers=2, managers=1, coordinators=0, etcd=1)
    url = urlsplit(cluster.get_leader_url())
    cluster.control("stop", "manager-0")
    request_times = []

    class LoadingManager(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            request_times.append(time.monotonic())
            is_loaded = request_times[-1] - request_times[0] > LOADING_SECONDS
            error = {"code": "not_leader", "message": "", "loaded_record_count": len(request_times)}
            body = json.dumps({"items": [], "next": None} if is_loaded else {"error": error})
            self.send_response(200 if is_loaded else 421)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body.encode())

    credentials = cluster.get_credentials_directory("manager-0")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(credentials / "identity.crt", credentials / "identity.key")
    with http.server.HTTPServer((url.hostname, url.port), LoadingManager) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever).start()
        try:
            assert cluster.run_json("disk", "list") == []
        finally:
            server.shutdown()
