package witness

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/restore"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// A witness cannot tell whether a claim that another has displaced, or that a later certified checkpoint refutes, is
// forged or of a lost block. Its sender can, because a lost block is dated in one of its outages. So from rules
// version 5 on the witness lists such a claim with its times, and the sender ignores it outside its outages.
// journal/bugs/restore/hidden-evidence-of-a-rollback.md has the options.

// earlierClaimPrefix starts an encoded earlierClaim, and no ir.Statement.
const earlierClaimPrefix = 0

// earlierClaim has the times of a displaced or refuted claim. They are those of acceptedStatement.
type earlierClaim struct{ acceptedAt, maxTime ir.Time }

func (s *acceptedStatement) encodeEarlierClaim() []byte {
	return append(wire.AppendUint(wire.AppendUint([]byte{earlierClaimPrefix}, s.AcceptedAt), s.Claim.MaxTime), s.Statement...)
}

// splitStatement returns the encoded ir.Statement of an element of ListWitnessedStatements. claim is nil unless that
// element is an earlierClaim.
func splitStatement(encoded []byte) (statement []byte, claim *earlierClaim) {
	if len(encoded) == 0 || encoded[0] != earlierClaimPrefix {
		return encoded, nil
	}
	reader := wire.NewReader(encoded[1:])
	claim = &earlierClaim{acceptedAt: ir.ReadTime(reader), maxTime: ir.ReadTime(reader)}
	return reader.Fixed(reader.Remaining()), claim
}

// listEarlierClaims returns the encoded earlierClaims of accepted, which has originProtocol.
func (e *Evidence) listEarlierClaims(accepted acceptedStatement) [][]byte {
	sender := e.block.Registry.GetLedger(accepted.Ledger)
	if !sender.HasRulesV5() || accepted.Incarnation < sender.Incarnation {
		return nil
	}
	claims := accepted.Earlier.listAll()
	if e.isClaimRefuted(accepted) {
		claims = append(claims, accepted.encodeEarlierClaim())
	}
	return claims
}

// isInOutage reports whether claim, with checkpoint, may be of a block that this ledger has lost. The witness's time
// bounds a forged one.
func (e *Evidence) isInOutage(claim *earlierClaim, checkpoint ir.Checkpoint) bool {
	earliest, latest := min(checkpoint.Time, claim.acceptedAt), min(claim.maxTime, claim.acceptedAt.Add(maxAnswerAge))
	return latest >= e.block.Time || slices.ContainsFunc(e.restore.ListRestarts(), func(restart restore.Restart) bool {
		return restart.PreviousTime <= latest && earliest < restart.Time && claim.acceptedAt <= restart.Time.Add(maxDeliveryDelay)
	})
}
