package linkquery

import (
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Topics of a ledger's publications.
const (
	// TopicBatches lists a block's batches on the links of the first relayer shard, with the bodies of those that can
	// be delivered at once. The list may be empty, because the ledger's witnesses need the checkpoint too.
	TopicBatches statemachine.Topic = 1 + iota
	// TopicWindowed lists, without bodies, the batches on links that have a challenge window.
	TopicWindowed
	// TopicWindowedDeferred has the data of TopicWindowed.
	TopicWindowedDeferred = statemachine.FirstDeferredTopic
	// shardTopicBase plus the index of any further shard is the TopicBatches of that shard.
	shardTopicBase = statemachine.FirstDeferredTopic - registry.MaxRelayerShards
)

// GetBatchTopic returns the topic with the batches of a relayer shard.
func GetBatchTopic(shard int) statemachine.Topic {
	if shard == 0 {
		return TopicBatches
	}
	return shardTopicBase + statemachine.Topic(shard)
}

// isOnTopic reports whether topic lists the batches of the link with profile, which may be nil.
func isOnTopic(profile *registry.Profile, topic statemachine.Topic) bool {
	switch {
	case profile == nil:
		return topic == TopicBatches
	case topic == TopicWindowed || topic == TopicWindowedDeferred:
		return profile.Link.ChallengeWindow > 0
	}
	return topic == GetBatchTopic(profile.GetRelayerShard())
}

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
	capacity, isBatchTopic := 16, topic == TopicBatches || topic > shardTopicBase && !topic.IsDeferred()
	for _, delivery := range deliveries {
		if isBatchTopic && isOnTopic(current.GetProfile(delivery.Link), topic) {
			capacity += 16 + delivery.GetMaxSize()
		}
	}
	data := wire.AppendUint(append(make([]byte, 0, min(capacity, maxPublishedBytes)), Version), current.Revision())
	headerSize := len(data)
	for _, delivery := range deliveries {
		profile := current.GetProfile(delivery.Link)
		if !isOnTopic(profile, topic) {
			continue
		}
		hasWindow := profile != nil && profile.Link.ChallengeWindow > 0
		hasBody := !hasWindow && len(data)+len(delivery.Body) <= maxPublishedBytes
		if data = wire.AppendUint(wire.AppendUint(data, delivery.Link), delivery.Sequence); hasBody {
			data = delivery.AppendWithLength(data)
		} else {
			data = wire.AppendBytes(data, "")
		}
	}
	if len(data) == headerSize && !isBatchTopic {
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
