package witness

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
)

// An answer must cover every transaction that the witness had committed when the query arrived. So a leader answers
// only after its admissionscan.Scan, and once a majority has confirmed that it still leads. It waits for no finality.

// confirmationDelay covers the spread of the neighbours' simultaneous polls, which then share one Raft round.
const confirmationDelay = 10 * time.Millisecond

// witnessQueries has the queries that a leader has not answered yet, by the keys of their routes.
type witnessQueries struct {
	// confirming waits for the read state with context. queued has those that arrived after its request.
	confirming, queued map[string]receivedQuery
	context            []byte
	timer              eventloop.Deadline
}

type receivedQuery struct {
	route   witnessRoute
	encoded []byte
}

// receiveQuery drops a query whose answer would be incomplete. The asking leader repeats it.
func (p *Poll) receiveQuery(route witnessRoute, query []byte) error {
	err := p.machine.CheckWitnessQuery(query)
	if err != nil || p.parts.Scan.IsRunning() || !p.machine.CanAnswerWitnessQuery() {
		return err
	}
	if p.queries.queued == nil {
		p.queries.queued = map[string]receivedQuery{}
	}
	p.queries.queued[route.key] = receivedQuery{route: route, encoded: bytes.Clone(query)}
	p.requestConfirmation()
	return nil
}

func (p *Poll) requestConfirmation() {
	if q := &p.queries; q.confirming == nil && q.queued != nil && !q.timer.IsSet() {
		p.parts.Env.SetDeadline(&q.timer, p.parts.Env.Elapsed()+confirmationDelay, func() {
			q.confirming, q.queued, q.context = q.queued, nil, p.leader.NewReadContext()
			p.parts.Node.RequestReadIndex(q.context)
		})
	}
}

// ConfirmQueries is called with the context of each read state.
func (p *Poll) ConfirmQueries(context []byte) {
	if p == nil || !bytes.Equal(context, p.queries.context) {
		return
	}
	for _, from := range slices.Sorted(maps.Keys(p.queries.confirming)) {
		query := p.queries.confirming[from]
		p.answerQuery(query.route, query.encoded)
	}
	p.queries.confirming = nil
	p.requestConfirmation()
}
