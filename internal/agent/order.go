package agent

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/balance"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// A primary on a slow or busy machine exchanges ranks with its first standby. The primary alone decides, and repeats
// its decision at each tick. It remains a standby, so one that accepts the role and does nothing costs a takeover.

const (
	orderTickInterval = 250 * time.Millisecond
	// After these numbers of ticks without a frame from its partner, an agent takes the first rank. If only their
	// connection is cut, both then do the work, and the ledgers drop the repeats.
	maxSilentPrimaryTickCount = 3
	maxSilentStandbyTickCount = 6
	// returnDelay is how long the primary's machine must have room for the role before the primary takes it back.
	returnDelay = 30 * time.Second
	// maxAgentLoad is the CPU beyond which an agent's single event loop is a bottleneck.
	maxAgentLoad = actor.Core * 7 / 10
	// delaySampleCount is the number of round trips to ledgers whose median is the agent's network delay.
	delaySampleCount = 15
)

// partner is this agent's primary, or its first standby.
type partner struct {
	name      string
	isStandby bool
	// isSwapped is set while the two have exchanged ranks.
	isSwapped       bool
	silentTickCount int
	// report is zero before the first frame and after a silence.
	report balance.Report

	// Only a primary uses the remaining fields.
	balancer        balance.Balancer
	isSwapRequested bool
	// roleCost is the primary's CPU use before the swap.
	roleCost actor.Millicores
	returnAt time.Duration
}

func (p *partner) hasFallenSilent() bool {
	if p.isStandby {
		return p.silentTickCount == maxSilentStandbyTickCount
	}
	return p.silentTickCount == maxSilentPrimaryTickCount && p.report.Machine != 0
}

// Order is the current order of the primaries and standbys among which the agent is.
type Order struct {
	host         *Host
	changed      func()
	partners     []*partner
	report       balance.Report
	delaySamples [delaySampleCount]time.Duration
	tickCount    int
}

// NewOrder returns the one Order of host. It calls changed when a result of ArrangeMembers has changed.
func NewOrder(host *Host, changed func()) *Order {
	created := &Order{host: host, changed: changed}
	host.Handle(FrameOrder, created.handleFrame)
	host.Repeat(orderTickInterval, created.handleTick)
	return created
}

// ArrangeMembers returns members, a primary and its standbys, in their current order. The result may be members itself.
func (o *Order) ArrangeMembers(members []string) []string {
	ownIndex := slices.Index(members, o.host.Env.Name())
	if len(members) < 2 || ownIndex < 0 || ownIndex > 1 || !o.getPartner(members[1-ownIndex], ownIndex == 0).isSwapped {
		return members
	}
	return append([]string{members[1], members[0]}, members[2:]...)
}

func (o *Order) findPartner(name string, isStandby bool) *partner {
	for _, other := range o.partners {
		if other.name == name && other.isStandby == isStandby {
			return other
		}
	}
	return nil
}

func (o *Order) getPartner(name string, isStandby bool) *partner {
	if found := o.findPartner(name, isStandby); found != nil {
		return found
	}
	o.partners = append(o.partners, &partner{name: name, isStandby: isStandby})
	return o.partners[len(o.partners)-1]
}

func (o *Order) handleTick() {
	env := o.host.Env
	load, now := env.GetMachineLoad(), env.Elapsed()
	if load.Machine == 0 {
		return
	}
	o.sampleNetworkDelay()
	o.report.Update(load, slices.Sorted(slices.Values(o.delaySamples[:]))[delaySampleCount/2], 0, orderTickInterval)
	for _, other := range o.partners {
		other.silentTickCount++
		if other.hasFallenSilent() {
			other.report, other.isSwapRequested = balance.Report{}, false
			o.setSwapped(other, !other.isStandby)
		}
		if other.isStandby {
			o.decideSwap(other, now)
			o.sendFrame(other, other.isSwapRequested)
		}
	}
}

// sampleNetworkDelay times a query without content to the next ledger in turn.
func (o *Order) sampleNetworkDelay() {
	h := o.host
	if len(h.ledgers) == 0 {
		return
	}
	o.tickCount++
	sample, startedAt := &o.delaySamples[o.tickCount%delaySampleCount], h.Env.Elapsed()
	h.ledgers[o.tickCount%len(h.ledgers)].GetRevision(h.Registry().Revision()+1, func(_ []byte, err *ir.Error) {
		if err == nil {
			*sample = h.Env.Elapsed() - startedAt
		}
	})
}

func (o *Order) decideSwap(standby *partner, now time.Duration) {
	env, holder, candidate := o.host.Env, &o.report, balance.Candidate{Report: standby.report, Cost: o.report.Own}
	if standby.isSwapRequested {
		holder, candidate = &standby.report, balance.Candidate{Report: o.report, Cost: standby.roleCost}
	} else if standby.roleCost = o.report.Own; candidate.Own+candidate.Cost > maxAgentLoad {
		candidate.Idle = 0
	}
	if !standby.isSwapRequested || !candidate.CanKeepRoleOf(holder) {
		standby.returnAt = now + returnDelay
	}
	_, cause := standby.balancer.Decide(holder, []balance.Candidate{candidate}, now, env.Random())
	if cause == balance.CauseNone && now < standby.returnAt {
		return
	}
	standby.balancer.RecordMove(now)
	if standby.isSwapRequested = !standby.isSwapRequested; standby.isSwapRequested {
		// The primary keeps its rank until the standby confirms, so that no batch waits in between.
		env.Logger().Info("handing over the role", "standby", standby.name, "cause", cause)
	} else {
		env.Logger().Info("taking back the role", "standby", standby.name)
		o.setSwapped(standby, false)
	}
}

func (o *Order) sendFrame(receiver *partner, isSwapped bool) {
	frame := wire.AppendBool(wire.AppendBool(StartFrame(FrameOrder), receiver.isStandby), isSwapped)
	o.host.Env.Send(receiver.name, o.report.Append(frame))
}

func (o *Order) handleFrame(from string, reader *wire.Reader) {
	isFromPrimary, isSwapped, report := reader.Bool(), reader.Bool(), balance.ReadReport(reader)
	sender := o.findPartner(from, !isFromPrimary)
	if reader.Finish() != nil || sender == nil {
		return
	}
	sender.report, sender.silentTickCount = report, 0
	if isFromPrimary {
		o.setSwapped(sender, isSwapped)
		o.sendFrame(sender, sender.isSwapped)
	} else {
		o.setSwapped(sender, isSwapped && sender.isSwapRequested)
	}
}

func (o *Order) setSwapped(other *partner, isSwapped bool) {
	if other.isSwapped == isSwapped {
		return
	}
	other.isSwapped = isSwapped
	o.changed()
}
