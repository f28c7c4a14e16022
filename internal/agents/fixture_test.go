package agents_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/internal/virtualnet"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	source, destination ir.LedgerID = 1, 2
	linkID              ir.LinkID   = 2
	finalityDelay                   = 200 * time.Millisecond
	sendInterval                    = 40 * time.Millisecond
)

var protocolNames = []string{"light_client", "committee", "optimistic"}

// fixture is two ledgers with one link.
type fixture struct {
	*virtualnet.Network
	t       *testing.T
	profile *registry.Profile
	// current has the revisions that the test has signed.
	current    *registry.Registry
	payload    []byte
	savedCount uint64
	// submissions counts, per process, the transactions submitted to the destination, except the primary
	// relayer's checkpoints for rollback detection.
	submissions map[string]int
}

func newFixture(t *testing.T, protocolName string, window ir.Duration) *fixture {
	t.Helper()
	return newFixtureWithBlockInterval(t, protocolName, window, 0)
}

// newFixtureWithBlockInterval is newFixture with blockInterval on both ledgers. 0 selects the default.
func newFixtureWithBlockInterval(t *testing.T, protocolName string, window ir.Duration, blockInterval time.Duration) *fixture {
	t.Helper()
	return newFixtureWithOptions(t, protocolName, blockInterval, virtualnet.Options{ChallengeWindow: window})
}

// newSilentFixture is newFixtureWithBlockInterval without reports of links, so a backlog grows in the outbox.
func newSilentFixture(t *testing.T, protocolName string, window ir.Duration, blockInterval time.Duration) *fixture {
	t.Helper()
	return newFixtureWithOptions(t, protocolName, blockInterval, virtualnet.Options{ChallengeWindow: window, OmitsLinkState: true})
}

func newFixtureWithOptions(t *testing.T, protocolName string, blockInterval time.Duration, options virtualnet.Options) *fixture {
	t.Helper()
	options.Seed, options.Applications = 1, []app.Application{inbox.Application{}}
	description, err := topology.Parse(fmt.Appendf(nil, `
ledgers: [{name: a, replicas: 4, finality_delay_ms: %[1]d, block_interval_ms: %[3]d}, {name: b, replicas: 4, finality_delay_ms: %[1]d, block_interval_ms: %[3]d}]
links: [{between: [a, b], protocol: %[2]s}]`, finalityDelay.Milliseconds(), protocolName, blockInterval.Milliseconds()))
	if err != nil {
		t.Fatal(err)
	}
	network, err := virtualnet.New(description, options)
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{payload: []byte("payload"), Network: network, t: t, profile: network.Registry.GetProfile(linkID), current: network.Registry, submissions: map[string]int{}}
	f.World.OnFail = func(name string, err error) { t.Errorf("%s failed: %v", name, err) }
	f.World.Filter = func(from, _ string, frame []byte) bool {
		if clientwire.Kind(frame[0]) == clientwire.KindSubmit {
			if request, err := clientwire.DecodeRequest(frame); err == nil && request.Ledger == destination {
				transaction, _ := ir.DecodeTransaction(request.Payload)
				_, isForWitness := transaction.(*ir.CheckpointTransaction)
				if !isForWitness || from != f.profile.From.Relayers[0] {
					f.submissions[from]++
				}
			}
		}
		return true
	}
	f.World.RunFor(2 * time.Second)
	return f
}

func runForEachProtocol(t *testing.T, test func(t *testing.T, f *fixture)) {
	for _, name := range protocolNames {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newFixture(t, name, ir.Second))
		})
	}
}

func (f *fixture) getTime() ir.Time { return ir.Time(f.World.Now().UnixMilli()) }

func (f *fixture) getOverview(id ir.LedgerID) inspect.Overview {
	if gateway := f.GetGateway(id); gateway != nil {
		return gateway.GetOverview(f.getTime())
	}
	return inspect.Overview{}
}

func (f *fixture) getCounter(name string) uint64 {
	for _, inbound := range f.getOverview(destination).Inbound {
		if inbound.Link == linkID {
			return inbound.Status.Counters[name]
		}
	}
	return 0
}

func (f *fixture) waitUntil(timeout time.Duration, description string, isReached func() bool) {
	f.t.Helper()
	for deadline := f.World.Elapsed() + timeout; !isReached(); f.World.RunFor(10 * time.Millisecond) {
		if f.World.Elapsed() > deadline {
			f.t.Fatalf("timeout of %s: %s\nsaved: %d\nsource: %+v\ndestination: %+v", timeout, description, f.savedCount, f.getOverview(source), f.getOverview(destination))
		}
	}
}

// send offers one message per sendInterval for duration, and waits until the last is saved.
func (f *fixture) send(duration time.Duration) {
	for range duration / sendInterval {
		f.sendWithTimeout(0)
		f.World.RunFor(sendInterval)
	}
	f.World.RunFor(finalityDelay + 2*sendInterval)
}

func (f *fixture) sendWithTimeout(timeout ir.Duration) {
	f.Submit(source, f.SignOperations(source, &ir.Send{Destination: destination, Application: inbox.Name, Timeout: timeout, Payload: f.payload}), func(response ir.Response) {
		if response.Err == nil && response.Results[0].Err == nil {
			f.savedCount++
		}
	})
}

// waitForExecution allows timeout, in virtual time, beyond the link's window.
func (f *fixture) waitForExecution(timeout time.Duration) {
	f.t.Helper()
	f.waitUntil(timeout+f.profile.Link.ChallengeWindow.Std(), "every saved message executes", func() bool {
		return f.savedCount > 0 && f.getOverview(destination).Totals.Executed == f.savedCount
	})
}

func (f *fixture) waitForRelease() {
	f.t.Helper()
	f.waitUntil(40*time.Second+f.profile.Link.ChallengeWindow.Std(), "every message settles and every outbox is released", func() bool {
		return f.getOverview(source).Totals.Settled == f.savedCount && len(f.GetGateway(source).ListOutboxes())+len(f.GetGateway(destination).ListOutboxes()) == 0
	})
}

func (f *fixture) submit(id ir.LedgerID, transaction ir.Transaction) {
	f.t.Helper()
	var response *ir.Response
	f.Submit(id, transaction, func(final ir.Response) { response = &final })
	f.waitUntil(2*time.Second, "the transaction is final", func() bool { return response != nil })
	if response.Err != nil {
		f.t.Fatal(response.Err)
	}
}

// revise submits a revision to the ledgers with ids.
func (f *fixture) revise(changes registry.Records, ids ...ir.LedgerID) {
	f.t.Helper()
	signed, err := f.current.SignRevision("test", changes, f.OperatorKeys)
	if err == nil {
		f.current, err = f.current.Apply(signed)
	}
	if err != nil {
		f.t.Fatal(err)
	}
	for _, id := range ids {
		f.submit(id, &ir.RevisionTransaction{Revision: signed})
	}
}

func (f *fixture) reviseLink(change func(*registry.Link)) {
	f.t.Helper()
	record := *f.current.GetProfile(linkID).Link
	change(&record)
	f.revise(registry.Records{Links: []registry.Link{record}}, source, destination)
}

// sign returns the signatures of digest by the first count members of keySet in epoch 1.
func (f *fixture) sign(keySet *registry.KeySet, count int, digest ir.Hash) ir.Quorum {
	quorum := ir.Quorum{Epoch: 1}
	for index, member := range keySet.Members[:count] {
		quorum.Add(index, f.ProcessKeys[member][keySet.Epochs[0].Keys[index]].Sign(digest))
	}
	return quorum
}
