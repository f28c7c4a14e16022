package client_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

// pendingMessage is every ledger's view of the ordered message A/C/inbox/2, whose path is A, B, C.
type pendingMessage struct {
	hopgatev1connect.UnimplementedLedgerServiceHandler
	source        *hopgatev1.SourceStatus
	destination   *hopgatev1.GetDestinationStatusResponse
	blockedReason string
}

func (m *pendingMessage) GetSourceStatus(
	context.Context, *connect.Request[hopgatev1.GetSourceStatusRequest],
) (*connect.Response[hopgatev1.GetSourceStatusResponse], error) {
	return connect.NewResponse(&hopgatev1.GetSourceStatusResponse{Status: m.source}), nil
}

func (m *pendingMessage) ListUnsettled(
	context.Context, *connect.Request[hopgatev1.ListUnsettledRequest],
) (*connect.Response[hopgatev1.ListUnsettledResponse], error) {
	return connect.NewResponse(&hopgatev1.ListUnsettledResponse{Messages: []*hopgatev1.SourceStatus{m.source}}), nil
}

func (m *pendingMessage) GetDestinationStatus(
	context.Context, *connect.Request[hopgatev1.GetDestinationStatusRequest],
) (*connect.Response[hopgatev1.GetDestinationStatusResponse], error) {
	return connect.NewResponse(m.destination), nil
}

// ListArrivals has the batches of the first attempt.
func (m *pendingMessage) ListArrivals(
	context.Context, *connect.Request[hopgatev1.ListArrivalsRequest],
) (*connect.Response[hopgatev1.ListArrivalsResponse], error) {
	list := newArrivalList(false, attemptHeight, 2*attemptHeight)
	list.Blocked = m.blockedReason
	return connect.NewResponse(list), nil
}

// startPendingMessage starts with a message that waits at C for its predecessor, and then calls modify.
func startPendingMessage(t *testing.T, stoppedLedger string, modify func(*pendingMessage)) *client.Client {
	message := &pendingMessage{}
	sdk := startFakeNetwork(t, newTopology("AB", "BC"), client.Options{},
		func(name string) hopgatev1connect.LedgerServiceHandler {
			if name[:1] == stoppedLedger {
				return hopgatev1connect.UnimplementedLedgerServiceHandler{}
			}
			return message
		})
	attempt := &hopgatev1.Attempt{Number: 1, Kind: "deliver", Height: attemptHeight}
	header := &hopgatev1.Header{Channel: "orders", ChannelSequence: 2}
	digest := ir.Hash{1}.String()
	message.source = &hopgatev1.SourceStatus{
		Id: "A/C/inbox/2", Digest: digest, Header: header, Attempts: []*hopgatev1.Attempt{attempt},
	}
	message.destination = &hopgatev1.GetDestinationStatusResponse{
		Digest: digest, Header: header, Attempt: attempt, WaitsFor: 1, BlockerSequence: 1,
	}
	for _, ends := range []string{"AB", "BC"} {
		for _, profile := range sdk.Registry().GetOutbound(sdk.Registry().GetLedgerByName(ends[:1]).ID) {
			link := &hopgatev1.Link{Id: uint32(profile.ID), From: ends[:1], To: ends[1:]}
			if profile.To.Name == link.To {
				attempt.Path = append(attempt.Path, link)
				message.destination.Hops = append(message.destination.Hops, &hopgatev1.Hop{Link: link, Receipt: "receipt"})
			}
		}
	}
	modify(message)
	return sdk
}

func TestHopsAreThoseOfTheLatestAttempt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		sdk := startPendingMessage(t, "", func(m *pendingMessage) {
			cancellation := &hopgatev1.Attempt{Number: 2, Kind: "cancel", Height: 1000, Path: m.source.Attempts[0].Path}
			m.source.Attempts = append(m.source.Attempts, cancellation)
			m.blockedReason = "the link is paused"
		})
		status := getStatus(t, sdk, "A/C/inbox/2")
		if !status.Hops[0].Blocked {
			t.Errorf("hop 1 is %+v, expected the trace of the cancellation to end at the paused link", status.Hops[0])
		}
		if status.Hops[0].Passed || status.Hops[0].Receipt != "" || status.BlockerID != "A/C/inbox/1" || status.At != "C" {
			t.Errorf("the status is %+v, expected a cancellation before hop 1 and the message at C", status)
		}
	})
}

func TestHopsBehindAnUnreachableLedgerAreUnknown(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		sdk := startPendingMessage(t, "B", func(m *pendingMessage) {
			m.destination.Reset()
			m.blockedReason = "the link is paused"
		})
		status := getStatus(t, sdk, "A/C/inbox/2")
		if !status.Hops[0].Unknown || !status.Hops[1].Unknown || !strings.Contains(status.Reason, "B->C accepts nothing") {
			t.Errorf("the status is %+v, expected unknown hops and the paused link", status)
		}
	})
}

func TestRetryDoesNotMoveTheStartOfALateRelay(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		sdk := startPendingMessage(t, "", func(m *pendingMessage) {
			m.destination.Reset()
			path := m.source.Attempts[0].Path
			m.source.Attempts = []*hopgatev1.Attempt{
				{Number: 1, Height: 1000, Path: path, Time: &timestamppb.Timestamp{Seconds: 3600}},
				{Number: 2, Height: 2000, Path: path, Time: &timestamppb.Timestamp{Seconds: 7200}},
			}
		})
		if reason := getStatus(t, sdk, "A/C/inbox/2").Reason; !strings.Contains(reason, "late since 1970-01-01T01:") {
			t.Errorf("the reason is %q, expected the time of the first attempt", reason)
		}
	})
}

func TestListNamesThePredecessor(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		for _, overdueAt := range []*timestamppb.Timestamp{nil, {Seconds: 1}} {
			sdk := startPendingMessage(t, "", func(m *pendingMessage) { m.source.OverdueAt = overdueAt })
			listed, _, err := sdk.ReadUnsettledPage(t.Context(), client.MessageFilter{Source: "A"}, nil, 10)
			mustSucceed(t, err)
			if status := listed[0]; !status.Late || status.BlockerID != "A/C/inbox/1" ||
				status.Reason != getStatus(t, sdk, "A/C/inbox/2").Reason {
				t.Errorf("the list has %+v, expected the predecessor, as in the status", status)
			}
		}
	})
}

func TestListShowsAWithheldMessageAtItsSource(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		sdk := startPendingMessage(t, "", func(m *pendingMessage) {
			m.destination.Reset()
			m.source.Withheld = true
		})
		listed, _, err := sdk.ReadUnsettledPage(t.Context(), client.MessageFilter{Source: "A"}, nil, 10)
		mustSucceed(t, err)
		if status := listed[0]; status.At != "A" || status.Hops[0].Passed || !strings.Contains(status.Reason, "holds it back") {
			t.Errorf("the list has %+v, expected a withheld message at A", status)
		}
	})
}

func TestMessageThatIsOrWasWithheldNamesTheStoppedLinkAndClaimsNoDelivery(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		for _, test := range []struct {
			stoppedLedger, blockedReason string
			isWithheld                   bool
			expectedBlocker              client.Blocker
			expectedReason               string
		}{
			{"", "", true, client.BlockedByRelay, "the relay over B->C is reported as stopped"},
			{"", "the link is paused", true, client.BlockedByLink, "link B->C accepts nothing: the link is paused"},
			{"C", "", true, client.BlockedByUnreachable, "ledger C on the path does not answer"},
			{"", "", false, client.BlockedByRelay, "the relay over B->C is reported as stopped"},
		} {
			sdk := startPendingMessage(t, test.stoppedLedger, func(m *pendingMessage) {
				m.destination.Reset()
				attempt := m.source.Attempts[0]
				m.blockedReason, m.source.Withheld = test.blockedReason, test.isWithheld
				m.source.StoppedLink, m.source.Cancelling = attempt.Path[1], true
				if attempt.Height = 0; !test.isWithheld { // The attempt is on time, and no link has accepted it.
					attempt.Number, attempt.Kind = 2, "cancel"
					attempt.Height, attempt.Time = 3*attemptHeight, timestamppb.New(time.Now().Add(time.Hour))
				}
			})
			listed, _, err := sdk.ReadUnsettledPage(t.Context(), client.MessageFilter{Source: "A"}, nil, 10)
			mustSucceed(t, err)
			for _, status := range []*client.Status{listed[0], getStatus(t, sdk, "A/C/inbox/2")} {
				if !status.Late || status.At != "A" || status.BlockedBy != test.expectedBlocker || !strings.Contains(status.Reason, test.expectedReason) ||
					!strings.Contains(status.Reason, "a cancellation is requested") || strings.Contains(status.Reason, "still executes") {
					t.Errorf("the status is %+v, expected a late one at A for %+v", status, test)
				}
			}
		}
	})
}

func TestWithheldMessageHasAPathAndAnAgeButNoAttempt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		savedAt := &timestamppb.Timestamp{Seconds: 3600}
		sdk := startPendingMessage(t, "", func(m *pendingMessage) {
			m.destination.Reset()
			m.source.Withheld, m.source.SavedAt = true, savedAt
		})
		listed, _, err := sdk.ReadUnsettledPage(t.Context(), client.MessageFilter{Source: "A", Via: []string{"B"}}, nil, 10)
		mustSucceed(t, err)
		if len(listed) != 1 {
			t.Fatalf("the list via B has %d messages, expected 1", len(listed))
		}
		for _, status := range []*client.Status{listed[0], getStatus(t, sdk, "A/C/inbox/2")} {
			if len(status.Attempts) != 0 || len(status.Hops) != 2 || !status.SavedAt.Equal(savedAt.AsTime()) {
				t.Errorf("the status is %+v, expected no attempt, 2 hops and SavedAt %v", status, savedAt.AsTime())
			}
		}
	})
}

func TestDecisionThatTheDestinationLostIsAnUnknownOutcome(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		sdk := startPendingMessage(t, "", func(m *pendingMessage) {
			m.destination = &hopgatev1.GetDestinationStatusResponse{Verdict: ir.VerdictUnknown.String()}
		})
		if status := getStatus(t, sdk, "A/C/inbox/2"); status.State != client.StatePending || !status.OutcomeUnknown {
			t.Errorf("the status is %+v, expected pending with an unknown outcome", status)
		}
	})
}

func TestPrunedDigestIsNotReportedAsAMissingOutcome(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		sdk := startPendingMessage(t, "A", func(m *pendingMessage) {
			m.destination = &hopgatev1.GetDestinationStatusResponse{Verdict: ir.VerdictUnknown.String()}
		})
		id, err := sdk.ParseMessageID(t.Context(), "A/C/inbox/2")
		mustSucceed(t, err)
		if _, err := sdk.GetStatus(t.Context(), id); err == nil || !strings.Contains(err.Error(), "can no longer tell") {
			t.Errorf("the error is %v, expected one that leaves the outcome open", err)
		}
	})
}

func mustSucceed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestHopsOfAMessageAtItsDestinationAreThoseOfTheAttemptThatArrived(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		for _, arrivedNumber := range []uint64{1, 2} {
			sdk := startPendingMessage(t, "", func(m *pendingMessage) {
				path := m.source.Attempts[0].Path
				m.source.Attempts = append(m.source.Attempts, &hopgatev1.Attempt{Number: 3, Kind: "deliver", Height: 1000, Path: path})
				m.destination.Attempt = &hopgatev1.Attempt{Number: arrivedNumber, Kind: "deliver", Path: path}
			})
			status := getStatus(t, sdk, "A/C/inbox/2")
			traced := status.Attempts[1]
			if status.FollowsFirstAttempt {
				traced = status.Attempts[0]
			}
			if !status.Hops[0].Passed || !status.Hops[1].Passed || traced.Number != arrivedNumber || !strings.HasPrefix(status.Reason, "verified at C") {
				t.Errorf("the status is %+v, expected the passed hops of attempt %d", status, arrivedNumber)
			}
		}
	})
}

func TestListNamesTheDecisionBehindAnUnreachableLedger(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		sdk := startPendingMessage(t, "B", func(m *pendingMessage) { m.destination.WaitsFor, m.destination.Verdict = 0, "executed" })
		listed, _, err := sdk.ReadUnsettledPage(t.Context(), client.MessageFilter{Source: "A"}, nil, 10)
		mustSucceed(t, err)
		const expected = "C has decided it as executed; the source has no acknowledgement yet, and ledger B does not answer"
		if status := listed[0]; status.At != "C" || !status.Hops[0].Passed || status.Reason != expected {
			t.Errorf("the list has %+v, expected a message at C with the reason %q", status, expected)
		}
	})
}
