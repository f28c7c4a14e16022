// Package mutation plants bugs in the product's source through the go command's -overlay flag, to
// show that the simulator and the audit can fail. The product has no hooks for it.
package mutation

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/fallowmere/hopgate/internal/sim"
)

// Mutation is one planted bug.
type Mutation struct {
	Name string
	// Check must fail in some seed.
	Check sim.Check
	Edits []Edit
}

// Edit replaces the only occurrence of Old in the file at Path, which is relative to the module's root.
type Edit struct{ Path, Old, New string }

// WriteOverlay writes the mutated files and their overlay description to outputDirectory, and
// returns the path of the description. It fails if the text of an edit does not occur exactly once.
func (m Mutation) WriteOverlay(moduleRoot, outputDirectory string) (string, error) {
	replacements := map[string]string{}
	for index, edit := range m.Edits {
		original := filepath.Join(moduleRoot, edit.Path)
		input, isEdited := replacements[original]
		if !isEdited {
			input = original
		}
		source, err := os.ReadFile(input)
		if err != nil {
			return "", err
		}
		if count := strings.Count(string(source), edit.Old); count != 1 {
			return "", fmt.Errorf("mutation %s: %s has %d occurrences of %q, expected 1; update the edit in internal/sim/mutation/catalog.go",
				m.Name, edit.Path, count, edit.Old)
		}
		replacements[original] = filepath.Join(outputDirectory, fmt.Sprintf("%d.go", index))
		if err := os.WriteFile(replacements[original], []byte(strings.Replace(string(source), edit.Old, edit.New, 1)), 0o600); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	path := filepath.Join(outputDirectory, "overlay.json")
	return path, os.WriteFile(path, encoded, 0o600)
}
