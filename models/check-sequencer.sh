#!/bin/sh
# Checks sequencer.pml with Spin, and requires a counterexample from each unsafe variant.
set -eu
model=$(cd "$(dirname "$0")" && pwd)/sequencer.pml
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# check_variant VARIANT EXPECTED_ERROR_COUNT
check_variant() {
	spin "-D$1" -a "$model" >/dev/null
	cc -O1 -w -DSAFETY -o pan pan.c
	./pan -m100000 >output
	if grep -q 'search depth too small' output || ! grep -q "errors: $2\$" output; then
		cat output
		echo "$1: expected $2 errors in a complete search" >&2
		exit 1
	fi
	echo "$1: $2 errors, as expected;$(grep -o ' [0-9]* states, stored' output)"
}

check_variant ALL_RULES 0
for variant in NO_FENCE EARLY_REVISIONS TWO_COORDINATORS; do
	check_variant "$variant" 1
done
