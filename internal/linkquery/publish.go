package linkquery

import (
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Topics of a ledger's publications.
const (
	// TopicBatches lists all of a block's batches, with the bodies of those that can be delivered at once.
	// The list is empty if the checkpoint is published only for the ledger's witnesses.
	TopicBatches statemachine.Topic = 1 + iota
	// TopicWindowed lists, without bodies, the batches on links that have a challenge window.
	TopicWindowed
	// TopicWindowedDeferred has the data of TopicWindowed.
	TopicWindowedDeferred = statemachine.FirstDeferredTopic
)

// maxPublishedBytes bounds the bodies in a publication. Subscribers read the others from the outbox.
const maxPublishedBytes = 8 << 20

// Batch is one batch of a publication.
type Batch struct {
	Link     ir.LinkID
	Sequence uint64
	// Delivery is nil if only the position is published.
	Delivery *ir.Delivery
}

// Publication is a block's certified checkpoint with its batches.
type Publication struct {
	Checkpoint ir.Checkpoint
	// Certificate is as the leader sent it, not verified.
	Certificate ir.Quorum
	Batches     []Batch
}

// Publish returns the data on topic for a block's sealed deliveries, or nil if there is none.
func Publish(current *registry.Registry, topic statemachine.Topic, deliveries []*ir.Delivery) []byte {
	capacity := 16
	for index := 0; topic == TopicBatches && index < len(deliveries); index++ {
		capacity += 16 + deliveries[index].GetMaxSize()
	}
	data := wire.AppendUint(append(make([]byte, 0, min(capacity, maxPublishedBytes)), Version), current.Revision())
	headerSize := len(data)
	for _, delivery := range deliveries {
		profile := current.GetProfile(delivery.Link)
		hasWindow := profile != nil && profile.Link.ChallengeWindow > 0
		if topic != TopicBatches && (topic != TopicWindowed && topic != TopicWindowedDeferred || !hasWindow) {
			continue
		}
		hasBody := !hasWindow && len(data)+len(delivery.Body) <= maxPublishedBytes
		if data = wire.AppendUint(wire.AppendUint(data, delivery.Link), delivery.Sequence); hasBody {
			data = delivery.AppendWithLength(data)
		} else {
			data = wire.AppendBytes(data, "")
		}
	}
	if len(data) == headerSize && topic != TopicBatches {
		return nil
	}
	return data
}

func readBatches(reader *wire.Reader, checkpoint ir.Checkpoint) (batches []Batch) {
	for reader.Remaining() > 0 {
		batch := Batch{Link: ir.LinkID(reader.Uint32()), Sequence: reader.Uint()}
		if encoded := reader.Blob(); len(encoded) > 0 {
			delivery, err := ir.DecodeDelivery(encoded)
			if err != nil || delivery.Link != batch.Link || delivery.Sequence != batch.Sequence {
				reader.Fail("invalid delivery for batch %d of link %d", batch.Sequence, batch.Link)
				return nil
			}
			delivery.Checkpoint, batch.Delivery = checkpoint, delivery
		}
		batches = append(batches, batch)
	}
	return batches
}
