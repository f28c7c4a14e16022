package registry

import "testing"

func TestOnlyTheCanonicalPrefixOfADescriptionIsAMove(t *testing.T) {
	expected := Sequencer{Ledger: 2, Term: 65538}
	if moved, text := cutSequencer("sequencer 2, term 65538: restore ledger a"); moved == nil || *moved != expected || text != "restore ledger a" {
		t.Errorf("the move is %v with the text %q, expected %v", moved, text, expected)
	}
	for _, description := range []string{
		"", "add client sequencer 2, term 3: ", "sequencer 02, term 3: x", "sequencer 2,  term 3: x", "sequencer 65538, term 3: x",
		"sequencer 2, term 3", "sequencer 2, term -3: x",
	} {
		if moved, text := cutSequencer(description); moved != nil || text != description {
			t.Errorf("%q gives the move %v and the text %q, expected no move", description, moved, text)
		}
	}
}
