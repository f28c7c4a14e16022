package chaos

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/ledgerclient"
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/transport"
	"github.com/fallowmere/hopgate/ir"
)

// tool is the actor that talks to the ledgers as an agent does, under the name netdir.OperatorTool.
type tool struct {
	runtime *transport.Runtime
	lock    *netdir.Lock
	ledgers map[ir.LedgerID]*ledgerclient.Client
	// byReplica maps a replica's name to its ledger's client.
	byReplica map[string]*ledgerclient.Client
}

// getTool starts the tool on first use.
func (i *Injector) getTool() (*tool, error) {
	i.toolMutex.Lock()
	defer i.toolMutex.Unlock()
	if i.tool != nil {
		return i.tool, nil
	}
	credentials, err := i.directory.LoadProcessCredentials(netdir.OperatorTool)
	if err != nil {
		return nil, err
	}
	started := &tool{ledgers: map[ir.LedgerID]*ledgerclient.Client{}, byReplica: map[string]*ledgerclient.Client{}}
	if started.lock, err = i.directory.LockProcess(netdir.OperatorTool); err != nil {
		return nil, fmt.Errorf("only one of storm, forge, false-claim and random can run at a time: %w", err)
	}
	started.runtime, err = transport.Start(transport.Config{
		Name: netdir.OperatorTool, Credentials: credentials, Logger: slog.New(slog.DiscardHandler),
		Resolve: func(name string) (string, bool) {
			if process := i.registry.GetProcess(name); process != nil {
				return process.Address, true
			}
			return "", false
		},
	}, func(env actor.Environment) actor.Actor {
		for _, ledger := range i.registry.Records().Ledgers {
			started.ledgers[ledger.ID] = ledgerclient.New(env, ledger.ID, i.listReplicas(ledger.ID))
			for _, replica := range i.listReplicas(ledger.ID) {
				started.byReplica[replica] = started.ledgers[ledger.ID]
			}
		}
		return started
	})
	if err != nil {
		started.lock.Close()
		return nil, err
	}
	i.tool = started
	return started, nil
}

func (t *tool) close() {
	t.runtime.Close()
	t.lock.Close()
}

// Start implements actor.Actor.
func (t *tool) Start() {}

// Receive implements actor.Actor.
func (t *tool) Receive(from string, frame []byte) {
	if ledger := t.byReplica[from]; ledger != nil && ledgerclient.IsLedgerFrame(frame) {
		ledger.Receive(from, frame)
	}
}

// Disconnect implements actor.Actor.
func (t *tool) Disconnect(peer string) {
	if ledger := t.byReplica[peer]; ledger != nil {
		ledger.Disconnect(peer)
	}
}

// queryLedger makes one link query and waits for its answer. It repeats the query while the ledger
// has no leader.
func queryLedger[T any](ctx context.Context, i *Injector, ledger ir.LedgerID, query func(*linkquery.Client, func(T, *ir.Error))) (value T, err error) {
	t, err := i.getTool()
	if err != nil {
		return value, err
	}
	type answer struct {
		value T
		err   *ir.Error
	}
	err = waitUntil(ctx, i.registry.GetLedgerName(ledger)+" answers", func() (bool, error) {
		answers := make(chan answer, 1)
		t.runtime.Post(func() {
			query(&linkquery.Client{
				Querier:    t.ledgers[ledger],
				OnRevision: func(uint64) {},
			}, func(value T, err *ir.Error) { answers <- answer{value: value, err: err} })
		})
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case received := <-answers:
			if received.err != nil && received.err.Code != ir.CodeUnavailable && received.err.Code != ir.CodeNotLeader {
				return false, received.err
			}
			value = received.value
			return received.err == nil, nil
		}
	})
	return value, err
}

// getInbound returns the receiver's progress on link.
func (i *Injector) getInbound(ctx context.Context, link ir.LinkID) (linkquery.Inbound, error) {
	inbound, err := queryLedger(ctx, i, i.registry.GetProfile(link).To.ID, func(c *linkquery.Client, done func([]linkquery.Inbound, *ir.Error)) {
		c.GetInbound([]ir.LinkID{link}, done)
	})
	if err != nil {
		return linkquery.Inbound{}, err
	}
	return inbound[0], nil
}

// readBatches returns up to count batches of link's outbox from sequence first on, without evidence.
func (i *Injector) readBatches(ctx context.Context, link ir.LinkID, first uint64, count int) ([]*ir.Delivery, error) {
	return queryLedger(ctx, i, i.registry.GetProfile(link).From.ID, func(c *linkquery.Client, done func([]*ir.Delivery, *ir.Error)) {
		c.ReadBatches(link, first, count, done)
	})
}
