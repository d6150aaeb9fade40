#!/bin/bash
# Usage: download-packages.sh DIRECTORY
# Unpacks Debian's Cinder and Nova, with the Python packages that they need and this machine lacks,
# into DIRECTORY. Installing them would take longer, and start the iSCSI services.
set -euo pipefail

directory=$1
[[ ! -d $directory ]] || exit 0
temporary_directory=$(mktemp -d "$directory.XXXXXX")
trap 'rm -rf "$temporary_directory"' EXIT
mapfile -t packages < <(
  LC_ALL=C apt-get install --simulate --no-install-recommends \
    python3-cinder python3-libvirt python3-nova | awk '$1 == "Inst" && $2 ~ /^python/ { print $2 }'
)
mkdir -p "$temporary_directory/root/usr/lib/python3/dist-packages"
if ((${#packages[@]} > 0)); then
  (cd "$temporary_directory" && apt-get download -qq "${packages[@]}")
  for package in "$temporary_directory"/*.deb; do
    dpkg-deb --extract "$package" "$temporary_directory/root"
  done
fi
mv "$temporary_directory/root" "$directory"
