#!/usr/bin/env bash
# Checks recovery.pml exhaustively: the recovery rule must pass, and each weakened rule must fail.
# Needs spin and a C compiler. With --all it adds the large cases, which take minutes and 4 GiB.
set -euo pipefail

model=$(cd "$(dirname "$0")" && pwd)/recovery.pml
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# check_case EXPECTED NAME=VALUE... runs one search. EXPECTED is "safe" or "unsafe".
check_case() {
  local expected=$1 result=incomplete
  shift
  spin "${@/#/-D}" -a "$model" >/dev/null
  cc -O1 -w -DSAFETY -DNOREDUCE -DMEMLIM=4096 -o pan pan.c
  ./pan -n -w24 >output.txt
  if grep -q '^pan:1: assertion violated' output.txt; then
    result=unsafe
  elif grep -q 'errors: 0' output.txt && ! grep -Eq 'Search not completed|depth too small' output.txt; then
    result=safe
  fi
  printf '%-6s %9s states  %s\n' "$result" "$(awk '/states, stored/ { print $1 }' output.txt)" "$*"
  if [[ $result != "$expected" ]]; then
    cat output.txt
    echo "the result is $result, expected $expected" >&2
    exit 1
  fi
}

check_case safe MEMBERS=3 TERMS=3 ENTRIES=3
check_case safe MEMBERS=4
check_case safe MEMBERS=4 ENTRIES=1 RESTARTS=2 RESTARTING=2
check_case safe MEMBERS=5 ENTRIES=1 RESTARTING=2
check_case unsafe RULE=NO_RULE
check_case unsafe RULE=QUORUM_POLL MEMBERS=5 ENTRIES=1 RESTARTING=2 CAMPAIGNS=1
check_case unsafe RULE=ANY_FENCE
check_case safe RULE=PARTIAL_POLL MEMBERS=4
check_case safe RULE=PARTIAL_POLL MEMBERS=4 ENTRIES=1 RESTARTS=2 RESTARTING=3 CAMPAIGNS=1
check_case unsafe RULE=PARTIAL_POLL_WITHOUT_FENCE MEMBERS=4 ENTRIES=1 RESTARTS=2 RESTARTING=3 CAMPAIGNS=1
check_case unsafe RULE=PARTIAL_POLL MEMBERS=5 ENTRIES=1 RESTARTING=2 CAMPAIGNS=1
check_case unsafe RULE=PARTIAL_POLL MEMBERS=6 ENTRIES=1 RESTARTS=2 RESTARTING=3 CAMPAIGNS=1 GUIDED=1
check_case safe MEMBERS=4 ENTRIES=1 RESTARTS=2 RESTARTING=3 CAMPAIGNS=1 MAX_DAMAGED=2
check_case unsafe RULE=PARTIAL_POLL MEMBERS=4 ENTRIES=1 RESTARTS=2 RESTARTING=3 CAMPAIGNS=1 MAX_DAMAGED=2
check_case safe MARKS=COUNT_UNCOVERED_MARKS TERMS=3
check_case safe MARKS=COUNT_UNCOVERED_MARKS RESTARTS=2 CAMPAIGNS=1
check_case unsafe MARKS=COUNT_ONLY_WIPES TERMS=3
check_case unsafe RULE=PARTIAL_POLL MEMBERS=4 ENTRIES=1 RESTARTS=2 RESTARTING=3 CAMPAIGNS=1 MAX_DAMAGED=2 UNRECOGNIZED=1
check_case safe MEMBERS=4 WITNESS_DISKS=3 ENTRIES=1 RESTARTS=2 RESTARTING=3 CAMPAIGNS=0
check_case unsafe MEMBERS=4 WITNESS_DISKS=3 ENTRIES=1 RESTARTS=3 CAMPAIGNS=0 WITNESS_ONE_ROUND=1
check_case unsafe MEMBERS=5 WITNESS_DISKS=4 ENTRIES=1 RESTARTS=2 RESTARTING=3 CAMPAIGNS=0 GUIDED=1

if [[ ${1:-} == --all ]]; then
  check_case safe MEMBERS=3 TERMS=3 RESTARTS=2
  check_case safe MEMBERS=4 RESTARTS=2 RESTARTING=2 CAMPAIGNS=1
  check_case safe MEMBERS=5 RESTARTING=2 CAMPAIGNS=1
  check_case safe MEMBERS=5 ENTRIES=1 RESTARTS=2 RESTARTING=2 CAMPAIGNS=1
  check_case safe RULE=PARTIAL_POLL MEMBERS=4 TERMS=3 RESTARTING=2
  check_case safe RULE=PARTIAL_POLL MEMBERS=4 ENTRIES=1 RESTARTS=2
  check_case safe RULE=PARTIAL_POLL MEMBERS=4 RESTARTS=2 RESTARTING=3 CAMPAIGNS=1
  check_case safe RULE=PARTIAL_POLL MEMBERS=4 ENTRIES=1 RESTARTS=3 RESTARTING=3 CAMPAIGNS=1
  check_case safe MARKS=COUNT_ALL_MARKS RESTARTS=3 CAMPAIGNS=1
  check_case safe MARKS=COUNT_UNCOVERED_MARKS RESTARTS=3 CAMPAIGNS=1
  check_case safe MARKS=COUNT_UNCOVERED_MARKS TERMS=3 RESTARTS=2
  check_case safe MARKS=COUNT_UNCOVERED_MARKS MEMBERS=4 RESTARTS=2 RESTARTING=2 CAMPAIGNS=1
  check_case safe RULE=PARTIAL_POLL MEMBERS=4 ENTRIES=1 RESTARTS=2 RESTARTING=3 CAMPAIGNS=1 MAX_DAMAGED=2 UNRECOGNIZED=0
  check_case unsafe RULE=PARTIAL_POLL MEMBERS=6 ENTRIES=1 RESTARTS=2 RESTARTING=3 CAMPAIGNS=1 GUIDED=1 UNRECOGNIZED=2
  check_case safe MEMBERS=4 WITNESS_DISKS=3 ENTRIES=1 RESTARTS=3 CAMPAIGNS=0
  check_case safe MEMBERS=4 WITNESS_DISKS=3 RESTARTS=2 RESTARTING=2 CAMPAIGNS=1
  check_case safe MEMBERS=4 WITNESS_DISKS=3 ENTRIES=1 RESTARTS=3 RESTARTING=3 CAMPAIGNS=0 MAX_DAMAGED=2 UNRECOGNIZED=1
  check_case safe MEMBERS=5 WITNESS_DISKS=4 ENTRIES=1 RESTARTS=2 RESTARTING=3 CAMPAIGNS=0 UNRECOGNIZED=1
  check_case unsafe MEMBERS=6 WITNESS_DISKS=4 ENTRIES=1 RESTARTS=2 RESTARTING=3 CAMPAIGNS=0 GUIDED=1
  check_case safe MEMBERS=6 WITNESS_DISKS=5 ENTRIES=1 RESTARTS=2 RESTARTING=3 CAMPAIGNS=0 GUIDED=1
  check_case unsafe RULE=ONE_ROUND MEMBERS=5 ENTRIES=1 RESTARTS=2 RESTARTING=2 CAMPAIGNS=1
fi
