#!/usr/bin/python3
"""The hook key of a host that once ran a domain takes its disk from the domain's present host (X4).

The host still knows the domain's UUID, and no migration has begun. --control presents another UUID.
--stopped stops the domain first.
"""

import json
import sys

from local_pool import LocalPool, run_script

DOMAIN_UUID = "0b3ad6f2-5c1e-4f0a-9d57-3e8c1b7a2f64"


def main(is_control):
    with LocalPool("pool.group_count=48", "libvirt_hook=true", hosts=2, server_size="64M") as pool:

        def call_as_hook(host, operation, check=True, **body):
            path = pool.directory / "body.json"
            path.write_text(json.dumps({"host": host, **body}))
            config = pool.directory / "hooks" / host / "client.toml"
            target = f"/v1/disks/payments/{operation}"
            return pool.run("api", "POST", target, "--data", path, "--config", config, check=check)

        pool.run("disk", "create", "payments", "--size=4M")
        call_as_hook("host-1", "attach", domain_uuid=DOMAIN_UUID)
        call_as_hook("host-1", "detach")
        call_as_hook("host-0", "attach", domain_uuid=DOMAIN_UUID)
        is_stopped = "--stopped" in sys.argv
        if is_stopped:
            call_as_hook("host-0", "detach")
        presented_uuid = DOMAIN_UUID.replace("0", "1") if is_control else DOMAIN_UUID
        result = call_as_hook(
            "host-1", "attach", check=False, migrate=not is_stopped, domain_uuid=presented_uuid
        )
        return result.returncode == 0, f"expected a refusal, got status {result.returncode}"


run_script(main)
