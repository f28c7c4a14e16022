package typescript_test

import (
	"bytes"
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestKnownIssueTypeScriptBatchFailsUntilRulesVersion4(t *testing.T) {
	skipUnless(t, *useNode, "test")
	t.Parallel()
	network := testnet.StartWithRules(t, testnet.Options{Topology: testnet.PairTopology}, 3)
	output := runScript(t, "ordered-batch.js", nil, string(network.Directory), network.Executable)
	knownissue.Expect(t, bytes.Contains(output, []byte("below rules version 4")), "a batch that the SDK of 635ed7f sends fails with "+string(output))
}
