package compatibility

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

const twoLedgerTopology = `
ledgers:
  - {name: a, replicas: 4, finality_delay_ms: 0}
  - {name: b, replicas: 4, finality_delay_ms: 0}
links:
  - {between: [a, b], protocol: light_client}
`

// startPreviousNetwork starts two ledgers with the previous binary. upgrade restarts them with the current one.
func startPreviousNetwork(t *testing.T) (n *testnet.Network, upgrade func()) {
	previous := getReleaseBinary(t, "2c549c8")
	basePort := testnet.ReservePorts(t, 64)
	n = testnet.New(t, "")
	current := n.Executable
	n.Executable = previous
	topology := testnet.WriteFile(t, "topology.yaml", twoLedgerTopology)
	n.MustRun("up", "--topology", topology, "--base-port", fmt.Sprint(basePort))
	return n, func() {
		n.MustRun("down")
		n.Executable = current
		n.MustRun("up")
	}
}

func TestProofsBecomeShortAfterTheUpgrade(t *testing.T) {
	n, upgrade := startPreviousNetwork(t)
	send := func() { n.MustRun("send", "--from", "a", "--to", "b", "--payload", "x", "--wait") }
	requireVersion := func(id string, expected byte) {
		t.Helper()
		proof := n.MustRun("proof", id, "--format", "binary")
		n.MustRun("verify", testnet.WriteFile(t, "proof.bin", proof), "--manifest", n.Directory.GetManifestPath())
		if hasName := strings.Contains(proof, "customer"); proof[0] != expected || hasName != (expected == 1) {
			t.Errorf("the proof of %s has version %d and names a client: %t; expected version %d",
				id, proof[0], hasName, expected)
		}
	}
	send()
	n.MustRun("client", "add", "customer")
	n.MustRun("profile", "rotate", "--ledger", "b")

	upgrade()
	send()
	requireVersion("a/b/inbox/1", 1)
	requireVersion("a/b/inbox/2", 1)
	n.MustRun("registry", "resume")
	send()
	requireVersion("a/b/inbox/1", 2)
	requireVersion("a/b/inbox/3", 2)

	n.MustRun("registry", "rotate-operator")
	n.MustRun("client", "rotate", "admin")
	n.MustRun("profile", "revoke", "--ledger", "b")
	for id, expected := range map[string]byte{"a/b/inbox/1": 2, "a/b/inbox/2": 1, "a/b/inbox/3": 2} {
		requireVersion(id, expected)
	}
}

func TestUpgradeDoesNotLengthenAnEarlierProof(t *testing.T) {
	n, upgrade := startPreviousNetwork(t)
	n.MustRun("client", "add", "shop")
	n.MustRun("send", "--from", "a", "--to", "b", "--payload", "x", "--wait")
	n.MustRun("client", "add", "customer")
	getProof, archive := []string{"proof", "a/b/inbox/1", "--format", "binary"}, t.TempDir()
	expectedSize := len(n.MustRun(getProof...))
	n.MustRun("archive", "--output", archive)

	upgrade()
	n.MustRun("registry", "resume")
	n.MustRun("send", "--from", "a", "--to", "b", "--payload", "x", "--wait")
	n.MustRun("archive", "--output", archive)
	for _, arguments := range [][]string{getProof, append(getProof, "--archive", archive)} {
		if size := len(n.MustRun(arguments...)); size != expectedSize {
			t.Errorf("%q gives %d B, expected %d B", arguments, size, expectedSize)
		}
	}
}
