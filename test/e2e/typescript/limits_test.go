package typescript_test

import (
	"strconv"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestClientAtLimitsAndAfterMoves(t *testing.T) {
	skipUnless(t, *useNode, "test")
	t.Parallel()
	firstPort := testnet.ReservePorts(t, 8)
	network := testnet.Start(t, testnet.Options{})
	t.Logf("%s", runScript(t, "limits.js", nil, string(network.Directory), network.Executable, strconv.Itoa(firstPort)))
}
