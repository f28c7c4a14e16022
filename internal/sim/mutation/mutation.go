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

// EditSources returns the mutated contents of the files below moduleRoot by their paths. It fails if
// the text of an edit does not occur exactly once.
func (m Mutation) EditSources(moduleRoot string) (map[string]string, error) {
	sources := map[string]string{}
	for _, edit := range m.Edits {
		path := filepath.Join(moduleRoot, edit.Path)
		if _, isEdited := sources[path]; !isEdited {
			source, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			sources[path] = string(source)
		}
		if count := strings.Count(sources[path], edit.Old); count != 1 {
			return nil, fmt.Errorf("mutation %s: %s has %d occurrences of %q, expected 1; update the mutation's edit",
				m.Name, edit.Path, count, edit.Old)
		}
		sources[path] = strings.Replace(sources[path], edit.Old, edit.New, 1)
	}
	return sources, nil
}

// WriteOverlay writes the result of EditSources and its overlay description to outputDirectory, and
// returns the path of the description.
func (m Mutation) WriteOverlay(moduleRoot, outputDirectory string) (string, error) {
	sources, err := m.EditSources(moduleRoot)
	if err != nil {
		return "", err
	}
	replacements := map[string]string{}
	for original, source := range sources {
		replacement := filepath.Join(outputDirectory, fmt.Sprintf("%d.go", len(replacements)))
		replacements[original] = replacement
		if err := os.WriteFile(replacement, []byte(source), 0o600); err != nil {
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
