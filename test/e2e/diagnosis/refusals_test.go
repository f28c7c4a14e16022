//go:build long

package diagnosis_test

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

func TestClientAtItsShareIsNamed(t *testing.T) {
	t.Parallel()
	network := startPair(t, "protocol: light_client")
	network.MustRun("ledger", "set", "a", "--backlog-bytes", "100000")
	network.MustRun("down", "relayer-1", "relayer-2")
	testnet.WaitUntil(t, "a send is refused", func() bool {
		result := network.Run("send", "--from", "a", "--to", "b", "--payload", strings.Repeat("x", 20000))
		return strings.Contains(result.Stderr, string(ir.CodeBacklogFull))
	})
	if output := network.Run("health").Stdout; !strings.Contains(output, "writes of admin with backlog_full") {
		t.Errorf("health does not name the client:\n%s", output)
	}
}

func TestUnreconciledOwnersAreNamed(t *testing.T) {
	t.Parallel()
	network := startPair(t, "protocol: light_client")
	network.MustRun("down", "b")
	network.MustRun("ledger", "restore", "b")
	network.MustRun("up", "b")
	testnet.WaitUntil(t, "health names the owners", func() bool {
		return strings.Contains(network.Run("health").Stdout, "refuses the ordered sends of admin, ")
	})
	network.MustRun("ledger", "reconcile", "b", "--channels", "--all")
	if output := network.Run("health").Stdout; strings.Contains(output, "ordered sends") {
		t.Errorf("health names owners after their reconciliation:\n%s", output)
	} else if !strings.Contains(output, "earlier SDKs of admin") || !strings.Contains(output, "ledger reconcile b --keys") {
		t.Errorf("health does not name the clients whose keys are unreconciled:\n%s", output)
	}
	network.MustRun("ledger", "reconcile", "b", "--keys", "--all")
	if output := network.Run("health").Stdout; strings.Contains(output, "ledger reconcile") {
		t.Errorf("health recommends a reconciliation after the last one:\n%s", output)
	}
}
