#!/bin/sh
# The test guest's init process. Makes a file system, or verifies that of the previous boot. Then
# rewrites and verifies files until a line arrives on the console or the power button is pressed.
set -e
/bin/busybox --install -s /bin
trap 'echo "guest: exit status $?"; poweroff -f' EXIT
mkdir -p /dev /mnt /proc /checksums
mount -t devtmpfs none /dev
mount -t proc none /proc
depmod
modprobe -a virtio_pci virtio_blk button evdev
if mount -t ext4 -o errors=panic /dev/vda2 /mnt; then
  md5sum -c -s /mnt/checksums
  echo "guest: found the $(wc -l </mnt/checksums) files of the previous boot."
else
  mke2fs /dev/vda2
  mount -t ext4 -o errors=panic /dev/vda2 /mnt
fi
fstrim /mnt

exec 3<&0
(read -r _ <&3 && touch /stop) &
for button in /dev/input/event*; do
  (dd if="$button" of=/dev/null count=1 && touch /stop) &
done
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
cat /checksums/* >/mnt/checksums
umount /mnt
