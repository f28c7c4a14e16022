#!/bin/sh
# Checks outcome.pml, routing.pml and binding.pml with Spin, and requires a counterexample from each unsafe variant.
set -eu
model=$(cd "$(dirname "$0")" && pwd)/outcome.pml
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# check_property VARIANT PROPERTY EXPECTED_ERROR_COUNT
check_property() {
	spin "-D$1" -a "$model" >/dev/null
	cc -O1 -w -DNFAIR=3 -DNOREDUCE -o pan pan.c
	./pan -a -f -m100000 -N "$2" >output
	if grep -q 'search depth too small' output || ! grep -q "errors: $3\$" output; then
		cat output
		echo "$1 $2: expected $3 errors in a complete search" >&2
		exit 1
	fi
	echo "$1 $2: $3 errors, as expected;$(grep -o ' [0-9]* states, stored' output)"
}

check_property DESTINATION_DECIDES safety 0
check_property DESTINATION_DECIDES authority 0
check_property DESTINATION_DECIDES liveness 0
check_property SOURCE_FAILS safety 1

model=$(dirname "$model")/routing.pml
check_property ALL_RULES liveness 0
for variant in REPORTS_STOP_TIMEOUT REPORTS_OUTRANK_ANSWERS NO_PROBES QUEUE_WITHOUT_TIMER QUEUE_STOPS_RESENDS; do
	check_property "$variant" liveness 1
done

model=$(dirname "$model")/binding.pml
check_property ALL_RULES safety 0
for variant in NO_DIGESTS PRUNED_CONFLICTS NO_STREAM_ENDS LOST_ATTEMPTS; do
	check_property "$variant" safety 1
done
