#!/usr/bin/env bash
# Runs one scenario of docs/scenarios.md on a new 60-ledger network on this machine, prints the report and deletes the network.
# Usage: [RATE=30000] [DURATION=40] scripts/scenarios.sh SCENARIO, where DURATION is in seconds.
set -euo pipefail
rate=${RATE:-30000} duration=${DURATION:-40}
# Faults start after this many seconds of load.
fault_start=15
event_bytes=16000000

start_network() {
  hopgate up --challenge-window 15s --history-bytes 8000000 --event-bytes "$event_bytes" "${@:---preset=fallowmere}" >&2
}

run_bench() {
  hopgate bench --rate "$rate" --duration "${duration}s" --warmup 5s --no-history --no-wait-settled "$@"
}

# Runs the given command during the reference load, and fails if either fails.
run_during_bench() {
  (sleep "$fault_start" && "$@" > command.txt) &
  local command_id=$! status=0
  run_bench || status=$?
  wait "$command_id" || status=$?
  cat command.txt
  return "$status"
}

# Runs bench on the reference flows after the given awk program has edited them.
# The columns are source, destination, weight, ordered, hops and floor_ms.
run_edited_flows() {
  hopgate topology flows | awk -F, -v OFS=, "NR == 1 { print; next } $1" > flows.csv
  start_network
  run_bench --flows flows.csv
}

kill_leaders() {
  hopgate chaos kill --leader-of hub-a --duration 10s
  hopgate chaos kill --leader-of hub-b --duration 5s
}

run_storm() {
  hopgate chaos storm --rate 60000 --duration "$((duration - fault_start))s"
  echo "Refusals logged by hub-a: $(hopgate refusals --ledger hub-a --json | wc -l)"
}

# Sends from one source to one destination over a hub. The arguments are the rate and the payload size.
run_competing_load() {
  printf 'source,destination,weight\ncore-00,core-01,1\n' > competing.csv
  local rate=$1 duration=$((duration - fault_start))
  run_bench --flows competing.csv --payload-bytes "$2" --no-commit-inbox |
    grep -E '^(Sent|  refused|all .*[.].*[.].*[.])' | sed 's/^/Competing load: /'
}

run_reads() {
  hopgate explorer >&2 &
  local explorer_id=$! status=0
  reads -duration "$((duration - fault_start - 5))s" || status=$?
  kill "$explorer_id"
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

run_scenario() {
  case $1 in
    leader-kill) start_network; run_during_bench kill_leaders ;;
    hub-outage) start_network; duration=$((duration + 35)); run_during_bench hopgate chaos kill --ledger hub-a --duration 30s ;;
    overload) event_bytes=256000000; start_network; rate=$((rate * 7 / 3)); run_bench --refuse-when-overloaded ;;
    storm) start_network; run_during_bench run_storm ;;
    promises) start_network; run_promises ;;
    reads) start_network; run_during_bench run_reads ;;
    large-payloads) start_network; run_during_bench run_competing_load 100 131072 ;;
    busy-source) start_network; run_during_bench run_competing_load 15000 128 ;;
    generated)
      hopgate topology generate --seed "${SEED:-1}" --flows flows.csv > topology.yaml
      start_network --topology topology.yaml
      run_bench --flows flows.csv
      ;;
    one-destination) run_edited_flows '$2 == "core-01" { $3 = 1; print }' ;;
    ordered-fan-out) run_edited_flows '$1 == "core-00" { $3 = 1; $4 = "true"; print }' ;;
    optimistic) run_edited_flows '$6 < 600000 { $3 /= 12 } { print }' ;;
    four-hops) run_edited_flows '$5 < 4 { $3 /= 30 } { print }' ;;
    *) echo "unknown scenario \"$1\"; docs/scenarios.md lists them" >&2; exit 2 ;;
  esac
}

if [ $# -ne 1 ]; then
  echo "usage: $0 SCENARIO; docs/scenarios.md lists the scenarios" >&2
  exit 2
fi
work_directory=$(mktemp -d)
export HOPGATE_DIR=$work_directory/network PATH=$work_directory:$PATH
trap '[ ! -d "$HOPGATE_DIR" ] || hopgate down >&2 || true; rm -rf "$work_directory"' EXIT
(cd "$(dirname "$0")/.." && CGO_ENABLED=0 go build -o "$work_directory" ./cmd/hopgate ./test/promises/cmd/promises ./test/reads)
cd "$work_directory"
run_scenario "$1"
