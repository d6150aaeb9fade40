#!/bin/bash
# server-0 freezes and resumes in a cycle for 60 s. The other three servers are healthy and almost idle.
# Usage: 35_flapping_server.sh [PAUSE_SECONDS=0.8] [RUN_SECONDS=0.4] [LIMIT=1200], or --control for no pause. Needs fio.
# Expected (P5): the server is excluded, so that a disk that reserves 1,000 IOPS misses windows for at most 10 s + one window.
[ "${1:-}" != --control ] || set -- 0 1.2
work_directory=$(mktemp -d)
cluster_directory=$work_directory/cluster
export FLOWDISK_CONFIG=$cluster_directory/client.toml
control_cluster() { local action=$1; shift; timeout -k 5 60 flowdisk cluster "$action" --dir "$cluster_directory" "$@"; }
remove_cluster() { jobs -p | xargs -r kill -9; wait; control_cluster down; [ -n "${KEEP_DIRECTORY:-}" ] || rm -rf "$work_directory"; }
trap 'remove_cluster >/dev/null 2>&1' EXIT
trap exit TERM INT
get_status_field() { flowdisk status --json | python3 -c 'import json, sys; print(json.load(sys.stdin)[sys.argv[1]])' "$1"; }
# start_load NAME URI SECONDS [FIO_OPTION...]: starts fio in the background and logs each completion.
start_load() {
  fio --name="$1" --ioengine=nbd --uri="$2" --time_based --runtime="$3" --rw=randwrite --bs=8k --iodepth=16 --size=32m \
    --write_lat_log="$work_directory/$1" --log_entries=200000 "${@:4}" >"$work_directory/$1.out" 2>&1 &
}
# summarize_load NAME SECONDS RATE: prints the longest stall in ms, the lowest rate of a 5 s window, and the seconds of windows under RATE.
summarize_load() {
  python3 - "$work_directory/$1_lat.1.log" "$2" "$3" <<'PYTHON'
import bisect, sys
duration_ms, reserved_rate = int(sys.argv[2]) * 1000, int(sys.argv[3])
times_ms = sorted(int(line.split(",")[0]) for line in open(sys.argv[1]))
bounds_ms = [0, *times_ms, max([duration_ms, *times_ms])]
rates = [(bisect.bisect_left(times_ms, start + 5000) - bisect.bisect_left(times_ms, start)) // 5 for start in range(0, duration_ms - 5000, 100)]
print("rate of every 50th window:", rates[::50], file=sys.stderr)
print(max(later - earlier for earlier, later in zip(bounds_ms, bounds_ms[1:])), min(rates), sum(rate < reserved_rate for rate in rates) // 10)
PYTHON
}
control_cluster up --etcd 1 --managers 1 --server-size 512M >/dev/null || exit 2
flowdisk disk create vm --size 32M --reservation 1000 --limit "${3:-1200}" >/dev/null
uri=$(flowdisk disk attach vm --host host-0)
server_pid=$(control_cluster ps | awk '$1 == "server-0" { print $3 }')
start_load vm "$uri" 70 --rw=randrw
load_pid=$!
sleep 10
end_seconds=$((SECONDS + 60))
while [ $SECONDS -lt $end_seconds ]; do kill -STOP "$server_pid"; sleep "${1:-0.8}"; kill -CONT "$server_pid"; sleep "${2:-0.4}"; done
wait $load_pid
flowdisk server list; flowdisk event list | tail -n +7 | head -20
eviction_count=$(flowdisk event list | grep -c server_down)
read -r stall_ms lowest_rate missed_seconds < <(summarize_load vm 70 1000)
echo "expected: windows under 1000 IOPS for <= 15 s; got: $missed_seconds of 60 s, lowest $lowest_rate IOPS, longest stall $stall_ms ms, $eviction_count evictions"
[ "$stall_ms" -le 10000 ] && [ "$missed_seconds" -le 15 ]
