//go:build long

package archive_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestDamagedHeaderHidesNoLaterProof(t *testing.T) {
	f := &fixture{Network: testnet.Start(t, testnet.Options{Topology: topology}), t: t, output: t.TempDir()}
	ids := []string{f.sendMessage(1), f.sendMessage(1), f.sendMessage(1)}
	f.MustRun("archive", "--output", f.output, "--ledger", "B")
	paths, err := filepath.Glob(filepath.Join(f.output, "ledgers", "*", "*.history"))
	f.RequireNoError(err)
	encoded, err := os.ReadFile(paths[0])
	f.RequireNoError(err)
	for _, offset := range []int{len("hopgate-history-1\n"), 0} { // The first frame's header, and the file's.
		encoded[offset] ^= 1
		f.RequireNoError(os.WriteFile(paths[0], encoded, 0o600))
		f.expectResult(f.Run("proof", ids[0], "--archive", f.output), 1, "damaged")
		for _, id := range ids[1:] {
			f.expectProof("journey", id, "--archive", f.output)
		}
	}
	ids = append(ids, f.sendMessage(1))
	f.MustRun("archive", "--output", f.output, "--ledger", "B")
	for _, id := range ids {
		f.expectProof("journey", id, "--archive", f.output)
	}
}
