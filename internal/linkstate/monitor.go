// Package linkstate tells every ledger which links have a fault, and which queues are late.
//
// The leaders of neighbouring ledgers exchange heartbeats with their progress on the links between them. From those a
// leader decides the faults of its own links, and signs them as one advertisement. Advertisements are flooded over the
// heartbeats. Each leader logs, as ir.LinkReports, the difference between them and its ledger's table of links.
// An advertisement also has hints for package congestion, which are not logged.
//
// Nothing here is replicated or stored: a new leader gets the advertisements from its neighbours.
package linkstate

import (
	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
	"time"
)

// Replica is the part of ledger.Replica that a Monitor uses.
type Replica interface {
	actor.Actor
	// GetLeadership returns the name of the known leader, or "", and whether this replica leads and serves.
	GetLeadership() (leader string, isLeading bool)
	// GetTime returns a leader's current block time.
	GetTime() ir.Time
	// GetLags returns how late a leader commits and applies blocks.
	GetLags() (commit, apply statemachine.Lag)
	// GetNextTick returns the time until a leader's next block for new messages, and between such blocks.
	GetNextTick() (delay, interval time.Duration)
	// GetMedianUtilization returns the CPU utilization of the median machine of a leader's followers, or 0 on one machine.
	GetMedianUtilization() float64
	// ExchangeTickLevels takes the level of ticks that the neighbours ask of a leader, and returns the one that it asks.
	// isCongested keeps the ticks from shortening.
	ExchangeTickLevels(receiverLevel int, isCongested bool) (senderLevel int)
	// RecordNeighbourLeader tells a leader that the replica called name has begun to send the heartbeats of ledger.
	RecordNeighbourLeader(ledger ir.LedgerID, name string)
	// Inspect calls visit with the machine, which is a Gateway, or with nil.
	Inspect(visit func(machine statemachine.Machine)) (isComplete bool)
	// Include adds a leader's own transaction to its next block, and reports whether it could.
	Include(transaction []byte) bool
}

// Gateway is the state machine's side of the links.
type Gateway interface {
	GetRegistry() *registry.Registry
	// CheckRollback fails while the ledger is stopped because it lost final blocks.
	CheckRollback() *ir.Error
	// GetInboundProgress returns the leader's progress at now on a known link into its ledger.
	GetInboundProgress(link ir.LinkID, now ir.Time) Progress
	// GetNextBatchTime returns the block time of the outbox's first batch after sequence, or 0 if there is none.
	GetNextBatchTime(link ir.LinkID, sequence uint64) ir.Time
	// FindLastBatch returns the sequence that precedes the outbox's batches with a height above the given one.
	FindLastBatch(link ir.LinkID, height uint64) (sequence uint64)
	// ListLinkReports returns the last applied report of each link and reporter, if it has a fault.
	ListLinkReports() []ir.LinkReport
	// GetArrivals returns the recent load of a link out of the ledger, or with link 0 that of the ledger.
	GetArrivals(link ir.LinkID, now ir.Time) congestion.Arrivals
	// GetLimits returns the table by which the leader refuses sends.
	GetLimits() *congestion.Table
	// SetPendingFaults sets the links with a logged fault that is not applied yet, in order.
	SetPendingFaults(links []ir.LinkID, now ir.Time)
	// SetCurrentLoad sets the load by which the leader predicts paths. GetLoggedLoad returns the last applied report.
	SetCurrentLoad(report ir.LoadReport)
	GetLoggedLoad() *ir.LoadReport
}

// Config configures a Monitor.
type Config struct {
	Ledger     ir.LedgerID
	Keyring    ir.Keyring
	Signatures *signature.Verifier
}

// Monitor is the actor of a replica's process. It passes all events but its own frames to the Replica.
type Monitor struct {
	Replica
	env    actor.Environment
	config Config
	// session is nil unless the replica leads and serves.
	session      *session
	leaderLimits leaderLimits
}

// NewMonitor returns the actor that runs replica, which must have the same env.
func NewMonitor(env actor.Environment, replica Replica, config Config) *Monitor {
	return &Monitor{Replica: replica, env: env, config: config}
}

// Receive implements actor.Actor.
func (m *Monitor) Receive(from string, frame []byte) {
	if !IsFrame(frame) {
		m.Replica.Receive(from, frame)
		// A leader gets its followers' frames several times per second, so it needs no other notice of its role.
		m.updateSession()
	} else if err := m.receiveFrame(from, frame); err != nil {
		m.env.Logger().Debug("dropped a frame", "from", from, "error", err)
	}
}

func (m *Monitor) updateSession() {
	switch _, isLeading := m.GetLeadership(); {
	case isLeading && m.session == nil:
		m.session = newSession(m)
		m.session.handleTick()
	case !isLeading:
		m.session = nil
	}
}

func (m *Monitor) receiveFrame(from string, frame []byte) (err error) {
	if frame[0] == kindLimits {
		return m.receiveLimits(from, frame)
	}
	if m.updateSession(); m.session != nil {
		m.session.runEvent(func() { err = m.session.receiveFrame(from, frame) })
	} else if leader, _ := m.GetLeadership(); frame[0] == kindHeartbeat && leader != "" && leader != m.env.Name() {
		m.env.Send(leader, encodeForwarded(from, frame))
	}
	return err
}
