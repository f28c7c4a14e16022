#!/bin/bash
# A storm of forged batches hits a hub for 12 s, and its leader is restarted gracefully meanwhile. The counts in its refusal log
# must add up to the forgeries that it refused. CONTROL=1 omits the restart.
# Usage: run.sh BINARY WORKDIR BASE_PORT. Needs jq and 80 ports. Exit 0: holds; 1: fails; 2: the set-up failed.
[ $# = 3 ] || { echo "usage: $0 BINARY WORKDIR BASE_PORT" >&2; exit 2; }
binary=$(realpath "$1"); base_port=$3
mkdir -p "$2" && case_directory=$(mktemp -d "$(realpath "$2")/case.XXXXXX") && cd "$case_directory" || exit 2
run_hopgate() { timeout 400 "$binary" --dir "$case_directory/net" "$@"; }
run_setup() { run_hopgate "$@" >>setup.log 2>&1 || { tail -3 setup.log; echo "SET-UP FAILED: $*"; exit 2; }; }
trap 'run_hopgate down >/dev/null 2>&1; rm -rf "$case_directory/net/data"' EXIT
run_setup up --base-port "$base_port"
run_setup bench --rate 100 --duration 5s
leader=$(run_hopgate ps | awk '$3 == "hub" && $NF == "leader" {print $1}')
run_setup chaos storm --ledger hub --rate 3000 --duration 12s & storm_process_id=$!
sleep 6
[ "$CONTROL" = 1 ] || run_setup restart --rolling "$leader"
wait $storm_process_id || exit 2
sleep 5
expected_count=$(grep -oP '\d+(?= invalid_signature)' setup.log) || exit 2
logged_count=$(run_hopgate refusals --ledger hub --json | jq -s 'map(select(.code == "invalid_signature") | .count | tonumber) | add')
echo "forgeries refused: $expected_count; logged: $logged_count"
[ "$logged_count" -ge "$expected_count" ] || { echo "FAIL: refused forgeries are missing from the log"; exit 1; }
echo PASS
