package rollout

import (
	"encoding/json"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// maxUnsplitBytes bounds the key sets of a revision that has no other records.
	maxUnsplitBytes = ir.MaxRevisionSize - 5<<10
	// maxKeySetBytes leaves half of a revision for its description and links.
	maxKeySetBytes = ir.MaxRevisionSize / 2
)

// splitKeySets returns keySets in parts that each fit into a revision, which has every epoch of its key sets.
// There is always one part.
func splitKeySets(keySets []registry.KeySet) (parts [][]registry.KeySet) {
	start, size := 0, 0
	for index, keySet := range keySets {
		encoded, _ := json.Marshal(keySet) // Records always encode.
		if size += len(encoded); size > maxKeySetBytes && index > start {
			parts, start, size = append(parts, keySets[start:index]), index, len(encoded)
		}
	}
	return append(parts, keySets[start:])
}

// checkKeySetsFit fails unless keySets fit into one revision.
func checkKeySetsFit(keySets []registry.KeySet) error {
	encoded, err := json.Marshal(keySets)
	if len(encoded) > maxUnsplitBytes {
		return ir.Errorf(ir.CodeTooLarge, "the %d key sets have %d bytes with all their epochs, and a revision "+
			"takes %d; name fewer key sets in each command", len(keySets), len(encoded), maxUnsplitBytes)
	}
	return err
}
