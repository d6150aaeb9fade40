"""Makes each server of a `local_pool.LocalPool` count as a machine of its own."""

import re


def assign_server_addresses(pool):
    path = pool.directory / "cluster.toml"
    path.write_text(
        re.sub(
            r'(name = "server-(\d+)"\naddress = )(.*)',
            lambda match: match[1] + re.sub(r"\.\d+:", f".{int(match[2]) + 1}:", match[3]),
            path.read_text(),
        )
    )
    pool.run("config", "generate", path, "--output", pool.directory)
    pool.control("kill", *pool.servers)
    for server in pool.servers:
        pool.run("server", "update", server)
    pool.control("down")
    pool.control("up")
    pool.wait_until_ready()
