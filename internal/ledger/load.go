package ledger

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/balance"
	"github.com/fallowmere/hopgate/internal/wire"
)

const (
	reportInterval = 150 * time.Millisecond
	// pingInterval is the time between a follower's measurements of its round trips to the other followers. It makes
	// them only while a long round trip leaves open whether it or its leader is the slow one.
	pingInterval = 2 * time.Second
	// ordinaryFollowerLag covers a follower that applies blocks only when the next append arrives.
	ordinaryFollowerLag = time.Second
)

// loadMonitor keeps the replica's own report, which the header of each frame carries to the other members.
type loadMonitor struct {
	report                balance.Report
	updatedAt, nextPingAt time.Duration
	logWrites             balance.WriteTimer
	impairment            balance.Persistence
	isImpaired            bool
}

// IsImpaired reports whether this replica has been slow, or its machine saturated, for some seconds while another
// member was not. A reader is then served sooner by another member.
func (r *Replica) IsImpaired() bool { return r.load.isImpaired }

// updateLoad runs for each frame from a member.
func (r *Replica) updateLoad(now time.Duration) {
	m := &r.load
	interval := now - m.updatedAt
	if interval < reportInterval {
		return
	}
	m.updatedAt, m.isImpaired, r.self.report = now, false, balance.Report{}
	machineLoad := r.env.GetMachineLoad()
	if machineLoad.Machine == 0 || !r.isServing() || r.leader == nil {
		return
	}
	localDelay := m.logWrites.GetDelay(now) + max(r.getApplyLag()-ordinaryFollowerLag, 0)
	m.report.Update(machineLoad, r.measureNetworkDelay(now), localDelay, interval)
	r.self.report = m.report
	m.isImpaired = m.impairment.Observe(slices.ContainsFunc(r.peers, func(peer *member) bool {
		_, isRecent := peer.roundTrip.GetDelay(now)
		return isRecent && m.report.IsImpairedBeside(&peer.report)
	}), now)
}

// getMedianUtilization returns the CPU utilization of the members' median machine, which one busy machine leaves low.
func (r *Replica) getMedianUtilization() int {
	percentages := make([]int, 0, 8)
	for _, m := range r.members {
		percentages = append(percentages, m.report.GetUtilization())
	}
	slices.Sort(percentages)
	return percentages[r.getMedianRank()]
}

// measureNetworkDelay returns the round-trip time to the nearest majority, which a commit takes if this replica leads.
func (r *Replica) measureNetworkDelay(now time.Duration) time.Duration {
	var estimate time.Duration
	if r.leader != r.self {
		leaderDelay, _ := r.leader.roundTrip.GetDelay(now)
		if estimate = max(leaderDelay, r.leader.report.NetworkDelay); estimate < balance.DelayTolerance {
			return estimate
		}
		if now >= r.load.nextPingAt {
			r.load.nextPingAt = now + pingInterval
			for _, peer := range r.peers {
				r.sendPing(peer, true)
			}
		}
	}
	delays := make([]time.Duration, 0, 8)
	for _, peer := range r.peers {
		if delay, isKnown := peer.roundTrip.GetDelay(now); isKnown {
			delays = append(delays, delay)
		}
	}
	if len(delays) < r.majority-1 {
		return estimate
	}
	slices.Sort(delays)
	return delays[r.majority-2]
}

// sendPing sends a frame for the sake of its header, whose clock reading gives the round-trip time.
func (r *Replica) sendPing(peer *member, needsReply bool) {
	r.env.Send(peer.name, wire.AppendBool(r.startPeerFrame(peer, framePing, 0), needsReply))
}

func (r *Replica) receivePing(peer *member, reader *wire.Reader) error {
	needsReply := reader.Bool()
	if err := reader.Finish(); err != nil || !needsReply {
		return err
	}
	r.sendPing(peer, false)
	return nil
}
