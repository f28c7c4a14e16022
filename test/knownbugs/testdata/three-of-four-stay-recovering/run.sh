#!/bin/bash
# A group of four stops cleanly, and three intact replicas start again.
# Usage: BINARY WORKDIR BASE_PORT. Needs 40 ports. Exit 0: holds; 1: fails; 2: the set-up failed.
# CONTROL=1 starts the fourth replica too.
[ $# = 3 ] || { echo "usage: $0 BINARY WORKDIR BASE_PORT" >&2; exit 2; }
B=$(realpath "$1"); P=$3
mkdir -p "$2" && W=$(mktemp -d "$(realpath "$2")/case.XXXXXX") && cd "$W" || exit 2
D=$W/net
h() { timeout 150 "$B" --dir "$D" "$@"; }
must() { h "$@" >>setup.log 2>&1 || { tail -3 setup.log; echo "SET-UP FAILED: $*"; exit 2; }; }
trap 'h down >/dev/null 2>&1; rm -rf "$D/data"' EXIT
cat >topology.yaml <<T
ledgers: [{name: a, replicas: 4, finality_delay_ms: 100}, {name: b, replicas: 4, finality_delay_ms: 100}]
links: [{between: [a, b], protocol: light_client}]
T
must up --topology topology.yaml --base-port "$P"
must send --from a --to b --payload first --wait
must down a
replicas=(a-r1 a-r2 a-r3); [ "$CONTROL" = 1 ] && replicas+=(a-r4)
must up "${replicas[@]}"
h send --from a --to b --payload second --request-timeout 30s && { echo PASS; exit 0; }
h ps | grep '^a-'
echo "FAIL: three intact replicas of four do not serve 40 s after their start"; exit 1
