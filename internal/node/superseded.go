package node

import "github.com/fallowmere/hopgate/registry"

// dropSupersededRevisions restarts an agent without its revisions that the signed move of the sequencer omits.
func (n *node) dropSupersededRevisions(move []byte) {
	current := n.newest.Load()
	if n.process.Role == registry.RoleReplica || !current.IsSupersededBy(move) {
		return
	}
	_, err := n.Directory.ReplaceSupersededRevisions(move)
	if err == nil {
		current, err = n.Directory.LoadRegistry()
	}
	if err != nil || current.GetProcess(n.Name) == nil {
		n.logger.Warn("cannot drop the revisions that a move of the sequencer omits", "error", err)
		return
	}
	n.logger.Warn("dropping the revisions that a move of the sequencer omits", "revision", current.Revision())
	n.newest.Store(current)
	n.stopRole(errProcessReplaced)
}
