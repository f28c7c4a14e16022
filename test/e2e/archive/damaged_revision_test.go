//go:build long

package archive_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestArchiverRepairsItsRevisions(t *testing.T) {
	f := &fixture{Network: testnet.Start(t, testnet.Options{Topology: topology}), t: t, output: t.TempDir()}
	id := f.sendMessage(1)
	f.MustRun("client", "add", "added")
	f.MustRun("archive", "--output", f.output, "--ledger", "B")
	path := filepath.Join(f.output, "revisions", "000001.revision")
	encoded, err := os.ReadFile(path)
	f.RequireNoError(err)
	encoded[40] ^= 1
	f.RequireNoError(os.WriteFile(path, encoded, 0o600))
	f.expectResult(f.Run("proof", id, "--archive", f.output), 1, "run `hopgate archive` again")
	f.MustRun("archive", "--output", f.output, "--ledger", "B")
	f.expectProof("journey", id, "--archive", f.output)
	if copies, _ := filepath.Glob(path + ".damaged-*"); len(copies) != 1 {
		t.Errorf("the copies of the damaged revision are %q, expected one", copies)
	}
}
