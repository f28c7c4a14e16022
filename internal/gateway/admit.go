package gateway

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/links"
	"github.com/fallowmere/hopgate/internal/gateway/prepare"
	"github.com/fallowmere/hopgate/internal/gateway/producers"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/internal/gateway/restore"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/verifier"
)

// Limits on the refusal reports that a leader puts into blocks. What exceeds them is counted into
// the next report of the same code and link, which FlushReports makes if no refusal does.
const (
	reportsPerSecond, reportBurst           = 1, 32
	totalReportsPerSecond, totalReportBurst = 100, 512
)

// A link's budget of signatures in forged upstream hops, which admission estimates and their block counts.
// Beyond it the link's batches wait, so that they cannot take the CPU from the other links.
const forgedSignaturesPerSecond, forgedSignatureBurst = 2000, 8000

// admission is the leader's view of the transactions that are in its log but not applied. It only
// decides what enters a block. Apply checks everything again and never reads it.
type admission struct {
	// now is the time of the last admission.
	now   ir.Time
	links map[ir.LinkID]*linkAdmission
	// producers maps a producer's key to its last admitted sequence.
	producers map[string]uint64
	clients   clientAdmission
	// registry has the admitted revisions, or is nil. fenceTerm is that of the last admitted fence.
	registry     *registry.Registry
	fenceTerm    registry.Term
	reports      map[reportKey]*reportLimit
	reportBudget quota.TokenBucket
}

type linkAdmission struct {
	// cursor is the link's cursor once the pending batches are applied.
	cursor         uint64
	pendingBatches []uint64
	packetBudget   quota.TokenBucket
	forgeryBudget  quota.TokenBucket
	sampler        hopSampler
	// delayErr is why the batch with delayedSequence had to wait at its last submission, or nil.
	delayErr        *ir.Error
	delayedSequence uint64
	speculation
}

type reportKey struct {
	link ir.LinkID
	code ir.Code
}

type reportLimit struct {
	budget quota.TokenBucket
	count  uint64
	// first describes the first of the count refusals that are not reported yet.
	first ir.Refusal
}

func (g *Gateway) getLinkAdmission(id ir.LinkID) *linkAdmission {
	link := g.admission.links[id]
	if link == nil {
		link = &linkAdmission{}
		g.admission.links[id] = link
	}
	link.cursor = max(link.cursor, g.links.GetCursor(id))
	return link
}

func (l *linkAdmission) addBatch(sequence uint64) {
	l.pendingBatches = append(l.pendingBatches, sequence)
	if sequence == l.cursor+1 {
		l.cursor++
	}
}

// ResetAdmission implements statemachine.Machine.
func (g *Gateway) ResetAdmission(pending []statemachine.Block) {
	g.admission = admission{links: map[ir.LinkID]*linkAdmission{}, producers: map[string]uint64{}, reports: map[reportKey]*reportLimit{}}
	g.witness.ClearAdmitted()
	g.ExtendAdmission(pending)
}

// ExtendAdmission implements statemachine.Machine.
func (g *Gateway) ExtendAdmission(pending []statemachine.Block) {
	for _, block := range pending {
		batch := g.decoder.NewBatch(g.block.Registry, block.Time) // never verified: a leader admitted these transactions
		for _, encoded := range block.Transactions {
			prepared := g.decoder.DecodeTransaction(batch, encoded)
			switch transaction := prepared.Decoded.(type) {
			case *ir.ClientTransaction:
				// A refusal here only means that Apply will refuse it too.
				_ = g.admitClientTransaction(transaction, prepared.EstimatedWork, block.Time, true)
			case *ir.Delivery:
				g.getLinkAdmission(transaction.Link).addBatch(transaction.Sequence)
				prepared.Checkpoint, _ = transaction.ComputeCheckpoint()
			case *ir.ProtocolTransaction:
				g.getLinkAdmission(transaction.Link).addChange(prepared.LinkChange, block.Time)
			case *ir.RevisionTransaction:
				_ = g.admitRevision(transaction.Revision, true)
			case *ir.FenceTransaction:
				_ = g.admitFence(transaction)
			case *ir.CheckpointTransaction:
				g.witness.AddPendingCheckpoint(transaction)
			}
			if err := prepared.Check.Err; err == nil {
				g.witness.AdmitStatement(prepared.GetEvidence(), block.Time)
			} else if err.Code == ir.CodeUnknownLink || err.Code == ir.CodeUnknownEpoch {
				g.witness.MarkUndecoded(block.Height)
			}
		}
	}
}

// Admit implements statemachine.Machine.
func (g *Gateway) Admit(encoded []byte, now ir.Time) statemachine.Admission {
	g.admission.now = now
	batch := g.decoder.NewBatch(g.block.Registry, now)
	prepared := g.decoder.DecodeTransaction(batch, encoded)
	batch.Verify()
	err := cmp.Or(g.witness.CheckStopped(prepared.Decoded), prepared.Check.Err)
	var dueAt ir.Time
	work := prepared.EstimatedWork
	if err == nil {
		switch transaction := prepared.Decoded.(type) {
		case *ir.ClientTransaction:
			if err = g.checkClientLoad(transaction.Sender, now); err == nil {
				err = g.admitClientTransaction(transaction, work, now, false)
			}
		case *ir.Delivery:
			if err = g.checkDelivery(batch, &prepared, transaction, now); err == nil {
				dueAt, work = g.admitDelivery(transaction, now)
			}
		case *ir.CursorTransaction:
			err = g.links.CheckCursor(transaction.Cursor, now)
		case *ir.SkipTransaction:
			err = cmp.Or(g.links.CheckOutboxStart(transaction.Start, now), g.checkPause(transaction.Start.Link))
		case *ir.ProtocolTransaction:
			err = g.admitLinkChange(transaction.Link, prepared.LinkChange, now)
		case *ir.CheckpointTransaction:
			if err = g.witness.AdmitCheckpoint(transaction); err == nil {
				isOwn := transaction.Checkpoint.Ledger == g.block.LedgerID
				return statemachine.Admission{Include: encoded, IsDeferrable: !isOwn}
			}
		case *ir.StreamEndsTransaction:
			err = g.restore.CheckStreamEnds(&transaction.StreamEnds)
		case *ir.RevisionTransaction:
			if err = g.admitRevision(transaction.Revision, false); err == nil {
				return statemachine.Admission{Include: encoded, EndsBlock: true, Incarnation: g.getAdmittedRestore()}
			}
		case *ir.FenceTransaction:
			if err = g.admitFence(transaction); err == nil {
				return statemachine.Admission{Include: encoded, EndsBlock: true, Incarnation: g.getAdmittedRestore()}
			}
		case *ir.LostDeliveryReport, *ir.EvidenceDismissal:
			err = ir.Errorf(ir.CodeUnauthorized, "only a leader reports or dismisses a lost delivery")
		case *ir.RefusalReport:
			err = ir.Errorf(ir.CodeUnauthorized, "only a leader makes refusal reports")
		}
	}
	if err == nil {
		g.witness.AdmitStatement(prepared.GetEvidence(), now)
		return statemachine.Admission{Include: encoded, DueAt: dueAt, Work: work}
	}
	report := g.reportRefusal(prepared.Decoded, err, now)
	isReportPending := report == nil && prepare.IsLogged(prepared.Decoded, err)
	return statemachine.Admission{Include: report, Err: err, IsReportPending: isReportPending}
}

func (g *Gateway) checkPause(link ir.LinkID) *ir.Error {
	if g.block.Registry.GetProfile(link).Link.Paused || g.block.Ledger.Paused && !link.IsSettlement() {
		return ir.Errorf(ir.CodePaused, "%s or its receiver is paused", g.block.Registry.FormatLink(link))
	}
	return nil
}

// checkDelay says whether the next batch of the link with id must wait.
func (g *Gateway) checkDelay(id ir.LinkID, link *linkAdmission, now ir.Time) *ir.Error {
	if err := g.checkPause(id); err != nil {
		return err
	}
	limit := int64(g.block.Registry.GetProfile(id).Link.RateLimit)
	if limit > 0 && link.packetBudget.Refill(now, limit, limit) <= 0 {
		return ir.Errorf(ir.CodeRateLimited, "%s accepts %d packets per second", g.block.Registry.FormatLink(id), limit)
	}
	if link.forgeryBudget.Refill(now, forgedSignaturesPerSecond, forgedSignatureBurst) <= 0 {
		return ir.Errorf(ir.CodeRateLimited, "%s has carried more than %d forged signatures per second; see the refusal log",
			g.block.Registry.FormatLink(id), forgedSignaturesPerSecond)
	}
	return nil
}

// checkDelivery drops a repeat by an integer comparison, before any hashing or signature check.
// It sets prepared.checkpoint.
func (g *Gateway) checkDelivery(
	batch *verifier.Batch, prepared *prepare.Transaction, delivery *ir.Delivery, now ir.Time,
) *ir.Error {
	link := g.getLinkAdmission(delivery.Link)
	record := g.block.Registry.GetProfile(delivery.Link).Link
	if link.delayErr != nil && link.delayedSequence == link.cursor+1 && delivery.Sequence > link.delayedSequence {
		return link.delayErr // The relayer has pipelined this batch behind the delayed one, so it is no gap to log.
	}
	if err := links.CheckSequence(delivery, link.cursor); err != nil {
		return err
	}
	if link.delayErr = g.checkDelay(delivery.Link, link, now); link.delayErr != nil {
		link.delayedSequence = delivery.Sequence
		return link.delayErr
	}
	checkpoint, err := delivery.ComputeCheckpoint()
	if err != nil {
		return ir.AsError(err, ir.CodeMalformed)
	}
	prepared.Checkpoint = checkpoint
	result := batch.AddEvidence(delivery.Link, checkpoint, delivery.Evidence)
	batch.Verify()
	if result.Err != nil {
		return result.Err
	}
	return g.block.Protocols[record.Protocol].CheckDelivery(g.speculate(delivery.Link, now), checkpoint)
}

// admitDelivery adds a checked delivery to the view and returns when it is due, and its work.
func (g *Gateway) admitDelivery(delivery *ir.Delivery, now ir.Time) (dueAt ir.Time, work int) {
	link := g.getLinkAdmission(delivery.Link)
	bundle, _ := delivery.DecodeRawBody() // a malformed body costs what decoded of it
	if g.block.Registry.GetProfile(delivery.Link).Link.RateLimit > 0 {
		link.packetBudget.Add(-int64(max(len(bundle.Packets), 1)))
	}
	g.chargeSampledForgeries(delivery, &bundle, now)
	link.addBatch(delivery.Sequence)
	return g.getBatchDueTime(delivery, &bundle, now), producers.EstimateWork(len(delivery.Body), len(bundle.Packets))
}

// chargeForgeries replaces the estimate of an applied delivery's forged signatures with signatureCount.
func (a *admission) chargeForgeries(delivery *ir.Delivery, signatureCount int, now ir.Time) {
	link := a.links[delivery.Link]
	if link == nil {
		return
	}
	signatureCount -= link.sampler.estimates[delivery.Sequence]
	delete(link.sampler.estimates, delivery.Sequence)
	if signatureCount != 0 {
		link.forgeryBudget.Refill(now, forgedSignaturesPerSecond, forgedSignatureBurst)
		link.forgeryBudget.Add(-int64(signatureCount))
	}
}

// finishDelivery removes an applied delivery from the view. After a refusal, the view's cursor
// falls back to what the remaining pending batches will reach from cursor.
func (a *admission) finishDelivery(id ir.LinkID, cursor uint64, err *ir.Error) {
	link := a.links[id]
	if link == nil || len(link.pendingBatches) == 0 {
		return
	}
	pending := link.pendingBatches[1:]
	link.pendingBatches, link.isStale = pending, true
	if err != nil {
		link.cursor, link.pendingBatches = cursor, nil
		for _, sequence := range pending {
			link.addBatch(sequence)
		}
	}
}

// admitClientTransaction adds transaction to the view. It skips the check of the key's time if it isInLog.
func (g *Gateway) admitClientTransaction(
	transaction *ir.ClientTransaction, work int, now ir.Time, isInLog bool,
) *ir.Error {
	key := producers.EncodeKey(transaction)
	last, ok := g.admission.producers[string(key)]
	if !ok {
		if err := g.producers.CheckIncarnation(transaction, now); err != nil {
			return err
		}
		last = g.producers.GetLastSequence(key, transaction)
	}
	if err := producers.CheckTransaction(transaction, last, now); err != nil {
		return err
	}
	if transaction.Sequence > last && !isInLog && !g.block.HasRulesV4() {
		if err := restore.CheckKeyTime(transaction, now); err != nil {
			return err
		}
	}
	g.admission.clients.pending.Add(transaction.Sender, uint64(work))
	g.admission.clients.rate.TakeTokens(transaction.Sender, int64(work), now, estimatedWorkRate)
	if transaction.Sequence > last { // a repeat is included too, so that Apply returns its stored response
		g.admission.producers[string(key)] = transaction.Sequence
	}
	return nil
}

func (a *admission) finishClientTransaction(transaction *ir.ClientTransaction, work int, err *ir.Error) {
	a.clients.pending.Release(transaction.Sender, uint64(work))
	if len(a.producers) == 0 {
		return
	}
	// A gap is the consequence of an earlier refusal, which has reset the producer already. A refused
	// repeat has no effect on the sequences that are pending behind it.
	isReset := err != nil && err.Code != ir.CodeSequenceGap && err.Code != ir.CodePruned && err.Code != ir.CodeIdempotencyConflict
	key := string(producers.EncodeKey(transaction))
	if last, ok := a.producers[key]; ok && (last <= transaction.Sequence || isReset) {
		delete(a.producers, key)
	}
}

// reportRefusal returns the transaction that logs a refusal at admission, or nil.
func (g *Gateway) reportRefusal(transaction ir.Transaction, err *ir.Error, now ir.Time) []byte {
	if !prepare.IsLogged(transaction, err) {
		return nil
	}
	key := reportKey{link: prepare.GetLink(transaction), code: err.Code}
	if g.block.Registry.GetProfile(key.link) == nil || key.link.IsSettlement() {
		key.link = 0 // keeps the number of keys bounded
	}
	limit := g.admission.reports[key]
	if limit == nil {
		limit = &reportLimit{}
		g.admission.reports[key] = limit
	}
	if limit.count++; limit.count == 1 {
		limit.first = prepare.DescribeRefusal(transaction, err)
	}
	return g.takeReport(limit, now)
}

// FlushReports implements statemachine.Machine.
func (g *Gateway) FlushReports(now ir.Time) (reports [][]byte, hasMore bool) {
	for _, key := range slices.SortedFunc(maps.Keys(g.admission.reports), func(a, b reportKey) int {
		return cmp.Or(cmp.Compare(a.link, b.link), cmp.Compare(a.code, b.code))
	}) {
		if limit := g.admission.reports[key]; limit.count > 0 {
			if report := g.takeReport(limit, now); report != nil {
				reports = append(reports, report)
			} else {
				hasMore = true
			}
		}
	}
	return reports, hasMore
}

// takeReport returns the report of the refusals that limit has counted, or nil if that exceeds a rate.
func (g *Gateway) takeReport(limit *reportLimit, now ir.Time) []byte {
	if limit.budget.Refill(now, reportsPerSecond, reportBurst) <= 0 ||
		g.admission.reportBudget.Refill(now, totalReportsPerSecond, totalReportBurst) <= 0 {
		return nil
	}
	limit.budget.Add(-1)
	g.admission.reportBudget.Add(-1)
	report := ir.RefusalReport{Refusal: limit.first}
	report.Refusal.Count, limit.count = limit.count, 0
	return report.Encode()
}
