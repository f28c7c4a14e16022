package rollout

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

// RotateOperators hands the right to sign revisions over to new keys, with the same number and threshold.
func (o *Operator) RotateOperators(ctx context.Context) error {
	current, generated := o.current.Records().Operators, signature.Keyring{}
	next := &registry.Epoch{Threshold: current.Threshold}
	for range current.Keys {
		next.Keys = append(next.Keys, generated.Add(generateKey()))
	}
	saveKeys := func() (err error) {
		for _, key := range generated {
			err = errors.Join(err, o.Directory.GetOperatorKeyring().Save(key))
		}
		return err
	}
	if err := o.saveRotation(ctx, registry.ProvisionalHandoverText, registry.Records{Operators: next}, saveKeys); err != nil {
		return err
	}
	return o.install(ctx)
}

// confirmHandover makes a provisional handover final, once no move of the sequencer can omit it.
func (o *Operator) confirmHandover(ctx context.Context) error {
	status := o.GetStatus()
	holderCount := len(status.Ledgers) - len(status.ListLaggingLedgers())
	if _, unavailable := o.getSequencer(); unavailable != nil || o.move != nil || !status.IsHandoverProvisional ||
		holderCount < min(2, len(status.Ledgers)) {
		return ctx.Err()
	}
	return o.Revise(ctx, registry.HandoverConfirmationText, registry.Records{})
}

// RotateClient gives the client called name a new signing key and TLS certificate, and revokes the
// earlier ones. It also lifts a revocation, since nothing that was stolen works afterwards.
func (o *Operator) RotateClient(ctx context.Context, name string) error {
	record := o.current.GetClient(name)
	if record == nil {
		return ir.Errorf(ir.CodeInvalidArgument, "no client is called %q; `hopgate client list` shows the names", name)
	}
	key, rotated := generateKey(), *record
	rotated.Key, rotated.Generation, rotated.Revoked = key.Public(), record.Generation+1, false
	changes := registry.Records{Clients: []registry.Client{rotated}}
	stageKey := func() error { return keys.NewDirectory(o.getStagingDirectory()).Save(key) }
	if err := o.saveRotation(ctx, "rotate the keys of client "+name, changes, stageKey); err != nil {
		return err
	}
	o.Logf("Restart the programs of %s with the new keys; `hopgate bundle --client %[1]s` writes them.", name)
	return o.install(ctx)
}

// getStagingDirectory returns where a client's new key is kept until its revision is committed, so
// that a refused revision leaves the client's directory working.
func (o *Operator) getStagingDirectory() string {
	return filepath.Join(o.Directory.GetOperatorDirectory(), "staged-client-keys")
}

func (o *Operator) saveRotation(
	ctx context.Context, description string, changes registry.Records, saveSecrets func() error,
) error {
	if err := o.saveRevision(ctx, description, changes, saveSecrets); err != nil {
		return err
	}
	return o.finishRotations()
}

// finishRotations makes the key files agree with the committed revisions. It is idempotent, and must
// not run while a proposal is pending, or in a directory without the current operator keys.
func (o *Operator) finishRotations() error {
	return errors.Join(o.installStagedClientKeys(), o.deleteReplacedOperatorKeys(), o.deleteUnusedOperatorKeys())
}

func (o *Operator) installStagedClientKeys() error {
	staged := keys.NewDirectory(o.getStagingDirectory())
	for _, record := range o.current.Records().Clients {
		key, err := staged.Load(record.Key)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err == nil {
			err = o.Directory.ReplaceClient(&record, key)
		}
		if err != nil {
			return err
		}
	}
	return os.RemoveAll(o.getStagingDirectory())
}

// deleteReplacedOperatorKeys deletes the keys of earlier operators. The ledgers refuse them, but they
// could still sign proofs for a verifier that knows only the manifest.
func (o *Operator) deleteReplacedOperatorKeys() error {
	handovers := listHandovers(o.current)
	keyring, replaced := o.Directory.GetOperatorKeyring(), slices.Clone(o.current.Genesis().Records().Operators.Keys)
	for _, handover := range handovers {
		replaced = append(replaced, handover.Operators.Keys...)
	}
	replaced = slices.DeleteFunc(replaced, func(key ir.PublicKey) bool {
		_, err := os.Stat(keyring.GetKeyPath(key))
		return errors.Is(err, fs.ErrNotExist) || slices.Contains(o.current.Records().Operators.Keys, key)
	})
	if len(replaced) > 0 {
		o.Logf("Back up %s now, and destroy the earlier backups and copies of it.", o.Directory.GetOperatorDirectory())
	}
	return keyring.Delete(replaced...)
}

// deleteUnusedOperatorKeys deletes the keys of rotations that were interrupted before their proposal, or
// discarded. It needs every ledger's answer, because a silent one may have a handover to them.
func (o *Operator) deleteUnusedOperatorKeys() error {
	if slices.ContainsFunc(o.GetStatus().Ledgers, func(state *LedgerState) bool { return !state.isReachable() }) {
		return nil
	}
	unused := slices.DeleteFunc(o.Directory.ListOperatorKeys(), func(key ir.PublicKey) bool {
		return slices.Contains(o.current.Records().Operators.Keys, key)
	})
	keyring := o.Directory.GetOperatorKeyring()
	return errors.Join(keyring.Delete(unused...), keyring.DeletePartialFiles())
}

// listHandovers returns the revisions of current that replace the operators.
func listHandovers(current *registry.Registry) (handovers []*registry.Revision) {
	for _, revision := range current.ListDecodedRevisions() {
		if revision.Operators != nil {
			handovers = append(handovers, revision)
		}
	}
	return handovers
}
