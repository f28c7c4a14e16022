package health

import (
	"strings"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

// Advice says what happened to a message that did not succeed, and what its sender can do.
type Advice struct {
	Explanation string `json:"explanation"`
	Remedy      string `json:"remedy"`
	// Messages lists the failed messages of the message's ordered channel, the one that closed it first.
	Messages *MessageQuery `json:"messages,omitempty"`
}

// closedChannelRemedy is how the messages of a closed ordered channel are sent again.
const closedChannelRemedy = "send the channel's failed messages again, in order, on a new channel or after " +
	"`hopgate channel delete`"

// adviceByVerdict has remedies that precede the resend, which getResendAdvice appends for a failed message.
var adviceByVerdict = map[string]Advice{
	ir.VerdictExpired.String(): {
		Explanation: "The message had not executed by its deadline, and it never will.",
		Remedy:      "Check the path with `hopgate health`, and choose a longer timeout if needed. Then",
	},
	ir.VerdictCancelled.String(): {
		Explanation: "A cancellation was decided before the message executed, and it never will.",
		Remedy:      "If it is still needed,",
	},
	ir.VerdictPolicyRefused.String(): {
		Explanation: "The application's policy does not allow this source or sender, so the message did not execute.",
		Remedy:      "Check `hopgate policy list`, and change the policy with `hopgate policy set`. Then",
	},
	ir.VerdictChannelClosed.String(): {
		Explanation: "An earlier message of its ordered channel failed, so this one did not execute.",
		Remedy:      "That failure has closed the channel, so",
	},
	ir.VerdictIDConflict.String(): {
		Explanation: "The digest is not that of the message that the destination decided under this ID, so no message with this digest executed.",
		Remedy: "If you gave the digest, first check it, and ask without it for the message that the source has. " +
			"If the digest is right, repair the stream as `hopgate health` advises. Then",
	},
	ir.VerdictApplicationError.String(): {
		Explanation: "The application ran and returned an error, and its writes were rolled back.",
		Remedy:      "Correct the cause of the error, then send a new message.",
	},
}

// getResendAdvice completes the remedy of a failed message.
func getResendAdvice(status *client.Status) string {
	switch {
	case status.Verdict == ir.VerdictChannelClosed.String():
		return closedChannelRemedy + "."
	case status.Ordered:
		return closedChannelRemedy + ": the failure has closed its ordered channel."
	case status.Deadline.IsZero(): // No ledger that answers has the header.
		return "send it again. If it was ordered, its channel is closed: " + closedChannelRemedy + "."
	}
	return "send it again."
}

// GetAdvice returns nil for a message that is pending or has executed without an error.
func GetAdvice(status *client.Status) *Advice {
	advice, isFound := adviceByVerdict[status.Verdict]
	if !isFound {
		return nil
	}
	// Only a retirement makes an expire attempt before the deadline.
	if status.Verdict == ir.VerdictCancelled.String() && len(status.Attempts) > 0 && status.Attempts[0].Kind == ir.KindExpire.String() {
		advice.Explanation = "The retirement of its source or destination cancelled the message before it executed, and it never will."
		advice.Remedy = "A retired ledger sends and receives nothing. If the message is still needed, use other ledgers."
	} else if status.State == client.StateFailed {
		advice.Remedy += " " + getResendAdvice(status)
	}
	if status.Resolved && status.ResolvedVerdict == "" && status.State == client.StateFailed {
		advice.Explanation = "No ledger could tell the outcome, and an administrator settled the message as failed."
	}
	if parts := strings.Split(status.ID, "/"); status.State == client.StateFailed && status.Ordered {
		advice.Messages = &MessageQuery{Failed: true, MessageFilter: client.MessageFilter{
			Source:      parts[0],
			Destination: parts[1],
			Application: parts[2],
			Sender:      status.Sender,
			Channel:     status.Channel,
		}}
	}
	return &advice
}
