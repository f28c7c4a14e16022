package sim

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

const (
	// retransmitInterval is longer than the longest finality delay.
	retransmitInterval  = 1500 * time.Millisecond
	responseLossPercent = 4
)

// producer is a client's idempotent, pipelined series of transactions on one ledger.
type producer struct {
	ledger *ledgerState
	sender string
	number uint64
	// incarnation is the scope of every transaction: the newest that the operator had signed at the first.
	incarnation ir.Incarnation
	// requests has the request with sequence i + 1 at index i.
	requests     []*request
	acknowledged uint64
	isTimerSet   bool
	// followsRollback is set if no lost block can have a transaction of the producer.
	followsRollback bool
	isReplaced      bool
}

type request struct {
	encoded []byte
	// handlers has one element per operation.
	handlers []func(ir.OperationResult)
	// response is nil until the transaction has a result.
	response []byte
}

// operation is an ir.Operation with the handler of its result, which may be nil.
type operation struct {
	ir.Operation
	handleResult func(ir.OperationResult)
}

func (s *simulation) newProducer(l *ledgerState, sender string) *producer {
	s.workload.producerCount++
	return &producer{
		ledger: l, sender: sender, number: s.workload.producerCount, followsRollback: s.rollback.hasHappened(l),
	}
}

// replaceProducer gives up the unanswered transactions of p and starts a new producer, as the SDKs do.
func (s *simulation) replaceProducer(p *producer) {
	for _, abandoned := range p.requests {
		if abandoned.response == nil {
			s.workload.pendingCount--
		}
	}
	p.isReplaced = true
	producers := s.workload.administrators
	if p.sender == userClient {
		producers = s.workload.users
	}
	producers[p.ledger.id-1] = s.newProducer(p.ledger, p.sender)
}

// submitOperations signs the producer's next transaction and transmits it until it has a result.
func (s *simulation) submitOperations(p *producer, operations ...operation) {
	transaction := &ir.ClientTransaction{
		Ledger: p.ledger.id, Sender: p.sender, Sequence: uint64(len(p.requests)) + 1,
		Acknowledged: p.acknowledged, ValidUntil: s.getTime().Add(12 * ir.Hour), KeyCreatedAt: s.getTime(),
	}
	record := s.operator.registry.GetLedger(p.ledger.id)
	if len(p.requests) == 0 {
		p.incarnation = record.Incarnation
	}
	transaction.IsScoped, transaction.Incarnation = record.HasRulesV4(), p.incarnation
	binary.BigEndian.PutUint64(transaction.Producer[:], p.number)
	added := &request{}
	for _, listed := range operations {
		transaction.Operations = append(transaction.Operations, listed.Operation)
		added.handlers = append(added.handlers, listed.handleResult)
	}
	digest, _ := transaction.Hash(s.Registry.Network())
	transaction.Signature = s.ClientKeys[p.sender].Sign(digest)
	added.encoded, p.requests = transaction.Encode(), append(p.requests, added)
	s.workload.pendingCount++
	s.count("client/transactions")
	s.transmitRequest(p, added)
	s.scheduleRetransmission(p)
}

func (s *simulation) scheduleRetransmission(p *producer) {
	if p.isTimerSet || p.isReplaced || p.acknowledged == uint64(len(p.requests)) {
		return
	}
	p.isTimerSet = true
	overdue := p.requests[p.acknowledged:]
	s.World.After(retransmitInterval, func() {
		for _, pending := range overdue {
			if pending.response == nil && !p.isReplaced {
				s.count("client/retransmissions")
				s.transmitRequest(p, pending)
			}
		}
		p.isTimerSet = false
		s.scheduleRetransmission(p)
	})
}

func (s *simulation) transmitRequest(p *producer, pending *request) {
	s.submitTransaction(p.ledger, pending.encoded, func(encoded []byte, refusal *ir.Error) {
		switch {
		case p.isReplaced:
		case refusal != nil && refusal.RetryAfter > 0:
			s.count("client/congestion_refusals")
		case refusal == nil && (!s.isFaulty || !s.drawChance(responseLossPercent)):
			s.handleResponse(p, pending, encoded)
		case refusal != nil && refusal.Code == ir.CodeRolledBack && s.rollback.hasHappened(p.ledger):
			s.replaceProducer(p)
		}
	})
}

func (s *simulation) handleResponse(p *producer, pending *request, encoded []byte) {
	response := requireValue(ir.DecodeResponse(encoded))
	switch err := response.Err; {
	case err != nil && (err.Code == ir.CodeSequenceGap || err.Code == ir.CodePruned && pending.response != nil):
	case err != nil && err.Code == ir.CodeRolledBack && s.rollback.hasHappened(p.ledger):
		s.replaceProducer(p)
	case err != nil && err.Code == ir.CodeRolledBack && s.theft.hasValidatorKeys(p.ledger):
	case err != nil || len(response.Results) != len(pending.handlers):
		s.fail(CheckResponse, "%s answered a valid transaction of %d operations with %d results and the error %v", p.ledger.name, len(pending.handlers), len(response.Results), err)
	case pending.response != nil:
		mayBeLost := s.rollback.hasHappened(p.ledger) && !p.followsRollback
		if !bytes.Equal(pending.response, encoded) && !mayBeLost {
			s.fail(CheckResponse, "%s answered a repeated transaction of %s differently", p.ledger.name, p.sender)
		}
	default:
		pending.response = bytes.Clone(encoded)
		s.workload.pendingCount--
		for p.acknowledged < uint64(len(p.requests)) && p.requests[p.acknowledged].response != nil {
			p.acknowledged++
		}
		for index, result := range response.Results {
			if result.Err != nil {
				s.count("client_refused/" + string(result.Err.Code))
			}
			if handle := pending.handlers[index]; handle != nil {
				handle(result)
			}
		}
	}
}

// submitTransaction offers encoded to a replica of l that takes itself for the leader, rightly or
// not. done may be nil, and is not called if there is no such replica or if it crashes.
func (s *simulation) submitTransaction(l *ledgerState, encoded []byte, done func(response []byte, refusal *ir.Error)) {
	var leaders []string
	for _, name := range l.replicas {
		if status, _ := s.getServingStatus(name); status.Leader || status.AcceptsRevisions {
			leaders = append(leaders, name)
		}
	}
	if len(leaders) == 0 {
		return
	}
	if done == nil {
		done = func([]byte, *ir.Error) {}
	}
	name := drawElement(s, leaders...)
	s.World.Post(name, func() { s.GetReplica(name).Submit(bytes.Clone(encoded), done) })
}
