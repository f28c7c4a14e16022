//go:build long

package messages_test

import (
	"bufio"
	"fmt"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestGroupCommitsOnlyTheLinesThatItsPipeDelivered(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Options{Topology: fmt.Sprintf(serviceTopology, "")})
	ids := fillInbox(t, n, 5)
	n.MustRun(strings.Fields("inbox --ledger alpha --group billing --create")...)
	worker := n.NewCommand(t.Context(), strings.Fields("inbox --ledger alpha --group billing --follow --worker-timeout 1h")...)
	var stderr strings.Builder
	worker.Stderr = &stderr
	pipe, err := worker.StdoutPipe()
	n.RequireNoError(err)
	n.RequireNoError(worker.Start())
	_, err = bufio.NewReader(iotest.OneByteReader(pipe)).ReadString('\n')
	n.RequireNoError(err)
	var committed uint64
	testnet.WaitUntil(t, "the worker has committed", func() bool {
		committed = testnet.RunJSON[client.InboxGroup](n, "inbox", "--ledger", "alpha", "--groups")[0].Committed
		return committed > 0
	})
	if committed != 1 {
		t.Fatalf("the worker committed cursor %d, though the reader has read 1 line", committed)
	}
	n.RequireNoError(pipe.Close())
	if err := worker.Wait(); err == nil || !strings.Contains(stderr.String(), "broken pipe") {
		t.Errorf("the worker ended with %v and %q, expected a broken pipe", err, &stderr)
	}
	expectGroupEntries(t, n, "--group billing --worker-timeout 1h", ids[1:])
}
