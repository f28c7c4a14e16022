package messagecmd

import (
	"testing"

	"github.com/fallowmere/hopgate/client"
)

func TestResendIsRefusedIfItsChannelLacksTheFirstFailure(t *testing.T) {
	newFailure := func(channel, verdict string) client.FailedMessage {
		return client.FailedMessage{Status: &client.Status{Channel: channel, Ordered: true, Verdict: verdict}, Message: &client.Message{}}
	}
	failures := []client.FailedMessage{newFailure("a", "expired"), newFailure("a", "channel_closed"), newFailure("b", "channel_closed")}
	if err := checkResendOrder(failures[:2], false); err != nil {
		t.Errorf("a channel with its first failure gave %v, expected no error", err)
	}
	if checkResendOrder(failures, false) == nil {
		t.Error("a channel whose first failure is pruned gave no error")
	}
	if err := checkResendOrder(failures, true); err != nil {
		t.Errorf("a complete list, as from --min-sequence, gave %v, expected no error", err)
	}
}
