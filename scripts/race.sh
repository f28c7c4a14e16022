#!/usr/bin/env bash
# Runs the tests of the concurrent packages under the race detector, with networks of instrumented processes.
set -euo pipefail
cd "$(dirname "$0")/.."

# No test sees the exit status of a network's processes, so every report goes to a file.
report_directory=$(mktemp -d)
trap 'rm -rf "$report_directory"' EXIT
# By default each instrumented command would sleep for 1 s before it exits.
export GOFLAGS="$(go env GOFLAGS) -race" GORACE="log_path=$report_directory/race atexit_sleep_ms=0"

# A process runs its tests in virtual time on one thread (internal/virtualtime), so the seeds of sharded_tests are
# divided among processes by their last digit.
sharded_tests=(TestProducerKeepsOrderUnderSeededFaults TestProducerKeepsOrderUnderSeededFaultsAndHandovers)
go test -tags long -c -o "$report_directory/client.test" ./client
shard_pids=()
for name in "${sharded_tests[@]}"; do
  for digit in {0..9}; do
    (cd client && exec "$report_directory/client.test" -test.timeout 10m -test.run "^$name\$/$digit\$") &
    shard_pids+=($!)
  done
done

status=0
go test -tags long -skip "^($(IFS='|' && echo "${sharded_tests[*]}"))\$" \
  ./client/... ./signature ./internal/{api,archive,bench,explorer,keys,metrics,netdir,node,transport,virtualtime} \
  ./internal/{audit,storage}/... ./internal/cli/messagecmd ./test/e2e/{api,archive,commands,explorer,sdk} || status=$?
for pid in "${shard_pids[@]}"; do
  wait "$pid" || status=1
done
for report in "$report_directory"/race.*; do
  [ ! -e "$report" ] || { cat "$report"; status=1; }
done
exit $status
