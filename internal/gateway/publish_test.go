package gateway_test

import (
	"bytes"
	"testing"

	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// A leader takes a block's publication after Apply, and sends it when later blocks have reused the encoder. The
// blocks of the hub also encode history records.
func TestPublicationHasTheStoredBatchAfterLaterBlocks(t *testing.T) {
	f := newFixture(t)
	link := f.GetLink("hub", "beta")
	link.IsCut, f.GetLink("hub", "alpha").IsCut = true, true
	var publications [][]byte
	f.hub.OnBlock = func(_ statemachine.Block, result statemachine.Result) {
		if f.hub.ReadBatch(link.ID, uint64(len(publications)+1)) != nil {
			publications = append(publications, result.Publish(linkquery.TopicBatches))
		}
	}
	for range 10 {
		f.alpha.Post(newSend(beta), newSend(hub))
		f.Run(100)
	}
	f.RunUntil(2*ir.Second, "ten batches", func() bool { return len(publications) == 10 })
	for index, publication := range publications {
		if body := f.ReadDelivery(link.ID, uint64(index+1)).Body; !bytes.Contains(publication, body) {
			t.Fatalf("publication %d is %x, expected the body %x in it", index, publication, body)
		}
	}
}
