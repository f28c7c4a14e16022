package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

// A client without an SDK, and an application, reach the ledger with a policy that nothing has checked.
func TestSendWithAnUnknownProtocolIsRefused(t *testing.T) {
	f := newFixture(t)
	send := newSend(beta)
	send.Policy.Protocols = []string{"committee", "light_client", "quorum"}
	expectCode(t, f.alpha.Execute(send)[0].Err, ir.CodeInvalidArgument)
}
