#!/usr/bin/env bash
# Runs the tests of the concurrent packages under the race detector, with networks of instrumented processes.
set -euo pipefail
cd "$(dirname "$0")/.."

# No test sees the exit status of a network's processes, so every report goes to a file.
report_directory=$(mktemp -d)
trap 'rm -rf "$report_directory"' EXIT
# By default each instrumented command would sleep for 1 s before it exits.
export GOFLAGS="$(go env GOFLAGS) -race" GORACE="log_path=$report_directory/race atexit_sleep_ms=0"

status=0
go test -tags long ./client/... ./signature ./internal/{api,archive,bench,explorer,keys,metrics,netdir,node,transport,virtualtime} \
  ./internal/{audit,storage}/... ./internal/cli/messagecmd ./test/e2e/{api,archive,commands,explorer,sdk} || status=$?
for report in "$report_directory"/race.*; do
  [ ! -e "$report" ] || { cat "$report"; status=1; }
done
exit $status
