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

func TestOnlyTheCanonicalPrefixOfADescriptionIsASignedTerm(t *testing.T) {
	for description, expected := range map[string]Revision{
		"term 2: add client x":       {SignedTerm: 2, Description: "add client x"},
		"sequencer 1, term 2: move":  {SignedTerm: 2, Description: "move"},
		"term 02: add client x":      {Description: "term 02: add client x"},
		"add client term 2: example": {Description: "add client term 2: example"},
	} {
		revision := Revision{Description: description}
		if revision.cutPrefix(); revision.SignedTerm != expected.SignedTerm || revision.Description != expected.Description {
			t.Errorf("%q gives the term %d and the text %q, expected %d and %q",
				description, revision.SignedTerm, revision.Description, expected.SignedTerm, expected.Description)
		}
	}
}
