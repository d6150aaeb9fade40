# BACKUP-10: an import hid the reason of `qemu-nbd`

Found by a test on 0.3.0 (model-labelled): `field/67_import_of_images_as_tools_write_them.py`.

- **Cause:** The errors of `qemu-nbd` were discarded. The refusal of a VMDK file left only `--format raw`, which stored the container.
- **Fix:** Those errors go to a memory file, whose first line is shown if the server does not start. The import names encryption, a FIFO and other containers by itself, and opens the image before it creates the disk.
- **Cost:** A raw disk that starts with the signature of a container must be converted to qcow2 first. The error says how.
- **The script changed:** its overlays now get `--trust-chain`, because of [BACKUP-7](BACKUP-7-import-reads-local-files.md).

Test: `ImageChain.RefusalOfOtherInputNamesTheCause`.
