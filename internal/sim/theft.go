package sim

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/committee"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

const (
	// attackInterval is a mean. The attacks go on after the revocation, until the end of the phase.
	attackInterval                         = 250 * time.Millisecond
	minRevocationDelay, maxRevocationDelay = time.Second, 8 * time.Second
	// attackerProcess asks attestors for signatures, as any relayer may.
	attackerProcess = "attacker"
)

// theft is the record of a stolen quorum: of a ledger's validators, or of the committee of its outbound links.
// It is nil in a run without one.
type theft struct {
	ledger      *ledgerState
	isCommittee bool
	// forge has the registry from before the theft, and only the stolen keys.
	forge forge.Forge
	// links are those out of ledger on which the stolen keys lead to valid evidence.
	links []ir.LinkID
	// exposedKeySets names the stolen key set and those that sign what it certifies.
	exposedKeySets     []string
	revocationRevision uint64
	host               *agent.Host
	// shownDeliveries are the batches of the last far-future checkpoint that the attestors verified.
	shownDeliveries []*ir.Delivery
}

func (t *theft) hasValidatorKeys(l *ledgerState) bool {
	return t != nil && t.ledger == l && !t.isCommittee
}

func (t *theft) hasCommitteeKeys(l *ledgerState) bool {
	return t != nil && t.ledger == l && t.isCommittee
}

// runTheft attacks with stolen keys during a phase, revokes them, and reports whether the streams work again.
func (s *simulation) runTheft() bool {
	s.stealKeys(s.getLedger(drawElement(s, s.workload.flows...)[0]))
	attacks := []func(){s.forgeMessages, s.forgeMessages, s.forgeWatermark}
	if !s.theft.isCommittee {
		attacks = append(attacks, s.showFutureCheckpoint)
		if s.drawChance(50) {
			attacks = append(attacks, s.forgeRollbackProof)
		}
	}
	s.scheduleDuringPhase(attackInterval, func() { drawElement(s, attacks...)() })
	s.World.After(minRevocationDelay+s.drawDuration(maxRevocationDelay-minRevocationDelay), s.revokeStolenKeys)
	s.runPhase()
	s.endFaults()
	if !s.settleWithLastingFaults() || !s.waitForConvergence() {
		return false
	}
	s.advanceStreams()
	return s.waitForSettlement() && s.checkNewTraffic(nil)
}

func (s *simulation) stealKeys(l *ledgerState) {
	current := s.operator.registry
	stolen := current.GetValidators(l.id)
	t := &theft{ledger: l, exposedKeySets: []string{stolen.Name}}
	var committeeLinks []ir.LinkID
	var attestors *registry.KeySet // all committee links out of one ledger share it
	for _, profile := range current.GetOutbound(l.id) {
		if profile.Link.Protocol == committee.Name {
			committeeLinks, attestors = append(committeeLinks, profile.ID), profile.KeySets[committee.RoleAttestor]
		}
		if !s.isOptimistic(profile.ID) {
			t.links = append(t.links, profile.ID)
		}
	}
	other := drawElement(s, slices.Concat(s.ledgers[:l.id-1], s.ledgers[l.id:])...)
	t.links = append(t.links, ir.GetSettlementLink(l.id, other.id))
	if attestors != nil {
		t.exposedKeySets, t.isCommittee = append(t.exposedKeySets, attestors.Name), s.drawChance(50)
	}
	name := "fault/validator_key_theft"
	if t.isCommittee {
		name, stolen = "fault/committee_key_theft", attestors
		t.links, t.exposedKeySets = committeeLinks, []string{attestors.Name}
	}
	keys := signature.Keyring{}
	for _, key := range stolen.GetEpoch(stolen.Active).Keys {
		keys.Add(s.operator.keys[key])
	}
	s.theft, t.forge = t, forge.Forge{Registry: current, Keyring: keys}
	s.count(name)
	s.logger.Info("keys are stolen", "key_set", stolen.Name, "epoch", stolen.Active)
	s.World.Start(attackerProcess, func(env actor.Environment) actor.Actor {
		t.host = agent.NewHost(env, agent.Config{Registry: current, Signatures: s.Signatures})
		return t.host
	})
}

// revokeStolenKeys replaces every epoch of the exposed key sets in one revision. The operator's first advance of the
// streams overlaps with the workload and with forgeries in flight, so runTheft makes a second one.
func (s *simulation) revokeStolenKeys() {
	var changes registry.Records
	for _, name := range s.theft.exposedKeySets {
		keySet := s.addEpoch(*s.operator.registry.GetKeySet(name))
		for index := range len(keySet.Epochs) - 1 {
			keySet.Epochs[index].Revoked = true
		}
		changes.KeySets = append(changes.KeySets, keySet)
	}
	s.revise("revoke the stolen keys", changes)
	s.theft.revocationRevision = s.operator.registry.Revision()
	s.World.After(s.drawFaultDuration(), s.advanceStreams)
}

// checkForgedDecision requires that l, which has decided the forged message m, lacks the revocation.
func (s *simulation) checkForgedDecision(l *ledgerState, m *messageRecord, verdict ir.Verdict) {
	s.count("theft/forgery_" + verdict.String())
	if l.hasRevision(s.theft.revocationRevision) {
		s.fail(CheckRevokedKeys, "%s decided the forged message %s as %s after the revocation of the stolen keys",
			l.name, s.formatMessage(m), verdict)
	}
}

// checkEvidenceEpochs requires that no decision of the current block of l has a signature that revision had revoked.
func (s *simulation) checkEvidenceEpochs(l *ledgerState, revision uint64) {
	for _, decided := range s.effects.decisions {
		for _, hop := range decided.Packet.Hops() {
			profile := s.operator.history[revision].GetProfile(hop.Link)
			rules := s.Protocols[profile.Link.Protocol]
			attestations, _ := rules.DecodeEvidence(profile, hop.SignedDigest, hop.Evidence)
			for _, signed := range attestations {
				if epoch := signed.KeySet.GetEpoch(signed.Quorum.Epoch); epoch == nil || epoch.Revoked {
					s.fail(CheckRevokedKeys, "%s decided a message under epoch %d of %s, which revision %d rejects",
						l.name, signed.Quorum.Epoch, signed.KeySet.Name, revision)
				}
			}
		}
	}
}
