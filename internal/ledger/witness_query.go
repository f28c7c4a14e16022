package ledger

import (
	"bytes"
	"maps"
	"slices"
	"time"
)

// An answer must cover every transaction that the witness had committed when the query arrived. So a leader answers
// only after its admissionScan, and once a majority has confirmed that it still leads. It waits for no finality.

// confirmationDelay covers the spread of the neighbours' simultaneous polls, which then share one Raft round.
const confirmationDelay = 10 * time.Millisecond

// witnessQueries has the queries that a leader has not answered yet, by the keys of their routes.
type witnessQueries struct {
	// confirming waits for the read state with context. queued has those that arrived after its request.
	confirming, queued map[string]receivedQuery
	context            []byte
	timer              deadline
}

type receivedQuery struct {
	route         witnessRoute
	encoded       []byte
	acceptsReport bool
}

// receiveQuery drops a query whose answer would be incomplete. The asking leader repeats it.
func (p *witnessPoll) receiveQuery(route witnessRoute, query []byte) error {
	acceptsReport, err := p.machine.CheckWitnessQuery(query)
	if err != nil || p.replica.proposer.scan.isRunning() || !p.machine.CanAnswerWitnessQuery() {
		return err
	}
	if p.queries.queued == nil {
		p.queries.queued = map[string]receivedQuery{}
	}
	p.queries.queued[route.key] = receivedQuery{route: route, encoded: bytes.Clone(query), acceptsReport: acceptsReport}
	p.requestConfirmation()
	return nil
}

func (p *witnessPoll) requestConfirmation() {
	if q := &p.queries; q.confirming == nil && q.queued != nil && q.timer.timer == nil {
		p.replica.setDeadline(&q.timer, p.replica.env.Elapsed()+confirmationDelay, func(r *Replica) {
			q.confirming, q.queued, q.context = q.queued, nil, r.newReadContext()
			r.node.ReadIndex(q.context)
		})
	}
}

// confirmQueries is called with the context of each read state.
func (p *witnessPoll) confirmQueries(context []byte) {
	if p == nil || !bytes.Equal(context, p.queries.context) {
		return
	}
	for _, from := range slices.Sorted(maps.Keys(p.queries.confirming)) {
		query := p.queries.confirming[from]
		p.answerQuery(query.route, query.encoded, query.acceptsReport)
	}
	p.queries.confirming = nil
	p.requestConfirmation()
}
