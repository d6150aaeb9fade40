#!/bin/bash
# Usage: run-vm.sh SOCKET [QEMU_OPTION...]
# Boots a VM from the flowdisk disk behind SOCKET, the path in the URI that `disk attach` prints.
# Each attachment has a new path, so do not store it beyond the attachment.
set -euo pipefail

socket=${1:?usage: run-vm.sh SOCKET [QEMU_OPTION...]}
shift

# While the host agent restarts, QEMU holds requests for up to reconnect-delay seconds. After that,
# or if the pool is full, werror and rerror pause the VM instead of failing the guest's request.
exec qemu-system-x86_64 -machine q35 -m 512 -nodefaults -display none \
  -blockdev "nbd,node-name=nbd0,server.type=unix,server.path=${socket//,/,,},reconnect-delay=600,discard=unmap" \
  -blockdev raw,node-name=disk0,file=nbd0,discard=unmap \
  -device virtio-blk-pci,drive=disk0,bootindex=1,werror=stop,rerror=stop \
  "$@"
