#!/usr/bin/env bash
# Runs scenarios of docs/internals/scenarios.md on new networks on this machine. It exits 1 if a target is missed.
# Usage: [BINARIES=DIRECTORY] scripts/scenarios.sh [FLAG...] SCENARIO...; -help lists the flags and the scenarios.
# BINARIES is a directory with the programs that this script builds otherwise.
# The scenarios promises and reads run alone and take RATE, DURATION in seconds and SEED instead of flags.
set -euo pipefail
rate=${RATE:-30000} duration=${DURATION:-40}

start_network() {
  cd "$work_directory"
  hopgate up --preset fallowmere --challenge-window 15s --history-bytes 8000000 --event-bytes 16000000 >&2
}

run_reads() {
  hopgate explorer >&2 &
  local explorer_id=$! status=0
  (sleep 15 && reads -duration "$((duration - 20))s" > reads.txt) &
  local reads_id=$!
  hopgate bench --rate "$rate" --duration "${duration}s" --warmup 5s --no-history --no-wait-settled || status=$?
  wait "$reads_id" || status=$?
  kill "$explorer_id"
  cat reads.txt
  return "$status"
}

run_promises() {
  hopgate topology flows > flows.csv
  hopgate chaos random --seed "${SEED:-1}" --duration "$((duration - 5))s" --actions kill,pause,partition,wipe,rollback > faults.txt &
  local chaos_id=$! status=0
  promises -flows flows.csv -rate "$rate" -duration "${duration}s" || status=$?
  wait "$chaos_id" || status=$?
  cat faults.txt
  return "$status"
}

work_directory=$(mktemp -d)
binary_directory=$(cd "${BINARIES:-$work_directory}" && pwd)
export HOPGATE_DIR=$work_directory/network PATH=$binary_directory:$PATH
trap '[ ! -d "$HOPGATE_DIR" ] || hopgate down >&2 || true; rm -rf "$work_directory"' EXIT
if [ -z "${BINARIES:-}" ]; then
  (cd "$(dirname "$0")/.." &&
    CGO_ENABLED=0 go build -o "$binary_directory" ./cmd/hopgate ./test/{scenarios,reads,promises/cmd/promises})
fi
case $* in
  promises) start_network; run_promises ;;
  reads) start_network; run_reads ;;
  *) scenarios "$@" ;;
esac
