package node

import (
	"context"
	"time"

	"github.com/fallowmere/hopgate/internal/timeutil"
)

const replacementPollInterval = 2 * time.Second

// watchReplacement stops the role once the directory's revisions have moved the replica to another directory.
// Its peers then refuse its certificate, so only the other processes of its host can bring it those revisions.
func (n *node) watchReplacement(ctx context.Context) {
	for seen := n.newest.Load(); timeutil.Sleep(ctx, replacementPollInterval); {
		if newest := n.newest.Load(); newest.Revision() > seen.Revision() {
			seen = newest
		}
		current, err := n.Directory.ApplyRevisions(seen)
		if err != nil || current.Revision() == seen.Revision() {
			continue
		}
		seen = current
		residency, err := n.Directory.LoadResidency(current)
		if err == nil && n.isReplaced(current) && residency.CheckProcess(current.GetProcess(n.Name)) != nil {
			n.newest.Store(current)
			n.stopRole(errProcessReplaced)
		}
	}
}
