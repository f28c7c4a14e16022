package registry_test

import (
	"errors"
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestKnownIssueStartReadsEveryRevision(t *testing.T) {
	const revisionCount = 40
	chain, directory := newChainBuilder(t, 0), netdir.Directory(t.TempDir())
	countAllocations := func() float64 {
		for range revisionCount {
			chain.revise(registry.Records{})
		}
		manifest := &registry.Manifest{Version: registry.Version, Network: chain.current.Network(), Records: *chain.current.Genesis().Records()}
		if err := errors.Join(directory.SaveManifest(manifest), directory.SaveRevisions(chain.current)); err != nil {
			t.Fatal(err)
		}
		return testing.AllocsPerRun(3, func() {
			if _, err := directory.LoadRegistry(); err != nil {
				t.Fatal(err)
			}
		})
	}
	firstCount := countAllocations()
	knownissue.Expect(t, countAllocations()-firstCount >= 5*revisionCount, "loading the registry allocates for each revision, even an empty one")
}

func TestKnownIssueProofHasEveryOperatorHandover(t *testing.T) {
	const handoverCount = 20
	chain := newChainBuilder(t, 0)
	for range handoverCount {
		chain.revise(registry.Records{Operators: &registry.Epoch{Keys: []ir.PublicKey{chain.newKey()}, Threshold: 1}})
	}
	chain.revise(registry.Records{})
	excerpts, ok := chain.current.BuildExcerpts(map[uint64][]registry.EntryKey{chain.current.Revision(): {registry.NewLedgerKey(1)}})
	if !ok {
		t.Fatal("the revisions have no excerpts")
	}
	knownissue.Expect(t, len(excerpts) > handoverCount, "a proof has one excerpt for each earlier handover")
}
