#!/usr/bin/env bash
# Runs every fuzz target for DURATION, as many at a time as there are processors.
# Usage: scripts/fuzz.sh DURATION
set -euo pipefail
cd "$(dirname "$0")/.."
export duration=${1:?usage: $0 DURATION, for example: $0 10s}

run_target() {
  local output
  if ! output=$(go test "./$(dirname "$1")" -run '^$' -fuzz "^$2\$" -fuzztime "$duration" -parallel 1 2>&1); then
    echo "$output"
    return 1
  fi
  echo "ok $1 $2: $(grep -o 'execs: [0-9]*' <<<"$output" | tail -n 1)"
}
export -f run_target

grep -rEo --include='*_test.go' '^func Fuzz\w+' . | sed 's/:func / /' |
  xargs -n 2 -P "$(nproc)" bash -c 'run_target "$@"' run_target
