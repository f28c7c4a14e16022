package rollout

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

// keyChange collects changed key sets and the new private keys of their members.
type keyChange struct {
	keySets []registry.KeySet
	// owners[i] is the process that holds keys[i].
	owners []registry.Process
	keys   []signature.PrivateKey
}

func generateKey() signature.PrivateKey {
	var seed [32]byte
	rand.Read(seed[:]) // It never returns an error.
	return signature.NewPrivateKey(seed)
}

// addKeySet adds a modifiable copy of keySet. The result is valid until the next call.
func (c *keyChange) addKeySet(keySet *registry.KeySet) *registry.KeySet {
	c.keySets = append(c.keySets, *keySet)
	added := &c.keySets[len(c.keySets)-1]
	added.Epochs = slices.Clone(added.Epochs)
	return added
}

// appendEpoch appends a copy of the active epoch in which members have new keys. A threshold of 0
// keeps the active epoch's.
func (c *keyChange) appendEpoch(current *registry.Registry, keySet *registry.KeySet, members []string, threshold int) {
	active := keySet.GetEpoch(keySet.Active)
	epoch := registry.Epoch{Keys: slices.Clone(active.Keys), Threshold: cmp.Or(threshold, active.Threshold)}
	for _, member := range members {
		key := generateKey()
		epoch.Keys[slices.Index(keySet.Members, member)] = key.Public()
		c.owners = append(c.owners, *current.GetProcess(member))
		c.keys = append(c.keys, key)
	}
	keySet.Epochs = append(keySet.Epochs, epoch)
}

func (o *Operator) saveKeys(change *keyChange) error {
	for index, owner := range change.owners {
		if err := o.Directory.GetProcessKeyring(owner.Name).Save(change.keys[index]); err != nil {
			return err
		}
	}
	return nil
}

func (o *Operator) reviseKeys(ctx context.Context, description string, change *keyChange) error {
	if err := checkKeySetsFit(change.keySets); err != nil {
		return err
	}
	if err := o.saveRevision(ctx, description, registry.Records{KeySets: change.keySets}, func() error { return o.saveKeys(change) }); err != nil {
		return err
	}
	return o.install(ctx)
}

// Rotate installs a new epoch of each of keySets and then activates it. A threshold of 0 keeps the
// active epoch's.
func (o *Operator) Rotate(ctx context.Context, keySets []*registry.KeySet, threshold int, activation Activation) error {
	if _, err := activation.resolveGracePeriod(o.current); err != nil {
		return err
	}
	var change keyChange
	for _, keySet := range keySets {
		keySet = change.addKeySet(keySet)
		change.appendEpoch(o.current, keySet, keySet.Members, threshold)
		if err := checkThreshold(o.current, keySet); err != nil {
			return err
		}
	}
	part := change // The first revision saves all keys.
	for _, part.keySets = range splitKeySets(change.keySets) {
		var names []string
		for _, keySet := range part.keySets {
			names = append(names, fmt.Sprintf("%s epoch %d", keySet.Name, len(keySet.Epochs)))
		}
		if err := o.reviseKeys(ctx, "install "+strings.Join(names, ", "), &part); err != nil {
			return err
		}
		part = keyChange{}
	}
	if o.reportNewKeys(change.owners) || activation.Deferred {
		return nil
	}
	if err := o.checkStagedKeys(ctx); err != nil {
		return err
	}
	return o.activate(ctx, nil, change.keySets, activation)
}

// AddClient creates the keys of a new client and registers it.
func (o *Operator) AddClient(ctx context.Context, name string, role registry.ClientRole) error {
	if err := registry.CheckName(name); err != nil {
		return ir.Errorf(ir.CodeInvalidArgument, "client %v", err)
	}
	if slices.ContainsFunc(o.current.Records().Clients, func(client registry.Client) bool { return strings.EqualFold(client.Name, name) }) {
		return ir.Errorf(ir.CodeInvalidArgument,
			"client %q exists; choose another name, or give it new keys with `hopgate client rotate`", name)
	}
	key := generateKey()
	record := registry.Client{Name: name, Key: key.Public()}
	record.SetRole(role)
	changes := registry.Records{Clients: []registry.Client{record}}
	if err := o.saveRevision(ctx, "add client "+name, changes, func() error {
		authority, err := o.Directory.LoadAuthority()
		if err != nil {
			return err
		}
		// An interrupted command may have left a key that no revision names.
		if err := os.RemoveAll(o.Directory.GetClientDirectory(name)); err != nil {
			return err
		}
		return o.Directory.SaveClient(authority, name, key)
	}); err != nil {
		return err
	}
	return o.install(ctx)
}
