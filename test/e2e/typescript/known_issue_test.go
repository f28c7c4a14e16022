package typescript_test

import (
	"bytes"
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestKnownIssueKeyedTypeScriptBatchFailsUntilRulesVersion4(t *testing.T) {
	output := sendOrderedBatchUnderRulesV3(t, "key")
	knownissue.Expect(t, bytes.Contains(output, []byte("below rules version 4")), "a batch that the SDK of 635ed7f sends fails with "+string(output))
}

func TestOrderedBatchIsSavedBelowRulesVersion4(t *testing.T) {
	testnet.RequireSubstrings(t, string(sendOrderedBatchUnderRulesV3(t, "")), "alpha/beta/inbox/1,alpha/beta/inbox/2")
}

func sendOrderedBatchUnderRulesV3(t *testing.T, idempotencyKey string) []byte {
	t.Helper()
	skipUnless(t, *useNode, "test")
	t.Parallel()
	network := testnet.StartWithRules(t, testnet.Options{Topology: testnet.PairTopology}, 3)
	return runScript(t, "ordered-batch.js", nil, string(network.Directory), network.Executable, idempotencyKey)
}
