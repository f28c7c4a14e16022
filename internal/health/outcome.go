package health

import (
	"fmt"

	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

// diagnoseOutcomes returns the findings of a stream whose IDs the destination has decided for other
// messages, or cannot attribute.
func (d *diagnosis) diagnoseOutcomes(source *registry.Ledger, stream *hopgatev1.Stream) (findings []Finding) {
	advance := fmt.Sprintf("stream advance --from %s --to %s --app %s",
		source.Name, stream.Destination, stream.Application)
	if stream.ConflictSequence > 0 {
		finding := newStreamFinding(KindStream, source.Name, stream.Destination, stream.Application)
		finding.Messages.Failed = true
		finding.MessageID = d.formatMessageID(finding.Messages, stream.ConflictSequence)
		finding.Problem = *newProblem(CauseIDConflict,
			"%s failed with id_conflict: %s decided another message under its ID",
			finding.MessageID, stream.Destination).
			setRemedy("revoke any stolen keys, run %s, and send the failed messages again", advance)
		findings = append(findings, finding)
	}
	if stream.NeedsResolution > 0 {
		finding := newStreamFinding(KindStream, source.Name, stream.Destination, stream.Application)
		finding.Messages.UnknownOnly, finding.Since = true, stream.OldestTime.AsTime()
		finding.Problem = *newProblem(CauseOutcomeUnknown,
			"the outcome of %s is unknown: %s cannot tell what it executed",
			formatMessageCount(stream.NeedsResolution), stream.Destination).
			setRemedy("check each message in the destination's application, and settle it with "+
				"`hopgate resolve ID --as executed|application_error|failed`; if new messages are affected too, run %s",
				advance)
		findings = append(findings, finding)
	}
	return findings
}
