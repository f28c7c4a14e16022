#!/bin/bash
# 1,000 ordered messages/s on four channels for 150 s, with early_bytes of 2 MB. hub1 is killed after 8 s; hub2 works.
# From 60 s on, fewer than 3,000 messages may be in flight. CONTROL=1 keeps the default early_bytes. Needs python3.
# CONTROL=healthy omits the kill. OUTAGE=10s restarts hub1 after that time.
# Usage: run.sh BINARY WORKDIR BASE_PORT. Needs jq and 80 ports. Exit 0: holds; 1: fails; 2: the set-up failed.
[ $# = 3 ] || { echo "usage: $0 BINARY WORKDIR BASE_PORT" >&2; exit 2; }
binary=$(realpath "$1"); base_port=$3
mkdir -p "$2" && case_directory=$(mktemp -d "$(realpath "$2")/case.XXXXXX") && cd "$case_directory" || exit 2
run_hopgate() { timeout 400 "$binary" --dir "$case_directory/net" "$@"; }
run_setup() { run_hopgate "$@" >>setup.log 2>&1 || { tail -3 setup.log; echo "SET-UP FAILED: $*"; exit 2; }; }
list_payloads() { run_hopgate inbox --ledger "$1" --json | jq -r '.payload | @base64d'; }
trap 'run_hopgate down >/dev/null 2>&1; rm -rf "$case_directory/net/data"' EXIT
limits=", limits: {early_bytes: ${EARLY_BYTES:-2000000}}"; [ "$CONTROL" = 1 ] && limits=
cat >topology.yaml <<T
ledgers:
$(for name in a b hub1; do echo "  - {name: $name, replicas: 4, finality_delay_ms: 200$limits}"; done)
  - {name: hub2, replicas: 4, finality_delay_ms: 300}
links:
$(for pair in "a, hub1" "a, hub2" "hub1, b" "hub2, b"; do echo "  - {between: [$pair], protocol: light_client}"; done)
T
run_setup up --topology topology.yaml --base-port "$base_port"
python3 -c '
import json, sys, time
started_at, count = time.time(), 0
while time.time() - started_at < 150:
    while count < (time.time() - started_at) * 1000:
        count += 1
        print(json.dumps(dict(source="a", destination="b", ordered=True, channel=f"c{count % 4}", payload=str(count))))
    sys.stdout.flush()
    time.sleep(0.02)' | run_hopgate send --batch - >sent.txt &
timeout 152 "$binary" --dir net inbox --ledger b --follow --json >executed.txt &
sleep 8; [ "$CONTROL" = healthy ] || { run_setup chaos kill --ledger hub1 ${OUTAGE:+--duration "$OUTAGE"} & }
late_count=0; echo -n "in flight, every 10 s:"
for index in $(seq 14); do
  sleep 10; in_flight=$(($(wc -l <sent.txt) - $(wc -l <executed.txt))); echo -n " $in_flight"
  [ "$index" -gt 5 ] && [ "$in_flight" -ge 3000 ] && late_count=$((late_count + 1))
done
echo; wait; rm executed.txt
[ "$(grep -c ^a/b/ sent.txt)" -gt 140000 ] || { echo "SET-UP FAILED: too few sends"; exit 2; }
run_hopgate refusals --ledger b --json | jq -r .code | sort | uniq -c
[ "$late_count" -le 1 ] || { echo "FAIL: the channels keep stalling on a healthy path"; exit 1; }
echo PASS
