package messagecmd

import (
	"strings"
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

func TestErrorForAnOmittedFailureNamesMinSequence(t *testing.T) {
	err := checkResendOrder([]client.FailedMessage{{Status: &client.Status{ID: "a/b/inbox/1"}, IsOrderUnknown: true}}, false)
	if err == nil || !strings.Contains(err.Error(), "--min-sequence") {
		t.Errorf("got the error %v, expected one that names --min-sequence", err)
	}
}
