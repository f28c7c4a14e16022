package seqset

import (
	"math/rand/v2"
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/ir"
)

func newTestDigestRecord(sequence uint64) DigestRecord {
	digest := ir.HashMessage(ir.Hash{}, persist.EncodeFields(sequence), ir.Hash{})
	return DigestRecord{Sequence: sequence, Digest: digest, HasResult: sequence%3 == 0}
}

func TestDigestLogRetainsEveryOrderAndReleasesAll(t *testing.T) {
	const count = 6000
	random := rand.New(rand.NewPCG(1, 1)).Perm(count)
	for name, test := range map[string]struct {
		getPosition func(index int) int
		hasKeys     bool
	}{
		"increasing":  {getPosition: func(index int) int { return index }},
		"three paths": {getPosition: func(index int) int { return index%3*count/3 + index/3 }},
		"decreasing":  {getPosition: func(index int) int { return count - 1 - index }, hasKeys: true},
		"random":      {getPosition: func(index int) int { return random[index] }, hasKeys: true},
	} {
		var log DigestLog
		log.Attach(storage.NewMemoryStore(), ir.Stream{})
		for index := range count {
			log.Add(newTestDigestRecord(2 * uint64(test.getPosition(index)+1)))
		}
		if log.Keyed.IsEmpty() == test.hasKeys {
			t.Errorf("%s: %d records have a key", name, log.Keyed.GetCardinality())
		}
		for _, released := range []uint64{0, count} {
			log.Release(RetainedDigests + released)
			for sequence := released + 2; sequence <= 2*count; sequence += 2 {
				if _, hasOdd := log.Get(sequence + 1); hasOdd ||
					log.FindRecord(sequence) != newTestDigestRecord(sequence) {
					t.Fatalf("%s: sequence %d or the next has the wrong record after a release to %d", name, sequence,
						released)
				}
			}
		}
		for range count / digestReleaseSize {
			log.Release(RetainedDigests + 2*count)
		}
		for _, run := range log.runs {
			if length := run.Next() - run.First(); length >= digestReleaseSize || !log.Keyed.IsEmpty() {
				t.Errorf("%s: %d records of a run and %d keys remain", name, length, log.Keyed.GetCardinality())
			}
		}
	}
}
