// Package apptest tests applications on a network of ledgers inside the test's process.
//
// The ledgers run the production gateway and verify real evidence. Time is a fake clock that moves
// only inside this package's methods, and a seed determines the whole run. Two replicas run every
// handler, and the test fails if they disagree.
//
//	network := apptest.New(t, apptest.Options{}, myapp.Application{})
//	network.GetLedger("alpha").MustCall("myapp", myapp.Request{To: "beta"})
//	network.Settle()
//	count := apptest.QueryJSON[int](network.GetLedger("beta"), "myapp", "count")
//
// A Network must be used only by the goroutine of its test. Misuse, such as an unknown ledger
// name, fails the test.
package apptest

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
)

// Administrator is the client that every network has, and as which GetLedger's result acts.
const Administrator = topology.AdministratorClient

// waitTimeout bounds every wait on the fake clock. It covers the default message timeout twice.
const waitTimeout = 2*ir.DefaultTimeout + ir.Hour

// Options describe a network. The zero value is the demo preset:
//
//	alpha -- hub -- beta -- gamma -- rollup
//	   \           /
//	    -- bypass -
type Options struct {
	// Topology is the text of a topology file.
	Topology string
	// Preset is "demo" or "fallowmere". It is ignored if Topology is set.
	Preset string
	// Clients are created in addition to the topology's. They are not administrators.
	Clients []string
	// Seed determines the keys, the random faults and Network.Random.
	Seed uint64
	// AllowOutcomeErrors lets OnOutcome fail. By default that fails the test, because a ledger does
	// not repeat the callback.
	AllowOutcomeErrors bool
	// Versions has, by application name, the version with which the network starts. The default is the newest.
	Versions map[string]uint32
}

// Network is a set of ledgers on a fake clock.
type Network struct {
	t        testing.TB
	harness  *gatewaytest.Network
	versions map[string]app.VersionRange
}

// New returns a network with applications deployed on every ledger.
func New(t testing.TB, options Options, applications ...app.Application) *Network {
	t.Helper()
	n := &Network{t: t, versions: app.GetVersionRanges(applications)}
	description, err := topology.GetPreset(cmp.Or(options.Preset, topology.PresetDemo))
	if options.Topology != "" {
		description, err = topology.Parse([]byte(options.Topology))
	}
	n.check(err)
	for _, name := range options.Clients {
		description.Clients = append(description.Clients, topology.Client{Name: name})
	}
	config := gatewaytest.Config{Seed: options.Seed, Topology: description, Versions: options.Versions}
	checker := &runChecker{t: t, allowsOutcomeErrors: options.AllowOutcomeErrors}
	for _, application := range applications {
		config.Applications = append(config.Applications, traceApplication(application, checker.recordRun))
		config.ShadowApplications = append(config.ShadowApplications, traceApplication(application, checker.compareRun))
	}
	n.harness = gatewaytest.NewFromConfig(t, config)
	return n
}

func (n *Network) check(err error) {
	if err != nil {
		n.t.Helper()
		n.t.Fatalf("apptest: %v", err)
	}
}

// ListLedgers returns the ledgers' names in the order of the topology.
func (n *Network) ListLedgers() (names []string) {
	for _, ledger := range n.harness.Ledgers {
		names = append(names, n.harness.Registry.GetLedgerName(ledger.ID))
	}
	return names
}

// Random returns the network's seeded generator, for a workload that the seed reproduces.
func (n *Network) Random() *rand.Rand { return n.harness.Random }

// Now returns the time of the fake clock.
func (n *Network) Now() time.Time { return n.harness.Now.Std().UTC() }

// Advance runs the network for duration, rounded up to the clock's step of 50 ms. Idle periods take
// no real time.
func (n *Network) Advance(duration time.Duration) {
	n.t.Helper()
	n.advanceTo(n.harness.Now.Add(convertDuration(duration)), func() bool { return false })
}

// AdvanceUntil runs the network until isReached returns true, and fails the test after 49 hours of
// fake time. isReached is not called during idle periods, so it must not depend on the clock alone.
func (n *Network) AdvanceUntil(description string, isReached func() bool) {
	n.t.Helper()
	if !n.advanceTo(n.harness.Now.Add(waitTimeout), isReached) {
		n.t.Fatalf("apptest: timeout after %s of fake time while waiting until %s", waitTimeout.Std(), description)
	}
}

// Settle runs the network until every message has its outcome and its OnOutcome has run, including
// the messages that handlers send meanwhile. It has the timeout of AdvanceUntil.
func (n *Network) Settle() {
	n.t.Helper()
	if !n.advanceTo(n.harness.Now.Add(waitTimeout), n.harness.IsSettled) {
		n.t.Fatalf("apptest: messages are unsettled after %s of fake time, such as %q; restore their ledgers and links, or Advance past their deadlines",
			waitTimeout.Std(), n.listOldestUnsettled())
	}
	for _, ledger := range n.harness.Ledgers {
		hasCallbacks := func() bool {
			return slices.ContainsFunc(ledger.GetOverview(n.harness.Now).Applications,
				func(state inspect.Application) bool { return state.DeferredCallbackCount > 0 })
		}
		if hasCallbacks() {
			n.AdvanceUntil("every deferred OnOutcome has run", func() bool { return !hasCallbacks() })
			n.Settle()
		}
	}
}

// listOldestUnsettled returns the ID of each ledger's oldest unsettled message.
func (n *Network) listOldestUnsettled() (ids []string) {
	for _, ledger := range n.harness.Ledgers {
		oldest := ledger.ListUnsettled(inspect.UnsettledCursor{}, 1, inspect.UnsettledFilter{}, n.harness.Now)
		for _, status := range oldest {
			ids = append(ids, n.harness.Registry.FormatMessageID(status.Header.ID))
		}
	}
	return ids
}

// advanceTo reports whether isReached returned true by the time end.
func (n *Network) advanceTo(end ir.Time, isReached func() bool) bool {
	for !isReached() {
		if n.harness.Now >= end {
			return false
		}
		n.harness.SkipIdleTicks(end)
		n.harness.Step()
	}
	return true
}

func convertDuration(duration time.Duration) ir.Duration {
	return ir.Duration((duration + time.Millisecond - 1).Milliseconds())
}

// Status is what a message's two ledgers know of it.
type Status struct {
	// Outcome is the destination's decision. Its Verdict is 0 while there is none.
	app.Outcome
	// Path lists the ledgers that the deciding attempt passed, both ends included.
	Path []string
	// IsSettled is set once the source has the outcome and has called OnOutcome.
	IsSettled bool
	// DeferralReason is set while the destination holds the message because OnMessage has deferred it.
	DeferralReason string
}

// GetStatus returns the status of a saved message, even while its ledgers are stopped.
func (n *Network) GetStatus(id app.MessageID) Status {
	n.t.Helper()
	resolved := n.resolveMessage(id)
	current := n.harness.Registry
	source, refusal := n.harness.GetLedger(id.Source).GetSourceStatus(resolved)
	n.check(convertRefusal(refusal))
	destination := n.harness.GetLedger(id.Destination).GetDestinationStatus(resolved)
	status := Status{
		Outcome: app.Outcome{
			Verdict: destination.Outcome.Verdict, Result: slices.Clone(destination.Outcome.Result),
		},
		IsSettled:      source.Verdict != 0,
		DeferralReason: destination.DeferralReason,
	}
	if status.Verdict != 0 && destination.Packet != nil {
		status.Path = []string{id.Source}
		for _, link := range destination.Packet.Attempt.Path.Links() {
			status.Path = append(status.Path, current.GetProfile(link).To.Name)
		}
	}
	return status
}

func (n *Network) resolveMessage(id app.MessageID) ir.MessageID {
	n.t.Helper()
	resolved, err := n.harness.Registry.ParseMessageID(id.String())
	n.check(err)
	return resolved
}

// convertRefusal keeps a nil refusal from becoming a non-nil error.
func convertRefusal(refusal *ir.Error) error {
	if refusal == nil {
		return nil
	}
	return refusal
}
