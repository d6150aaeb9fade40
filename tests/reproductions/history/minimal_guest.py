"""A QEMU guest without an operating system that writes to a vhost-user-blk disk."""
import json
import os
import socket
import subprocess

from history_pool import SetupError

REQUEST_COUNT, REQUEST_BYTES = 32, 65536
# A boot sector with a legacy virtio-blk driver. Round n writes n to 32 blocks of 64 KiB, and
# reports n to port 0xe9
# when all have succeeded. A byte on the serial port ends the loop.
GUEST_SOURCE = """
        .code16
        .set DESCRIPTORS, 0x1000; .set AVAILABLE, 0x1800; .set USED, 0x2000
        .set HEADERS, 0x3000; .set STATUSES, 0x3400; .set BUFFERS, 0x8000
        .macro write_register offset, value, register=%al
        lea \\offset(%bp), %dx; mov $\\value, \\register; out \\register, %dx
        .endm
        cli; cld; xor %ax, %ax; mov %ax, %ds; mov %ax, %es
        mov $0x80002010, %eax; mov $0xcf8, %dx; out %eax, %dx  # BAR 0 of PCI slot 4
        mov $0xcfc, %dx; in %dx, %eax; and $0xfffc, %ax; mov %ax, %bp
        write_register 18, 0; write_register 18, 3; write_register 4, 0, %eax
        mov $DESCRIPTORS, %di; mov $0x3000, %cx; xor %al, %al; rep stosb
        xor %bx, %bx
1:      imul $48, %bx, %di; imul $16, %bx, %si; imul $3, %bx, %dx
        movb $1, HEADERS(%si); imul $128, %bx, %ax; mov %ax, HEADERS + 8(%si)
        add $HEADERS, %si; mov %si, DESCRIPTORS(%di); movb $16, DESCRIPTORS + 8(%di)
        movb $1, DESCRIPTORS + 12(%di)
        imul $2, %bx, %si
        .irp offset, 4, 68, 132, 196
        mov %dx, AVAILABLE + \\offset(%si)
        .endr
        inc %dx; mov %dx, DESCRIPTORS + 14(%di); inc %dx; mov %dx, DESCRIPTORS + 30(%di)
        imul $4, %bx, %ax; add $BUFFERS, %ax; mov %ax, DESCRIPTORS + 16(%di)
        movl $65536, DESCRIPTORS + 24(%di); movb $1, DESCRIPTORS + 28(%di)
        lea STATUSES(%bx), %ax; mov %ax, DESCRIPTORS + 32(%di); movb $1, DESCRIPTORS + 40(%di)
        movb $2, DESCRIPTORS + 44(%di)
        inc %bx; cmp $32, %bx; jb 1b
        write_register 14, 0, %ax; write_register 8, 1, %eax; write_register 18, 7
        xor %ebx, %ebx
2:      inc %ebx; mov %ebx, %eax; mov $BUFFERS, %di; mov $32, %cx; rep stosl
        addw $32, AVAILABLE + 2; write_register 16, 0, %ax
3:      mov USED + 2, %ax; cmp AVAILABLE + 2, %ax; jne 3b
        mov $STATUSES, %di; mov $32, %cx; xor %al, %al; repe scasb; jne 4f
        mov $BUFFERS, %si; mov $0xe9, %dx; mov $4, %cx; rep outsb
        mov $0x3fd, %dx; in %dx, %al; test $1, %al; jz 2b
4:      hlt; jmp 4b
        .org 510
        .word 0xaa55
"""


def build_guest_image(directory):
    subprocess.run(
        (
            "as -o guest.o && ld -Ttext 0 -e 0 --oformat binary -o guest.img guest.o && truncate -s"
            " 1440K guest.img"
        ),
        shell=True,
        cwd=directory,
        input=GUEST_SOURCE,
        text=True,
        check=True,
    )


class VirtualMachine:
    def __init__(self, stack, directory, name, vhost_user_socket, *arguments):
        self.prefix = f"{directory}/{name}"
        self.serial, serial_peer = socket.socketpair()
        monitor, monitor_peer = socket.socketpair()
        monitor.settimeout(15)
        self.monitor = monitor.makefile("rw")
        self.process = stack.enter_context(
            subprocess.Popen(
                [
                    "qemu-system-x86_64",
                    "-nodefaults",
                    "-display",
                    "none",
                    "-machine",
                    "pc,memory-backend=memory",
                    "-m",
                    "32",
                    "-object",
                    "memory-backend-memfd,id=memory,size=32M,share=on",
                    "-chardev",
                    f"socket,id=monitor,fd={monitor_peer.fileno()}",
                    "-mon",
                    "monitor,mode=control",
                    "-debugcon",
                    f"file:{self.prefix}.log",
                    "-chardev",
                    f"socket,id=serial,fd={serial_peer.fileno()}",
                    "-serial",
                    "chardev:serial",
                    "-drive",
                    f"file={directory}/guest.img,format=raw,if=floppy,readonly=on",
                    "-boot",
                    "a",
                    "-chardev",
                    f"socket,id=disk0,path={vhost_user_socket},reconnect=1",
                    "-device",
                    "vhost-user-blk-pci,chardev=disk0,addr=4,queue-size=128",
                    *arguments,
                ],
                pass_fds=[serial_peer.fileno(), monitor_peer.fileno()],
            )
        )
        stack.callback(self.process.kill)
        self.execute_command("qmp_capabilities")

    def execute_command(self, command, **arguments):
        print(json.dumps(dict(execute=command, arguments=arguments)), file=self.monitor, flush=True)
        for reply in map(json.loads, self.monitor):
            if "return" in reply:
                return reply["return"]
            if "error" in reply:
                raise SetupError(f"QMP command {command}: {reply}")
        raise SetupError(f"QEMU exited before it answered {command}")

    def count_rounds(self):
        return os.path.getsize(self.prefix + ".log") // 4
