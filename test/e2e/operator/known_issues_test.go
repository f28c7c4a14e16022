//go:build long

package operator_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestKnownIssueBackupOfAStoppedNetworkUsesTheOldAuthority(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.MustRun("down")
	backup := copyNetwork(t, network)
	network.MustRun("certificate", "rotate-authority")
	knownissue.Expect(t, backup.Run("certificate", "renew").ExitCode == 0, "a replaced authority issues certificates")
}
