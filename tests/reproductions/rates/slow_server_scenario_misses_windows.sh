#!/bin/bash
# Runs scenarios/qos/slow-server.toml, which needs about 14 cores.
report=$(flowdisk-load run "$FLOWDISK_SOURCE/scenarios/qos/slow-server.toml")
echo "$report"
verdict=$(grep '^P5 ' <<<"$report") || exit 2
echo "expected every window outside the exemption to be met, got: $verdict"
[[ $verdict == *HELD* ]]
