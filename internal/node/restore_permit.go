package node

import "github.com/fallowmere/hopgate/ir"

// restorePermit is the ledger.RestorePermit in a replica's directory. It reads the files at each call, because
// `ledger restore` may write them while the replica runs.
type restorePermit struct{ node *node }

func (p restorePermit) IsValid(incarnation ir.Incarnation) (bool, error) {
	return p.node.Directory.HasRestorePermit(p.node.Name, incarnation)
}

func (p restorePermit) Consume(incarnation ir.Incarnation) error {
	if isValid, err := p.IsValid(incarnation); !isValid {
		return err
	}
	return p.node.Directory.ConsumeRestorePermit(p.node.Name)
}
