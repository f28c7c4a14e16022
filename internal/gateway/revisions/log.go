// Package revisions owns the registry revisions that a ledger has installed and its fence against an ended term of
// the sequencer. It decides whether a revision may follow them. The gateway puts it in force.
package revisions

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/apphost"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// State is the saved state of a Log. The names of its fields, and of theirs, are a disk format.
type State struct {
	// FenceTerm is the lowest term of the sequencer whose revisions the ledger takes.
	FenceTerm registry.Term `json:",omitzero"`
}

// Log is the revisions that a ledger has installed.
type Log struct {
	block *block.Context
	host  *apphost.Host
	// started is the registry that the process started with.
	started *registry.Registry
	state   *State
	queue   statemachine.Queue
}

// Open returns the Log in the store of context, for a process that started with the registry started.
func Open(context *block.Context, host *apphost.Host, started *registry.Registry, state *State) *Log {
	return &Log{block: context, host: host, started: started, state: state, queue: context.Store.Queue("revisions")}
}

// AppendRevisions stores the revisions that next adds to installed.
func (l *Log) AppendRevisions(installed, next *registry.Registry) {
	if err := l.CheckSupport(next); err != nil {
		panic(statemachine.Fault{Err: err}) // the leader's binary supports it, so going on would diverge
	}
	for _, signed := range next.Revisions()[installed.Revision():] {
		l.queue.Append(signed)
	}
}

// LoadRegistry returns the registry after the stored revisions. A new ledger first stores those up to its own addition.
func (l *Log) LoadRegistry() (*registry.Registry, error) {
	current := l.started.Genesis()
	known := l.started.Revisions()
	if l.queue.Next() == 1 && current.GetLedger(l.block.LedgerID) == nil {
		index := slices.IndexFunc(l.started.ListDecodedRevisions(), func(revision *registry.Revision) bool {
			return slices.ContainsFunc(revision.Ledgers, func(ledger registry.Ledger) bool { return ledger.ID == l.block.LedgerID })
		})
		for _, signed := range known[:index+1] {
			l.queue.Append(signed)
		}
	}
	stored := make([][]byte, l.queue.Next()-1)
	for index := range stored {
		stored[index] = l.queue.Read(uint64(index + 1))
	}
	current, err := current.ApplyAll(stored)
	if err != nil {
		return nil, fmt.Errorf("load the stored registry: %w", err)
	}
	if current.GetLedger(l.block.LedgerID) == nil {
		return nil, fmt.Errorf("ledger %d is not in the registry at revision %d", l.block.LedgerID, len(known))
	}
	if err := l.CheckSupport(current); err != nil {
		return nil, err
	}
	return current, nil
}

// CheckSupport fails if this binary cannot follow the rules of current.
func (l *Log) CheckSupport(current *registry.Registry) *ir.Error {
	if version := current.GetLedger(l.block.LedgerID).RulesVersion; version > registry.RulesVersion {
		return ir.Errorf(ir.CodeInvalidRevision,
			"the registry activates rules version %d, and this binary implements %d; upgrade it",
			version, registry.RulesVersion)
	}
	for _, record := range current.Records().Applications {
		if err := l.host.CheckSupport(&record); err != nil {
			return err
		}
	}
	return l.block.Protocols.CheckRegistry(current)
}

// ExtendRegistry returns current after a signed revision, or CodeDuplicateBatch if it has it.
func ExtendRegistry(current *registry.Registry, signed []byte) (*registry.Registry, *ir.Error) {
	for index, known := range current.Revisions() {
		if bytes.Equal(known, signed) {
			return nil, ir.Errorf(ir.CodeDuplicateBatch, "revision %d is installed already", index+1)
		}
	}
	next, err := current.Apply(bytes.Clone(signed))
	return next, ir.AsError(err, ir.CodeInvalidRevision)
}
