// Package gateway is the deterministic state machine that every ledger runs. It saves and routes
// messages, forwards packets, verifies journeys, runs applications and settles outcomes.
package gateway

import (
	"encoding/json"
	"fmt"
	"sync/atomic"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/links"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
	"github.com/fallowmere/hopgate/verifier"
)

// Config is what a gateway needs besides its state. It must be the same on all of a ledger's replicas.
type Config struct {
	Ledger ir.LedgerID
	// Genesis is the registry at any revision that has the ledger.
	Genesis      *registry.Registry
	Protocols    protocol.Set
	Applications []app.Application
	Signatures   *signature.Verifier
	// ObserveHistory, unless nil, is called with each applied block's decisions, which it must not
	// keep or modify. It is for local metrics and may differ among replicas.
	ObserveHistory func(current *registry.Registry, history *ir.History)
	// ObservePanic, unless nil, is called with the value of an application's panic, on the panicking stack.
	ObservePanic func(application string, value any)
}

// Gateway implements statemachine.Machine, inspect.Gateway and linkquery.FinalState. It passes each
// transaction to the part that owns the state for it, and seals their output into a block.
type Gateway struct {
	blockContext
	source
	destination
	links     linkTable
	producers producerTable
	host      applicationHost
	refusals  refusalLog

	config Config

	// sharedRegistry has the value of registry, for Prepare.
	sharedRegistry atomic.Pointer[registry.Registry]

	state state

	checkpoints, events, history, revisions statemachine.Queue

	// encoder is reused to encode what a queue copies at once.
	encoder ir.Encoder
	// clientSends is the memory of the plan of a client's send.
	clientSends [1]plannedSend
}

// Open returns the gateway whose state is in store. A new ledger starts at the first revision of
// config.Genesis that has the ledger, so replicas that know different later revisions still agree.
func Open(config Config, store statemachine.Store) (*Gateway, error) {
	g := &Gateway{
		config:      config,
		checkpoints: store.Queue("checkpoints"),
		events:      store.Queue(statemachine.ColdPrefix + "events"),
		history:     store.Queue(statemachine.ColdPrefix + "history"),
		revisions:   store.Queue("revisions"),
	}
	g.blockContext = blockContext{
		network: config.Genesis.Network(), store: store, applications: map[string]*application{},
		head: &g.state.stateHead,
	}
	g.attachParts()
	for _, handlers := range config.Applications {
		linked, err := newApplication(handlers, store)
		if err != nil {
			return nil, err
		}
		if _, hasCursors := handlers.(app.CursorProvider); hasCursors {
			linked.queue = statemachine.OffsetQueue{Queue: linked.queue, Offset: &g.state.Restore.CursorOffset}
		}
		g.applications[linked.name] = linked
	}
	if err := g.loadState(); err != nil {
		return nil, err
	}
	if err := g.loadRegistry(); err != nil {
		return nil, err
	}
	g.links.attachLinks()
	g.state.Chain.GetGroupSpan = g.estimateEntrySpan
	return g, nil
}

// attachParts connects the parts to their state and to each other.
func (g *Gateway) attachParts() {
	context := &g.blockContext
	g.refusals = refusalLog{blockContext: context, state: &g.state.refusalState, queue: g.store.Queue("refusals")}
	g.producers = producerTable{
		blockContext: context, state: &g.state.producerState, expiries: g.store.Queue("producers"),
	}
	g.links = linkTable{
		blockContext: context, state: &g.state.linkTableState, refusals: &g.refusals,
		outbound: map[ir.LinkID]*links.Outbound{}, inbound: map[ir.LinkID]*links.Inbound{},
		protocolStates: map[ir.LinkID]*protocol.Link{},
	}
	g.host = applicationHost{
		blockContext: context, state: &g.state.hostState, sender: &g.sender, refusals: &g.refusals,
		observePanic: g.config.ObservePanic,
	}
	g.attachSource()
	g.attachDestination()
}

func (g *Gateway) loadState() error {
	// An empty store may belong to a log that starts with blocks of rules version 1.
	g.state = state{
		stateHead: stateHead{Version: stateVersionV1, Ledger: g.config.Ledger},
		Network:   g.network, refusalState: refusalState{Refusals: map[ir.Code]uint64{}},
	}
	if saved := g.store.Get([]byte{prefixState}); saved != nil {
		if err := json.Unmarshal(saved, &g.state); err != nil {
			return fmt.Errorf("decode the gateway's state: %w", err)
		}
	}
	if s := &g.state; s.Version < stateVersionV1 || s.Version > stateVersion ||
		s.Network != g.network || s.Ledger != g.config.Ledger {
		return fmt.Errorf("the stored state has format %d and is of ledger %d in network %s; "+
			"expected format 1 to %d, ledger %d, network %s",
			s.Version, s.Ledger, s.Network, stateVersion, g.config.Ledger, g.network)
	}
	for _, stream := range g.state.OutStreams {
		g.streams.attachOutStream(stream)
	}
	for _, stream := range g.state.InStreams {
		g.inStreams.attachInStream(stream)
	}
	return nil
}

func (g *Gateway) newVerifier(current *registry.Registry) verifier.Verifier {
	return verifier.Verifier{Registry: current, Protocols: g.config.Protocols, Signatures: g.config.Signatures}
}

// estimateEntrySpan estimates the time that one log entry of the receiver of link spans.
func (g *Gateway) estimateEntrySpan(link ir.LinkID) ir.Duration {
	if profile := g.registry.GetProfile(link); profile != nil {
		return profile.To.FinalityDelay * 2 / 5
	}
	return 0
}

func (g *Gateway) newBatch(current *registry.Registry, now ir.Time) *verifier.Batch {
	return g.newVerifier(current).NewBatch(now)
}

// Save implements statemachine.Machine.
func (g *Gateway) Save() {
	encoded, err := json.Marshal(&g.state)
	checkStored(err)
	g.store.Set([]byte{prefixState}, encoded)
}

// checkStored stops the replica if data that the gateway itself wrote cannot be coded.
func checkStored(err error) {
	if err != nil {
		panic(statemachine.Fault{Err: fmt.Errorf("gateway state: %w", err)})
	}
}
