#!/usr/bin/env bash
# Writes testdata/blocks/rules-VERSION.zip: the blocks of 8 simulator seeds with their digests. VERSION is the newest
# rules version. Record it again after each change to its rules, and never once it is released.
set -euo pipefail
cd "$(dirname "$0")"
archive=$PWD/testdata/blocks/rules-${1:?usage: record-blocks.sh VERSION}.zip
# The stride is odd, so the seeds differ in the remainders that select rollbacks and incidents.
go test ../../internal/sim -count=1 -run 'TestRecordSeeds$' -sim.first=1 -sim.count=24 -sim.stride=3 -sim.record="$archive"
