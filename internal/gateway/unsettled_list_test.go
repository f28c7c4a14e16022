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

func TestSearchForACursorCountsTowardsThePayloadLimitOfAPage(t *testing.T) {
	f := newFixture(t)
	f.GetLedger("hub").IsDown, f.GetLedger("bypass").IsDown = true, true
	var expected, listed []ir.MessageID
	for range 32 {
		for _, ledger := range f.alpha.GetRegistry().Records().Ledgers[1:] {
			send := newSend(ledger.ID)
			send.Payload = make([]byte, 256<<10)
			expected = append(expected, f.alpha.Send(1, send)...)
		}
	}
	const maxWork = 8<<20 + 2*256<<10
	for page, isFirst := (inspect.UnsettledPage{}), true; isFirst || page.Next.Height > 0; isFirst = false {
		work := f.alpha.MeasureWork(func() {
			page = f.alpha.ReadUnsettledPage(page.Next, 1000, inspect.UnsettledFilter{}, f.Now)
		})
		if work > maxWork && !isFirst {
			t.Errorf("the page after %d messages takes the work %d, expected at most %d", len(listed), work, maxWork)
		}
		for _, status := range page.Statuses {
			listed = append(listed, status.Header.ID)
		}
	}
	if !slices.Equal(listed, expected) {
		t.Errorf("the pages have %v, expected %v", listed, expected)
	}
}
