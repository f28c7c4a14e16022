package typescript_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/registry"
)

func TestClientDropsARevisionThatAMoveOmits(t *testing.T) {
	skipUnless(t, *useNode, "test")
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: a, replicas: 4, finality_delay_ms: 50}, {name: b, replicas: 4, finality_delay_ms: 50}]
links: [{between: [a, b], protocol: light_client}]
`})
	bundle := netdir.Directory(filepath.Join(t.TempDir(), "bundle"))
	network.MustRun("bundle", "--client", "admin", "--output", string(bundle))
	omitted, err := network.LoadRegistry().SignRevision("omitted", registry.Records{}, network.Directory.GetOperatorKeyring())
	network.RequireNoError(err)
	network.RequireNoError(os.MkdirAll(bundle.GetRevisionsDirectory(), 0o700))
	network.RequireNoError(bundle.SaveRevision(omitted))
	t.Logf("%s", runScript(t, "omitted-revision.js", nil, string(network.Directory), network.Executable, string(bundle)))
}
