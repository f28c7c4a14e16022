#!/usr/bin/env bash
# Runs the reference flows on a new fallowmere network on this machine, prints the report and deletes the network.
# Usage: scripts/benchmark.sh RATE DURATION WINDOW [BENCH_FLAG...]
set -euo pipefail
if [ $# -lt 3 ]; then
  echo "usage: $0 RATE DURATION WINDOW [BENCH_FLAG...], for example: $0 30000 60s 15s --no-wait-settled" >&2
  exit 2
fi
rate=$1 duration=$2 window=$3
shift 3

work_directory=$(mktemp -d)
hopgate=$work_directory/hopgate
export HOPGATE_DIR=$work_directory/network
trap '"$hopgate" down >&2 || true; rm -rf "$work_directory"' EXIT
(cd "$(dirname "$0")/.." && CGO_ENABLED=0 go build -o "$hopgate" ./cmd/hopgate)

# The 334 replicas share one disk, so each keeps less history than the default. It writes the same bytes.
"$hopgate" up --preset fallowmere --challenge-window "$window" --history-bytes 8000000 --event-bytes 16000000 >&2
"$hopgate" bench --rate "$rate" --duration "$duration" --no-history "$@"
