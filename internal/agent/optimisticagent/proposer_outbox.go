package optimisticagent

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
)

// proposerOutbox finds the checkpoints of one sublink's undelivered batches, which its link claims.
type proposerOutbox struct {
	link *proposerLink
	id   ir.SublinkID
	// The outbox is [first, next); next is 0 until it is known.
	first, next uint64
	// The positions in [scanNext, scanEnd) are still to be read; the first is a probe if isScanProbe.
	scanNext, scanEnd       uint64
	isScanProbe, isScanning bool
}

func (l *proposerLink) getOutbox(id ir.SublinkID) *proposerOutbox {
	index := slices.IndexFunc(l.outboxes, func(outbox *proposerOutbox) bool { return outbox.id == id })
	if index < 0 {
		index, l.outboxes = len(l.outboxes), append(l.outboxes, &proposerOutbox{link: l, id: id})
	}
	return l.outboxes[index]
}

func (l *proposerLink) rescanTails() {
	for _, outbox := range l.outboxes {
		outbox.rescanTail()
	}
}

func (l *proposerLink) scanOutboxes() {
	for _, outbox := range l.outboxes {
		outbox.scanOutbox()
	}
}

// advanceOutbox notes that the outbox ends at next, and scans the batches that were not published.
func (o *proposerOutbox) advanceOutbox(next uint64) {
	switch known := o.next; {
	case known == 0:
		o.next = next
		o.rescanTail()
	case next > known:
		o.next = next
		o.extendScan(known, next, false)
	}
}

func (o *proposerOutbox) addPublished(sequence uint64, checkpoint ir.Checkpoint) {
	o.advanceOutbox(sequence)
	o.next = max(o.next, sequence+1)
	if len(o.link.candidates) >= optimistic.MaxCheckpoints {
		o.extendScan(sequence, sequence+1, false)
		return
	}
	o.link.addCandidate(&candidate{checkpoint: checkpoint, isDue: true})
	if o.link.proposers == nil {
		o.link.auditClaims()
	}
}

// rescanTail checks the newest claims, which a restart or a lost leader may have dropped.
func (o *proposerOutbox) rescanTail() {
	o.extendScan(max(o.next, tailLength+1)-tailLength, o.next, o.next > tailLength+1)
}

func (o *proposerOutbox) extendScan(first, end uint64, isProbe bool) {
	if first >= end {
		return
	}
	if o.scanNext >= o.scanEnd || first < o.scanNext {
		o.scanNext, o.isScanProbe = first, isProbe
	}
	o.scanEnd = max(o.scanEnd, end)
	o.scanOutbox()
}

// getHead returns the sequence of the batch that the receiver admits next.
func (o *proposerOutbox) getHead(done func(sequence uint64, err *ir.Error)) {
	o.link.receiver.GetInbound([]ir.SublinkID{o.id}, func(inbound []linkquery.Inbound, err *ir.Error) {
		if err != nil {
			done(0, err)
			return
		}
		done(inbound[0].Admitted+1, nil)
	})
}

// scanOutbox reads the next page of the scan, without the batches that are delivered.
func (o *proposerOutbox) scanOutbox() {
	if o.isScanning || o.scanNext >= o.scanEnd || len(o.link.candidates) > optimistic.MaxCheckpoints/2 || o.link.isStopped() {
		return
	}
	o.isScanning = true
	o.getHead(func(head uint64, err *ir.Error) {
		o.scanNext = max(o.scanNext, head)
		first := o.scanNext
		if err != nil || first >= o.scanEnd {
			o.isScanning = false
			return
		}
		o.link.sender.ReadPositions(o.id, first, int(min(o.scanEnd-first, scanPageSize)), func(checkpoints []ir.Checkpoint, _ *ir.Error) {
			o.isScanning = false
			if len(checkpoints) == 0 || o.scanNext != first {
				return
			}
			for index, checkpoint := range checkpoints {
				o.link.addCandidate(&candidate{checkpoint: checkpoint, isProbe: index == 0 && o.isScanProbe})
			}
			o.scanNext = first + uint64(len(checkpoints))
			o.isScanProbe = false
			o.link.auditClaims()
		})
	})
}

// probeHead finds a claim that is missing although it was seen, or that a faulty proposer skipped.
func (o *proposerOutbox) probeHead() {
	o.getHead(func(head uint64, err *ir.Error) {
		if err != nil {
			return
		}
		o.first = max(o.first, head)
		if head >= o.next || len(o.link.candidates) >= optimistic.MaxCheckpoints {
			return
		}
		o.link.sender.ReadPositions(o.id, head, 1, func(checkpoints []ir.Checkpoint, _ *ir.Error) {
			if len(checkpoints) == 1 {
				o.checkHeadClaim(head, checkpoints[0])
			}
		})
	})
}

// checkHeadClaim adds a probe if the claim of the batch head is missing and the receiver still waits
// for that batch.
func (o *proposerOutbox) checkHeadClaim(head uint64, checkpoint ir.Checkpoint) {
	o.link.queryStatuses([]ir.Checkpoint{checkpoint}, func(response optimistic.StatusResponse, err *ir.Error) {
		if err != nil || response.Claims[0].State != optimistic.StateMissing {
			return
		}
		o.getHead(func(current uint64, err *ir.Error) {
			isCandidate := slices.ContainsFunc(o.link.candidates, func(other *candidate) bool { return other.checkpoint == checkpoint })
			if err == nil && current == head && !isCandidate {
				o.link.addCandidate(&candidate{checkpoint: checkpoint, isProbe: true})
			}
		})
	})
}
