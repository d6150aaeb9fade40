"""Two mock name servers. The import executes the script again in private network and mount
namespaces."""

import os
import socket
import struct
import subprocess
import sys
import threading

FIRST_NAME_SERVER = "127.0.0.51"

if "IS_IN_NAMESPACE" not in os.environ:
    if subprocess.run(["unshare", "--net", "--mount", "true"]).returncode != 0:
        print("expected private network and mount namespaces, got a failure of unshare")
        sys.exit(2)
    os.execvpe(
        "unshare",
        ["unshare", "--net", "--mount", sys.executable, *sys.argv],
        {**os.environ, "IS_IN_NAMESPACE": "1"},
    )

silent_addresses = set()


def serve_names(address):
    """Answers each query of type A with 127.0.0.1."""
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind((address, 53))
    while True:
        query, client = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        answer = b""
        if question[-4:-2] == b"\0\1":
            answer = struct.pack(">HHHIH4s", 0xC00C, 1, 1, 3600, 4, socket.inet_aton("127.0.0.1"))
        if address not in silent_addresses:
            header = query[:2] + struct.pack(">HHHHH", 0x8180, 1, bool(answer), 0, 0)
            server.sendto(header + question + answer, client)


def start_name_servers(pool):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    (pool.root / "resolv.conf").write_text("nameserver 127.0.0.51\nnameserver 127.0.0.52\n")
    subprocess.run(["mount", "--bind", pool.root / "resolv.conf", "/etc/resolv.conf"], check=True)
    for address in ("127.0.0.51", "127.0.0.52"):
        threading.Thread(target=serve_names, args=(address,), daemon=True).start()
