package gateway_test

import (
	"bytes"
	"testing"

	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// A leader publishes a block once it has the certificate, when later blocks have reused the encoder.
func TestPublicationIsUnchangedByLaterBlocks(t *testing.T) {
	f := newFixture(t)
	var results []statemachine.Result
	var expected [][]byte
	f.alpha.OnBlock = func(_ statemachine.Block, result statemachine.Result) {
		if result.Publish != nil {
			results, expected = append(results, result), append(expected, result.Publish(linkquery.TopicBatches))
		}
	}
	f.runLoad(ir.Second, 3, newSend(beta))
	f.Settle(ir.Minute)
	expectEqual(t, "the number of blocks with batches", len(results), 10)
	for index, result := range results {
		if actual := result.Publish(linkquery.TopicBatches); !bytes.Equal(actual, expected[index]) {
			t.Fatalf("publication %d is %x, expected %x", index, actual, expected[index])
		}
	}
}
