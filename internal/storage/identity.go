package storage

import (
	"errors"
	"fmt"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// ErrForeign is wrapped by errors for a data directory or a snapshot that has another Identity. Unlike
// corrupt data, it may be all that its owner has, so it is never changed.
var ErrForeign = errors.New("foreign data")

// Identity names the owner of a data directory. Raft takes entries with the same index and term as equal, so
// the log of another ledger could replace committed entries.
type Identity struct {
	Network ir.Hash
	Ledger  ir.LedgerID
	Replica string
}

// String implements fmt.Stringer.
func (i Identity) String() string {
	if i.Replica == "" {
		return fmt.Sprintf("ledger %d in network %s", i.Ledger, i.Network)
	}
	return fmt.Sprintf("replica %q of %s", i.Replica, i.withoutReplica())
}

// withoutReplica returns the identity of a snapshot, which all replicas of a ledger share.
func (i Identity) withoutReplica() Identity { return Identity{Network: i.Network, Ledger: i.Ledger} }

func (i Identity) append(buffer []byte) []byte {
	return wire.AppendBytes(wire.AppendUint(append(buffer, i.Network[:]...), i.Ledger), i.Replica)
}

func readIdentity(reader *wire.Reader) Identity {
	return Identity{Network: reader.Hash(), Ledger: ir.LedgerID(reader.Uint32()), Replica: string(reader.Blob())}
}

func checkIdentity(stored, expected Identity) error {
	if stored != expected {
		return fmt.Errorf("%w: it belongs to %s, expected %s", ErrForeign, stored, expected)
	}
	return nil
}

// checkOwner fails if the manifest names another owner than expected.
func (m manifest) checkOwner(expected Identity) error {
	if m.identity == nil {
		return nil
	}
	return checkIdentity(*m.identity, expected)
}

// adoptUnnamed opens a generation whose owner no manifest names, and stores the identity.
func (d *fileDisk) adoptUnnamed() error {
	keepsLog, err := d.inspectUnnamed()
	if err != nil {
		return err
	}
	if err := d.openGeneration(); err != nil {
		return err
	}
	if keepsLog {
		return d.storeManifest(d.manifest)
	}
	// The term distinguishes this directory from an empty one, so a group of such directories still starts.
	return d.switchToEmpty(d.manifest.isGenesis, HardState{Term: d.log.GetHardState().Term})
}

// inspectUnnamed calls Options.CheckUnnamed with the current generation, and writes nothing.
func (d *fileDisk) inspectUnnamed() (keepsLog bool, err error) {
	if d.options.CheckUnnamed == nil {
		return true, nil
	}
	options, path := d.options, d.generations.getPath(d.manifest.generation)
	options.isReadOnly = true
	state, err := openState(path, options)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, state.close()) }()
	log, err := openLog(path, options)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, log.close()) }()
	err = catchFault(func() (err error) {
		keepsLog, err = options.CheckUnnamed(log, state)
		return err
	})
	return keepsLog, err
}
