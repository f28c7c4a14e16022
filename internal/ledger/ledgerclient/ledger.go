// Package ledgerclient is an agent's connection to one ledger over the actor transport.
package ledgerclient

import (
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// Publication is a final block's output on one topic.
type Publication struct {
	Statement   []byte
	Certificate ir.Quorum
	Data        []byte
}

// Ledger sends requests to a ledger's leader, which it finds and follows. Callbacks run as events
// of the calling actor, never during the call. A request that has no answer in time ends with
// ir.CodeUnavailable. Requests reach one leader in the order of the calls.
type Ledger interface {
	// Submit offers a transaction. There is no reply on admission, and an admitted transaction
	// may still be lost with its leader, so the caller confirms progress with Query. The leader's
	// refusal, if any, goes to refused, which may be nil.
	Submit(transaction []byte, refused func(err *ir.Error))
	// Query calls Machine.Query on the leader. The answer reflects every block that any replica had applied
	// when Query was called.
	Query(request []byte, done func(response []byte, err *ir.Error))
	// Certify collects the validators' signatures of a statement that the machine endorses.
	Certify(statement []byte, done func(certificate ir.Quorum, err *ir.Error))
	// Subscribe delivers new publications on topic in height order until cancel is called, across
	// leader changes. Publications may be missed; the caller fills gaps with Query and Certify.
	Subscribe(topic statemachine.Topic, receive func(Publication)) (cancel func())
	// WatchLeader calls changed whenever the client finds a new leader or a new term, after which
	// submissions that were not committed may be lost and publications may have been missed.
	WatchLeader(changed func())
}
