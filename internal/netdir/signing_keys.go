package netdir

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// ListSigningKeys returns the public halves of the keys that the process called name can load. It is never nil.
func (d Directory) ListSigningKeys(name string) []ir.PublicKey {
	usable := []ir.PublicKey{}
	publicKeys, _ := listKeys(filepath.Join(d.GetProcessDirectory(name), "keys")) // A relayer has no such directory.
	for _, public := range publicKeys {
		if _, err := d.GetProcessKeyring(name).Load(public); err == nil {
			usable = append(usable, public)
		}
	}
	return usable
}

// MissingKey is an epoch in which a member cannot sign.
type MissingKey struct {
	KeySet string
	Epoch  uint32
	// IsStaged is set if the epoch waits for activation, and otherwise it is the active one.
	IsStaged bool
}

// String implements fmt.Stringer.
func (k MissingKey) String() string {
	return fmt.Sprintf("its signing key of %s epoch %d", k.KeySet, k.Epoch)
}

// ListMissingKeys returns the active and staged epochs of keySets whose key of the process called name is not
// in held.
func ListMissingKeys(keySets []registry.KeySet, name string, held []ir.PublicKey) (missing []MissingKey) {
	for _, keySet := range keySets {
		index := slices.Index(keySet.Members, name)
		if index < 0 {
			continue
		}
		for _, number := range slices.Compact([]uint32{keySet.Active, uint32(len(keySet.Epochs))}) {
			if epoch := keySet.GetEpoch(number); !epoch.Revoked && !slices.Contains(held, epoch.Keys[index]) {
				isStaged := number > keySet.Active
				missing = append(missing, MissingKey{KeySet: keySet.Name, Epoch: number, IsStaged: isStaged})
			}
		}
	}
	return missing
}

// LacksActiveKey reports whether held lacks a key of the process called name in an active epoch of current.
func LacksActiveKey(current *registry.Registry, name string, held []ir.PublicKey) bool {
	isActive := func(key MissingKey) bool { return !key.IsStaged }
	return slices.ContainsFunc(ListMissingKeys(current.GetAllRecords().KeySets, name, held), isActive)
}
