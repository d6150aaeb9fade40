#!/usr/bin/python3
"""Under TCG, a vhost-user guest keeps running code that a disk read has replaced (C17).

The boot sector prints "A", loads sector 1 over itself as a master boot record does, and jumps
there. Sector 1 prints "B". QEMU does not see the agent's write to guest memory, and keeps its
translation.

--control boots over NBD.
"""

import subprocess
import time

from local_pool import LocalPool, SetupError, connect_nbd, run_script

FIRST_SECTOR = (
    bytes.fromhex(
        "b041 e6e9"  # print "A"
        "31c0 8ed8 8ec0 8ed0 bc0060"  # segments and stack
        "be007c bf0006 b90002 fc f3a4 ea20060000"  # continue in a copy at 0x600
        "b80102 bb007c b90200 ba8000 cd13"  # read sector 1 to 0x7c00
        "ea007c0000"
    ).ljust(510, b"\0")
    + b"\x55\xaa"
)
SECOND_SECTOR = bytes.fromhex("b042 e6e9 fa").ljust(512, b"\xf4")


def main(is_control):
    with LocalPool() as pool:
        uri = pool.create_attached_disk("vm", "64M")
        handle = connect_nbd(uri)
        handle.pwrite(FIRST_SECTOR + SECOND_SECTOR, 0)
        handle.shutdown()
        if is_control:
            disk_options = ["-drive", f"file={uri},format=raw,if=virtio"]
        else:
            path = pool.attach_disk("vm", "host-0", "--protocol", "vhost-user")
            disk_options = [
                "-chardev",
                f"socket,id=disk,path={path}",
                "-device",
                "vhost-user-blk-pci,chardev=disk",
            ]
        output_path = pool.root / "console"
        guest = subprocess.Popen(
            [
                "qemu-system-x86_64",
                "-accel",
                "tcg",
                "-nodefaults",
                "-display",
                "none",
                "-m",
                "64",
                "-object",
                "memory-backend-memfd,id=memory,size=64M,share=on",
                "-machine",
                "q35,memory-backend=memory",
                "-debugcon",
                f"file:{output_path}",
                *disk_options,
            ]
        )
        pool.cleanup_actions += [guest.wait, guest.kill]
        time.sleep(8)
        if not (output := output_path.read_text(errors="replace")[:8]):
            raise SetupError("the guest did not boot")
        return output != "AB", f"expected the guest to print 'AB', got {output!r}"


run_script(main)
