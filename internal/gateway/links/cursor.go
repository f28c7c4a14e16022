package links

import "github.com/fallowmere/hopgate/ir"

// Stolen keys can put either end of a link ahead of the other. The end that is behind then skips to
// the other's certified position, in constant time, and the sources retry the dropped packets.

// sequencesPerMillisecond times the block time bounds the target of a skip. The bound grows faster
// than a link consumes batches, so the other end can always follow and a sequence never overflows.
const sequencesPerMillisecond = 1 << 10

// checkSkipTarget refuses a sequence above the bound at the time now.
func checkSkipTarget(sequence uint64, now ir.Time) *ir.Error {
	if sequence/sequencesPerMillisecond > uint64(now) {
		return ir.Errorf(ir.CodeSequenceGap,
			"sequence %d exceeds %d times the block time %d; revoke the keys that certified it",
			sequence, sequencesPerMillisecond, now)
	}
	return nil
}

// CheckCursor refuses a cursor that would release nothing.
func (t *Table) CheckCursor(cursor ir.Cursor, now ir.Time) *ir.Error {
	switch link := t.outbound[cursor.Link]; {
	case link == nil:
		return ir.Errorf(ir.CodeSequenceGap, "%s has no batch for cursor %d", t.block.Registry.FormatLink(cursor.Link),
			cursor.Sequence)
	case cursor.Sequence < link.batches.First():
		return ir.Errorf(ir.CodeDuplicateBatch, "batch %d is released already", cursor.Sequence)
	}
	return checkSkipTarget(cursor.Sequence, now)
}

// ApplyCursor releases the outbox up to cursor. The sender skips to a cursor beyond the outbox,
// because the receiver would drop the batches up to it as repeats.
func (t *Table) ApplyCursor(cursor ir.Cursor) *ir.Error {
	if err := t.CheckCursor(cursor, t.block.Time); err != nil {
		return err
	}
	link := t.outbound[cursor.Link]
	link.release(cursor.Sequence + 1)
	if last := link.batches.Next() - 1; cursor.Sequence > last {
		link.SkippedCount += cursor.Sequence - last
		// A receiver that has the revision of this ledger's restore moves its cursor to the incarnation's offset.
		if cursor.Sequence%ir.IncarnationSpan == 0 && !t.block.HasRulesV1() {
			t.block.LogRefusal(ir.Refusal{Link: cursor.Link, Count: 1, Err: *ir.Errorf(ir.CodeRolledBack,
				"the receiver expects incarnation %d of %s; no action is needed after `hopgate ledger restore`, "+
					"and without it the link's or the validators' keys are stolen",
				cursor.Sequence/ir.IncarnationSpan, t.block.Ledger.Name)})
			return nil
		}
		t.block.LogRefusal(ir.Refusal{Link: cursor.Link, Count: 1, Err: *ir.Errorf(ir.CodeSequenceGap,
			"the receiver has consumed batch %d, but the last one sent is %d; revoke the link's keys and both ledgers' validator keys", cursor.Sequence, last)})
	}
	return nil
}

// CheckOutboxStart refuses a start that would skip nothing.
func (t *Table) CheckOutboxStart(start ir.OutboxStart, now ir.Time) *ir.Error {
	if next := t.GetCursor(start.Link) + 1; start.Sequence <= next {
		return ir.Errorf(ir.CodeDuplicateBatch, "the outbox starts at batch %d, and the next batch is %d",
			start.Sequence, next)
	}
	return checkSkipTarget(start.Sequence, now)
}

// ApplyOutboxStart moves the cursor past the batches that the sender no longer has. It changes
// neither the link's protocol state nor the state of any message.
func (t *Table) ApplyOutboxStart(start ir.OutboxStart) *ir.Error {
	if err := t.CheckOutboxStart(start, t.block.Time); err != nil {
		return err
	}
	link := t.openInbound(start.Link)
	next := link.getCursor() + 1
	link.SkippedCount += start.Sequence - next
	if link.AcceptedAt < t.restore.GetTime() {
		return nil // lost blocks have consumed those batches
	}
	t.block.LogRefusal(ir.Refusal{Link: start.Link, Count: 1, Err: *ir.Errorf(ir.CodeSequenceGap,
		"the sender has released batches %d to %d, which never arrived; revoke both ledgers' validator keys", next,
		start.Sequence-1)})
	return nil
}

// IsCursorTrue reports whether this ledger has consumed the link of claimed that far.
func (t *Table) IsCursorTrue(claimed ir.Cursor) bool {
	link := t.inbound[claimed.Link]
	return link != nil && claimed.Sequence <= link.getCursor()
}

// GetAcceptedAt returns the time at which the last batch of an inbound link was accepted, or 0.
func (t *Table) GetAcceptedAt(id ir.LinkID) ir.Time {
	if link := t.inbound[id]; link != nil {
		return link.AcceptedAt
	}
	return 0
}

// GetOutboxStart returns the sequence of the first batch that an outbound link has not released, and whether the link
// has an outbox.
func (t *Table) GetOutboxStart(id ir.LinkID) (sequence uint64, hasOutbox bool) {
	if link := t.outbound[id]; link != nil {
		return link.batches.First(), true
	}
	return t.block.Ledger.Incarnation.GetOffset() + 1, false
}
