package api

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

func TestKnownIssueRareFilterScansEveryMessage(t *testing.T) {
	const pageCount = 3
	f := newQueryFixture(t)
	network := gatewaytest.New(t, 1, `
ledgers: [{name: A, replicas: 4}, {name: B, replicas: 4}]
links: [{between: [A, B], protocol: light_client}]`, inbox.Application{})
	source := network.GetLedger("A")
	for range pageCount {
		source.Send(maxPageLength, &ir.Send{Destination: network.GetLedger("B").ID, Application: inbox.Name})
	}
	f.runEvent(func() { f.replica.machine = source.Gateway })
	request, emptyCount := &hopgatev1.ListMessagesRequest{Channel: "absent", Verdicts: []string{"pending"}}, 0
	for ; emptyCount == 0 || request.PageToken != ""; emptyCount++ {
		response, err := f.service.ListMessages(t.Context(), connect.NewRequest(request))
		if err != nil || len(response.Msg.Messages) > 0 {
			t.Fatalf("the page is %v with the error %v, expected no message", response, err)
		}
		request.PageToken = response.Msg.NextPageToken
	}
	knownissue.Expect(t, emptyCount >= pageCount, "a filter without a match takes as many pages as the whole list")
}
