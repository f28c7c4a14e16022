#!/usr/bin/env bash
# Writes testdata/NAME.zip: the data directories of one ledger, with the manifest and proofs. Run it once per
# release that changes a format, and never replace an existing archive.
set -euo pipefail
cd "$(dirname "$0")"
archive=$PWD/testdata/${1:?usage: record.sh NAME}.zip
[ ! -e "$archive" ] || { echo "$archive exists already" >&2; exit 1; }

work_directory=$(mktemp -d)
hopgate=$work_directory/hopgate
export HOPGATE_DIR=$work_directory/network
trap '"$hopgate" down || true; rm -rf "$work_directory"' EXIT
go build -o "$hopgate" ../../cmd/hopgate
cd "$work_directory"
mkdir proofs

"$hopgate" up --preset demo --base-port "${BASE_PORT:-7000}"
"$hopgate" call --ledger alpha --app lending --input '{"method":"mint","account":"admin","amount":1000}'
"$hopgate" send --from alpha --to rollup --payload outbound --wait
"$hopgate" send --from rollup --to alpha --channel orders --ordered --payload committed --wait
"$hopgate" proof rollup/alpha/inbox/1 > proofs/first-epoch.json
"$hopgate" profile rotate --ledger alpha
"$hopgate" down

# What follows is only in the Raft log, because the replicas are killed before their next state commit.
"$hopgate" up
"$hopgate" send --from rollup --to alpha --channel orders --ordered --payload logged --wait
"$hopgate" proof rollup/alpha/inbox/2 > proofs/second-epoch.json
"$hopgate" proof alpha/rollup/inbox/1 --format binary > proofs/four-hops.bin
"$hopgate" down gamma
"$hopgate" send --from alpha --to gamma --payload unsettled
"$hopgate" chaos kill --all

cp "$HOPGATE_DIR/manifest.json" .
mv "$HOPGATE_DIR"/data/alpha-r* .
python3 -m zipfile -c "$archive" manifest.json proofs alpha-r*
