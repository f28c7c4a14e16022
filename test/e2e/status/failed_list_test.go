//go:build long

package status_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestFailedListHasThePayloadsOfMessagesThatFailMeanwhile(t *testing.T) {
	const messageCount = 3000
	f := startFixture(t, triangleTopology)
	f.runCommand("chaos halt a b")
	var lines strings.Builder
	for index := range messageCount {
		fmt.Fprintf(&lines, `{"source":"a","destination":"b","path":["a","b"],"payload":"x","timeout_ms":%d}`+"\n",
			2000+3*index)
	}
	f.runCommand("send --batch " + testnet.WriteFile(t, "batch.jsonl", lines.String()))
	testnet.WaitUntil(t, "every message is listed", func() bool {
		result := f.Run("messages", "--failed", "--batch", "--ledger", "a", "--to", "b")
		if count := strings.Count(result.Stderr, "no ledger keeps"); count > 0 {
			t.Fatalf("the list reports %d payloads as lost", count)
		}
		return strings.Count(result.Stdout, "\n") == messageCount
	})
}
