package seqset

import (
	"encoding/json"
	"math/rand/v2"
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
)

func TestUnknownRangesKeepEarlierVerdicts(t *testing.T) {
	const end = 200
	for seed := range uint64(50) {
		random, set, model := rand.New(rand.NewPCG(seed, 1)), &VerdictSet{}, map[uint64]ir.Verdict{}
		for first := uint64(1); first < end; first += 20 {
			for range 30 {
				if sequence := 1 + random.Uint64N(end); model[sequence] == 0 {
					model[sequence] = ir.Verdict(1 + random.IntN(3))
					set.Add(sequence, model[sequence])
				}
			}
			start := first + random.Uint64N(2)*10
			set.AddUnknown(start, first+20)
			for sequence := start; sequence < first+20; sequence++ {
				if model[sequence] == 0 {
					model[sequence] = ir.VerdictUnknown
				}
			}
			encoded, err := json.Marshal(set)
			persist.CheckStored(err)
			set = &VerdictSet{}
			persist.CheckStored(json.Unmarshal(encoded, set))
			for sequence := range uint64(end + 2) {
				if verdict := set.Get(sequence); verdict != model[sequence] {
					t.Fatalf("seed %d: sequence %d has verdict %d, expected %d", seed, sequence, verdict,
						model[sequence])
				}
			}
			if set.CountVerdicts() != uint64(len(model)) || model[set.Watermark+1] != 0 {
				t.Fatalf("seed %d: %d verdicts, expected %d; watermark %d", seed, set.CountVerdicts(), len(model),
					set.Watermark)
			}
		}
	}
}

func TestKnownIssueFailedSequencesAreNeverReleased(t *testing.T) {
	const messageCount, failureInterval = 1 << 22, 100
	var set VerdictSet
	for sequence := uint64(1); sequence <= messageCount; sequence++ {
		verdict := ir.VerdictExecuted
		if sequence%failureInterval == 0 {
			verdict = ir.VerdictExpired
		}
		set.Add(sequence, verdict)
	}
	encoded, err := json.Marshal(&set)
	const failureCount = messageCount / failureInterval
	if err != nil || len(encoded) > 3*failureCount {
		t.Fatalf("%d failures take %d bytes, expected at most 3 each; error: %v", failureCount, len(encoded), err)
	}
	knownissue.Expect(t, len(encoded) > failureCount, "a stream's state grows with each failed message")
}
