#!/bin/sh
# Checks congestion.pml with Spin, and requires a counterexample from each unsafe variant.
set -eu
model=$(cd "$(dirname "$0")" && pwd)/congestion.pml
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

for check in ALL_RULES:0 UNBOUNDED_EXTENSION:1 NO_DISTRUST:1 NO_MINIMUM_RATE:1; do
	variant=${check%:*} error_count=${check#*:}
	spin "-D$variant" -run -O1 -m100000 "$model" >output
	if grep -q 'search depth too small' output || ! grep -q "errors: $error_count\$" output; then
		cat output
		echo "$variant: expected $error_count errors in a complete search" >&2
		exit 1
	fi
	echo "$variant: $error_count errors, as expected;$(grep -o ' [0-9]* states, stored' output)"
done
