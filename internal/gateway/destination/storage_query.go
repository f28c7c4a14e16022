package destination

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/ir"
)

// maxPendingAbsences bounds the unsent answers to a stream's storage queries over one path.
const maxPendingAbsences = 1 << 20

// ReceiveStorageQuery reports those of the query's messages that do not wait here, because they were deleted or decided.
// An outcome precedes that notice, so the source resends a decided message only if its acknowledgement was lost.
func (d *Destination) ReceiveStorageQuery(packet *ir.Packet, header *ir.Header) *ir.Error {
	sequences, err := ir.DecodeStorageQuery(packet.Payload)
	if err != nil {
		return ir.Errorf(ir.CodeMalformed, "storage query: %v", err)
	}
	source, path := header.ID.Source, packet.Attempt.Path
	refusal := cmp.Or(d.block.CheckApplication(header.ID.Application), d.restore.CheckAttemptIncarnation(packet, source))
	if refusal != nil {
		return refusal
	}
	if refusal = d.block.Batch.CheckPolicy(packet, &d.block.Registry.GetApplication(header.ID.Application).Policy); refusal != nil {
		return refusal
	}
	stream := d.openInStream(header.ID.Stream) // A restore may have lost it.
	isFull := slices.ContainsFunc(stream.Pending, func(pending *pendingAcknowledgement) bool {
		return pending.Path == path && pending.Absent.GetCardinality() >= maxPendingAbsences
	})
	if isFull {
		return ir.Errorf(ir.CodeBacklogFull, "%d answers to storage queries are not sent yet; the source will repeat the query",
			maxPendingAbsences)
	}
	d.block.Work.AddWork(2 * block.StepWork * len(sequences))
	for _, sequence := range sequences {
		if stream.Waiting.getReason(sequence) == 0 {
			d.reportAbsence(stream, path, sequence)
		}
	}
	return nil
}
