package gatewaytest

import (
	"bytes"
	"math"
	"slices"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// reopenInterval is the mean number of blocks between two restarts of a shadow.
const reopenInterval = 4

// Ledger is a leader's gateway and a shadow that is saved and reopened at random blocks.
type Ledger struct {
	*gateway.Gateway
	ID ir.LedgerID
	// IsDown stops the ledger's blocks and all relaying to and from it.
	IsDown bool
	// HasRulesV1 marks new blocks as written under rules version 1. Clearing it is the upgrade.
	HasRulesV1 bool
	// HasInterimBlocks marks the new blocks in which every transaction has no output as interim.
	HasInterimBlocks bool
	// IgnoresLimits makes the leader admit sends whatever a link's rate limit, so that the link gets a backlog.
	IgnoresLimits bool
	// OnEvent, if set, is called for each final event.
	OnEvent func(*event.Event)
	// OnBlock, if set, is called for each final block with its result.
	OnBlock func(statemachine.Block, statemachine.Result)

	network      *Network
	shadowConfig gateway.Config
	shadow       *gateway.Gateway
	shadowStore  statemachine.Store

	open    proposal
	pending []proposal
	// last is the last proposed block.
	last statemachine.Block

	eventIndex, producerCount   uint64
	unsettledCount, waiterCount int
}

type proposal struct {
	block statemachine.Block
	// waiters has one element, which may be nil, per transaction.
	waiters []func(ir.Response)
	// prepared is computed at the proposal, so possibly under an earlier registry.
	prepared any
	// work is the sum of the admissions' estimates.
	work int
	// noOutputCount is the number of transactions that were admitted with HasNoOutput.
	noOutputCount int
}

func newLedger(n *Network, config gateway.Config, shadowApplications []app.Application) *Ledger {
	l := &Ledger{ID: config.Ledger, network: n, shadowConfig: config, shadowStore: storage.NewMemoryStore()}
	l.shadowConfig.Applications = shadowApplications
	l.Gateway, l.shadow = l.openGateway(config, storage.NewMemoryStore()), l.openGateway(l.shadowConfig, l.shadowStore)
	return l
}

func (l *Ledger) openGateway(config gateway.Config, store statemachine.Store) *gateway.Gateway {
	opened, err := gateway.Open(config, store)
	l.network.check(err)
	return opened
}

// OpenEmpty returns the gateway of a replica of l that starts with an empty store and the registry started.
func (l *Ledger) OpenEmpty(started *registry.Registry) *gateway.Gateway {
	config := l.shadowConfig
	config.Genesis = started
	return l.openGateway(config, storage.NewMemoryStore())
}

// Submit offers a transaction for the next block and returns the refusal at admission. Otherwise
// done, unless nil, gets the final response.
func (l *Ledger) Submit(transaction []byte, done func(ir.Response)) *ir.Error {
	if l.IgnoresLimits {
		*l.GetLimits() = congestion.Table{}
	}
	admission := l.Admit(transaction, l.network.Now)
	if admission.Err != nil {
		done = nil
	}
	if admission.Include != nil {
		if l.open.work > 0 && l.open.work+admission.Work > statemachine.MaxBlockWork {
			l.proposeBlock()
		}
		l.open.work += admission.Work
		if admission.Timing.HasNoOutput {
			l.open.noOutputCount++
		}
		l.Include(admission.Include, done)
	}
	return admission.Err
}

// Include adds a transaction to the next block without admission.
func (l *Ledger) Include(transaction []byte, done func(ir.Response)) {
	l.open.block.Transactions = append(l.open.block.Transactions, transaction)
	l.open.waiters = append(l.open.waiters, done)
	if done != nil {
		l.waiterCount++
	}
}

// ChangeLeader closes the open block and rebuilds the admission state as a new leader does.
func (l *Ledger) ChangeLeader() {
	l.proposeBlock()
	var blocks []statemachine.Block
	for _, proposed := range l.pending {
		blocks = append(blocks, proposed.block)
	}
	l.ResetAdmission(blocks)
}

// DiscardPending drops the blocks that are not final, as a new leader that lacks them does.
func (l *Ledger) DiscardPending() {
	l.last.Height -= uint64(len(l.pending))
	l.open, l.pending, l.waiterCount = proposal{}, nil, 0
	l.ResetAdmission(nil)
}

func (l *Ledger) proposeBlock() {
	if len(l.open.waiters) == 0 {
		wake := l.GetNextWake()
		if wake > l.network.Now || len(l.pending) > 0 && wake <= l.last.Time && wake > l.getFinalTime() {
			return
		}
	}
	l.open.block.Height = l.last.Height + 1
	l.open.block.Time = l.network.Now
	l.open.block.HasRulesV1 = l.HasRulesV1
	l.open.block.IsInterim = l.HasInterimBlocks && l.open.noOutputCount == max(len(l.open.waiters), 1)
	l.open.prepared = l.Prepare(l.open.block)[0]
	l.last = l.open.block
	l.pending = append(l.pending, l.open)
	l.open = proposal{}
}

// getFinalTime returns the time of the last applied block, or 0. There must be a pending block.
func (l *Ledger) getFinalTime() ir.Time {
	checkpoint, _ := l.GetCheckpoint(l.pending[0].block.Height - 1)
	return checkpoint.Time
}

func (l *Ledger) applyFinalBlocks() {
	n := l.network
	for len(l.pending) > 0 && l.pending[0].block.Time.Add(n.Registry.GetLedger(l.ID).FinalityDelay) <= n.Now {
		proposed := l.pending[0]
		l.pending = l.pending[1:]
		result := l.Apply(proposed.block, proposed.prepared)
		l.compareShadow(proposed.block, result)
		l.auditEvents()
		if l.OnBlock != nil {
			l.OnBlock(proposed.block, result)
		}
		for index, done := range proposed.waiters {
			response, err := ir.DecodeResponse(result.Responses[index])
			n.check(err)
			if done != nil {
				l.waiterCount--
				done(response)
			}
		}
	}
}

func (l *Ledger) compareShadow(block statemachine.Block, expected statemachine.Result) {
	result := l.shadow.Apply(block, l.shadow.Prepare(block)[0])
	if l.network.Random.IntN(reopenInterval) == 0 {
		l.shadow.Save()
		l.shadow = l.openGateway(l.shadowConfig, l.shadowStore)
	}
	if result.Digest != expected.Digest || !slices.EqualFunc(result.Responses, expected.Responses, bytes.Equal) || l.shadow.GetNextWake() != l.GetNextWake() {
		l.network.t.Fatalf("ledger %d differs from its shadow at height %d: digests %s and %s, wake times %d and %d",
			l.ID, block.Height, expected.Digest, result.Digest, l.GetNextWake(), l.shadow.GetNextWake())
	}
}

func (l *Ledger) auditEvents() {
	offset := l.LocateLog(inspect.LogEvents, math.MaxUint64, 0).GetOffset()
	for _, record := range l.ReadLog(inspect.LogEvents, offset+l.eventIndex, 0).Records {
		var block event.Block
		l.network.check(block.Decode(record))
		l.network.auditor.RecordBlock(l.ID, &block)
		l.eventIndex = block.Index
		for index := range block.Events {
			switch block.Events[index].Kind {
			case event.Saved:
				l.unsettledCount++
			case event.Settled:
				l.unsettledCount--
			}
			if l.OnEvent != nil {
				l.OnEvent(&block.Events[index])
			}
		}
	}
}

// certify returns the validators' signatures of a statement that both replicas must endorse.
func (l *Ledger) certify(statement ir.Statement) ir.Quorum {
	for _, replica := range []*gateway.Gateway{l.Gateway, l.shadow} {
		if _, ok := replica.Endorse(statement.Encode()); !ok {
			l.network.t.Fatalf("ledger %d does not endorse %+v", l.ID, statement)
		}
	}
	certificate, err := l.network.Certify(l.ID, statement)
	l.network.check(err)
	return certificate
}
