//go:build long

package deploy_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestDemoPresetDeliversOverFourHops(t *testing.T) {
	network := testnet.Start(t, testnet.Options{InitFlags: []string{"--challenge-window", "500ms", "--block-interval", "20ms", "--event-bytes", "1048576"}})
	current := network.LoadRegistry()
	rollup := current.GetLedgerByName("rollup")
	if window := current.GetOutbound(rollup.ID)[0].Link.ChallengeWindow; window != 500 || rollup.BlockInterval != 20 || rollup.Limits.EventBytes != 1<<20 {
		t.Errorf("the flags gave the window %d and the ledger %+v", window, rollup)
	}
	type status struct {
		Status string
		Hops   []struct{ Protocol string }
	}
	actual := testnet.RunJSON[status](network, "send", "--from", "alpha", "--to", "rollup", "--payload", "hello", "--wait")[0]
	if actual.Status != "executed" || len(actual.Hops) != 4 {
		t.Errorf("status is %+v, expected an execution after 4 hops", actual)
	}
}
