// Package subscription has the agents that follow a leader, and sends them its status and its publications.
package subscription

import (
	"fmt"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/proxy"
	"github.com/fallowmere/hopgate/internal/stage"
)

const (
	// Lease is the time after which a subscription ends unless it is renewed.
	Lease              = 12 * time.Second
	maxSubscriberCount = 4096
	maxTopicCount      = 256
	// UploadPartSize is the least number of bytes of an agent's upload that the leader confirms.
	UploadPartSize = 32 << 10
	// uploadNoticeInterval is the time without a reply after which it does. It exceeds the interval of an agent's polls.
	uploadNoticeInterval = 700 * time.Millisecond
)

// subscriber is an agent that is told when its leader steps down, and gets the publications on its topics.
type subscriber struct {
	proxy.Route
	topics            []byte
	expiresAt, sentAt time.Duration
	deferredFrames    [][]byte
	needsKeepAlives   bool
	// uploadedBytes have arrived since the last reply or notice of an upload, which was at answeredAt.
	uploadedBytes int
	answeredAt    time.Duration
}

// Hub has the subscribers of a leader.
type Hub struct {
	env    actor.Environment
	group  *group.Group
	router *proxy.Router
	stages *stage.Recorder
	// encodeStatus returns the replica's current clientwire.Status.
	encodeStatus func() []byte
	subscribers  []*subscriber
	// publications wait, in height order, for their certificates.
	publications []*Publication
	// roster names the subscribers of the last leader that has sent them.
	roster []string
}

// NewHub returns a hub without subscribers.
func NewHub(env actor.Environment, members *group.Group, router *proxy.Router, stages *stage.Recorder, encodeStatus func() []byte) *Hub {
	return &Hub{env: env, group: members, router: router, stages: stages, encodeStatus: encodeStatus}
}

func (h *Hub) findSubscriber(name string) int {
	return slices.IndexFunc(h.subscribers, func(s *subscriber) bool { return s.Name == name })
}

// Subscribe starts or renews the subscription of the agent at route, and sends it the status.
func (h *Hub) Subscribe(route proxy.Route, topics []byte, needsKeepAlives bool) error {
	if len(topics) > maxTopicCount {
		return fmt.Errorf("%d topics exceed the limit of %d", len(topics), maxTopicCount)
	}
	index := h.findSubscriber(route.Name)
	if index < 0 {
		index = len(h.subscribers)
		if index >= maxSubscriberCount {
			return fmt.Errorf("the limit of %d subscribers is reached", maxSubscriberCount)
		}
		h.subscribers = append(h.subscribers, &subscriber{})
	}
	renewed := h.subscribers[index]
	renewed.Route, renewed.topics, renewed.expiresAt = route, topics, h.env.Elapsed()+Lease
	renewed.needsKeepAlives = needsKeepAlives
	h.sendToSubscriber(renewed, h.encodeStatus())
	return nil
}

func (h *Hub) sendToSubscriber(receiver *subscriber, frame []byte) {
	receiver.sentAt = h.env.Elapsed()
	h.router.SendToAgent(receiver.Route, frame)
}

func (h *Hub) sendDeferredFrames(receiver *subscriber) {
	for _, frame := range receiver.deferredFrames {
		h.sendToSubscriber(receiver, frame)
	}
	receiver.deferredFrames = nil
}

// KeepSubscribersAlive drops the expired subscribers and sends the deferred publications, or the status to a quiet one.
func (h *Hub) KeepSubscribersAlive() {
	now := h.env.Elapsed()
	h.subscribers = slices.DeleteFunc(h.subscribers, func(s *subscriber) bool { return now >= s.expiresAt })
	for _, receiver := range h.subscribers {
		h.sendDeferredFrames(receiver)
		if receiver.needsKeepAlives && now-receiver.sentAt >= group.HeartbeatInterval {
			h.sendToSubscriber(receiver, h.encodeStatus())
		}
	}
}

// RedirectSubscribers sends the status to all subscribers and drops them.
func (h *Hub) RedirectSubscribers() {
	for _, receiver := range h.subscribers {
		h.sendToSubscriber(receiver, h.encodeStatus())
	}
	h.subscribers = nil
}

// HasSubscriber reports whether the agent with name is subscribed.
func (h *Hub) HasSubscriber(name string) bool { return h.findSubscriber(name) >= 0 }

// HasTopicSubscriber reports whether any agent gets publications.
func (h *Hub) HasTopicSubscriber() bool {
	return slices.ContainsFunc(h.subscribers, func(s *subscriber) bool { return len(s.topics) > 0 })
}

// SendReply sends the reply to a request. The deferred publications share its socket write, and it reveals no gap in them.
func (h *Hub) SendReply(route proxy.Route, reply []byte) {
	if index := h.findSubscriber(route.Name); index >= 0 {
		receiver := h.subscribers[index]
		h.sendDeferredFrames(receiver)
		receiver.uploadedBytes, receiver.answeredAt = 0, h.env.Elapsed()
	}
	h.router.SendToAgent(route, reply)
}

// RecordUpload notes size bytes from the agent with name. On a slow link its renewals and queries wait behind them, so
// it would lose its subscription, take the leader for dead, and submit everything again.
func (h *Hub) RecordUpload(name string, size int) {
	index := h.findSubscriber(name)
	if index < 0 {
		return
	}
	uploader, now := h.subscribers[index], h.env.Elapsed()
	uploader.expiresAt = now + Lease
	if uploader.uploadedBytes += size; uploader.uploadedBytes >= UploadPartSize && now-uploader.answeredAt >= uploadNoticeInterval {
		h.SendReply(uploader.Route, clientwire.Delay{ID: clientwire.UploadID}.Encode())
	}
}

// Disconnect drops the agent with name, unless it uses a proxy.
func (h *Hub) Disconnect(name string) {
	h.subscribers = slices.DeleteFunc(h.subscribers, func(s *subscriber) bool { return s.Route == proxy.Route{Name: name} })
}

// GetCount returns the number of subscribers.
func (h *Hub) GetCount() int { return len(h.subscribers) }

// ListRoutes returns the routes of the subscribers.
func (h *Hub) ListRoutes() (routes []proxy.Route) {
	for _, agent := range h.subscribers {
		routes = append(routes, agent.Route)
	}
	return routes
}
