package sim

import (
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

// repeatEarlierTransactions submits again what clients signed for the restored ledger's earlier incarnation, as delayed
// transmissions and repeated keys do. The ledger may return a stored response, and must save no message.
func (s *simulation) repeatEarlierTransactions() {
	l := s.rollback.ledger
	offset := s.operator.registry.GetLedger(l.id).Incarnation.GetOffset()
	isNew := func(id ir.MessageID) bool { return id.Sequence > offset }
	for _, encoded := range s.rollback.earlierTransactions {
		s.count("rollback/repeated_transactions")
		s.submitTransaction(l, encoded, func(response []byte, _ *ir.Error) {
			for _, result := range requireValue(ir.DecodeResponse(response)).Results {
				if slices.ContainsFunc(result.Sent, isNew) {
					s.fail(CheckResponse, "%s saved %v for a transaction from before its restore", l.name, result.Sent)
				}
			}
		})
	}
}
