package promises

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

// finalReadConcurrency bounds the concurrent status requests after the drain.
const finalReadConcurrency = 64

var errFound = errors.New("found an unsettled message")

// findUnsettled returns a saved message of flows that their common source lists as unsettled, and the preceding ones
// that wait for an administrator.
func (r *recorder) findUnsettled(ctx context.Context, flows []*flowState) (found *Reference, unresolved []Reference, err error) {
	err = r.client.ListUnsettled(ctx, flows[0].Source, false, func(status *client.Status) error {
		for _, flow := range flows {
			text, hasPrefix := strings.CutPrefix(status.ID, flow.idPrefix)
			if !hasPrefix {
				continue
			}
			sequence, err := strconv.ParseUint(text, 10, 64)
			if err != nil {
				return err
			}
			if index := slices.IndexFunc(flow.Sends, func(send Send) bool { return send.Sequence == sequence }); index >= 0 {
				reference := Reference{FlowIndex: flow.index, SendIndex: uint32(index)}
				if status.BlockedBy != client.BlockedByOperator {
					found = &reference
					return errFound
				}
				unresolved = append(unresolved, reference)
			}
		}
		return nil
	})
	if found != nil {
		return found, unresolved, nil
	}
	return nil, unresolved, err
}

// waitForSettlement records one message that the source of flows has not settled when ctx ends.
func (r *recorder) waitForSettlement(ctx context.Context, flows []*flowState) {
	for {
		// The last listing starts after ctx has ended. The client's request timeout bounds each page.
		hasEnded := ctx.Err() != nil
		found, unresolved, err := r.findUnsettled(context.WithoutCancel(ctx), flows)
		if hasEnded || found == nil && err == nil {
			appendLocked(r, &r.record.Unresolved, unresolved...)
		}
		switch {
		case found == nil && err == nil:
			return
		case !hasEnded:
			sleepFor(ctx, retryInterval)
		case err != nil:
			r.addError("list the unsettled messages of %s: %v", flows[0].Source, err)
			return
		default:
			appendLocked(r, &r.record.Unsettled, *found)
			return
		}
	}
}

// readFinalStatuses records a last status of each saved message that was followed or is in no inbox.
func (r *recorder) readFinalStatuses(ctx context.Context) {
	isSkipped := make([][]bool, len(r.flows))
	for index, flow := range r.flows {
		isSkipped[index] = make([]bool, len(flow.Sends))
	}
	for _, inbox := range r.record.Inboxes {
		for _, entry := range inbox.Entries {
			if !entry.IsForeign && !entry.HasForeignID && int(entry.SendIndex) < len(isSkipped[entry.FlowIndex]) {
				isSkipped[entry.FlowIndex][entry.SendIndex] = true
			}
		}
	}
	for _, status := range r.record.Statuses {
		isSkipped[status.FlowIndex][status.SendIndex] = false
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(finalReadConcurrency)
	for _, flow := range r.flows {
		for index, send := range flow.Sends {
			if send.Result != ResultSaved || isSkipped[flow.index][index] {
				continue
			}
			group.Go(func() error {
				return r.retryRead(ctx, func() error {
					_, err := r.recordStatus(ctx, Reference{FlowIndex: flow.index, SendIndex: uint32(index)}, ir.MessageID{Stream: flow.stream, Sequence: send.Sequence})
					return err
				})
			})
		}
	}
	if err := group.Wait(); err != nil {
		r.addError("read the final statuses: %v", err)
	}
}
