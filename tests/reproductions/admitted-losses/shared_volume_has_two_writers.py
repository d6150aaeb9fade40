#!/usr/bin/python3
"""A second machine that opens a running server's volume damages its log (D13).

Two loop devices of one file stand for one shared volume. A copy of server-0 starts on the second
one, in its own network namespace, so it reaches no other node. It writes a seal over a commit that
server-0 has made since the copy's recovery. The copy starts up to 40 times, since this is a race.
Needs root.

--control gives the copy the same loop device, so that it is refused.
"""

import shutil
import subprocess
import time

from local_pool import LocalPool, run_script


def create_loop_device(pool, image_path):
    path = subprocess.check_output(["losetup", "--find", "--show", image_path], text=True).strip()
    pool.cleanup_actions.append(lambda: subprocess.run(["losetup", "--detach", path]))
    return path


def main(is_control):
    with LocalPool(server_size="2G") as pool:
        pool.control("down")
        device, image_path = pool.get_device_path("server-0"), pool.root / "volume"
        device.rename(image_path)
        device.symlink_to(create_loop_device(pool, image_path))
        copy = pool.root / "copy"
        shutil.copytree(pool.directory / "nodes/server-0", copy / "nodes/server-0")
        config_path = copy / "nodes/server-0/node.toml"
        config_path.write_text(config_path.read_text().replace("test_cluster = true", ""))
        (copy / "state/server-0").mkdir(parents=True)
        (copy / "state/server-0/device").symlink_to(
            device if is_control else create_loop_device(pool, image_path)
        )
        pool.control("up")

        writer = subprocess.Popen(
            [
                "fio",
                "--name=writer",
                "--thread",
                "--ioengine=nbd",
                f"--uri={pool.create_attached_disk('vm', '64M')}",
                "--rw=randwrite",
                "--bs=4k",
                "--rate_iops=40",
                "--time_based",
                "--runtime=60",
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        pool.cleanup_actions += [writer.wait, writer.kill]
        for _ in range(40):
            process = subprocess.Popen(
                [
                    "unshare",
                    "--net",
                    "sh",
                    "-c",
                    'ip link set lo up && exec flowdisk server --config "$0"',
                    config_path,
                ],
                stderr=subprocess.PIPE,
                text=True,
            )
            pool.cleanup_actions.append(process.kill)
            time.sleep(0.7)
            process.kill()
            output = process.communicate()[1]
        print("last output of the copy:", output.splitlines()[-2:])
        writer.kill()
        health = pool.get_status()["health"]
        pool.control("stop", "server-0")
        pool.control("start", "server-0", check=False)
        time.sleep(6)
        errors = [line for line in pool.read_log("server-0").splitlines() if "damaged" in line]
        return (
            bool(errors),
            (
                f"expected server-0 to restart (health before: {health}), got"
                f" {errors[:1] or 'no error'}"
            ),
        )


run_script(main)
