#!/bin/sh
# The init process of a test guest that runs the commands that arrive on its console.
/bin/busybox --install -s /bin
mkdir -p /dev /proc /sys
mount -t devtmpfs none /dev
mount -t proc none /proc
mount -t sysfs none /sys
depmod
modprobe -a virtio_pci virtio_blk
stty -echo
echo "guest: ready"
while read -r command; do
  eval "$command"
  echo "guest: command ended with $?"
done
