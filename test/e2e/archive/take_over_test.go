//go:build long

package archive_test

import (
	"context"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestTakeOverOutlivesAClientRotation(t *testing.T) {
	f := &fixture{Network: testnet.Start(t, testnet.Options{Topology: topology}), t: t, output: t.TempDir()}
	replaced := t.TempDir()
	f.sendMessage(1)
	f.MustRun("archive", "--output", replaced)
	f.MustRun("down", "B")
	ctx, kill := context.WithCancel(t.Context())
	follower := f.NewCommand(ctx, "archive", "--follow", "--take-over", "--output", f.output)
	follower.Stderr = t.Output()
	defer func() {
		kill()
		_ = follower.Wait() // It reports the signal.
	}()
	f.RequireNoError(follower.Start())
	testnet.WaitUntil(t, "the archiver runs with the first keys", func() bool {
		matches, _ := filepath.Glob(filepath.Join(f.output, "ledgers", "*-A")) // The pattern is valid.
		return len(matches) > 0
	})
	f.MustRun("client", "rotate", "admin")
	f.MustRun("up", "B")
	f.sendMessage(1)
	testnet.WaitUntil(t, "B refuses the replaced archive", func() bool {
		return strings.Contains(f.Run("archive", "--output", replaced, "--ledger", "B").Stderr, "--take-over")
	})
}
