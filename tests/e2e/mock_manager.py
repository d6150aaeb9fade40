"""Answers REST requests at the address of a stopped manager."""

import contextlib
import http.server
import json
import ssl
import threading
from urllib.parse import urlsplit


@contextlib.contextmanager
def replace_first_manager(cluster, create_response):
    """Stops manager-0. create_response(method) returns the HTTP status and the JSON document."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, document = create_response(self.command)
            body = json.dumps(document).encode()
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        do_POST = do_GET

    cluster.control("stop", "manager-0")
    url = urlsplit(cluster.list_manager_urls()[0])
    credentials = cluster.get_credentials_directory("manager-0")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(credentials / "identity.crt", credentials / "identity.key")
    with http.server.ThreadingHTTPServer((url.hostname, url.port), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()
