#!/bin/bash
# A ledger is restored as documented in the middle of a rolling upgrade from ea271bc: two of four hosts have BINARY.
# $PREVIOUS_BINARY is ea271bc; without it, that commit is built from $HOPGATE_SOURCE. CONTROL=1 upgrades all four hosts.
# Usage: run.sh BINARY WORKDIR BASE_PORT. Needs jq and 20 ports on 127.0.0.1 to 127.0.0.4. Exit 0: holds; 1: fails; 2: the set-up failed.
[ $# = 3 ] || { echo "usage: $0 BINARY WORKDIR BASE_PORT" >&2; exit 2; }
B=$(realpath "$1"); P=$3
mkdir -p "$2" && W=$(mktemp -d "$(realpath "$2")/case.XXXXXX") && cd "$W" || exit 2
run_in() { local directory=$1; shift; timeout "${TIMEOUT:-90}" "${BINARY:-$B}" --dir "$W/$directory" "$@"; }
fail_setup() { tail -5 setup.log; echo "SET-UP FAILED: $*"; exit 2; }
require_in() { run_in "$@" >>setup.log 2>&1 || fail_setup "$@"; }
fail_case() { echo "FAIL: $*"; exit 1; }
# wait_until SECONDS COMMAND...
wait_until() { local end=$((SECONDS + $1)); shift; until "$@" >/dev/null 2>&1; do [ $SECONDS -lt $end ] || return 1; sleep 0.5; done; }
stop_processes() {
  local directory
  for directory in net hosts/*; do [ -d "$directory" ] && run_in "$directory" down >/dev/null 2>&1 & done; wait
  [ -n "$KEEP_DATA" ] || rm -rf net/data hosts/*/data backup*
}
trap stop_processes EXIT
# create_hosts initializes the operator's directory "net" from topology.yaml, and writes the bundles of four hosts.
create_hosts() {
  { echo hosts:; for index in 1 2 3 4; do echo "  - {name: host-$index, address: 127.0.0.$index}"; done; } >hosts.yaml
  require_in net init --topology topology.yaml --hosts hosts.yaml --base-port "$P"
  require_in net bundle --all-hosts --output hosts
}
# run_on_hosts COMMAND NAME... runs `up` or `down` on all hosts concurrently.
run_on_hosts() {
  local index pid pids= result=0
  for index in 1 2 3 4; do run_in hosts/host-$index "$@" --host host-$index >>setup.log 2>&1 & pids+=" $!"; done
  for pid in $pids; do wait $pid || result=1; done
  return $result
}
get_directory() { local paths=(hosts/*/processes/"$1"); echo "${paths[0]%/processes/*}"; }
get_pid() { jq -r .pid "$(get_directory "$1")/run/$1.lock"; }
get_leader() { run_in net ps --json | jq -r "select(.ledger == \"$1\" and .leader) | .name" | grep .; }
# run_for_processes COMMAND PROCESS... runs `up` or `down` concurrently, each on the host of its process.
run_for_processes() {
  local command=$1 name pid pids= result=0; shift
  for name; do run_in "$(get_directory "$name")" $command "$name" >>setup.log 2>&1 & pids+=" $!"; done
  for pid in $pids; do wait $pid || result=1; done
  return $result
}
back_up_replicas() {
  local name; mkdir -p backup
  for name; do
    run_for_processes down "$name" && cp -a "$(get_directory "$name")/data/$name" backup/ && run_for_processes up "$name" || fail_setup "backup of $name"
    sleep 1
  done
}
replace_disks_with_backups() { local name; for name; do rm -rf "$(get_directory "$name")/data/$name"; cp -a "backup/$name" "$(get_directory "$name")/data/"; done; }
is_restored() { run_in net health --json >health.json 2>/dev/null; [ -s health.json ] && ! grep -qE '"(rolled_back|restore_pending|stuck)"' health.json; }
is_settled() { local list; list=$(run_in net messages --ledger "$1" --json) && [ -z "$list" ]; }
list_inbox() { run_in net inbox --ledger "$1" --json | jq -r '.id + "=" + (.payload | @base64d)' | xargs; }
cat >topology.yaml <<T
ledgers: [{name: first, replicas: 4, finality_delay_ms: 100}, {name: hub, replicas: 4, finality_delay_ms: 1000}, {name: leaf, replicas: 4, finality_delay_ms: 100}]
links: [{between: [first, hub], protocol: light_client}, {between: [hub, leaf], protocol: light_client}]
T

if [ -z "$PREVIOUS_BINARY" ]; then
  mkdir source; PREVIOUS_BINARY=$W/hopgate-ea271bc
  git -C "$HOPGATE_SOURCE" archive ea271bc | tar -x -C source && (cd source && go build -o "$PREVIOUS_BINARY" ./cmd/hopgate) >>setup.log 2>&1 || fail_setup "build of ea271bc"
fi
BINARY=$PREVIOUS_BINARY; upgraded="leaf-r1 leaf-r2"
[ "$CONTROL" = 1 ] && upgraded+=" leaf-r3 leaf-r4"
create_hosts; run_on_hosts up || fail_setup up
require_in net send --from leaf --to first --payload one --wait
back_up_replicas leaf-r{1,2}
require_in net send --from leaf --to first --payload two --wait
back_up_replicas leaf-r{3,4}
for name in $upgraded; do BINARY=$B require_in "$(get_directory "$name")" restart --rolling; done
require_in net send --from leaf --to first --payload lost --wait
run_for_processes down leaf-r{1..4}           # step 1
replace_disks_with_backups leaf-r{1..4}       # step 2
BINARY=$B require_in net ledger restore leaf  # step 3
for name in leaf-r{1..4}; do                  # step 4, with each host's binary
  executable=$PREVIOUS_BINARY; [[ $upgraded == *$name* ]] && executable=$B
  TIMEOUT=10 BINARY=$executable run_for_processes up "$name" &
done; wait; BINARY=$B
if ! wait_until 40 is_restored; then
  run_in net ps | grep leaf; run_in net health 2>&1 | grep -m2 -A1 leaf
  fail_case "leaf does not serve 50 s after its restore; leaders stepped down $(cat hosts/*/logs/leaf-r?.log | grep -c 'stepped down') times"
fi
require_in net send --from leaf --to first --payload after --wait
echo PASS
