package sim

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/committee"
	"github.com/fallowmere/hopgate/protocol/lightclient"
)

// workload is the state of the simulated clients.
type workload struct {
	// administrators and users have the producer on the ledger with ID i + 1 at index i.
	administrators, users []*producer
	// pendingCount is the number of transactions without a result.
	pendingCount             int
	sendCount, producerCount uint64
	// flows are the pairs of source and destination that carry most of the traffic.
	flows [][2]ir.LedgerID
	// saved lists the sends that were reported saved.
	saved             []ir.MessageID
	policies          map[event.Fingerprint]ir.Policy
	isCancelRequested map[ir.MessageID]bool
	// closedChannelCount is a part of every channel's name, so that a closed channel is replaced.
	closedChannelCount int

	positions []position
	proposals []proposal
}

func (s *simulation) startWorkload() {
	w, last := &s.workload, ir.LedgerID(len(s.ledgers))
	w.policies = map[event.Fingerprint]ir.Policy{}
	w.isCancelRequested = map[ir.MessageID]bool{}
	w.flows = [][2]ir.LedgerID{{1, last}, {last, 1}, s.drawLedgerPair()}
	for _, l := range s.ledgers {
		w.administrators = append(w.administrators, s.newProducer(l, topology.AdministratorClient))
		w.users = append(w.users, s.newProducer(l, userClient))
		s.fundLedger(l)
	}
}

func (s *simulation) drawLedgerPair() [2]ir.LedgerID {
	shuffled := drawPermutation(s, s.ledgers)
	return [2]ir.LedgerID{shuffled[0].id, shuffled[1].id}
}

func (s *simulation) drawFlow() (source, destination *ledgerState) {
	flow := drawElement(s, s.workload.flows...)
	if s.drawChance(15) {
		flow = s.drawLedgerPair()
	}
	return s.getLedger(flow[0]), s.getLedger(flow[1])
}

func (s *simulation) getUser(l *ledgerState) *producer { return s.workload.users[l.id-1] }

func (s *simulation) getAdministrator(l *ledgerState) *producer {
	return s.workload.administrators[l.id-1]
}

func (s *simulation) makeRequest() {
	switch percentile := s.random.IntN(100); {
	case percentile < 4 && s.plan.hasBursts:
		s.sendBurst()
	case percentile < 55:
		s.sendMessages()
	case percentile < 70:
		s.cancelOrRetry()
	case percentile < 88:
		s.callLending()
	default:
		s.callGovernance()
	}
}

func (s *simulation) sendMessages() {
	source, destination := s.drawFlow()
	p := s.getUser(source)
	operations := make([]operation, 1+s.random.IntN(6))
	for index := range operations {
		operations[index] = s.newAuditedSend(p, s.generateSend(source.id, destination.id))
	}
	s.submitOperations(p, operations...)
}

// sendBurst sends many small messages or a few of the largest size, which share one group and channel.
func (s *simulation) sendBurst() {
	source, destination := s.drawFlow()
	template := s.generateSend(source.id, destination.id)
	size := drawElement(s, [2]int{1200, 0}, [2]int{1200, 0}, [2]int{7, 250 << 10})
	p := s.getUser(source)
	operations := make([]operation, size[0])
	for index := range operations {
		send := *template
		send.Payload = s.newPayload(size[1])
		operations[index] = s.newAuditedSend(p, &send)
	}
	s.count("client/bursts")
	s.submitOperations(p, operations...)
}

// newPayload returns the unique payload of the next send.
func (s *simulation) newPayload(paddingSize int) []byte {
	s.workload.sendCount++
	return append(binary.BigEndian.AppendUint64(nil, s.workload.sendCount), make([]byte, paddingSize)...)
}

// drawShortTimeout returns a timeout that faults can make a message miss.
func (s *simulation) drawShortTimeout() ir.Duration {
	timeout := drawElement[ir.Duration](s, 2500, 4000, 7000, 12000, 25000)
	if s.drawChance(50) {
		timeout += s.plan.window
	}
	return timeout
}

// generateSend gives a message the default timeout only if the permanent links can carry it. It
// cannot expire within a run, so only retries can settle it.
func (s *simulation) generateSend(source, destination ir.LedgerID) *ir.Send {
	send := &ir.Send{Destination: destination, Application: inbox.Name, Ordered: s.drawChance(50)}
	if send.Ordered {
		send.Channel = fmt.Sprintf("channel-%d.%d", s.random.IntN(3), s.workload.closedChannelCount)
	}
	switch s.random.IntN(12) {
	case 0, 1:
		send.Timeout = s.drawShortTimeout()
	case 2:
		send.Timeout = s.drawShortTimeout()
		send.Policy = drawElement(s,
			ir.Policy{Protocols: []string{lightclient.Name}}, ir.Policy{Protocols: []string{lightclient.Name, committee.Name}}, ir.Policy{MinThreshold: 3},
			ir.Policy{MaxHops: uint8(1 + s.random.IntN(3))}, ir.Policy{ExcludedLedgers: []ir.LedgerID{drawElement(s, s.ledgers...).id}})
	case 3, 4:
		send.Via = listPermanentPath(source, destination)
	}
	send.Payload = s.newPayload(drawElement(s, 0, 8, 40, 400))
	return send
}

// listPermanentPath returns the consecutive ledgers from source to destination.
func listPermanentPath(source, destination ir.LedgerID) []ir.LedgerID {
	path := []ir.LedgerID{source}
	for current := source; current != destination; path = append(path, current) {
		if current < destination {
			current++
		} else {
			current--
		}
	}
	return path
}

// newAuditedSend returns the operation whose result goes to the audit.
func (s *simulation) newAuditedSend(p *producer, send *ir.Send) operation {
	record := &audit.Send{
		ID:          ir.MessageID{Stream: ir.Stream{Source: p.ledger.id, Destination: send.Destination, Application: send.Application}},
		Result:      audit.SendRefused,
		Producer:    p.number,
		Order:       s.workload.sendCount,
		Sender:      p.sender,
		Channel:     send.Channel,
		Ordered:     send.Ordered,
		Timeout:     send.Timeout,
		PayloadSize: uint32(len(send.Payload)),
		Payload:     event.NewFingerprint(sha256.Sum256(send.Payload)),
	}
	s.workload.policies[record.Payload] = send.Policy
	return operation{Operation: send, handleResult: func(result ir.OperationResult) {
		record.ReportedAt = s.getClientTime(p.ledger.id)
		if result.Err == nil {
			record.ID, record.Result = result.Sent[0], audit.SendSaved
			s.workload.saved = append(s.workload.saved, record.ID)
		} else if result.Err.Code == ir.CodeChannelClosed {
			s.workload.closedChannelCount++
		}
		s.audit.addInput(record.ID.Stream, func(auditor *audit.Auditor) { auditor.RecordSend(record) })
	}}
}

// drawRecentMessage returns one of the last sends that were reported saved.
func (s *simulation) drawRecentMessage() (ir.MessageID, bool) {
	saved := s.workload.saved
	if len(saved) == 0 {
		return ir.MessageID{}, false
	}
	return drawElement(s, saved[max(len(saved)-12, 0):]...), true
}

func (s *simulation) cancelOrRetry() {
	id, ok := s.drawRecentMessage()
	if !ok {
		return
	}
	requested := drawElement[ir.Operation](s, &ir.Cancel{ID: id}, &ir.Retry{ID: id}, &ir.Retry{
		ID:  id,
		Via: listPermanentPath(id.Source, id.Destination),
	})
	if _, isCancel := requested.(*ir.Cancel); isCancel {
		s.workload.isCancelRequested[id] = true
	}
	source := s.getLedger(id.Source)
	s.submitOperations(drawElement(s, s.getUser(source), s.getAdministrator(source)), operation{Operation: requested})
}
