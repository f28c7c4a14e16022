package api

import (
	"context"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// reservePage reserves the memory for a response with the records of a located page.
func reservePage(ctx context.Context, page inspect.Page) *ir.Error {
	size := 0
	for _, located := range page.Ranges {
		size += located.Size
	}
	return getCaller(ctx).response.reserve(size)
}

// loadPage reads the records of a located page of log outside the actor. If that fails, the actor
// reads the first record, and so either finds its new location or handles the storage fault.
func (s *server) loadPage(ctx context.Context, log inspect.Log, page *inspect.Page) (err *ir.Error) {
	if page.Load() == nil {
		return nil
	}
	after := page.First - 1
	*page, _, err = read(ctx, s, func(gateway inspect.Gateway) (inspect.Page, *ir.Error) {
		return gateway.ReadLog(log, after, 0), nil
	})
	return err
}

// findDecision returns the state of the message with the ID text, of which this ledger must be the
// destination. It reads and decodes the history outside the actor. The result keeps a whole history
// record allocated without a reservation, so the caller must drop it before it waits for anything.
func (s *server) findDecision(ctx context.Context, text string) (inspect.Decision, *ir.Error) {
	return s.findDecisionFrom(ctx, text, nil)
}

// findDecisionFrom is findDecision whose first candidate is first, unless that is nil.
func (s *server) findDecisionFrom(ctx context.Context, text string, first *inspect.Candidate) (inspect.Decision, *ir.Error) {
	return inspect.FindDecision(func(position uint64) (candidate inspect.Candidate, err *ir.Error) {
		if position == 0 && first != nil {
			candidate = *first
		} else {
			candidate, _, err = readMonotonic(ctx, s, func(gateway inspect.Gateway) (inspect.Candidate, *ir.Error) {
				return s.locateDecision(gateway, text, position)
			}, func(candidate inspect.Candidate) bool { return candidate.Status.Outcome.Verdict != 0 })
		}
		if err == nil {
			err = s.decodeCandidate(ctx, &candidate)
		}
		return candidate, err
	})
}

func (s *server) locateDecision(gateway inspect.Gateway, text string, position uint64) (inspect.Candidate, *ir.Error) {
	id, err := s.parseID(gateway, text, false)
	if err != nil {
		return inspect.Candidate{}, err
	}
	candidate := gateway.LocateDecision(id, position)
	candidate.Gateway = gateway
	return candidate, nil
}
