package admission

import (
	"cmp"
	"strconv"

	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/internal/links"
	"github.com/fallowmere/hopgate/internal/pacing"
	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/internal/stage"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/verifier"
)

// A link's budget of signatures in forged upstream hops, which only a block's verification finds.
// Beyond it the link's batches wait, so that they cannot take the CPU from the other links.
const forgedSignaturesPerSecond, forgedSignatureBurst = 2000, 8000

// limitedPeriod is how long a link counts as limited after a refusal by a budget. It exceeds a relayer's backoff.
const limitedPeriod = 2 * ir.Second

// inboundLinks is the pending batches and protocol transactions of the links into the ledger, and their pace.
type inboundLinks struct {
	state    State
	links    map[ir.LinkID]*link
	sublinks map[ir.SublinkID]*sublink
	pacing   *pacing.Controller
	// now is the time of the last admission or load, and revision the last one that applyRegistry has seen.
	now      ir.Time
	revision uint64
}

type link struct {
	speculation
	// packetBudget divides the link's rate_limit among its sublinks.
	packetBudget  share.Rate
	forgeryBudget share.TokenBucket
	limitedUntil  ir.Time
}

type sublink struct {
	// cursor is the sublink's cursor once pendingBatches are applied.
	cursor         uint64
	pendingBatches []uint64
}

func (s *sublink) addBatch(sequence uint64) {
	s.pendingBatches = append(s.pendingBatches, sequence)
	if sequence == s.cursor+1 {
		s.cursor++
	}
}

func newInboundLinks(state State) inboundLinks {
	return inboundLinks{
		state: state, links: map[ir.LinkID]*link{}, sublinks: map[ir.SublinkID]*sublink{},
		pacing: pacing.NewController(), revision: state.GetRegistry().Revision(),
	}
}

func (l *inboundLinks) getLink(id ir.LinkID) *link {
	found := l.links[id]
	if found == nil {
		found = &link{speculation: speculation{state: l.state, id: id}}
		l.links[id] = found
	}
	return found
}

func (l *inboundLinks) getSublink(id ir.SublinkID) *sublink {
	found := l.sublinks[id]
	if found == nil {
		found = &sublink{}
		l.sublinks[id] = found
	}
	found.cursor = max(found.cursor, l.state.GetCursor(id))
	return found
}

func checkPause(current *registry.Registry, id ir.LinkID) *ir.Error {
	if profile := current.GetProfile(id); profile.Link.Paused || profile.To.Paused && !id.IsSettlement() {
		return ir.Errorf(ir.CodePaused, "%s or its receiver is paused", current.FormatLink(id))
	}
	return nil
}

// getRateLimit returns the rate_limit of the delivery's link, and the owner of its sublink's share.
func getRateLimit(current *registry.Registry, delivery *ir.Delivery) (limit share.RateLimit, owner string) {
	perSecond := int64(current.GetProfile(delivery.Link).Link.RateLimit)
	return share.RateLimit{PerSecond: perSecond, Burst: perSecond}, strconv.Itoa(int(delivery.Sublink))
}

// checkDelivery drops a repeat by an integer comparison, before any hashing or signature check.
func (l *inboundLinks) checkDelivery(batch *verifier.Batch, delivery *ir.Delivery, now ir.Time) *ir.Error {
	current, inbound := l.state.GetRegistry(), l.getLink(delivery.Link)
	cursor := l.getSublink(delivery.GetSublinkID()).cursor
	if err := cmp.Or(links.CheckSequence(delivery, cursor), checkPause(current, delivery.Link)); err != nil {
		return err
	}
	if err := inbound.checkBudgets(current, delivery, now); err != nil {
		inbound.limitedUntil = now.Add(limitedPeriod)
		return err
	}
	checkpoint, err := delivery.ComputeCheckpoint()
	if err != nil {
		return ir.AsError(err, ir.CodeMalformed)
	}
	result := batch.AddEvidence(delivery.Link, checkpoint, delivery.Evidence)
	batch.Verify()
	if result.Err != nil {
		return result.Err
	}
	rules, view := inbound.getView(now)
	return rules.CheckDelivery(view, checkpoint)
}

func (l *link) checkBudgets(current *registry.Registry, delivery *ir.Delivery, now ir.Time) *ir.Error {
	limit, owner := getRateLimit(current, delivery)
	if limit.PerSecond > 0 && !l.packetBudget.HasTokens(owner, now, limit) {
		return ir.Errorf(ir.CodeRateLimited, "%s accepts %d packets per second",
			current.FormatLink(l.id), limit.PerSecond)
	}
	if l.forgeryBudget.Refill(now, forgedSignaturesPerSecond, forgedSignatureBurst) <= 0 {
		return ir.Errorf(ir.CodeRateLimited,
			"%s has carried more than %d forged signatures per second; see the refusal log",
			current.FormatLink(l.id), forgedSignaturesPerSecond)
	}
	return nil
}

// addDelivery adds a checked delivery to the pending ones, and completes its admission.
func (l *inboundLinks) addDelivery(
	admitted *statemachine.Admission, delivery *ir.Delivery, bundle *ir.RawBundle, now ir.Time,
) {
	current, id := l.state.GetRegistry(), delivery.GetSublinkID()
	if limit, owner := getRateLimit(current, delivery); limit.PerSecond > 0 {
		l.getLink(delivery.Link).packetBudget.TakeTokens(owner, int64(max(len(bundle.Packets), 1)), now, limit)
	}
	l.getSublink(id).addBatch(delivery.Sequence)
	earliestAt := links.GetEarliestArrival(current, delivery.Link, delivery.Checkpoint)
	l.pacing.RecordBatch(id, len(delivery.Body), pacing.IsBacklog(id, now.Sub(earliestAt)), now)
	admitted.HasMessages, admitted.Origin = true, stage.Origin{Link: delivery.Link, EarliestAt: earliestAt}
	admitted.Timing = getBatchTiming(current, delivery, bundle)
	admitted.Work = l.state.EstimateWork(len(delivery.Body), len(bundle.Packets))
}

// finishDelivery removes an applied delivery. After a refusal, the sublink's cursor falls back to what the
// remaining pending batches will reach from the final one.
func (l *inboundLinks) finishDelivery(delivery *ir.Delivery, applied Transaction, err *ir.Error, now ir.Time) {
	id := delivery.GetSublinkID()
	if inbound := l.links[id.Link()]; inbound != nil {
		if err == nil {
			inbound.repeatDelivery(delivery, applied.Hop.Checkpoint)
		}
		if inbound.isStale = true; applied.ForgedSignatureCount > 0 {
			inbound.forgeryBudget.Refill(now, forgedSignaturesPerSecond, forgedSignatureBurst)
			inbound.forgeryBudget.Add(-int64(applied.ForgedSignatureCount))
		}
	}
	s := l.sublinks[id]
	if s == nil || len(s.pendingBatches) == 0 {
		return
	}
	pending := s.pendingBatches[1:]
	if s.pendingBatches = pending; err != nil {
		s.cursor, s.pendingBatches = l.state.GetCursor(id), nil
		for _, sequence := range pending {
			s.addBatch(sequence)
		}
	}
}

// applyRegistry fills the forgery budgets after a revision, which may have revoked the forger's keys.
func (l *inboundLinks) applyRegistry() {
	if revision := l.state.GetRegistry().Revision(); revision != l.revision {
		l.revision = revision
		for _, inbound := range l.links {
			inbound.forgeryBudget = share.TokenBucket{}
		}
	}
}

// GetInbound implements linkquery.Server.
func (l *inboundLinks) GetInbound(id ir.SublinkID) linkquery.Inbound {
	cursor := l.state.GetCursor(id)
	progress := linkquery.Inbound{Final: cursor, Admitted: cursor, Allowance: l.pacing.GetAllowance(id)}
	if pending := l.sublinks[id]; pending != nil {
		progress.Admitted = max(cursor, pending.cursor)
	}
	if inbound := l.links[id.Link()]; inbound != nil && l.state.GetRegistry().GetProfile(id.Link()) != nil &&
		(l.now < inbound.limitedUntil || checkPause(l.state.GetRegistry(), id.Link()) != nil) {
		progress.Allowance.IsLimited = true
	}
	return progress
}

// QueryProtocol implements linkquery.Server.
func (l *inboundLinks) QueryProtocol(id ir.LinkID, request []byte) ([]byte, *ir.Error) {
	if err := l.state.CheckInboundLink(id); err != nil {
		return nil, err
	}
	rules, view := l.getLink(id).getView(l.now)
	return rules.Query(view, request)
}
