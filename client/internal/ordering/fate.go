package ordering

import "github.com/fallowmere/hopgate/ir"

// Action is what a recovery does with a message whose sender was told of an unknown fate.
type Action string

// The results of SelectAction.
const (
	// ActionNone is for a saved message.
	ActionNone Action = "none"
	// ActionResend sends the message again in a new transaction.
	ActionResend Action = "resend"
	// ActionAddGap leaves the decision to the sender.
	ActionAddGap Action = "add_gap"
)

// SelectAction examines the ledger's final answer for a message: nil or refusal. isUnsaved is set if the answer proves
// that no transmission was saved. A message with an idempotency key is never sent again: the ledger would return the
// stored refusal, or save the message of a pruned key twice.
func SelectAction(refusal *ir.Error, isUnsaved, hasKey bool) Action {
	switch {
	case refusal == nil:
		return ActionNone
	case refusal.IsTransientRefusal() && isUnsaved && !hasKey:
		return ActionResend
	}
	return ActionAddGap
}
