package ledger

import (
	"fmt"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

const (
	subscriptionLease  = 12 * time.Second
	maxSubscriberCount = 4096
	maxTopicCount      = 256
)

// subscriber is an agent that is told when its leader steps down, and gets the publications on its topics.
type subscriber struct {
	agentRoute
	topics            []byte
	expiresAt, sentAt time.Duration
	deferredFrames    [][]byte
	needsKeepAlives   bool
}

type topicData struct {
	topic statemachine.Topic
	data  []byte
}

func (r *Replica) receiveRequest(from agentRoute, frame []byte) error {
	request, err := clientwire.DecodeRequest(frame)
	if err != nil {
		return err
	}
	reply := func(payload []byte, refusal *ir.Error) {
		encoded := clientwire.Reply{ID: request.ID, Err: refusal, Payload: payload}.Encode()
		if len(encoded) > clientwire.MaxFrameSize {
			refusal = ir.Errorf(ir.CodeTooLarge, "reply of %d bytes exceeds the frame limit of %d",
				len(encoded), clientwire.MaxFrameSize)
			encoded = clientwire.Reply{ID: request.ID, Err: refusal}.Encode()
		}
		// The deferred publications share the reply's socket write, and the reply reveals no gap in them.
		if index := r.findSubscriber(from.name); index >= 0 {
			r.sendDeferredFrames(r.subscribers[index])
		}
		r.sendToAgent(from, encoded)
	}
	switch {
	case request.Ledger != r.config.Ledger:
		reply(nil, ir.Errorf(ir.CodeUnknownLedger, "replica %s belongs to ledger %d, not %d",
			r.self.name, r.config.Ledger, request.Ledger))
	case !r.isLeading() || request.Kind == clientwire.KindProbe:
		// The client repeats other requests at the leader by itself.
		r.sendToAgent(from, r.encodeStatus())
		if request.Kind == clientwire.KindSubmit {
			reply(nil, r.newNotLeaderError())
		}
	case request.Kind == clientwire.KindSubmit:
		r.proposer.offerTransaction(submission{
			transaction: request.Payload, agent: from.name, refuse: func(refusal *ir.Error) { reply(nil, refusal) },
		})
	case request.Kind == clientwire.KindQuery:
		r.answerWhenCurrent(from, request, reply, func() { reply(r.machine.Query(request.Payload)) })
	case request.Kind == clientwire.KindCertify:
		r.answerWhenCurrent(from, request, reply, func() {
			r.Certify(request.Payload, func(certificate ir.Quorum, refusal *ir.Error) {
				reply(certificate.Append(nil), refusal)
			})
		})
	default:
		return r.subscribe(from, request.Payload, request.ID != clientwire.NoKeepAlivesID)
	}
	return nil
}

// answerWhenCurrent calls answer once this leader has applied every block that any replica has. An older state
// would, for example, make a watcher challenge the claim of a checkpoint that it lacks.
func (r *Replica) answerWhenCurrent(
	from agentRoute, request clientwire.Request, reply func([]byte, *ir.Error), answer func(),
) {
	var delayTimer actor.Timer
	if r.mayExtendReads() {
		delayTimer = r.env.After(readTimeout, func() {
			r.runEvent(func() { r.sendToAgent(from, clientwire.Delay{ID: request.ID}.Encode()) })
		})
	}
	r.readByLease(request.Time, func(_ statemachine.Machine, err *ir.Error) {
		if delayTimer != nil {
			delayTimer.Stop()
		}
		switch {
		case !r.proposer.isActive:
			r.sendToAgent(from, r.encodeStatus())
		case err != nil:
			reply(nil, err)
		default:
			answer()
		}
	})
}

func (r *Replica) encodeStatus() []byte {
	status := clientwire.Status{Term: r.hardState.Term}
	if r.leader != nil && (r.leader != r.self || r.isLeading()) {
		status.Leader = uint64(r.leader.index) + 1
	}
	if r.proposer.isActive {
		status.Time = clampDuration(r.env.Elapsed()+r.clock.stampOffset, 0, maxClockValue)
	}
	return status.Encode()
}

func (r *Replica) findSubscriber(name string) int {
	return slices.IndexFunc(r.subscribers, func(s *subscriber) bool { return s.name == name })
}

func (r *Replica) subscribe(route agentRoute, topics []byte, needsKeepAlives bool) error {
	if len(topics) > maxTopicCount {
		return fmt.Errorf("%d topics exceed the limit of %d", len(topics), maxTopicCount)
	}
	index := r.findSubscriber(route.name)
	if index < 0 {
		index = len(r.subscribers)
		if index >= maxSubscriberCount {
			return fmt.Errorf("the limit of %d subscribers is reached", maxSubscriberCount)
		}
		r.subscribers = append(r.subscribers, &subscriber{})
	}
	renewed := r.subscribers[index]
	renewed.agentRoute, renewed.topics, renewed.expiresAt = route, topics, r.env.Elapsed()+subscriptionLease
	renewed.needsKeepAlives = needsKeepAlives
	r.sendToSubscriber(renewed, r.encodeStatus())
	return nil
}

func (r *Replica) sendToSubscriber(receiver *subscriber, frame []byte) {
	receiver.sentAt = r.env.Elapsed()
	r.sendToAgent(receiver.agentRoute, frame)
}

func (r *Replica) sendDeferredFrames(receiver *subscriber) {
	for _, frame := range receiver.deferredFrames {
		r.sendToSubscriber(receiver, frame)
	}
	receiver.deferredFrames = nil
}

// keepSubscribersAlive drops the expired subscribers and sends the deferred publications, or the status to a quiet one.
func (r *Replica) keepSubscribersAlive() {
	now := r.env.Elapsed()
	r.subscribers = slices.DeleteFunc(r.subscribers, func(s *subscriber) bool { return now >= s.expiresAt })
	for _, receiver := range r.subscribers {
		r.sendDeferredFrames(receiver)
		if receiver.needsKeepAlives && now-receiver.sentAt >= heartbeatInterval {
			r.sendToSubscriber(receiver, r.encodeStatus())
		}
	}
}

func (r *Replica) redirectSubscribers() {
	for _, receiver := range r.subscribers {
		r.sendToSubscriber(receiver, r.encodeStatus())
	}
	r.subscribers = nil
}

func (r *Replica) hasTopicSubscriber() bool {
	return slices.ContainsFunc(r.subscribers, func(s *subscriber) bool { return len(s.topics) > 0 })
}

// collectTopics returns a block's output on the topics that have subscribers.
func (r *Replica) collectTopics(result statemachine.Result) (topics []topicData) {
	var isVisited [maxTopicCount]bool
	for _, receiver := range r.subscribers {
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
func (r *Replica) publish(ended *publication) {
	if ended.certificate.Signers == 0 {
		return
	}
	for _, output := range ended.topics {
		frame := clientwire.Publication{
			Height: ended.height, Topic: output.topic, Certificate: ended.certificate, Statement: ended.statement, Data: output.data,
		}.Encode()
		for _, receiver := range r.subscribers {
			switch {
			case len(frame) > clientwire.MaxFrameSize || !slices.Contains(receiver.topics, byte(output.topic)):
			case output.topic.IsDeferred():
				receiver.deferredFrames = append(receiver.deferredFrames, frame)
			default:
				r.sendToSubscriber(receiver, frame)
			}
		}
	}
}
