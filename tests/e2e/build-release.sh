#!/bin/bash
# Usage: build-release.sh COMMIT DIRECTORY
# Builds the program flowdisk of COMMIT into DIRECTORY, unless that exists.
set -euo pipefail

commit=$1
directory=$2
[[ ! -d $directory ]] || exit 0
# A fixed path lets ccache reuse an interrupted build.
source_directory=$directory.source
trap 'rm -rf "$source_directory"' EXIT
mkdir -p "$source_directory/output"
git archive "$commit" | tar --extract --directory "$source_directory"
cmake -S "$source_directory" --preset release -DBUILD_TESTING=OFF --log-level=WARNING >/dev/null
cmake --build "$source_directory/build/release" --target flowdisk -- --quiet
mv "$source_directory/build/release/flowdisk" "$source_directory/output"
mv "$source_directory/output" "$directory"
