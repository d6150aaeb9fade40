#!/usr/bin/python3
"""Servers of one machine with separate addresses hold both copies without a report (D9).

All three servers run on this machine. Two get their own loopback address, and none has a
`failure_domain`.

--control keeps the common address.
"""

import time

from local_pool import LocalPool, run_script


def main(is_control):
    with LocalPool() as pool:
        cluster_file = pool.directory / "cluster.toml"
        for index, server in enumerate([] if is_control else pool.servers[1:]):
            text = cluster_file.read_text()
            for address in pool.get_json("server", "show", server)["addresses"]:
                host, port = address.split(":")
                network, _, number = host.rpartition(".")
                text = text.replace(address, f"{network}.{(int(number) + index) % 254 + 1}:{port}")
            cluster_file.write_text(text)
            pool.run("config", "generate", cluster_file, "--output", pool.directory)
            pool.control("stop", server)
            pool.run("server", "update", server)
            pool.control("start", server)
            pool.wait_until_ready()
        time.sleep(10)
        count = pool.get_status()["colocated_groups"]
        return count == 0, f"expected 480 colocated groups in the status, got {count}"


run_script(main)
