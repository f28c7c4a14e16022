package witness

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
)

// Relayers give a witness one checkpoint per second. For the blocks after it, the witness retains the
// statements that came with the other ledger's link transactions. One proposer can forge a claim, so a statement only
// keeps a restarted ledger waiting: it never stops one that serves. lost_delivery.go has the exception.

// maxStatementDisorder is how long a retained checkpoint is not replaced by a lower one. Claims can arrive out of
// order, but a forged height must not stay.
const maxStatementDisorder = 5 * ir.Second

// statementOrigin is the kind of transaction that had a statement. Its values are a disk format.
type statementOrigin uint8

const (
	originDelivery statementOrigin = 1 + iota
	originProtocol
	originCursor
	originSkip
	originStreamEnds
)

// acceptedStatement is a statement about Ledger that this ledger has accepted.
type acceptedStatement struct {
	Ledger ir.LedgerID
	Link   ir.LinkID
	Origin statementOrigin
	// Statement is encoded. Height and Time are 0 unless it is a checkpoint.
	Statement []byte
	Height    uint64  `json:",omitzero"`
	Time      ir.Time `json:",omitzero"`
	// Incarnation is that of Ledger in the registry at AcceptedAt.
	Incarnation ir.Incarnation `json:",omitzero"`
	AcceptedAt  ir.Time
	// Earlier is empty unless Origin is originDelivery or, from rules version 5 on, originProtocol.
	Earlier earlierDeliveries `json:",omitzero"`
	// LateCertificate is the result of encodeLateCertificate.
	LateCertificate []byte `json:",omitzero"`
	// Claim is zero unless Origin is originProtocol.
	Claim claimDetails `json:",omitzero"`
}

// claimDetails has what isClaimRefuted needs.
type claimDetails struct {
	// KeySet and Epoch identify the signer's keys.
	KeySet string
	Epoch  uint32
	// MaxTime is the latest time of the checkpoints for which the statement stands: those of its transaction, and those
	// of the claims that it has displaced. A forged height with an early time therefore hides no true claim.
	MaxTime ir.Time
	// LastAcceptedAt is the latest AcceptedAt of those checkpoints. It is 0 before rules version 5.
	LastAcceptedAt ir.Time `json:",omitzero"`
}

// acceptedStatements has the newest statement for each Ledger, Link and Origin.
type acceptedStatements []acceptedStatement

// findKey returns the index of the statement with the Ledger, Link and Origin of key, or -1.
func (s acceptedStatements) findKey(key *acceptedStatement) int {
	for index := range s { // slices.IndexFunc would copy each element, which is several cache lines.
		if other := &s[index]; other.Ledger == key.Ledger && other.Link == key.Link && other.Origin == key.Origin {
			return index
		}
	}
	return -1
}

// retainStatement adds the statement of a verified transaction, if it has one, to retained.
func (e *Evidence) retainStatement(retained *acceptedStatements, verified *Transaction, now ir.Time) {
	added, statement := e.extractStatement(verified)
	if statement == nil {
		return
	}
	added.Statement, added.AcceptedAt = statement.Encode(), now
	added.Incarnation = e.block.Registry.GetLedger(added.Ledger).Incarnation
	if checkpoint, ok := statement.(ir.Checkpoint); ok {
		added.Height, added.Time = checkpoint.Height, checkpoint.Time
	}
	if delivery, ok := verified.Decoded.(*ir.Delivery); ok {
		added.LateCertificate = encodeLateCertificate(delivery, verified.Checkpoint)
	}
	if added.Origin == originProtocol && e.block.HasRulesV5() {
		added.Claim.LastAcceptedAt = max(now, e.block.Time)
	}
	index := retained.findKey(&added)
	if index < 0 {
		*retained = append(*retained, added)
		return
	}
	previous := &(*retained)[index]
	if added.Origin == originProtocol {
		if !e.isStatementObsolete(*previous) {
			added.Claim.MaxTime = max(added.Claim.MaxTime, previous.Claim.MaxTime, previous.Time)
		}
		previous.Claim.MaxTime = added.Claim.MaxTime
		if added.Height < previous.Height && now.Sub(previous.AcceptedAt) <= maxStatementDisorder {
			previous.Claim.LastAcceptedAt = added.Claim.LastAcceptedAt
		}
	}
	if added.Height >= previous.Height || now.Sub(previous.AcceptedAt) > maxStatementDisorder {
		if added.Origin == originDelivery || added.Origin == originProtocol && e.block.HasRulesV5() {
			added.Earlier = previous.extendEarlierDeliveries(&added)
		}
		*previous = added
	}
}

// extractStatement returns a nil statement if the transaction has none. key has Ledger, Link and Origin.
func (e *Evidence) extractStatement(verified *Transaction) (key acceptedStatement, statement ir.Statement) {
	switch transaction := verified.Decoded.(type) {
	case *ir.Delivery:
		profile := e.block.Registry.GetProfile(transaction.Link)
		return acceptedStatement{Ledger: profile.From.ID, Link: profile.ID, Origin: originDelivery}, verified.Checkpoint
	case *ir.ProtocolTransaction:
		claim, ok := verified.LinkChange.(protocol.Claim)
		if !ok || len(claim.ListClaimedCheckpoints()) == 0 {
			return key, nil
		}
		highest := slices.MaxFunc(claim.ListClaimedCheckpoints(), func(a, b ir.Checkpoint) int {
			return cmp.Compare(a.Height, b.Height)
		})
		sender := e.block.Registry.GetProfile(transaction.Link).From.ID
		key = acceptedStatement{Ledger: sender, Link: transaction.Link, Origin: originProtocol}
		if attestations := verified.LinkChange.Attestations(); len(attestations) == 1 {
			key.Claim = claimDetails{KeySet: attestations[0].KeySet.Name, Epoch: attestations[0].Quorum.Epoch}
		}
		for _, checkpoint := range claim.ListClaimedCheckpoints() {
			key.Claim.MaxTime = max(key.Claim.MaxTime, checkpoint.Time)
		}
		return key, highest
	case *ir.CursorTransaction:
		link := transaction.Cursor.Link
		key = acceptedStatement{Ledger: e.block.Registry.GetProfile(link).To.ID, Link: link, Origin: originCursor}
		return key, transaction.Cursor
	case *ir.SkipTransaction:
		link := transaction.Start.Link
		key = acceptedStatement{Ledger: e.block.Registry.GetProfile(link).From.ID, Link: link, Origin: originSkip}
		return key, transaction.Start
	case *ir.StreamEndsTransaction:
		return acceptedStatement{Ledger: transaction.StreamEnds.Source, Origin: originStreamEnds}, transaction.StreamEnds
	}
	return key, nil
}

// isStatementObsolete reports whether accepted is of an earlier incarnation, a checkpoint that a retained certified one
// covers, or a refuted claim. A revocation of its signers alone does not show that it is false.
func (e *Evidence) isStatementObsolete(accepted acceptedStatement) bool {
	return accepted.Incarnation < e.block.Registry.GetLedger(accepted.Ledger).Incarnation ||
		accepted.Height > 0 && accepted.Height <= e.state.Witness[accepted.Ledger].Height || e.isClaimRefuted(accepted)
}

// isClaimRefuted reports whether accepted is a claim of revoked keys that is dated before the retained certified
// checkpoint of its incarnation. Block time never decreases, so the claimed block does not follow that checkpoint, and a
// rollback that loses the former loses the latter too. A ledger certifies nothing while it waits for its witnesses.
func (e *Evidence) isClaimRefuted(accepted acceptedStatement) bool {
	certified, keySet := e.state.Witness[accepted.Ledger], e.block.Registry.GetKeySet(accepted.Claim.KeySet)
	if keySet == nil || accepted.Claim.MaxTime >= certified.Time ||
		accepted.Height/ir.IncarnationSpan != certified.Height/ir.IncarnationSpan {
		return false
	}
	epoch := keySet.GetEpoch(accepted.Claim.Epoch)
	return epoch != nil && epoch.Revoked
}

// CanAnswerWitnessQuery implements statemachine.Witnessed.
func (e *Evidence) CanAnswerWitnessQuery() bool {
	return e.block.Height%ir.IncarnationSpan >= e.admission.undecodedHeight
}

// listStatements returns the statements about ledger that are pending or applied.
func (e *Evidence) listStatements(ledger ir.LedgerID) (found acceptedStatements) {
	for _, retained := range []acceptedStatements{e.admission.statements, e.state.Statements} {
		for index := range retained {
			if retained[index].Ledger == ledger {
				found = append(found, retained[index])
			}
		}
	}
	return found
}

// ListWitnessedStatements implements statemachine.Witnessed.
func (e *Evidence) ListWitnessedStatements(encodedQuery []byte) (statements [][]byte) {
	query, _ := decodeWitnessQuery(encodedQuery) // CheckWitnessQuery has accepted it.
	for _, accepted := range e.listStatements(query.ledger) {
		if !e.isStatementObsolete(accepted) {
			statements = append(statements, e.encodeNewestStatement(accepted))
		}
		if accepted.Origin == originProtocol {
			statements = append(statements, e.listEarlierClaims(accepted)...)
		}
	}
	return statements
}

// CheckWitnessedStatements implements statemachine.Witnessed.
func (e *Evidence) CheckWitnessedStatements(witness ir.LedgerID, statements [][]byte) *ir.Error {
	for _, element := range statements {
		encoded, claim := splitStatement(element)
		statement, err := ir.DecodeStatement(encoded)
		if err != nil {
			return ir.AsError(err, ir.CodeMalformed)
		}
		if checkpoint, _ := statement.(ir.Checkpoint); claim != nil && !e.mayBeLost(witness, claim, checkpoint) {
			continue
		}
		if missing := e.describeMissingBlock(statement); missing != "" && !e.isDismissed(witness, encoded) {
			return ir.Errorf(ir.CodeRolledBack, "%s lacks the block %s", e.block.Ledger.Name, missing)
		}
	}
	return nil
}

// describeMissingBlock returns "" unless statement needs a block that this ledger has not applied.
func (e *Evidence) describeMissingBlock(statement ir.Statement) string {
	switch stated := statement.(type) {
	case ir.Checkpoint:
		// The height and the time identify a block, so another root for them is a forgery and no loss.
		own, _ := e.chain.History.GetCheckpoint(stated.Height)
		if stated.GetIncarnation() >= e.block.Ledger.Incarnation && own.Time != stated.Time &&
			e.contradictsChain(stated) {
			return fmt.Sprintf("at height %d, which the signers of a link have stated", stated.Height)
		}
	case ir.Cursor:
		// Until a restored ledger accepts a batch, the cursor may be a late one of its previous incarnation.
		acceptedAt := e.chain.Links.GetAcceptedAt(stated.Link)
		if stated.Sequence > e.chain.Links.GetCursor(stated.Link) && acceptedAt >= e.restore.GetTime() {
			return fmt.Sprintf("that consumed batch %d of %s", stated.Sequence,
				e.block.Registry.FormatLink(stated.Link))
		}
	case ir.OutboxStart:
		firstSequence, _ := e.chain.Links.GetOutboxStart(stated.Link)
		if stated.Sequence > firstSequence {
			return fmt.Sprintf("that released batch %d of %s", stated.Sequence-1,
				e.block.Registry.FormatLink(stated.Link))
		}
	case ir.StreamEnds:
		for _, end := range stated.Ends {
			if end.Next > e.chain.Source.GetStreamEnd(stated.Destination, end.Application) {
				return fmt.Sprintf("that saved sequence %d of application %q", end.Next-1, end.Application)
			}
		}
	}
	return ""
}
