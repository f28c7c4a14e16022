package ledgerclient

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

const (
	requestTimeout = 3 * time.Second
	// While a large frame to or from the leader is under way, a request waits up to maxTransferDelay longer. A repeat would
	// only queue a second reply behind the first.
	maxTransferDelay = time.Minute
	maxRequestCount  = 1 << 14
	maxQueuedBytes   = 64 << 20
	// maxPayloadSize leaves room for the frame's header.
	maxPayloadSize = clientwire.MaxFrameSize - 64
)

// IsLedgerFrame reports whether frame belongs to a ledger's protocol and not to an agent's.
func IsLedgerFrame(frame []byte) bool {
	return len(frame) > 0 && frame[0] != 0 && frame[0] <= clientwire.MaxKind
}

type request struct {
	id   uint64
	kind clientwire.Kind
	// frame is nil for a submission that was sent: it is never sent twice.
	frame    []byte
	deadline time.Duration
	// extension is added to deadline from a clientwire.Delay until the request ends.
	extension time.Duration
	// done is nil once the request has ended, and for a submission without a callback.
	done func(payload []byte, err *ir.Error)
}

type subscription struct {
	topic   statemachine.Topic
	height  uint64
	receive func(Publication)
}

// Client implements Ledger. It sends nothing and sets no timer while it has no subscription and no
// recent request.
type Client struct {
	env      actor.Environment
	ledger   ir.LedgerID
	replicas []string
	isClosed bool

	// requests has consecutive IDs, oldest first.
	requests       []*request
	nextID         uint64
	queuedBytes    int
	subscriptions  []*subscription
	watchers       []func()
	malformedCount uint64
	clock          ledgerClock
	// transferDeadline is requestTimeout after the last progress of a large frame.
	transferDeadline time.Duration

	leaderSearch
}

var _ Ledger = (*Client)(nil)

// New returns a client of the ledger whose members are the processes named in replicas, in the
// order of the ledger's configuration. replicas must not be empty.
func New(env actor.Environment, ledger ir.LedgerID, replicas []string) *Client {
	return &Client{env: env, ledger: ledger, replicas: replicas}
}

// Submit implements Ledger.
func (c *Client) Submit(transaction []byte, refused func(err *ir.Error)) {
	var done func([]byte, *ir.Error)
	if refused != nil {
		done = func(_ []byte, err *ir.Error) { refused(err) }
	}
	c.startRequest(clientwire.KindSubmit, transaction, done)
}

// Query implements Ledger.
func (c *Client) Query(request []byte, done func(response []byte, err *ir.Error)) {
	c.startRequest(clientwire.KindQuery, request, done)
}

// Certify implements Ledger.
func (c *Client) Certify(statement []byte, done func(certificate ir.Quorum, err *ir.Error)) {
	c.startRequest(clientwire.KindCertify, statement, func(payload []byte, refusal *ir.Error) {
		if refusal != nil {
			done(ir.Quorum{}, refusal)
			return
		}
		certificate, err := ir.DecodeQuorum(payload)
		done(certificate, ir.AsError(err, ir.CodeMalformed))
	})
}

// Subscribe implements Ledger.
func (c *Client) Subscribe(topic statemachine.Topic, receive func(Publication)) (cancel func()) {
	added := &subscription{topic: topic, receive: receive}
	c.subscriptions = append(c.subscriptions, added)
	if !c.activate() {
		c.sendSubscription()
	}
	return func() {
		added.receive = nil
		// The copy keeps a delivery loop that is in progress valid. The next renewal tells the leader.
		c.subscriptions = slices.DeleteFunc(slices.Clone(c.subscriptions), func(s *subscription) bool { return s == added })
	}
}

// WatchLeader implements Ledger. It does not by itself make the client look for a leader.
func (c *Client) WatchLeader(changed func()) { c.watchers = append(c.watchers, changed) }

// GetMalformedCount returns the number of frames that Receive could not decode.
func (c *Client) GetMalformedCount() uint64 { return c.malformedCount }

// Close stops the client. No callback runs afterwards.
func (c *Client) Close() {
	c.isClosed = true
	c.stopTimer()
	c.requests, c.subscriptions, c.watchers = nil, nil, nil
}

// Receive handles a frame for which IsLedgerFrame is true. It ignores senders other than the
// ledger's replicas.
func (c *Client) Receive(from string, frame []byte) {
	replicaIndex := slices.Index(c.replicas, from)
	if c.isClosed || replicaIndex < 0 || len(frame) == 0 {
		return
	}
	if clientwire.Kind(frame[0]) != clientwire.KindForwarded {
		c.handleFrame(replicaIndex, "", frame)
	} else if envelope, err := clientwire.DecodeEnvelope(frame); err == nil && envelope.ReplicaIndex < len(c.replicas) {
		c.handleFrame(envelope.ReplicaIndex, from, envelope.Frame)
	} else {
		c.malformedCount++
	}
}

// ReceivePartialFrame handles the transport's report that a further part of a large frame has arrived.
func (c *Client) ReceivePartialFrame(from string) {
	if c.hasLeader && from == c.getNextHop() {
		c.silentTickCount, c.transferDeadline = 0, c.env.Elapsed()+requestTimeout
	}
}

// handleFrame handles a frame of the replica with replicaIndex. proxy is empty unless it was forwarded.
func (c *Client) handleFrame(replicaIndex int, proxy string, frame []byte) {
	if replicaIndex == c.target {
		c.silentTickCount = 0
	}
	switch clientwire.Kind(frame[0]) {
	case clientwire.KindReply:
		if reply, err := clientwire.DecodeReply(frame); err == nil {
			c.handleReply(reply)
			return
		}
	case clientwire.KindDelay:
		if delay, err := clientwire.DecodeDelay(frame); err == nil {
			if pending := c.findRequest(delay.ID); pending != nil && pending.frame != nil {
				pending.extension = clientwire.MaxReadExtension
			} else if delay.ID == clientwire.UploadID && replicaIndex == c.target {
				c.transferDeadline = c.env.Elapsed() + requestTimeout
			}
			return
		}
	case clientwire.KindStatus:
		if status, err := clientwire.DecodeStatus(frame); err == nil && status.Leader <= uint64(len(c.replicas)) {
			c.handleStatus(replicaIndex, proxy, status)
			return
		}
	case clientwire.KindPublication:
		if publication, err := clientwire.DecodePublication(frame); err == nil {
			c.deliverPublication(publication)
			return
		}
	}
	c.malformedCount++
}

func (c *Client) startRequest(kind clientwire.Kind, payload []byte, done func([]byte, *ir.Error)) {
	if c.isClosed {
		return
	}
	c.activate()
	if err := c.checkCapacity(len(payload)); err != nil {
		c.env.After(0, func() {
			if done != nil && !c.isClosed {
				done(nil, err)
			}
		})
		return
	}
	if c.nextID == 0 {
		// A random start keeps replies to an earlier process of the same name from matching.
		c.nextID = 1 + c.env.Random().Uint64N(1<<48)
	}
	started := &request{id: c.nextID, kind: kind, deadline: c.env.Elapsed() + requestTimeout, done: done}
	message := clientwire.Request{Kind: kind, Ledger: c.ledger, ID: started.id, Payload: payload}
	if kind != clientwire.KindSubmit {
		message.Time = c.getRequestTime()
	}
	started.frame = message.Encode()
	c.nextID++
	c.queuedBytes += len(started.frame)
	c.requests = append(c.requests, started)
	if !c.hasLeader {
		return
	}
	// The status precedes the reply, so that GetTime is current for done.
	if kind == clientwire.KindQuery && c.env.Elapsed()-c.renewedAt >= minRenewalInterval {
		c.sendSubscription()
	}
	c.sendRequest(started)
}

func (c *Client) checkCapacity(payloadSize int) *ir.Error {
	if payloadSize > maxPayloadSize {
		return ir.Errorf(ir.CodeTooLarge, "request of %d bytes exceeds the limit of %d", payloadSize, maxPayloadSize)
	}
	// The oldest requests give up their slots if they have ended, or were sent and expect no reply.
	for len(c.requests) >= maxRequestCount && c.requests[0].frame == nil {
		c.requests = c.requests[1:]
	}
	if len(c.requests) >= maxRequestCount || c.queuedBytes+payloadSize > maxQueuedBytes {
		return ir.Errorf(ir.CodeOverloaded, "%d requests of %d bytes wait for ledger %d; retry later",
			len(c.requests), c.queuedBytes, c.ledger)
	}
	return nil
}

func (c *Client) sendRequest(pending *request) {
	if pending.frame == nil {
		return
	}
	c.sendToTarget(pending.frame)
	if pending.kind == clientwire.KindSubmit {
		c.releaseFrame(pending)
	}
}

func (c *Client) releaseFrame(pending *request) {
	c.queuedBytes -= len(pending.frame)
	pending.frame = nil
}

func (c *Client) finishRequest(pending *request, payload []byte, err *ir.Error) {
	done := pending.done
	pending.done, pending.extension = nil, 0
	c.releaseFrame(pending)
	if done != nil {
		done(payload, err)
	}
}

func (c *Client) findRequest(id uint64) *request {
	if len(c.requests) == 0 || id-c.requests[0].id >= uint64(len(c.requests)) {
		return nil
	}
	return c.requests[id-c.requests[0].id]
}

func (c *Client) handleReply(reply clientwire.Reply) {
	pending := c.findRequest(reply.ID)
	if pending != nil && (pending.kind != clientwire.KindSubmit || reply.Err != nil) {
		c.finishRequest(pending, reply.Payload, reply.Err)
	}
}

func (c *Client) expireRequests() {
	now := c.env.Elapsed()
	if now < c.transferDeadline {
		now -= maxTransferDelay
	}
	for len(c.requests) > 0 && c.requests[0].deadline+c.requests[0].extension <= now {
		expired := c.requests[0]
		c.requests[0], c.requests = nil, c.requests[1:]
		if expired.frame != nil {
			c.finishRequest(expired, nil, ir.Errorf(ir.CodeUnavailable, "no leader of ledger %d answered within %s",
				c.ledger, requestTimeout))
		}
	}
}

func (c *Client) deliverPublication(publication clientwire.Publication) {
	for _, subscriber := range c.subscriptions {
		if subscriber.topic == publication.Topic && subscriber.height < publication.Height && subscriber.receive != nil && !c.isClosed {
			subscriber.height = publication.Height
			subscriber.receive(Publication{Statement: publication.Statement, Certificate: publication.Certificate, Data: publication.Data})
		}
	}
}
