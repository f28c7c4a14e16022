package verifier_test

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/forge/forgetest"
	"github.com/fallowmere/hopgate/registry"
)

// buildBranches maps names to registries with one revision per letter: c is a change, m a move of the sequencer, h a
// final handover, p a provisional one, and k a confirmation. names lists each after its parent.
func buildBranches(t *testing.T) (names []string, branches map[string]*registry.Registry) {
	n := forgetest.New(t)
	names = []string{"c", "h", "m"}
	for index := 0; len(names[index]) < 3; index++ {
		names = append(names, names[index]+"c", names[index]+"h", names[index]+"m")
	}
	names = append(names, "k", "p", "pc", "ph", "pk", "pm", "pp", "ppk", "pkp", "pkm", "cp", "cpk", "mp")
	branches = map[string]*registry.Registry{"": n.Registry}
	for _, name := range names {
		parent, description := branches[name[:len(name)-1]], "test"
		var changes registry.Records
		switch name[len(name)-1] {
		case 'p':
			description = registry.ProvisionalHandoverText
			fallthrough
		case 'h':
			changes.Operators = new(n.NewEpoch(name, 1, 1))
		case 'k':
			description = registry.HandoverConfirmationText
		case 'm':
			changes.Sequencer = &registry.Sequencer{Ledger: 2, Term: registry.NextTerm(parent.GetTerm()+1, 2)}
		}
		signed, err := parent.SignRevision(description, changes, n.Keys)
		n.Check(err)
		branches[name], err = parent.Apply(signed)
		n.Check(err)
	}
	return names, branches
}

func TestBranchVectors(t *testing.T) {
	names, branches := buildBranches(t)
	var vectors []map[string]any
	for _, name := range names {
		branch := branches[name]
		superseded := slices.DeleteFunc(slices.Clone(names), func(other string) bool { return !branch.Supersedes(branches[other]) })
		vectors = append(vectors, map[string]any{"name": name, "revision": branch.Revisions()[len(name)-1], "supersedes": superseded})
	}
	checkJSONVector(t, "branches.json", vectors)
}

// A ledger gets only the moves of the other branch, and a client all its revisions.
func TestMoveOmitsEveryRevisionButAFinalHandover(t *testing.T) {
	_, branches := buildBranches(t)
	for pair, expected := range map[[2]string]bool{
		{"m", "c"}: true, {"cm", "p"}: true, {"m", "pc"}: true, {"m", "pp"}: true, {"m", "k"}: true, {"pm", "pk"}: true,
		{"hm", "c"}: true, {"pm", "cp"}: true, {"pkm", "pkp"}: true, {"mm", "cm"}: true,
		{"m", "h"}: false, {"m", "pk"}: false, {"m", "ph"}: false, {"m", "pkp"}: false, {"pm", "ppk"}: false,
		{"hm", "pk"}: false, {"m", "cpk"}: false, {"cm", "c"}: false, {"m", "cm"}: false, {"c", "p"}: false,
	} {
		moved, other := branches[pair[0]], branches[pair[1]]
		isStopped := slices.ContainsFunc(moved.ListMoves(other.Revision()+1), other.IsSupersededBy)
		if isSuperseded := moved.Supersedes(other); isSuperseded != expected || isStopped != expected {
			t.Errorf("%s against %s: Supersedes is %t and IsSupersededBy %t, expected %t", pair[0], pair[1], isSuperseded, isStopped, expected)
		}
	}
}
