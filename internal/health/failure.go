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

var adviceByVerdict = map[string]Advice{
	ir.VerdictExpired.String(): {
		Explanation: "The message had not executed by its deadline, and it never will.",
		Remedy:      "Check the path with `hopgate health`, then send it again, with a longer timeout if needed.",
	},
	ir.VerdictCancelled.String(): {
		Explanation: "A cancellation was decided before the message executed, and it never will.",
		Remedy:      "Send it again if it is still needed.",
	},
	ir.VerdictPolicyRefused.String(): {
		Explanation: "The application's policy does not allow this source or sender, so the message did not execute.",
		Remedy:      "Check `hopgate policy list`, change the policy with `hopgate policy set`, then send it again.",
	},
	ir.VerdictChannelClosed.String(): {
		Explanation: "An earlier message of its ordered channel failed, so this one did not execute.",
		Remedy:      "Send the channel's failed messages again, in order, on a new channel.",
	},
	ir.VerdictIDConflict.String(): {
		Explanation: "The destination decided another message under this ID, so this one did not execute.",
		Remedy:      "Repair the stream as `hopgate health` advises, then send it again.",
	},
	ir.VerdictApplicationError.String(): {
		Explanation: "The application ran and returned an error, and its writes were rolled back.",
		Remedy:      "Correct the cause of the error, then send a new message.",
	},
}

// GetAdvice returns nil for a message that is pending or has executed without an error.
func GetAdvice(status *client.Status) *Advice {
	advice, isFound := adviceByVerdict[status.Verdict]
	if !isFound {
		return nil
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
