#!/usr/bin/env bash
# Runs the cases in testdata on real processes. Each shows an open bug of docs/known-issues.md, and is expected to fail.
# Usage: run.sh [CASE...]. A case's run.sh takes BINARY WORKDIR BASE_PORT, and exits 1 while its bug exists, 0 if the
# promise holds and 2 if its set-up failed. Only a failed set-up fails this script: some bugs are races, so a pass is logged.
set -euo pipefail
cd "$(dirname "$0")"
export HOPGATE_SOURCE="$PWD/../.." PYTHONPATH="$PWD/harness"
readonly ports_per_case=200 case_timeout_seconds=900
# The Go tests reserve their ports from 8192 on.
base_port=${BASE_PORT:-3100}

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
go build -o "$work_directory/hopgate" ../../cmd/hopgate

run_case() {
  local name=$1 port=$2 log="$work_directory/$1.log" exit_status=0
  timeout "$case_timeout_seconds" "$PWD/testdata/$name/run.sh" "$work_directory/hopgate" "$work_directory/$name" "$port" \
    </dev/null >"$log" 2>&1 || exit_status=$?
  case $exit_status in
    1) echo "expected failure: $name: $(tail -n 1 "$log")" ;;
    0) echo "unexpected pass: $name; if its bug is fixed, delete the case and its known issue" ;;
    *) cat "$log"; echo "FAIL $name: its set-up exited with $exit_status"; return 1 ;;
  esac
}

names=("$@")
[ $# -gt 0 ] || mapfile -t names < <(ls testdata)
pids=() status=0
for index in "${!names[@]}"; do
  run_case "${names[index]}" $((base_port + index * ports_per_case)) &
  pids+=($!)
done
for pid in "${pids[@]}"; do
  wait "$pid" || status=1
done
exit $status
