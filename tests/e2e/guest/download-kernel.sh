#!/bin/bash
# Usage: download-kernel.sh DIRECTORY
# Unpacks Debian's cloud kernel into DIRECTORY. Installing the package would change what this
# machine boots.
set -euo pipefail

directory=$1
[[ ! -d $directory ]] || exit 0
temporary_directory=$(mktemp -d "$directory.XXXXXX")
trap 'rm -rf "$temporary_directory"' EXIT
package=$(LC_ALL=C apt-cache depends linux-image-cloud-amd64 | awk '$1 == "Depends:" { print $2 }')
(cd "$temporary_directory" && apt-get download -qq "$package")
dpkg-deb --extract "$temporary_directory"/*.deb "$temporary_directory/root"
mv "$temporary_directory/root" "$directory"
