package restore

import "github.com/fallowmere/hopgate/ir"

// CheckAttemptIncarnation refuses a verified attempt that source made before it was restored. The source
// repeats the messages that it kept. A lost one must not execute after its sender has found no outcome and
// sent it again, nor after a later message of its ordered channel. A ledger that lacks the restore's revision
// still accepts lost messages, so CheckIncarnationKnown refuses those of the new incarnation there.
func (t *Tracker) CheckAttemptIncarnation(packet *ir.Packet, source ir.LedgerID) *ir.Error {
	record, incarnation := t.block.Registry.GetLedger(source), packet.Hops()[0].Checkpoint.GetIncarnation()
	if incarnation >= record.Incarnation {
		return nil
	}
	return ir.Errorf(ir.CodeRolledBack,
		"the attempt is from incarnation %d of %s, which was restored and resends the messages that it has kept",
		incarnation, record.Name)
}

// CheckIncarnationKnown refuses a verified attempt that source made after a restore whose revision this ledger lacks.
func (t *Tracker) CheckIncarnationKnown(packet *ir.Packet, source ir.LedgerID) *ir.Error {
	record, incarnation := t.block.Registry.GetLedger(source), packet.Hops()[0].Checkpoint.GetIncarnation()
	if incarnation <= record.Incarnation || !t.block.HasRulesV3() {
		return nil
	}
	return ir.Errorf(ir.CodeSequenceGap,
		"the attempt is from incarnation %d of %s, and registry revision %d has only %d; the source will resend the message",
		incarnation, record.Name, t.block.Registry.Revision(), record.Incarnation)
}
