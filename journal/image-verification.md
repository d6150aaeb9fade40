# One verification for every image file

## Problem

Exports and imports took the exit status of QEMU's tools as proof. Six bugs of ranks 1 and 2 had that cause (BACKUP-2 to 7): QEMU reads zeros beyond the end of a file, follows every name in a header,
exits with 0 if it cannot store a bitmap, and opens a chain only up to limits that the export never tried.

## Invariant

A file that `open_image` accepts has the contents that were exported, and names no other file unless the operator says so. `inspect_image_chain` defines that for the import, for `--backing`, and for the finished export before its rename.

## Options

| Option | Result |
| --- | --- |
| `qemu-img check` alone against truncation | It passed a file that lacked its last 512 or 4,096 bytes: it reports only a cluster that is missing as a whole. It stays, for damaged tables. |
| a `raw` node with a size below the `qcow2` node | Not built. QEMU's generic block layer fills zeros before a driver sees the read (from memory of its source). |
| `qemu-img info` for each file, and `qemu-nbd --bitmap` for its label | Not built. It needs two processes for each file at each export, and `info` opens untrusted files. |
| **a reader of the header, the bitmaps and the tables** | 170 lines, from the specification. It opens no file that a header names. Building a chain of 500 files, each of which inspects the chain twice, took 12 s. |
| an enabled bitmap as the label | It records writes and commits through QEMU, and costs the export no read of the chain. It misses a shrink, bit rot and a copy with holes. |
| **also a CRC32C, the size and the L1 table's offset, in a second bitmap's name** | The import reads each file once more. The export compares only the size and the offset. 0.3.0 ignores that bitmap. |
| an explicit chain in JSON for `qemu-nbd`, against long paths | Not built. The file would then import, but not open in a VM or in `qemu-img convert`, as the manual promises. The export refuses instead. |
| `RENAME_NOREPLACE` or `link` | NFS lacks the first, and exFAT the second. An exclusive creation of the path, followed by `rename`, needs neither. |

## Cost

- An import reads each export of its chain in full before it creates the disk, including data that later files replace.
- An image that is no export, and has a backing file or a data file, needs `--trust-chain`. `field/67_import_of_images_as_tools_write_them.py` imported such overlays without it, which is the leak of BACKUP-7; it now passes the option.
- A chain ends at 500 files, or at 3 KiB of relative paths. Longer chains of 0.3.0 import as before.
- The files of 0.3.0 have a disabled bitmap and no checksum, so a change of one is still not noticed. The changelog asks for a new chain.
- A forged label is followed to a backing file only if that is an export whose random snapshot id the forger knows.
