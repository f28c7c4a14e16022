package compatibility

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

// A replica of 635ed7f lists 1,000 closed channels, and does not say that there are more.
func TestHealthSaysThatTheChannelsOfAnEarlierReleaseAreIncomplete(t *testing.T) {
	const channelCount = 1001
	previous := getReleaseBinary(t, "635ed7f")
	t.Parallel()
	network, current := startEarlierPair(t, previous)
	var lines strings.Builder
	for index := range channelCount {
		fmt.Fprintf(&lines, `{"source":"a","destination":"b","payload":"x","channel":"c%d","ordered":true,"timeout_ms":3000}`+"\n", index)
	}
	network.MustRun("chaos", "halt", "a", "b")
	network.MustRun("send", "--batch", testnet.WriteFile(t, "batch.jsonl", lines.String()))
	network.Executable = current
	waitForRows := func(cause string, count int) {
		testnet.WaitUntil(t, fmt.Sprint("health has ", count, " rows with ", cause), func() bool {
			return strings.Count(network.Run("health", "--json").Stdout, `"cause":"`+cause+`"`) == count
		})
	}
	waitForRows("list_incomplete", 1)
	network.MustRun("restart", "--rolling", "a")
	waitForRows("channel_closed", channelCount)
	waitForRows("list_incomplete", 0)
}
