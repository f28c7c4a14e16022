package subscription

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// Publication is a block's output. It is sent, in height order, once the collection of its certificate has ended.
type Publication struct {
	height      uint64
	statement   []byte
	topics      []topicData
	certificate ir.Quorum
	hasEnded    bool
	blockTime   ir.Time
	// appliedAt is a monotonic time.
	appliedAt time.Duration
}

type topicData struct {
	topic statemachine.Topic
	data  []byte
}

// NewPublication returns the output of block, which has just been applied, or nil if nobody subscribes to it.
func (h *Hub) NewPublication(block *statemachine.Block, result statemachine.Result) *Publication {
	appliedAt, topics := h.env.Elapsed(), h.collectTopics(result)
	if len(topics) == 0 {
		return nil
	}
	return &Publication{
		height: block.Height + result.HeightOffset, statement: result.Statement, topics: topics, blockTime: block.Time, appliedAt: appliedAt,
	}
}

// QueuePublication makes later publications wait for queued.
func (h *Hub) QueuePublication(queued *Publication) { h.publications = append(h.publications, queued) }

// FinishPublication sends the publications that ended has held up. certificate is zero if its collection has failed.
func (h *Hub) FinishPublication(ended *Publication, certificate ir.Quorum) {
	ended.certificate, ended.hasEnded = certificate, true
	for len(h.publications) > 0 && h.publications[0].hasEnded {
		next := h.publications[0]
		h.publish(next)
		h.stages.RecordSigning(next.blockTime, h.env.Elapsed()-next.appliedAt)
		h.publications[0], h.publications = nil, h.publications[1:]
	}
}

// DropPublications forgets the queued publications.
func (h *Hub) DropPublications() { h.publications = nil }

// collectTopics returns a block's output on the topics that have subscribers.
func (h *Hub) collectTopics(result statemachine.Result) (topics []topicData) {
	var isVisited [maxTopicCount]bool
	for _, receiver := range h.subscribers {
		for _, topic := range receiver.topics {
			if isVisited[topic] {
				continue
			}
			isVisited[topic] = true
			if data := result.Publish(statemachine.Topic(topic)); data != nil {
				topics = append(topics, topicData{topic: statemachine.Topic(topic), data: data})
			}
		}
	}
	return topics
}

// publish skips what is not certified or does not fit a frame. Subscribers fill gaps with queries.
func (h *Hub) publish(ended *Publication) {
	if ended.certificate.Signers == 0 {
		return
	}
	for _, output := range ended.topics {
		frame := clientwire.Publication{
			Height: ended.height, Topic: output.topic, Certificate: ended.certificate, Statement: ended.statement, Data: output.data,
		}.Encode()
		for _, receiver := range h.subscribers {
			switch {
			case len(frame) > clientwire.MaxFrameSize || !slices.Contains(receiver.topics, byte(output.topic)):
			case output.topic.IsDeferred():
				receiver.deferredFrames = append(receiver.deferredFrames, frame)
			default:
				h.sendToSubscriber(receiver, frame)
			}
		}
	}
}
