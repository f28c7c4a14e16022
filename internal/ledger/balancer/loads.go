package balancer

import (
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/balance"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/wire"
)

// memberLoad is what a replica knows of a member's load.
type memberLoad struct {
	roundTrip balance.RoundTrip
	report    balance.Report
	// expiresAt is the monotonic time until which report counts.
	expiresAt time.Duration
}

// Loads has what a replica knows of the load of each member, by its index. It outlasts a session.
type Loads []memberLoad

// AddRoundTrip samples the round-trip time to peer.
func (l Loads) AddRoundTrip(peer *group.Member, roundTrip, now time.Duration) {
	l[peer.Index].roundTrip.AddSample(roundTrip, now)
}

// GetRoundTrip returns the recent round-trip time to peer.
func (l Loads) GetRoundTrip(peer *group.Member, now time.Duration) time.Duration {
	return l[peer.Index].roundTrip.GetDelay(now)
}

// GetReport returns the last report of peer, even if it has expired.
func (l Loads) GetReport(peer *group.Member) *balance.Report { return &l[peer.Index].report }

// ListCurrent returns the loads of the reports that have not expired.
func (l Loads) ListCurrent(now time.Duration) (loads []actor.Load) {
	for index := range l {
		if now < l[index].expiresAt {
			loads = append(loads, l[index].report.Load)
		}
	}
	return loads
}

// ReceiveReport handles a group.FrameLoadReport.
func (l Loads) ReceiveReport(peer *group.Member, reader *wire.Reader, now time.Duration) error {
	report := balance.ReadReport(reader)
	if reader.Finish() == nil {
		l[peer.Index].report, l[peer.Index].expiresAt = report, now+balance.MaxSampleAge
	}
	return reader.Err()
}
