package virtualnet_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
)

// The source follows small backward steps, and refuses their correction in one step.
func TestKnownIssueSourceThatIsBehindSetsEarlyDeadlines(t *testing.T) {
	const step, lag = 200 * time.Millisecond, 12 * time.Second
	n := startPair(t, "light_client")
	n.exchangeMessages()
	for offset := step; offset <= lag; offset += step {
		for _, name := range n.listReplicas(alpha) {
			n.World.SetClockOffset(name, -(offset % lag)) // The last step is the correction.
		}
		n.World.RunFor(time.Second)
	}
	send, sentAt := &ir.Send{Destination: beta, Application: "inbox", Timeout: 10 * ir.Second}, n.World.Elapsed()
	id := n.submitTransaction(alpha, n.SignOperations(alpha, send)).Results[0].Sent[0]
	isEarly := n.waitForVerdict(id) == ir.VerdictExpired && n.World.Elapsed()-sentAt < send.Timeout.Std()
	knownissue.Expect(t, isEarly, "a message expires before its timeout has passed")
}
