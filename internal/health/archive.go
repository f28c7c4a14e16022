package health

import (
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/registry"
)

// maxArchiveLag is how long a final record may wait for the archiver, as in the alert HopgateArchiveLagging.
const maxArchiveLag = 2 * time.Minute

func (d *diagnosis) diagnoseArchive(ledger *registry.Ledger) []Finding {
	overview := d.Ledgers[ledger.Name].Overview
	if overview.GetArchive().GetOldestTime() == nil {
		return nil
	}
	finding := Finding{
		Kind: KindArchive, Name: ledger.Name, Condition: Degraded, Since: overview.Archive.OldestTime.AsTime(),
		Problem: *describeArchiveLag(overview), Ledgers: []string{ledger.Name},
	}
	if problem := describeFullHistory(overview); problem != nil {
		finding.Condition, finding.Problem = Stuck, *problem
		finding.Messages = &MessageQuery{MessageFilter: client.MessageFilter{Destination: ledger.Name}}
	} else if d.Time.Sub(finding.Since) <= maxArchiveLag+2*ledger.FinalityDelay.Std() {
		return nil // Both the record and the cursor's transaction wait for finality.
	}
	return []Finding{finding}
}

// describeFullHistory returns nil unless the ledger refuses messages because its archive lags.
func describeFullHistory(overview *client.Overview) *Problem {
	if archive := overview.GetArchive(); archive == nil || archive.HistoryBytes < archive.LimitBytes {
		return nil
	}
	return describeArchiveLag(overview).addPrefix("%s decides no messages: ", overview.Ledger)
}

func describeArchiveLag(overview *client.Overview) *Problem {
	return newProblem(CauseArchiveLagging,
		"the archiver has stopped or is behind; the history of %s has %d bytes, and messages are refused from %d on",
		overview.Ledger, overview.Archive.HistoryBytes, overview.Archive.LimitBytes,
	).setRemedy("start `hopgate archive --follow` with its output directory; only if it is retired, run %s",
		"archive detach "+overview.Ledger)
}
