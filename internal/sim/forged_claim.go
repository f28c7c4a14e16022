package sim

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
	"github.com/fallowmere/hopgate/registry"
)

// forgedDeliveryInterval is the time between two submissions of the forged batch.
const forgedDeliveryInterval = 20 * time.Millisecond

// runForgedClaim gives an attacker the keys of one proposer and of enough watchers, so that only a challenge stops its
// batch. The attack coincides with a fault that hinders the watchers. It reports whether the link works afterwards.
func (s *simulation) runForgedClaim() bool {
	profile := s.drawOptimisticProfile()
	if profile == nil {
		return false
	}
	sender, receiver := s.getLedger(profile.From.ID), s.getLedger(profile.To.ID)
	forged := s.newClaimedDelivery(profile)
	claims := []ir.Checkpoint{forged.Checkpoint}
	outage := profile.Link.ChallengeWindow.Std() + s.drawDuration(maxFaultDuration)
	trigger := drawElement(s, "greatest_time", "sender_outage", "receiver_outage")
	switch trigger {
	case "greatest_time":
		claims = append(claims, ir.Checkpoint{Ledger: sender.id, Height: farFuture, Time: ir.MaxTime})
	case "sender_outage":
		s.interruptLedger(sender, outage)
	default:
		s.World.After(s.drawDuration(200*time.Millisecond), func() { s.interruptLedger(receiver, outage) })
	}
	for _, claim := range claims {
		sender.forged.addHeight(claim.Height)
	}
	s.count("fault/forged_claim_with_" + trigger)
	s.logger.Info("claimed a forged checkpoint", "link", profile.ID, "trigger", trigger)
	s.submitAsMember(profile.ID, optimistic.RoleProposer, optimistic.NewClaim(s.getFaultyGeneration(profile), claims))
	encoded := forged.Encode()
	for end := s.World.Elapsed() + 2*outage + maxFaultDuration; s.World.Elapsed() < end; {
		s.submitTransaction(receiver, encoded, func(response []byte, refusal *ir.Error) {
			if refusal == nil && requireValue(ir.DecodeResponse(response)).Err == nil {
				s.fail(CheckForgedClaim, "%s accepted a forged batch with the trigger %s", receiver.name, trigger)
			}
		})
		s.World.RunFor(forgedDeliveryInterval)
	}
	return s.checkNewTraffic([][2]ir.LedgerID{{sender.id, receiver.id}})
}

// drawOptimisticProfile returns a direction of the run's optimistic link, or nil if there is none or it is removed.
func (s *simulation) drawOptimisticProfile() *registry.Profile {
	links := s.operator.registry.Records().Links
	index := slices.IndexFunc(links, func(link registry.Link) bool { return s.isOptimistic(link.ID) && !link.Removed })
	if index < 0 {
		return nil
	}
	return s.operator.registry.GetProfile(drawElement(s, links[index].ID, links[index].ID.Reverse()))
}

// newClaimedDelivery returns the link's next batch, with valid evidence and a message that the sender never saved.
func (s *simulation) newClaimedDelivery(profile *registry.Profile) *ir.Delivery {
	stream := ir.Stream{Source: profile.From.ID, Destination: profile.To.ID, Application: inbox.Name}
	header := ir.Header{ID: ir.MessageID{Stream: stream, Sequence: farFuture}, Deadline: s.getTime().Add(ir.Hour)}
	attempt := ir.Attempt{Number: 1, Kind: ir.KindDeliver, Path: ir.NewPath(profile.ID)}
	position := forge.Position{
		Sequence: s.findGateway(s.getLedger(profile.To.ID)).GetInbound(profile.ID).Admitted + 1,
		Height:   s.getLedger(profile.From.ID).getLastBlock().height + drawElement[uint64](s, 0, 1, 1000),
		Time:     s.getTime(),
	}
	packet := ir.NewPacket(s.Registry.Network(), header.Append(nil), s.newPayload(0), attempt)
	return requireValue(s.getForge().Deliver(profile.ID, position, packet))
}

// getFaultyGeneration returns the generation of the proposer for which submitAsMember signs.
func (s *simulation) getFaultyGeneration(profile *registry.Profile) uint64 {
	members := profile.KeySets[optimistic.RoleProposer].Members
	state := s.findGateway(s.getLedger(profile.To.ID))
	encoded, refusal := state.QueryProtocol(profile.ID, optimistic.EncodeStatusQuery(nil))
	if refusal != nil {
		panic(refusal)
	}
	return requireValue(optimistic.DecodeStatusResponse(encoded, len(members), 0)).
		Proposers[s.getFaultyIndex(members)].Generation
}

// interruptLedger crashes or pauses half of the replicas of l, rounded up, for duration.
func (s *simulation) interruptLedger(l *ledgerState, duration time.Duration) {
	isPause := s.drawChance(50)
	for _, name := range drawPermutation(s, l.replicas)[:(len(l.replicas)+1)/2] {
		if isPause {
			s.World.Pause(name)
			s.World.After(duration, func() { s.World.Resume(name) })
		} else {
			s.World.Crash(name)
			s.scheduleRestart(name, duration)
		}
	}
}
