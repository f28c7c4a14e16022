#!/usr/bin/env bash
# Runs every fuzz target on INPUT_COUNT inputs. The gateway's targets run a whole network per input, and get a hundredth.
# Usage: scripts/fuzz.sh INPUT_COUNT
set -euo pipefail
cd "$(dirname "$0")/.."
export input_count=${1:?usage: $0 INPUT_COUNT, for example: $0 20000}

run_target() {
  local count=$input_count output
  [[ $1 != ./internal/gateway/* ]] || count=$((count / 100 + 1))
  # Without minimization, the inputs go into the search instead of into shortening those that add coverage.
  if ! output=$(go test "$(dirname "$1")" -run '^$' -fuzz "^$2\$" -fuzztime "${count}x" -fuzzminimizetime 0 -parallel 1 2>&1); then
    echo "$output"
    return 1
  fi
  echo "ok $1 $2: $(grep -o 'elapsed: .*execs: [0-9]*' <<<"$output" | tail -n 1)"
}
export -f run_target

# Compiles the instrumented packages once, instead of in every parallel run.
go test ./internal/cli -run '^$' -fuzz '^$' >/dev/null
grep -rEo --include='*_test.go' '^func Fuzz\w+' . | sed 's/:func / /' |
  xargs -n 2 -P "$(nproc)" bash -c 'run_target "$@"' run_target
