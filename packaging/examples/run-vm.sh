#!/bin/bash
# Usage: run-vm.sh SOCKET [QEMU_OPTION...]
# Boots a VM from the flowdisk disk behind SOCKET, the path that `disk attach --protocol vhost-user`
# prints or the one in an NBD URI. Each attachment has a new path, so do not store it beyond the
# attachment. MEMORY is the size of the guest's memory.
set -euo pipefail

socket=${1:?usage: run-vm.sh SOCKET [QEMU_OPTION...]}
shift
memory=${MEMORY:-512M}

if [[ $socket == *.vblk ]]; then
  # The host agent reads and writes the guest's memory. While it restarts, requests wait.
  disk_options=(
    -object "memory-backend-memfd,id=memory,size=$memory,share=on" -machine memory-backend=memory
    -chardev "socket,id=disk0,path=${socket//,/,,},reconnect=1"
    -device "vhost-user-blk-pci,chardev=disk0,queue-size=256,bootindex=1"
  )
else
  # If the connection closes, QEMU holds requests for up to reconnect-delay seconds. After that,
  # or if the pool is full, werror and rerror pause the VM instead of failing the guest's request.
  disk_options=(
    -blockdev "nbd,node-name=nbd0,server.type=unix,server.path=${socket//,/,,},reconnect-delay=600,discard=unmap"
    -blockdev "raw,node-name=disk0,file=nbd0,discard=unmap"
    -device "virtio-blk-pci,drive=disk0,bootindex=1,werror=stop,rerror=stop"
  )
fi
exec qemu-system-x86_64 -machine q35 -m "$memory" -nodefaults -display none "${disk_options[@]}" "$@"
