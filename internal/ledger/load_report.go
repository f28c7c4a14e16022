package ledger

import (
	"maps"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// loadAnswerTimeout is the time between requests for an answer, and the wait for one before the next
	// replica is tried.
	loadAnswerTimeout = 900 * time.Millisecond
	// loadConnectionTimeout is how long a connection stays open after its last report.
	loadConnectionTimeout = time.Minute
)

// loadReporter sends a leader's load reports to the leaders of other ledgers. It has no connection and no
// timer while the ledger is not late.
type loadReporter struct {
	// nextAt is the monotonic time of the next measurement.
	nextAt time.Duration
	routes map[ir.LedgerID]*loadRoute
}

// loadRoute is the replica of another ledger that is believed to lead it.
type loadRoute struct {
	statemachine.Recipient
	index int
	// requestedAt is the time of the oldest request that has no answer, or 0.
	sentAt, answeredAt, requestedAt time.Duration
	// report is kept for one redirection.
	report []byte
}

func (r *loadRoute) getName() string { return r.Replicas[r.index%len(r.Replicas)] }

// selectReplica keeps the previous connection, whose handshake may only be slow because of the overload.
func (r *loadRoute) selectReplica(index int) {
	r.index, r.answeredAt, r.requestedAt = index%len(r.Replicas), 0, 0
}

func (r *loadRoute) sendReport(env actor.Environment, report []byte) {
	now := env.Elapsed()
	if r.requestedAt > 0 && now-r.requestedAt > loadAnswerTimeout {
		r.selectReplica(r.index + 1)
	}
	if r.requestedAt == 0 && (r.answeredAt == 0 || now-r.answeredAt > loadAnswerTimeout) {
		r.requestedAt = now
	}
	r.sentAt = now
	env.Send(r.getName(), clientwire.LoadFrame{
		Kind: clientwire.KindLoadReport, Ledger: r.Ledger, NeedsAnswer: r.requestedAt > 0, Report: report,
	}.Encode())
}

func (l *loadReporter) sendReports(env actor.Environment, output statemachine.LoadReport) {
	for _, recipient := range output.Recipients {
		if l.routes == nil {
			l.routes = map[ir.LedgerID]*loadRoute{}
		}
		if l.routes[recipient.Ledger] == nil {
			l.routes[recipient.Ledger] = &loadRoute{}
		}
		route := l.routes[recipient.Ledger]
		route.Recipient, route.report = recipient, output.Report
		route.sendReport(env, output.Report)
	}
	for _, id := range slices.Sorted(maps.Keys(l.routes)) {
		if route := l.routes[id]; env.Elapsed()-route.sentAt > loadConnectionTimeout {
			for _, name := range route.Replicas {
				env.ReleaseConnection(name)
			}
			delete(l.routes, id)
		}
	}
}

func (l *loadReporter) receiveAnswer(env actor.Environment, from string, answer clientwire.LoadFrame) {
	route := l.routes[answer.Ledger]
	switch {
	case route == nil || !slices.Contains(route.Replicas, from) ||
		answer.Leader == 0 || answer.Leader > uint64(len(route.Replicas)):
	case route.Replicas[answer.Leader-1] == from:
		route.index, route.answeredAt, route.requestedAt = int(answer.Leader-1), env.Elapsed(), 0
	case route.index != int(answer.Leader-1):
		if route.selectReplica(int(answer.Leader - 1)); route.report != nil {
			route.sendReport(env, route.report)
		}
		route.report = nil
	}
}

// advanceLoadReports runs after each event. A leader has one at least every heartbeatInterval.
func (r *Replica) advanceLoadReports() {
	if !r.isLeading() {
		return
	}
	reporter, isReporter := r.proposer.admitter.(statemachine.LoadReporter)
	if !isReporter {
		return
	}
	p := &r.proposer
	// A leader that was paused or cut off may have been replaced, and its lag is then not that of the ledger.
	if now := r.env.Elapsed(); now >= p.loadReporter.nextAt && r.isConfirmedSince(now-minElectionTimeout) {
		p.loadReporter.nextAt = now + statemachine.LoadInterval.Std()
		output := reporter.ReportLoad(ir.Duration(r.getBlockLag().Milliseconds()), r.getNextBlockTime())
		p.loadReporter.sendReports(r.env, output)
		if output.Transaction != nil {
			_ = r.admitTransaction(output.Transaction, nil) // a later one replaces it
		}
	}
	p.predictedWake = reporter.PredictWake(p.lastRegularTime)
}

func (r *Replica) receiveLoadFrame(from string, frame []byte) error {
	received, err := clientwire.DecodeLoadFrame(frame)
	if err != nil {
		return err
	}
	if received.Kind == clientwire.KindLoadAnswer {
		r.proposer.loadReporter.receiveAnswer(r.env, from, received)
		return nil
	}
	if received.NeedsAnswer || r.leader != r.self {
		answer := clientwire.LoadFrame{Kind: clientwire.KindLoadAnswer, Ledger: r.config.Ledger}
		if r.leader != nil {
			answer.Leader = uint64(r.leader.index) + 1
		}
		r.env.Send(from, answer.Encode())
	}
	if reporter, isReporter := r.proposer.admitter.(statemachine.LoadReporter); isReporter && r.isLeading() {
		return reporter.ReceiveLoadReport(from, received.Report, r.getNextBlockTime())
	}
	return nil
}
