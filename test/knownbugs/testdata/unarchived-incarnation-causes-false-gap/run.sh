#!/bin/bash
# A complete archive reports a gap after two restores with no archiver run between them, if the ledger has then pruned
# every record from before the first. CONTROL=1 runs the archiver between them. Needs 20 ports.
[ $# = 3 ] || { echo "usage: $0 BINARY WORKDIR BASE_PORT" >&2; exit 2; }
binary=$(realpath "$1") base_port=$3
. "$HOPGATE_SOURCE/test/knownbugs/harness/lib.sh"
mkdir -p "$2" && cd "$(mktemp -d "$(realpath "$2")/case.XXXXXX")" || exit 2
trap '(stop_network)' EXIT
cat >topology.yaml <<T
ledgers: [{name: a, replicas: 4}, {name: b, replicas: 4}]
links: [{between: [a, b], protocol: light_client}]
T
run_setup net up --topology topology.yaml --base-port "$base_port" --history-bytes 65536
head -c 30000 /dev/zero >payload
for index in {1..7}; do
  run_setup net archive --output archive; run_setup net send --from a --to b --payload-file payload --wait
done
run_setup net archive --output archive; sleep 3
for index in 1 2; do
  run_setup net down b; run_setup net ledger restore b; run_setup net up b; sleep 2
  [ "$CONTROL$index" = 11 ] && run_setup net archive --output archive
done
for _ in 1 2 3; do run_setup net send --from a --to b --payload-file payload --wait; done
sleep 6; run_setup net send --from a --to b --payload x --wait # A block prunes at most every 5 s.
run_logged net archive --output archive
for index in {1..7}; do run_setup net proof a/b/inbox/$index --archive archive; done
run_hopgate net proof a/b/inbox/99 --archive archive 2>&1 | tee proof.log
grep -q incomplete proof.log || { echo PASS; exit 0; }
echo "FAIL: the archive proves all 7 messages, but reports missing records"; exit 1
