package collections

import (
	"math/rand/v2"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

func TestStreamIndexAgreesWithAMap(t *testing.T) {
	random, model := rand.New(rand.NewPCG(1, 0)), map[ir.Stream]*int{}
	ledgers, applications := []ir.LedgerID{0, 1, 2, 3, ir.MaxLedgerID}, []string{"", "inbox", "loans"}
	var index StreamIndex[int]
	for step := range 1000 {
		stream := ir.Stream{
			Source: ledgers[random.IntN(len(ledgers))], Destination: ledgers[random.IntN(len(ledgers))],
			Application: applications[random.IntN(len(applications))],
		}
		if actual := index.Get(stream); actual != model[stream] {
			t.Fatalf("step %d: the value of %v is %v, expected %v", step, stream, actual, model[stream])
		}
		if model[stream] == nil && random.IntN(4) == 0 {
			model[stream] = new(step)
			index.Add(stream, model[stream])
		}
	}
}
