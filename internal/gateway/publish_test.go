package gateway_test

import (
	"bytes"
	"testing"

	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// A block's batches and its history share one encoder, and the publication follows both. A leader sends it
// once it has the certificate, when later blocks have reused the encoder.
func TestPublicationHasTheStoredBatches(t *testing.T) {
	f := newFixture(t)
	link, sequence := f.GetLink("alpha", "hub").ID.Sublink(0), uint64(1)
	var publications, batches [][]byte
	f.alpha.OnBlock = func(_ statemachine.Block, result statemachine.Result) {
		for ; f.alpha.ReadBatch(link, sequence) != nil; sequence++ {
			publications = append(publications, result.Publish(linkquery.TopicBatches))
			batches = append(batches, bytes.Clone(f.alpha.ReadBatch(link, sequence)))
		}
	}
	for range 40 {
		f.beta.Post(newSend(alpha))
		f.runLoad(100, 3, newSend(beta))
	}
	f.Settle(ir.Minute)
	expectEqual(t, "whether at least 40 batches were compared", sequence > 40, true)
	for index, batch := range batches {
		if !bytes.Contains(publications[index], batch) {
			t.Fatalf("the publication lacks batch %d", index+1)
		}
	}
}
