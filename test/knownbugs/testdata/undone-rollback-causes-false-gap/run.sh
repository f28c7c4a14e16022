#!/bin/bash
# A fork marker outlasts the return of the correct disks, and causes a false gap after a later documented restore.
# CONTROL=1 does not run the archiver on the old disks. Needs 30 ports.
[ $# = 3 ] || { echo "usage: $0 BINARY WORKDIR BASE_PORT" >&2; exit 2; }
binary=$(realpath "$1") base_port=$3
. "$HOPGATE_SOURCE/test/knownbugs/harness/lib.sh"
mkdir -p "$2" && cd "$(mktemp -d "$(realpath "$2")/case.XXXXXX")" || exit 2
trap '(stop_network); rm -rf backups' EXIT
cat >topology.yaml <<T
ledgers: [{name: a, replicas: 4}, {name: b, replicas: 4}]
links: [{between: [a, b], protocol: light_client}]
T
head -c 30000 /dev/zero >payload
send_messages() { for _ in $(seq "$1"); do run_hopgate net --json send --from a --to b --payload-file payload --wait 2>/dev/null | tail -1 | jq -r .id >>ids; done; }
save_backup() { run_setup net down b; mkdir -p "backups/$1"; cp -a net/data/b* "backups/$1/" || exit 2; run_setup net up b; }
restore_backup() { run_setup net down b; rm -rf net/data/b*; cp -a "backups/$1"/* net/data/ || exit 2; run_setup net ledger restore b; run_setup net up b; sleep 2; }
check_proofs() { missing_count=0; for id in $(cat ids); do run_hopgate net proof $id --archive ${1:-archive} >/dev/null 2>&1 || missing_count=$((missing_count+1)); done; echo "missing $missing_count of $(wc -l <ids): $(run_hopgate net proof a/b/inbox/9999 --archive ${1:-archive} 2>&1)"; }
swap_disks() { run_setup net down; rm -rf net/data; cp -a "backups/$1" net/data || exit 2; run_setup net up; }
save_disks() { run_setup net down; mkdir -p backups; cp -a net/data "backups/$1" || exit 2; run_setup net up; }
run_setup net up --topology topology.yaml --base-port "$base_port" --history-bytes 65536
run_setup net archive --output archive; send_messages 2; save_disks old
send_messages 4; run_setup net archive --output archive; send_messages 4; save_disks correct
swap_disks old; send_messages 7
[ "$CONTROL" = 1 ] || run_logged net archive --output archive
swap_disks correct; send_messages 7; run_setup net archive --output archive
send_messages 4; sleep 6; send_messages 1 # A block prunes at most every 5 s.
save_backup 1; restore_backup 1; run_logged net archive --output archive
check_proofs | tee proofs.log
grep -q '^missing 0 ' proofs.log || { echo "SET-UP FAILED: the archive lacks records"; exit 2; }
grep -q incomplete proofs.log || { echo PASS; exit 0; }
echo "FAIL: a complete archive reports a gap"; exit 1
