#!/bin/bash
# The directory's own abandoned proposal blocks a revocation and a restore. CONTROL=1 leaves c-r3 running. Needs jq and 45 ports.
[ $# = 3 ] || { echo "usage: $0 BINARY WORKDIR BASE_PORT" >&2; exit 2; }
binary=$(realpath "$1") base_port=$3
. "$HOPGATE_SOURCE/test/knownbugs/harness/lib.sh"
mkdir -p "$2" && cd "$(mktemp -d "$(realpath "$2")/case.XXXXXX")" || exit 2
trap '(stop_network)' EXIT
cat >topology.yaml <<T
ledgers: [{name: a, replicas: 4}, {name: b, replicas: 4}, {name: c, replicas: 4}]
links: [{between: [a, b], protocol: light_client}, {between: [b, c], protocol: light_client}]
T
run_setup net up --topology topology.yaml --base-port "$base_port"
run_setup net send --from b --to c --payload first --wait
# a hangs, so the operator uses b, which crashes during the command.
hung_pids=$(for index in 1 2 3 4; do get_local_pid "a-r$index"; done); kill -STOP $hung_pids
crashed_pids=$(for index in 1 2 3 4; do get_local_pid "b-r$index"; done)
"$binary" --dir net replica replace c-r2 --sequencer b --timeout 3s & command_pid=$!
until [ -e net/operator/proposed.revision ] || [ $SECONDS -gt 90 ]; do :; done
kill -KILL $crashed_pids; wait "$command_pid"; kill -CONT $hung_pids
[ -e net/operator/proposed.revision ] || { echo "SET-UP FAILED: the change was committed"; exit 2; }
run_setup net up; sleep 3
[ "$CONTROL" = 1 ] || run_setup net down c-r3
run_logged net registry resume --sequencer a
run_setup net up; run_setup net down b
for attempt in 1 2; do
  run_hopgate net profile revoke --ledger c --timeout 3s 2>&1 | tee revoke.log
  grep -q 'has proposed' revoke.log || { grep -qi 'revision' revoke.log && { echo PASS; exit 0; }; exit 2; }
  run_logged net registry resume --sequencer a --timeout 3s
done
run_logged net ledger restore b --timeout 3s
run_logged net ledger restore b --timeout 3s --ignore-proposals
echo "FAIL: the only directory is blocked by its own proposal, and registry resume does not unblock it"; exit 1
