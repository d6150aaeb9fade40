#!/bin/sh
# The test guest's init process. Makes a file system, then rewrites and verifies files until a line
# arrives on the console.
set -e
/bin/busybox --install -s /bin
trap 'echo "guest: exit status $?"; poweroff -f' EXIT
mkdir -p /dev /mnt /proc /checksums
mount -t devtmpfs none /dev
mount -t proc none /proc
depmod
modprobe -a virtio_pci virtio_blk
mke2fs /dev/vda2
mount -t ext4 -o errors=panic /dev/vda2 /mnt
fstrim /mnt

exec 3<&0
(read -r _ <&3 && touch /stop) &
round=0
while [ ! -e /stop ]; do
  round=$((round + 1))
  name=file-$((round % 8))
  head -c 300000 /dev/urandom | tee "/mnt/$name" | md5sum | sed "s|-|/mnt/$name|" >"/checksums/$name"
  sync "/mnt/$name"
  echo 3 >/proc/sys/vm/drop_caches
  cat /checksums/* | md5sum -c -s
  echo "guest: round $round verified, disk size $(blockdev --getsize64 /dev/vda)."
done
umount /mnt
