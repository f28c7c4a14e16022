//go:build long

package operator_test

import (
	"os"
	"testing"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestOperatorToolIsInNoBundleAndEndsWithItsAuthority(t *testing.T) {
	t.Parallel()
	network := testnet.Init(t, testnet.Options{Topology: pairTopology})
	for flag, name := range map[string]string{"--host": "local", "--client": netdir.DefaultClient} {
		output := t.TempDir() + "/bundle"
		network.MustRun("bundle", flag, name, "--output", output)
		if netdir.Directory(output).HasProcessKeys(netdir.OperatorTool) {
			t.Errorf("the bundle of %s has the keys of %s", name, netdir.OperatorTool)
		}
	}
	oldCopy := t.TempDir()
	network.RequireNoError(os.CopyFS(oldCopy, os.DirFS(network.Directory.GetProcessDirectory(netdir.OperatorTool))))
	network.MustRun("certificate", "rotate-authority")
	manifest, err := network.Directory.LoadManifest()
	network.RequireNoError(err)
	if _, err := keys.LoadCredentials(oldCopy, []byte(manifest.Authority)); err == nil {
		t.Errorf("the old certificate of %s is valid under the new authority", netdir.OperatorTool)
	}
}
