package gateway_test

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

func TestLargePayloadsShortenAPageOfUnsettledMessages(t *testing.T) {
	f := newFixture(t)
	f.GetLedger("hub").IsDown, f.GetLedger("bypass").IsDown = true, true
	send := newSend(beta)
	send.Payload = make([]byte, 256<<10)
	var expected, listed []ir.MessageID
	for range 40 {
		expected = append(expected, f.alpha.Send(1, send)...)
	}
	first := f.alpha.ReadUnsettledPage(inspect.UnsettledCursor{}, 1000, inspect.UnsettledFilter{}, f.Now)
	second := f.alpha.ReadUnsettledPage(first.Next, 1000, inspect.UnsettledFilter{}, f.Now)
	for _, status := range slices.Concat(first.Statuses, second.Statuses) {
		listed = append(listed, status.Header.ID)
	}
	expectEqual(t, "the length of the first page", len(first.Statuses), 32)
	expectEqual(t, "the cursor after the second page", second.Next, inspect.UnsettledCursor{})
	if !slices.Equal(listed, expected) {
		t.Errorf("the pages have %v, expected %v", listed, expected)
	}
}
