package lightclient

import (
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
)

// EncodeConflict returns the body of the protocol transaction that freezes a link by showing two
// conflicting checkpoints of its sender with their certificates.
func EncodeConflict(first ir.Checkpoint, firstCertificate ir.Quorum, second ir.Checkpoint, secondCertificate ir.Quorum) []byte {
	return secondCertificate.Append(second.Append(firstCertificate.Append(first.Append([]byte{version}))))
}

type conflict struct {
	checkpoints  [2]ir.Checkpoint
	attestations [2]protocol.Attestation
}

// DecodeTransaction implements protocol.Protocol.
func (Protocol) DecodeTransaction(network ir.Hash, profile *registry.Profile, body []byte) (protocol.Transaction, *ir.Error) {
	reader, decoded := wire.NewReader(body), &conflict{}
	reader.Version(version)
	for index := range decoded.checkpoints {
		checkpoint := ir.ReadCheckpoint(reader)
		decoded.checkpoints[index] = checkpoint
		decoded.attestations[index] = protocol.Attestation{
			KeySet: profile.Validators,
			Digest: checkpoint.Hash(network),
			Quorum: ir.ReadQuorum(reader),
		}
	}
	first := decoded.checkpoints[0]
	second := decoded.checkpoints[1]
	switch err := reader.Finish(); {
	case err != nil:
		return nil, ir.Errorf(ir.CodeMalformed, "light client conflict: %v", err)
	case profile.ID.IsSettlement():
		return nil, ir.Errorf(ir.CodeInvalidArgument, "a settlement link cannot be frozen; revoke the validators' epoch instead")
	case first.Ledger != profile.From.ID || second.Ledger != profile.From.ID:
		return nil, ir.Errorf(ir.CodeWrongEndpoint, "both checkpoints must be of the link's sender %s", profile.From.Name)
	case min(first.GetIncarnation(), second.GetIncarnation()) < profile.From.Incarnation:
		return nil, ir.Errorf(ir.CodeInvalidArgument, "a checkpoint precedes the restore of %s", profile.From.Name)
	case !areConflicting(first, second):
		return nil, ir.Errorf(ir.CodeInvalidArgument, "the checkpoints at heights %d and %d do not conflict", first.Height, second.Height)
	}
	return decoded, nil
}

func (c *conflict) Attestations() []protocol.Attestation { return c.attestations[:] }

func (c *conflict) Execute(link *protocol.Link) *ir.Error {
	current := loadState(link)
	first := c.checkpoints[0]
	second := c.checkpoints[1]
	if current.frozenReason != "" {
		return ir.Errorf(ir.CodeDuplicateBatch, "the link is frozen already")
	}
	isFirstKnown := link.Store.Get(getConflictKey(first)) != nil
	isSecondKnown := link.Store.Get(getConflictKey(second)) != nil
	// One forged time conflicts with many genuine checkpoints at other heights, so such a pair is
	// new only if both are.
	if isFirstKnown && isSecondKnown || first.Height != second.Height && (isFirstKnown || isSecondKnown) {
		return ir.Errorf(ir.CodeDuplicateBatch, "this conflict froze the link before, and an operator lifted the freeze")
	}
	link.Report(current.freeze(link, first, second))
	return nil
}
