// Package agent holds what all off-ledger agents share: connections to ledgers, the registry as it
// changes, certificates, and the exchange in which signers sign checkpoints for relayers.
package agent

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/ledgerclient"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
	"github.com/fallowmere/hopgate/verifier"
)

// FrameKind is the first byte of a frame between agents. Lower values belong to the ledgers.
type FrameKind byte

// Kinds of frames.
const (
	FrameSignRequest FrameKind = 0x40 + iota
	FrameSignReply
	// FrameYield tells a standby relayer that the primary delivers on a link too.
	FrameYield
	// FrameLoadQuery asks a standby for a FrameLoadReport.
	FrameLoadQuery
	FrameLoadReport
	// FrameConnect only opens a connection.
	FrameConnect
)

// frameVersion is the second byte of every frame.
const frameVersion = 1

// revisionPollInterval is the time between the polls with which an idle agent finds new revisions.
const revisionPollInterval = 2 * time.Second

// repeatResolution is the least time between two wake-ups for Repeat.
const repeatResolution = 250 * time.Millisecond

// Config configures an agent.
type Config struct {
	// Registry is the newest registry that the process knows.
	Registry  *registry.Registry
	Protocols protocol.Set
	Keyring   ir.Keyring
	// Signatures is optional.
	Signatures *signature.Verifier
	// OnRegistry, if set, is called with each new registry before the agent uses it.
	OnRegistry func(*registry.Registry)
}

// Host is the actor of an agent process. A role adds its behavior through the Host's hooks.
type Host struct {
	// Env is the process's environment.
	Env actor.Environment
	// ListLinkFailures is set by a role that has such failures to report.
	ListLinkFailures func() []probe.LinkFailure

	config Config
	// repeatOrigin is random, so that processes that start together do not poll together.
	repeatOrigin time.Duration

	ledgers          []*Ledger
	ledgersByID      map[ir.LedgerID]*Ledger
	ledgersByReplica map[string]*Ledger
	pollIndex        int
	// unconfirmedPollCount is the number of consecutive polls at which no ledger in use had answered recently.
	unconfirmedPollCount, fallbackIndex int

	handlers         map[FrameKind]func(from string, reader *wire.Reader)
	registryWatchers []func()
	certificates     memo[ir.Checkpoint, ir.Quorum]
	collector        collector
	delegations      map[DelegationKey]*Delegation
}

// NewHost returns a Host without a role.
func NewHost(env actor.Environment, config Config) *Host {
	if config.Signatures == nil {
		config.Signatures = signature.NewVerifier(memoSize)
	}
	host := &Host{
		Env: env, config: config, ledgersByID: map[ir.LedgerID]*Ledger{}, ledgersByReplica: map[string]*Ledger{},
		handlers: map[FrameKind]func(string, *wire.Reader){}, delegations: map[DelegationKey]*Delegation{},
	}
	host.repeatOrigin = time.Duration(env.Random().Int64())
	host.collector = collector{host: host, groups: map[string]*signerGroup{}, collections: map[uint64]*collection{}}
	host.certificates.isValid, host.collector.quorums.isValid = host.isCertificateValid, host.isQuorumValid
	host.Handle(FrameSignReply, host.collector.handleReply)
	host.Handle(FrameLoadQuery, host.handleLoadQuery)
	host.Handle(FrameLoadReport, host.handleLoadReport)
	return host
}

// Registry returns the newest registry.
func (h *Host) Registry() *registry.Registry { return h.config.Registry }

// WatchRegistry calls changed at the start and after each new revision.
func (h *Host) WatchRegistry(changed func()) {
	h.registryWatchers = append(h.registryWatchers, changed)
}

// Handle calls handler with the contents of each frame of kind.
func (h *Host) Handle(kind FrameKind, handler func(from string, reader *wire.Reader)) {
	h.handlers[kind] = handler
}

// StartFrame returns the header of a frame of kind.
func StartFrame(kind FrameKind) []byte { return append(make([]byte, 0, 128), byte(kind), frameVersion) }

// Repeat calls callback every interval, rounded down to a multiple of repeatResolution unless it is shorter. All
// callbacks have the process's phase, so that they share wake-ups and their requests share socket writes.
func (h *Host) Repeat(interval time.Duration, callback func()) {
	interval = interval.Truncate(min(interval, repeatResolution))
	phase := h.repeatOrigin % interval
	var run func()
	run = func() {
		h.Env.After(actor.GetDelayToPhase(h.Env, interval, phase), run)
		callback()
	}
	h.Env.After(actor.GetDelayToPhase(h.Env, interval, phase), run)
}

// Start implements actor.Actor.
func (h *Host) Start() {
	h.notifyRegistryWatchers()
	h.pollRevision()
	h.Repeat(revisionPollInterval, h.pollRevision)
}

// Receive implements actor.Actor.
func (h *Host) Receive(from string, frame []byte) {
	if ledgerclient.IsLedgerFrame(frame) {
		if ledger := h.ledgersByReplica[from]; ledger != nil {
			ledger.connection.Receive(from, frame)
		}
		return
	}
	reader := wire.NewReader(frame)
	handler := h.handlers[FrameKind(reader.Byte())]
	reader.Version(frameVersion)
	if handler != nil && reader.Err() == nil {
		handler(from, reader)
	}
}

// ReceivePartialFrame handles the transport's report that a further part of a large frame has arrived.
func (h *Host) ReceivePartialFrame(from string) {
	if ledger := h.ledgersByReplica[from]; ledger != nil {
		ledger.connection.ReceivePartialFrame(from)
	}
}

// Disconnect implements actor.Actor.
func (h *Host) Disconnect(peer string) {
	if ledger := h.ledgersByReplica[peer]; ledger != nil {
		ledger.connection.Disconnect(peer)
		return
	}
	h.collector.demoteEverywhere(peer)
}

// Sign returns this process's signature of digest in keySet's active epoch.
func (h *Host) Sign(keySet *registry.KeySet, memberIndex int, digest ir.Hash) (ir.Quorum, *ir.Error) {
	quorum := ir.Quorum{Epoch: keySet.Active}
	signed, err := h.config.Keyring.Sign(keySet.GetEpoch(keySet.Active).Keys[memberIndex], digest)
	if err != nil {
		return quorum, ir.Errorf(ir.CodeUnavailable, "epoch %d of key set %s: %v", keySet.Active, keySet.Name, err)
	}
	quorum.Add(memberIndex, signed)
	return quorum, nil
}

// DiscardEvidence forgets the cached certificates and signatures after a receiver refused evidence
// with code. After an invalid signature the Host verifies signers' replies for a while.
func (h *Host) DiscardEvidence(code ir.Code) {
	h.certificates.clear()
	h.collector.quorums.clear()
	if code == ir.CodeInvalidSignature {
		h.collector.verifyUntil = h.Env.Elapsed() + verificationPeriod
	}
}

func (h *Host) newVerifier() verifier.Verifier {
	return verifier.Verifier{Registry: h.config.Registry, Protocols: h.config.Protocols, Signatures: h.config.Signatures}
}

// OfferRegistry installs next, which extends a registry of this Host, unless the Host has its revision.
func (h *Host) OfferRegistry(next *registry.Registry) {
	if next.Revision() > h.Registry().Revision() {
		h.installRegistry(next)
	}
}

func (h *Host) installRegistry(next *registry.Registry) {
	h.config.Registry = next
	h.Env.Logger().Info("installed a registry revision", "revision", next.Revision())
	if h.config.OnRegistry != nil {
		h.config.OnRegistry(next)
	}
	h.DiscardEvidence(ir.CodeInactiveProfile)
	h.notifyRegistryWatchers()
}

func (h *Host) notifyRegistryWatchers() {
	for _, changed := range h.registryWatchers {
		changed()
	}
}

// pollRevision asks the next ledger in turn that has answered no recent query.
func (h *Host) pollRevision() {
	h.ledgers = slices.DeleteFunc(h.ledgers, func(l *Ledger) bool { return h.Registry().GetPhase(l.ID) == registry.PhaseRetired })
	if ledgers := h.Registry().Records().Ledgers; len(h.ledgers) == 0 && len(ledgers) > 0 {
		h.Connect(ledgers[h.Env.Random().IntN(len(ledgers))].ID)
	}
	h.pollFallbackLedgers()
	for range h.ledgers {
		h.pollIndex++
		ledger := h.ledgers[h.pollIndex%len(h.ledgers)]
		if !ledger.isConfirmedWithin(revisionPollInterval) {
			ledger.FetchRevision()
			return
		}
	}
}
