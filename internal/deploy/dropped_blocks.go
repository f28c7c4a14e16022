package deploy

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// DescribeDroppedBlocks returns a sentence for each netdir.DroppedBlocks in statuses, and one for all their AbandonedPaths.
func DescribeDroppedBlocks(current *registry.Registry, statuses []netdir.ReplicaStatus) (sentences []string) {
	var abandoned []string
	for _, status := range statuses {
		for _, path := range status.AbandonedPaths {
			abandoned = append(abandoned, path+" on host "+current.GetProcess(status.Name).Host)
		}
		for _, dropped := range status.DroppedBlocks {
			sentences = append(sentences, fmt.Sprintf("The disk of %s had the blocks %d to %d without a record of their commit, so a "+
				"restore has dropped them. If they were final, they are among the lost blocks. They are saved in %s on host %s.",
				status.Name, dropped.FirstHeight, dropped.LastHeight, dropped.Path, current.GetProcess(status.Name).Host))
		}
	}
	slices.Sort(sentences)
	if slices.Sort(abandoned); len(abandoned) > 0 {
		sentences = append(sentences, "These disks were set aside, and may have lost blocks: "+strings.Join(abandoned, ", ")+".")
	}
	return sentences
}

// FindDroppedBlocks is DescribeDroppedBlocks for the replicas of the ledger with id that answer.
func FindDroppedBlocks(ctx context.Context, directory netdir.Directory, current *registry.Registry, id ir.LedgerID) ([]string, error) {
	requests, err := newProber(directory, current)
	if err != nil {
		return nil, err
	}
	return DescribeDroppedBlocks(current, ListReplicaStatuses(ctx, requests.credentials, current, id)), nil
}
