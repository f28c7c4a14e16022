package typescript_test

import (
	"bytes"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/ir"
)

// mutator makes seeded changes to encodings. No method modifies its argument.
type mutator struct{ *rand.Rand }

func drawElement[T any](m mutator, elements []T) T { return elements[m.IntN(len(elements))] }

func (m mutator) flipBit(input []byte) []byte {
	output := slices.Clone(input)
	if len(output) > 0 {
		output[m.IntN(len(output))] ^= 1 << m.IntN(8)
	}
	return output
}

// editBytes flips a bit, truncates, inserts a byte, deletes a range or repeats one.
func (m mutator) editBytes(input []byte) []byte {
	start := m.IntN(len(input) + 1)
	end := min(start+1+m.IntN(40), len(input))
	switch m.IntN(8) {
	case 0:
		return input[:start]
	case 1:
		return slices.Concat(input[:start], []byte{byte(m.IntN(256))}, input[start:])
	case 2:
		return slices.Concat(input[:start], input[end:])
	case 3:
		return slices.Concat(input[:end], input[start:])
	}
	return m.flipBit(input)
}

// editList deletes, repeats or swaps elements.
func editList[T any](m mutator, input []T) []T {
	output := slices.Clone(input)
	if len(output) == 0 {
		return output
	}
	first, second := m.IntN(len(output)), m.IntN(len(output))
	switch m.IntN(3) {
	case 0:
		return slices.Delete(output, first, first+1)
	case 1:
		return slices.Insert(output, first, output[second])
	}
	output[first], output[second] = output[second], output[first]
	return output
}

// editProof changes one field of proof or takes it from other, and keeps the encoding well-formed.
func (m mutator) editProof(proof, other ir.Proof) []byte {
	edits := []func(){
		func() { proof.Certificate = other.Certificate },
		func() { proof.Certificate.Epoch = m.Uint32N(4) },
		func() { proof.Certificate.Signers <<= m.IntN(5) },
		func() { proof.Revisions = editList(m, slices.Concat(proof.Revisions, other.Revisions)) },
	}
	if proof.Status != nil {
		status := *proof.Status
		proof.Status = &status
		edits = append(edits,
			func() { status.ID.Source = ir.LedgerID(m.IntN(7)) },
			func() { status.ID.Sequence = m.Uint64N(8) },
			func() { status.Verdict = ir.Verdict(m.IntN(8)) })
	} else if other.Journey != nil {
		journey := *proof.Journey
		proof.Journey = &journey
		edits = append(edits,
			func() { journey.Bundle = other.Journey.Bundle },
			func() { journey.Bundle = m.editBytes(journey.Bundle) },
			func() { journey.OutcomeProof = m.editBytes(journey.OutcomeProof) },
			func() { journey.Outcome.Verdict = ir.Verdict(m.IntN(8)) },
			func() { journey.Revision = m.Uint64N(3) },
			func() { journey.Checkpoint.Ledger = ir.LedgerID(m.IntN(7)) },
			func() { journey.Checkpoint.Height = m.Uint64N(2) },
			func() {
				journey.Checkpoint.Time = drawElement(m, []ir.Time{0, journey.Checkpoint.Time - 1, ir.MaxTime})
			})
	}
	drawElement(m, edits)()
	return proof.Encode()
}

var replacementValues = strings.Fields(`null true false 0 1 2 3 4 5 -0 -1 1.0 1e0 255 256 32768 65536 2147549194 4294967296 9007199254740991
	9007199254740992 18446744073709551615 18446744073709551616 "" "0" "1" "01" "+1" "18446744073709551615" "18446744073709551616" "a" "e" "A"
	"cancel" "expired" "status" "committee" "AQ==" "AR==" "AQ" "\ud800" "\u0061" [] [1] [1,2,3] [null] [null,null] ["a"] {} {"a":"b"}`)

// slot is a value in a JSON tree with the function that replaces it.
type slot struct {
	value any
	set   func(any)
}

func listSlots(value any, set func(any)) []slot {
	slots := []slot{{value, set}}
	switch container := value.(type) {
	case map[string]any:
		for _, key := range slices.Sorted(maps.Keys(container)) {
			slots = append(slots, listSlots(container[key], func(changed any) { container[key] = changed })...)
		}
	case []any:
		for index, element := range container {
			slots = append(slots, listSlots(element, func(changed any) { container[index] = changed })...)
		}
	}
	return slots
}

// editValue changes one value of a JSON text. It also sorts the keys and removes the whitespace.
func (m mutator) editValue(text []byte) ([]byte, error) {
	var root any
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if err := decoder.Decode(&root); err != nil {
		return nil, err
	}
	slots := listSlots(root, func(changed any) { root = changed })
	selected := drawElement(m, slots)
	switch value := selected.value.(type) {
	case map[string]any:
		if len(value) > 0 {
			delete(value, drawElement(m, slices.Sorted(maps.Keys(value))))
		}
	case []any:
		selected.set(editList(m, value))
	case string:
		selected.set(drawElement(m, []string{string(m.editBytes([]byte(value))), strings.ToUpper(value), value + "\n"}))
	}
	if m.IntN(2) == 0 {
		selected.set(json.RawMessage(drawElement(m, replacementValues)))
	}
	return json.Marshal(root)
}

var keyPattern = regexp.MustCompile(`"[a-z_]+":`)

// editKey repeats one key of a JSON text, changes its case or escapes its first letter.
func (m mutator) editKey(text []byte) []byte {
	bounds := drawElement(m, keyPattern.FindAllIndex(text, -1))
	key := string(text[bounds[0]:bounds[1]])
	changed := drawElement(m, []string{
		key + drawElement(m, replacementValues) + "," + key, strings.ToUpper(key), strings.Replace(key, "s", "ſ", 1), strings.Replace(key, "e", `\u0065`, 1),
	})
	return slices.Concat(text[:bounds[0]], []byte(changed), text[bounds[1]:])
}

// editJSON makes one change to a JSON text.
func (m mutator) editJSON(text []byte) ([]byte, error) {
	switch m.IntN(6) {
	case 0:
		return m.editBytes(text), nil
	case 1:
		return m.editKey(text), nil
	}
	return m.editValue(text)
}
