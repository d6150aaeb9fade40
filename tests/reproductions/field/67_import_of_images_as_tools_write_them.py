#!/usr/bin/python3
"""N3, N4: `disk import` gets one disk's contents as qcow2 with each feature that tools use, as raw
files of odd sizes, and as VMDK, VHD, VHDX and VDI, both directly and below a qcow2 overlay.
Each import must equal the contents, or fail with one line that names a cause and leave no disk.

With --control, only the plain qcow2 file is imported.
"""

import os
import random

from field_steps import KIB, MIB, import_image, list_disk_names, log_message, read_detached_disk
from field_steps import run_program
from local_pool import LocalPool, run_script

IMAGE_BYTES = 24 * MIB + 3 * 512
QCOW2_OPTIONS = {
    "plain": [],
    "version-2": ["-o", "compat=0.10"],
    "zlib": ["-c"],
    "zstd": ["-c", "-o", "compression_type=zstd"],
    "subclusters": ["-o", "extended_l2=on,cluster_size=16k"],
    "small-clusters": ["-o", "cluster_size=512"],
    "large-clusters": ["-o", "cluster_size=2M"],
    "metadata": ["-o", "preallocation=metadata"],
    "preallocated": ["-o", "preallocation=full,lazy_refcounts=on"],
}
FOREIGN_FORMATS = [
    ("vmdk", "subformat=streamOptimized"),
    ("vmdk", "subformat=monolithicSparse"),
    ("vmdk", "subformat=twoGbMaxExtentSparse"),
    ("vmdk", "subformat=monolithicFlat"),
    ("vpc", "subformat=dynamic,force_size=on"),
    ("vpc", "subformat=fixed,force_size=on"),
    ("vhdx", "subformat=dynamic"),
    ("vdi", "static=off"),
]
# The text of a lost connection to qemu-nbd, which names no cause.
UNSPECIFIC_MESSAGES = ["nbd_connect", "disconnected unexpectedly"]


def create_images(directory, raw_path):
    """Yields (path, options of the import, whether a refusal is acceptable)."""
    for name, options in QCOW2_OPTIONS.items():
        path = directory / f"{name}.qcow2"
        run_program("qemu-img", "convert", "-f", "raw", "-O", "qcow2", *options, raw_path, path)
        yield path, [], False
    path = directory / "Büro 1: copy, new.qcow2"
    run_program("qemu-img", "convert", "-f", "raw", "-O", "qcow2", raw_path, path)
    run_program("qemu-img", "snapshot", "-c", "internal", path)
    run_program("qemu-img", "bitmap", "--add", path, "checkpoint:of:another:tool")
    yield path, [], False
    yield raw_path, ["--format", "raw"], False
    path = directory / "odd.raw"
    path.write_bytes(raw_path.read_bytes()[:-300])
    yield path, ["--format", "raw"], False
    yield raw_path, [], True
    for index, (name, option) in enumerate(FOREIGN_FORMATS):
        path, overlay_path = (
            directory / f"foreign-{index}.{name}",
            directory / f"overlay-{index}.qcow2",
        )
        run_program("qemu-img", "convert", "-f", "raw", "-O", name, "-o", option, raw_path, path)
        yield path, [], True
        run_program("qemu-img", "create", "-f", "qcow2", "-b", path.name, "-F", name, overlay_path)
        yield overlay_path, ["--trust-chain"], False
    path = directory / "encrypted.qcow2"
    secret = ["--object", "secret,id=key,data=example"]
    options = "encrypt.format=luks,encrypt.key-secret=key,encrypt.iter-time=10"
    run_program(
        "qemu-img", "convert", *secret, "-f", "raw", "-O", "qcow2", "-o", options, raw_path, path
    )
    yield path, [], True


def main(is_control):
    generator = random.Random(1)
    contents = bytearray(IMAGE_BYTES)
    for offset in [
        0,
        IMAGE_BYTES - 4 * KIB,
        *(generator.randrange(0, 20 * MIB, 512) for _ in range(60)),
    ]:
        length = min(generator.choice([512, 4 * KIB, 200 * KIB]), IMAGE_BYTES - offset)
        contents[offset : offset + length] = bytes(generator.choices(b"abcd", k=length))
    contents[-1024:-300] = os.urandom(724)
    contents[-300:] = bytes(300)
    with LocalPool(server_size="512M", server_iops=0) as pool:
        raw_path = pool.root / "image.raw"
        raw_path.write_bytes(contents)
        failures, image_count = [], 0
        for path, options, may_be_refused in create_images(pool.root, raw_path):
            image_count += 1
            result = import_image(pool, "imported", path, *options, check=False)
            message = result.stderr.strip().replace(str(pool.root), "")
            log_message(f"{path.name} {options}: status {result.returncode} {message}")
            if result.returncode == 0:
                if read_detached_disk(pool, "imported") != contents:
                    failures.append(f"{path.name} differs")
                pool.run("disk", "delete", "imported", "--purge")
            elif not may_be_refused or list_disk_names(pool) or "\n" in message:
                failures.append(f"{path.name}: {message}")
            elif any(text in message for text in UNSPECIFIC_MESSAGES):
                failures.append(f"{path.name} is refused without a cause: {message}")
            if is_control:
                break
        return (
            bool(failures),
            f"expected {image_count} correct imports or clear refusals, got {failures or 'all'}",
        )


run_script(main)
