package promises

import (
	"context"
	"hash/crc32"
	"strconv"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// resubscribeInterval is the time after which an outcomeReader continues from its cursor with a random client.
const resubscribeInterval = 3 * time.Second

// outcomeReader reads the outcome log of one source.
type outcomeReader struct {
	*recorder
	source string
	log    *OutcomeLog
	// flowsByPrefix maps idPrefix to the source's flows.
	flowsByPrefix map[string]*flowState
	// startCursor precedes the run's outcomes, and cursor follows those read.
	startCursor, cursor string
}

// openOutcomeReader skips the outcomes of earlier runs. flows share their source.
func (r *recorder) openOutcomeReader(ctx context.Context, flows []*flowState) (*outcomeReader, error) {
	reader := &outcomeReader{recorder: r, source: flows[0].Source, log: &OutcomeLog{}, flowsByPrefix: map[string]*flowState{}}
	for _, flow := range flows {
		reader.flowsByPrefix[flow.idPrefix] = flow
	}
	r.record.OutcomeLogs[reader.source] = reader.log
	err := reader.listOutcomes(ctx, &reader.startCursor, func(client.Outcome) {})
	reader.cursor = reader.startCursor
	return reader, err
}

func (o *outcomeReader) getFilter() client.OutcomeFilter {
	return client.OutcomeFilter{Sender: o.client.Name(), Application: client.DefaultApplication}
}

// newPageVisitor returns a function that passes a page's outcomes to visit, and then stores its cursor.
func newPageVisitor(cursor *string, visit func(client.Outcome)) func(client.OutcomePage) error {
	return func(page client.OutcomePage) error {
		for _, outcome := range page.Outcomes {
			visit(outcome)
		}
		*cursor = page.Cursor
		return nil
	}
}

func (o *outcomeReader) listOutcomes(ctx context.Context, cursor *string, visit func(client.Outcome)) error {
	return o.retryRead(ctx, func() error {
		return o.chooseReader().ListOutcomes(ctx, o.source, o.getFilter(), *cursor, newPageVisitor(cursor, visit))
	})
}

func updateOutcomeChecksum(checksum uint32, outcome client.Outcome) uint32 {
	return crc32.Update(checksum, crc32.IEEETable, []byte(outcome.Cursor+" "+outcome.ID+" "+outcome.Verdict+" "+outcome.Channel))
}

func (o *outcomeReader) addOutcome(outcome client.Outcome) {
	o.log.ReadCount++
	o.log.Checksum = updateOutcomeChecksum(o.log.Checksum, outcome)
	sequenceOffset := strings.LastIndexByte(outcome.ID, '/') + 1
	sequence, err := strconv.ParseUint(outcome.ID[sequenceOffset:], 10, 64)
	if flow := o.flowsByPrefix[outcome.ID[:sequenceOffset]]; flow != nil && err == nil {
		flow.Outcomes = append(flow.Outcomes, LoggedOutcome{Sequence: sequence, Verdict: ir.ParseVerdict(outcome.Verdict), RestartCount: o.log.RestartCount})
		if outcome.Verdict != verdictCancelled {
			return
		}
		if _, isRequested := flow.cancelRequests.Load(sequence); !isRequested && o.precedesRetirement(flow) {
			flow.EarlyCancellations[sequence] = true
		}
	}
}

// precedesRetirement reports whether the source is known to have no revision yet that cancels the messages of flow.
func (o *outcomeReader) precedesRetirement(flow *flowState) bool {
	isCancelling := func(current *registry.Registry) bool {
		return current.GetPhase(flow.stream.Source, flow.stream.Destination) >= registry.PhaseCancelling
	}
	if isCancelling(o.client.Registry()) {
		return false
	}
	overview, err := o.client.GetOverview(context.Background(), o.source) // RequestTimeout bounds the read.
	current := o.client.RefreshRegistry(context.Background(), flow.stream.Source)
	return err == nil && current.Revision() >= overview.GetRevision() && !isCancelling(current)
}

// restartAfterRestore reports whether err says that a restore has lost the cursor. The reader then starts anew.
func (o *outcomeReader) restartAfterRestore(err error) bool {
	if ir.GetCode(err) != ir.CodeCursorAhead || o.cursor == "" {
		return false
	}
	o.startCursor, o.cursor, *o.log = "", "", OutcomeLog{RestartCount: o.log.RestartCount + 1}
	return true
}

// followOutcomes records outcomes until ctx ends.
func (o *outcomeReader) followOutcomes(ctx context.Context) {
	for ctx.Err() == nil {
		subscriptionContext, cancel := context.WithTimeout(ctx, resubscribeInterval)
		err := o.chooseReader().FollowOutcomes(subscriptionContext, o.source, o.getFilter(), o.cursor, newPageVisitor(&o.cursor, o.addOutcome))
		hasFailed := subscriptionContext.Err() == nil
		cancel()
		if hasFailed && o.isTransient(err) {
			sleepFor(ctx, retryInterval)
		} else if hasFailed && !o.restartAfterRestore(err) {
			o.addError("follow the outcomes of %s after %q: %v", o.source, o.cursor, err)
			return
		}
	}
}

// rereadOutcomes reads the rest of the log, and then all of the run's outcomes a second time.
func (o *outcomeReader) rereadOutcomes(ctx context.Context) {
	err := o.listOutcomes(ctx, &o.cursor, o.addOutcome)
	if o.restartAfterRestore(err) {
		err = o.listOutcomes(ctx, &o.cursor, o.addOutcome)
	}
	if err == nil {
		remainingCount := o.log.ReadCount
		err = o.listOutcomes(ctx, &o.startCursor, func(outcome client.Outcome) {
			if remainingCount--; remainingCount >= 0 {
				o.log.RereadChecksum = updateOutcomeChecksum(o.log.RereadChecksum, outcome)
			}
		})
	}
	if o.log.IsComplete = err == nil; err != nil {
		o.addError("list the outcomes of %s: %v", o.source, err)
	}
}
