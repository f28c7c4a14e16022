// Package gatewaytest runs a network of gateways in lock step on a fake clock, without Raft or
// agents. Every block is applied by two replicas that must agree, and every event is audited.
package gatewaytest

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/arena"
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
	"github.com/fallowmere/hopgate/verifier"
)

// Tick is the clock's step and the block interval.
const Tick ir.Duration = 50

const startTime ir.Time = 1_800_000_000_000

// signatures is shared by all networks, so each signature is verified once.
var signatures = signature.NewVerifier(signature.DefaultCacheSize)

// Network is a set of ledgers with a scripted relayer. Its methods fail the test on an error.
type Network struct {
	// Forge has the current registry and every private key.
	forge.Forge
	Now     ir.Time
	Ledgers []*Ledger
	// Random is seeded.
	Random *rand.Rand
	// HasLinkReports makes the ledgers learn of stopped links after ReportDelay. Without it, every fault is silent.
	HasLinkReports bool

	t       testing.TB
	keys    signature.Keyring
	built   *topology.Network
	auditor *audit.Auditor
	links   map[ir.LinkID]*Link
}

// Config describes a Network.
type Config struct {
	// Seed determines the keys and Network.Random.
	Seed         uint64
	Topology     *topology.Topology
	Applications []app.Application
	// ShadowApplications are the shadows' counterparts of Applications.
	ShadowApplications []app.Application
	// Versions has the initial version of each application that does not start with its newest.
	Versions map[string]uint32
	// RulesVersion, unless 0, is the initial rules version of every ledger.
	RulesVersion uint32
	// Prepare, unless nil, gets the keys, and may change the manifest before the ledgers start.
	Prepare func(*topology.Network)
}

// New returns the network of a topology file's text, with applications deployed.
func New(t testing.TB, seed uint8, description string, applications ...app.Application) *Network {
	t.Helper()
	parsed, err := topology.Parse([]byte(description))
	if err != nil {
		t.Fatal(err)
	}
	return NewFromConfig(t, Config{Seed: uint64(seed), Topology: parsed, Applications: applications, ShadowApplications: applications})
}

// NewFromConfig returns the network that config describes.
func NewFromConfig(t testing.TB, config Config) *Network {
	t.Helper()
	if _, isBenchmark := t.(*testing.B); !isBenchmark {
		arena.IsPoisoning.Store(true)
	}
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], config.Seed)
	source := rand.NewChaCha8(seed)
	n := &Network{Now: startTime, Random: rand.New(source), t: t, keys: signature.Keyring{}, links: map[ir.LinkID]*Link{}}
	options := topology.Options{Protocols: standard.NewSet(), Random: source}
	options.SetApplications(config.Applications)
	maps.Copy(options.ApplicationVersions, config.Versions)
	var err error
	n.built, err = topology.Build(config.Topology, options)
	n.check(err)
	if config.RulesVersion != 0 {
		for index := range n.built.Manifest.Ledgers {
			n.built.Manifest.Ledgers[index].RulesVersion = config.RulesVersion
		}
	}
	if config.Prepare != nil {
		config.Prepare(n.built)
	}
	if config.RulesVersion != 0 || config.Prepare != nil {
		n.built.Registry, err = registry.New(n.built.Manifest)
		n.check(err)
	}
	for _, keyring := range n.built.ProcessKeys {
		maps.Copy(n.keys, keyring)
	}
	n.Forge = forge.Forge{Registry: n.built.Registry, Keyring: n.keys}
	n.auditor = audit.New(audit.Config{Registry: n.Registry, ReloadRegistry: func() *registry.Registry { return n.Registry }})
	for _, record := range n.Registry.Records().Ledgers {
		n.Ledgers = append(n.Ledgers, newLedger(n, gateway.Config{
			Ledger: record.ID, Genesis: n.Registry, Protocols: options.Protocols, Applications: config.Applications, Signatures: signatures,
		}, config.ShadowApplications))
	}
	return n
}

func (n *Network) check(err error) {
	if err != nil {
		n.t.Helper()
		n.t.Fatal(err)
	}
}

// GetLedger returns the ledger called name.
func (n *Network) GetLedger(name string) *Ledger {
	id, err := n.Registry.ResolveLedger(name)
	n.check(err)
	return n.Ledgers[id-1]
}

// Step advances the clock by Tick, applies final blocks, relays, and proposes blocks.
func (n *Network) Step() {
	if n.Now = n.Now.Add(Tick); n.HasLinkReports {
		n.reportLinks()
	}
	for _, phase := range []func(*Ledger){(*Ledger).applyFinalBlocks, n.relayOutboxes, (*Ledger).proposeBlock} {
		for _, ledger := range n.Ledgers {
			if !ledger.IsDown {
				phase(ledger)
			}
		}
	}
}

// SkipIdleTicks advances the clock over the ticks in which Step would do nothing, but so that the
// next Step ends no later than limit.
func (n *Network) SkipIdleTicks(limit ir.Time) {
	for _, ledger := range n.Ledgers {
		switch {
		case ledger.IsDown:
		case len(ledger.open.waiters)+len(ledger.pending) > 0:
			return
		default:
			limit = min(limit, ledger.GetNextWake(), n.getNextRelayTime(ledger))
		}
	}
	n.Now = n.Now.Add(max(0, limit.Sub(n.Now)/Tick-1) * Tick)
}

// Run advances the clock by duration.
func (n *Network) Run(duration ir.Duration) {
	for end := n.Now.Add(duration); n.Now < end; {
		n.Step()
	}
}

// RunUntil steps until isReached holds, which must be within timeout.
func (n *Network) RunUntil(timeout ir.Duration, description string, isReached func() bool) {
	n.t.Helper()
	for end := n.Now.Add(timeout); !isReached(); n.Step() {
		if n.Now >= end {
			for _, ledger := range n.Ledgers {
				overview := ledger.GetOverview(n.Now)
				n.t.Logf("ledger %d: %+v, refusals %v", ledger.ID, overview.Totals, overview.Refusals)
			}
			n.t.Fatalf("timeout of %d ms while waiting for %s", timeout, description)
		}
	}
}

// Settle runs until every saved message is settled, which must be within timeout.
func (n *Network) Settle(timeout ir.Duration) {
	n.t.Helper()
	n.RunUntil(timeout, "settlement", n.IsSettled)
}

// IsSettled reports whether every saved message is settled and every submitter has its response.
func (n *Network) IsSettled() bool {
	return !slices.ContainsFunc(n.Ledgers, func(l *Ledger) bool { return l.unsettledCount > 0 || l.waiterCount > 0 })
}

// Finish settles every message, and requires that all running ledgers then go idle without a
// backlog or a stalled channel, and that the audit is clean.
func (n *Network) Finish(timeout ir.Duration) *audit.Report {
	n.t.Helper()
	n.Settle(timeout)
	n.RunUntil(timeout, "idle ledgers", func() bool {
		return !slices.ContainsFunc(n.Ledgers, func(l *Ledger) bool {
			return !l.IsDown && (len(l.pending) > 0 || l.GetNextWake() != ir.Never)
		})
	})
	for _, ledger := range n.Ledgers {
		if overview := ledger.GetOverview(n.Now); overview.BacklogBytes > 0 || len(overview.Streams)+len(overview.StalledChannels) > 0 {
			n.t.Errorf("ledger %d is settled, but its overview is %+v", ledger.ID, overview)
		}
	}
	report := n.auditor.Finish(audit.ExpectSettled)
	if report.GetVerdict() != audit.VerdictClean {
		n.t.Fatal(report.FormatText())
	}
	return report
}

// Revise installs a revision with changes on every running ledger.
func (n *Network) Revise(changes registry.Records) {
	n.t.Helper()
	transaction := n.SignRevision(changes)
	next, err := n.Registry.Apply(transaction.Revision)
	n.check(err)
	for _, ledger := range n.Ledgers {
		if err := ledger.Submit(transaction.Encode(), nil); err != nil {
			n.t.Fatal(err)
		}
	}
	n.RunUntil(ir.Minute, "the revision", func() bool {
		return !slices.ContainsFunc(n.Ledgers, func(l *Ledger) bool { return !l.IsDown && l.GetRegistry().Revision() < next.Revision() })
	})
	n.Registry = next
}

// SignRevision returns the next revision without installing it.
func (n *Network) SignRevision(changes registry.Records) *ir.RevisionTransaction {
	n.t.Helper()
	signed, err := n.Registry.SignRevision("test", changes, n.built.OperatorKeys)
	n.check(err)
	return &ir.RevisionTransaction{Revision: signed}
}

// RotateClient returns the record of the client called name with a new key, with which Sign signs from now on.
func (n *Network) RotateClient(name string) registry.Client {
	rotated := *n.Registry.GetClient(name)
	key := signature.NewPrivateKey(ir.HashForRole("test key", rotated.Key))
	n.built.ClientKeys[name], rotated.Key = key, key.Public()
	rotated.Generation++
	return rotated
}

// GetOperatorKeys returns the keys that sign revisions and fences.
func (n *Network) GetOperatorKeys() ir.Keyring { return n.built.OperatorKeys }

// RotateKeys activates a new epoch of each key set. The previous epoch ends after gracePeriod, or
// is revoked if that is 0.
func (n *Network) RotateKeys(gracePeriod ir.Duration, keySets ...registry.KeySet) {
	n.t.Helper()
	keySets = slices.Clone(keySets)
	for index := range keySets {
		keySet := &keySets[index]
		keySet.Epochs = slices.Clone(keySet.Epochs)
		previous := keySet.GetEpoch(keySet.Active)
		previous.ValidUntil = n.Now.Add(gracePeriod)
		previous.Revoked = gracePeriod == 0
		epoch := registry.Epoch{Threshold: previous.Threshold}
		for range keySet.Members {
			seed := ir.HashForRole("test key", keySet.Epochs[len(keySet.Epochs)-1].Keys[len(epoch.Keys)])
			epoch.Keys = append(epoch.Keys, n.keys.Add(signature.NewPrivateKey(seed)))
		}
		keySet.Epochs = append(keySet.Epochs, epoch)
		keySet.Active = uint32(len(keySet.Epochs))
	}
	n.Revise(registry.Records{KeySets: keySets})
}

// Prove returns the certified proof of a decided message.
func (n *Network) Prove(id ir.MessageID) *ir.Proof {
	n.t.Helper()
	destination := n.Ledgers[id.Destination-1]
	proof, refusal := destination.BuildProof(id)
	if refusal != nil {
		n.t.Fatal(refusal)
	}
	proof.Certificate = destination.certify(proof.GetStatement())
	n.check(verifier.AttachRegistry(n.Registry, standard.NewSet(), proof))
	return proof
}

// Verify checks the encoding of proof against the first manifest.
func (n *Network) Verify(proof *ir.Proof) *verifier.Report {
	n.t.Helper()
	decoded, err := ir.DecodeProof(proof.Encode())
	n.check(err)
	report, err := verifier.VerifyProof(n.Registry.Genesis(), standard.NewSet(), decoded)
	n.check(err)
	return report
}
