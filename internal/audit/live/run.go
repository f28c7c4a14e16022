package live

import (
	"context"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/internal/audit/history"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
)

// Run audits the histories in directory and the retained events of every ledger.
func Run(ctx context.Context, networkClient *client.Client, directory netdir.Directory, expectation audit.Expectation, clockTolerance ir.Duration) (*audit.Report, error) {
	current := networkClient.RefreshRegistry(ctx)
	config := audit.Config{ClockTolerance: clockTolerance, ExpectsUnreported: true}
	follower := NewFollower(networkClient, directory, config)
	defer follower.Stop()
	// The histories are read first, so that the logs cover everything that they report.
	if err := history.Replay(directory, current.Network(), follower.Auditor); err != nil {
		return nil, err
	}
	for _, ledger := range current.GetAllRecords().Ledgers {
		if ledger.Incarnation == 0 {
			continue
		}
		// The reader of its log reports a ledger that does not answer.
		if overview, err := networkClient.GetOverview(ctx, ledger.Name); err == nil && overview.GetRestore().GetTime() != nil {
			restore := overview.Restore
			follower.Auditor.RecordRestore(ledger.ID, ir.Incarnation(restore.Incarnation), ir.Time(restore.Time.AsTime().UnixMilli()))
		}
	}
	for _, ledger := range current.GetAllRecords().Ledgers {
		follower.FollowLog(&ledger, 0)
	}
	follower.WaitForEnds(ctx)
	report := follower.Finish(ctx, expectation)
	return report, ctx.Err()
}
