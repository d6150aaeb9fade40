#!/bin/bash
# Usage: experiment.sh 1|2|3 OLD_PROGRAM
cd "$(dirname "$0")"; P=$PWD/../build/release/flowdisk; H=GLIBC_TUNABLES=glibc.malloc.hugetlb=1
case $1 in
1) ./compare.py "021=flowdisk --program $2" 'u80=flowdisk' 'u97=flowdisk --env OFFU=0.97' 'u97nost=flowdisk --env OFFU=0.97 --env NOST=1' 'none=flowdisk --env OFFU=2 --env NOST=1' "u97huge=flowdisk --env OFFU=0.97 --env $H" --dir /dev/shm --jobs write read --seconds 2 | cut -d'|' -f2-4,6-8 | sed 's/etcd [0-9.]*, //; s/manager [0-9.]*, //';;
2) taskset -c 0-17 /usr/bin/python3 experiment.py u80=$P u97=$P:OFFU=0.97 u97huge=$P:OFFU=0.97,$H --server-cores 6 --jobs read mix target light --runs 3 | sed 's/ sw .*//; s/ all [0-9]*//';;
3) truncate -s 10G /var/tmp/fs.img; mkfs.ext4 -q /var/tmp/fs.img; mkdir -p /mnt/x; L=$(losetup --direct-io=on -f --show /var/tmp/fs.img); mount $L /mnt/x
   FRESH=1 DEV=${L#/dev/} taskset -c 0-7 /usr/bin/python3 experiment.py off=$P:GAPK=0,NOINIT=1 gap=$P:NOINIT=1 init=$P:GAPK=0 both=$P --hosts 100 --server-cores 4 --dir /mnt/x --iops 15000 --jobs one share light --runs 3 | sed 's/ logic [0-9.]*//; s/ x[0-9.]* ([0-9.-]*)//'
   umount /mnt/x; losetup -d $L;;
esac
