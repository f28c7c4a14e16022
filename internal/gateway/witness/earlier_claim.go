package witness

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/restore"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// A witness cannot tell whether a claim that another has displaced, or that a later certified checkpoint refutes, is
// forged or of a lost block. Its sender can, because a lost block is dated in one of its outages. So from rules
// version 5 on the witness lists such a claim with its times, and the sender ignores it outside its outages.
// journal/bugs/restore/hidden-evidence-of-a-rollback.md has the options.
//
// The newest claim has that form too. Its sender ignores it, whatever the clocks show, if its own state has a checkpoint
// of the witness from after the claim: a true claim's block precedes that state. A challenge causes such a checkpoint.

// earlierClaimPrefix starts an encoded earlierClaim, and no ir.Statement.
const earlierClaimPrefix = 0

// earlierClaim has the times of a claim. They are those of acceptedStatement.
type earlierClaim struct {
	acceptedAt, maxTime, lastAcceptedAt ir.Time
	// isNewest is false for a displaced or refuted claim.
	isNewest bool
}

func (s *acceptedStatement) encodeClaim(isNewest bool) []byte {
	encoded := wire.AppendUint(wire.AppendUint([]byte{earlierClaimPrefix}, s.AcceptedAt), s.Claim.MaxTime)
	lastAcceptedAt := cmp.Or(s.Claim.LastAcceptedAt, s.AcceptedAt.Add(maxStatementDisorder))
	return append(wire.AppendBool(wire.AppendUint(encoded, lastAcceptedAt), isNewest), s.Statement...)
}

func (s *acceptedStatement) encodeEarlierClaim() []byte { return s.encodeClaim(false) }

// encodeNewestStatement returns accepted, which is not obsolete, as an element of ListWitnessedStatements.
func (e *Evidence) encodeNewestStatement(accepted acceptedStatement) []byte {
	if accepted.Origin == originProtocol && e.block.Registry.GetLedger(accepted.Ledger).HasRulesV5() {
		return accepted.encodeClaim(true)
	}
	return accepted.Statement
}

// splitStatement returns the encoded ir.Statement of an element of ListWitnessedStatements. claim is nil unless that
// element is an earlierClaim.
func splitStatement(encoded []byte) (statement []byte, claim *earlierClaim) {
	if len(encoded) == 0 || encoded[0] != earlierClaimPrefix {
		return encoded, nil
	}
	reader := wire.NewReader(encoded[1:])
	claim = &earlierClaim{
		acceptedAt: ir.ReadTime(reader), maxTime: ir.ReadTime(reader), lastAcceptedAt: ir.ReadTime(reader), isNewest: reader.Bool(),
	}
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

// getWitnessTime returns the time of the checkpoint of witness that the applied blocks retain, or 0 if a restore of
// witness may have lost it.
func (e *Evidence) getWitnessTime(current *registry.Registry, witness ir.LedgerID) ir.Time {
	retained, record := e.state.Witness[witness], current.GetLedger(witness)
	if record == nil || retained.Height/ir.IncarnationSpan != uint64(record.Incarnation) {
		return 0
	}
	return retained.Time
}

// collectWitnessTimes returns restore.Restart.WitnessTimes for the current block.
func (e *Evidence) collectWitnessTimes() (times map[ir.LedgerID]ir.Time) {
	for _, profile := range e.block.Registry.GetOutbound(e.block.LedgerID) {
		if time := e.getWitnessTime(e.block.Registry, profile.To.ID); e.block.HasRulesV5() && profile.Link.ChallengeWindow > 0 && time > 0 {
			if times == nil {
				times = map[ir.LedgerID]ir.Time{}
			}
			times[profile.To.ID] = time
		}
	}
	return times
}

// mayBeLost reports whether claim, with checkpoint, may be of a block that this ledger has lost, in this outage or an
// earlier one. The witness's time bounds a forged one.
func (e *Evidence) mayBeLost(witness ir.LedgerID, claim *earlierClaim, checkpoint ir.Checkpoint) bool {
	earliest, latest := min(checkpoint.Time, claim.acceptedAt), min(claim.maxTime, claim.acceptedAt.Add(maxAnswerAge))
	mayFollowHead := (claim.isNewest || latest >= e.block.Time) &&
		e.getWitnessTime(e.GetNewestRegistry(), witness) <= claim.lastAcceptedAt
	return mayFollowHead || slices.ContainsFunc(e.restore.ListRestarts(), func(restart restore.Restart) bool {
		// The first start ends no outage: the disks before it count as copies, so it cannot follow a lost block unnoticed.
		return restart.PreviousTime > 0 && restart.PreviousTime <= latest && earliest < restart.Time && claim.acceptedAt <= restart.Time.Add(maxDeliveryDelay) &&
			restart.WitnessTimes[witness] <= claim.lastAcceptedAt
	})
}
