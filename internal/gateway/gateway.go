// Package gateway is the deterministic state machine that every ledger runs. It dispatches transactions and
// queries to its parts, puts revisions in force and seals each block.
//
// Each part is a subpackage that owns its state, and can reach only the parts that its constructor takes.
// docs/internals/architecture.md lists them.
package gateway

import (
	"encoding/json"
	"fmt"
	"sync/atomic"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/gateway/admission"
	"github.com/fallowmere/hopgate/internal/gateway/apphost"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/destination"
	"github.com/fallowmere/hopgate/internal/gateway/history"
	"github.com/fallowmere/hopgate/internal/gateway/links"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/gateway/prepare"
	"github.com/fallowmere/hopgate/internal/gateway/producers"
	"github.com/fallowmere/hopgate/internal/gateway/restore"
	"github.com/fallowmere/hopgate/internal/gateway/revisions"
	"github.com/fallowmere/hopgate/internal/gateway/routegroup"
	"github.com/fallowmere/hopgate/internal/gateway/source"
	"github.com/fallowmere/hopgate/internal/gateway/witness"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

// Config is what a gateway needs besides its state. It must be the same on all of a ledger's replicas.
type Config struct {
	Ledger ir.LedgerID
	// Genesis is the registry at any revision that has the ledger.
	Genesis      *registry.Registry
	Protocols    protocol.Set
	Applications []app.Application
	Signatures   *signature.Verifier
	// Bounds is zero outside the simulator.
	Bounds block.Bounds
	// DrawSample returns a number below limit that no neighbour can predict. It selects the upstream hops that a
	// leader verifies at admission. If it is nil, they have a fixed interval.
	DrawSample func(limit int) int
	// ObserveHistory, unless nil, is called with each applied block's decisions, which it must not
	// keep or modify. It is for local metrics and may differ among replicas.
	ObserveHistory func(current *registry.Registry, history *ir.History)
	// ObservePanic, unless nil, is called with the value of an application's panic, on the panicking stack.
	ObservePanic func(application string, value any)
}

// Gateway implements statemachine.Machine, inspect.Gateway and linkquery.Server.
type Gateway struct {
	// Witnessed is witness, for the ledger.
	statemachine.Witnessed
	config Config
	// state holds the parts' states for Save. Only a part changes its own.
	state state

	decoder     *prepare.Decoder
	block       *block.Context
	restore     *restore.Tracker
	links       *links.Table
	history     *history.Log
	producers   *producers.Table
	host        *apphost.Host
	destination *destination.Destination
	source      *source.Source
	witness     *witness.Evidence
	revisions   *revisions.Log
	admission   *admission.Controller

	// sharedRegistry is block.Registry for Prepare, which runs on other goroutines.
	sharedRegistry atomic.Pointer[registry.Registry]
	current        blockState
	recycler       prepare.Recycler
	// unobservedCount is the number of blocks, since Open, after the last one that is observed. Apply never reads it.
	unobservedCount uint64
}

// Open returns the gateway whose state is in store. A new ledger starts at the first revision of
// config.Genesis that has the ledger, so replicas that know different later revisions still agree.
func Open(config Config, store statemachine.Store) (*Gateway, error) {
	g := &Gateway{config: config}
	g.block = block.NewContext(block.Config{
		LedgerID: config.Ledger, Network: config.Genesis.Network(), Protocols: config.Protocols, Store: store, Bounds: config.Bounds,
	}, &g.state.contextState, &g.state.Shares.Refusals, g.state.Restore.AddLogOffset(store.Queue("refusals")))
	if err := g.loadState(); err != nil {
		return nil, err
	}
	g.restore = restore.NewTracker(g.block, &g.state.Restore, &g.state.Restarts)
	g.links = links.Open(g.block, g.restore, &g.state.linksState)
	g.history = history.Open(g.block, g.restore, g.links, &g.state.historyState)
	g.producers = producers.Open(g.block, g.restore, &g.state.producersState, &g.state.Shares.ClientShares)
	var err error
	if g.host, err = apphost.Open(g.block, g.restore, &g.state.hostState, config.Applications,
		config.ObservePanic); err != nil {
		return nil, err
	}
	g.destination = destination.Open(g.block, g.restore, g.links, g.history, g.host, &g.state.destinationState)
	retry := routegroup.NewScheduler(g.block, g.links, &g.state.routeGroupState, &g.state.Shares.RetryShares)
	g.source = source.Open(g.block, g.restore, g.links, g.host, retry, &g.state.sourceState, &g.state.Shares.SendShares)
	g.source.OnOutcome = g.history.AddOutcome
	chain := witness.Chain{History: g.history, Links: g.links, Source: g.source}
	g.witness = witness.NewEvidence(g.block, g.restore, chain, config.Genesis, &g.state.witnessState)
	g.Witnessed = g.witness
	g.decoder = &prepare.Decoder{
		Ledger: config.Ledger, Network: g.block.Network, Protocols: config.Protocols, Signatures: config.Signatures,
	}
	g.revisions = revisions.Open(g.block, g.host, config.Genesis, &g.state.revisionsState)
	current, err := g.revisions.LoadRegistry()
	if err != nil {
		return nil, err
	}
	g.setRegistry(current)
	g.admission = admission.NewController(admission.Parts{
		Block: g.block, Decoder: g.decoder, Restore: g.restore, Links: g.links, Producers: g.producers,
		Revisions: g.revisions, Witness: g.witness, Paths: g.source, Host: g.host,
	}, config.DrawSample)
	g.source.SetResendObserver(g.admission.AddResend)
	return g, nil
}

func (g *Gateway) loadState() error {
	// An empty store may belong to a log that starts with blocks of rules version 1.
	g.state = state{
		Network: g.block.Network, Ledger: g.block.LedgerID,
		contextState: contextState{Version: block.StateVersionV1, Refusals: map[ir.Code]uint64{}},
	}
	if saved := g.block.Store.Get([]byte{persist.PrefixState}); saved != nil {
		if err := json.Unmarshal(saved, &g.state); err != nil {
			return fmt.Errorf("decode the gateway's state: %w", err)
		}
	}
	if s := &g.state; s.Version < block.StateVersionV1 || s.Version > block.StateVersion ||
		s.Network != g.block.Network || s.Ledger != g.block.LedgerID {
		return fmt.Errorf("the stored state has format %d and is of ledger %d in network %s; "+
			"expected format 1 to %d, ledger %d, network %s",
			s.Version, s.Ledger, s.Network, block.StateVersion, g.block.LedgerID, g.block.Network)
	}
	return nil
}

// Save implements statemachine.Machine.
func (g *Gateway) Save() {
	encoded, err := json.Marshal(&g.state)
	persist.CheckStored(err)
	g.block.Store.Set([]byte{persist.PrefixState}, encoded)
}
