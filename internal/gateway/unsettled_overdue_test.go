package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/registry"
)

func TestOverdueListHasAMessageBehindOnesOnASlowerPath(t *testing.T) {
	f := newFixture(t)
	f.addSlowLink()
	f.reviseLink("alpha", "bypass", func(link *registry.Link) { link.Paused = true })
	f.reviseLink("alpha", "hub", func(link *registry.Link) { link.Paused = true })
	f.alpha.Send(2500, newSend(beta))
	f.hub.IsDown = true
	f.reviseLink("alpha", "hub", func(link *registry.Link) { link.Paused = false })
	id := f.alpha.Send(1, newSend(beta))[0]
	status, _ := f.alpha.GetSourceStatus(id)
	filter, now := inspect.UnsettledFilter{OverdueOnly: true}, status.OverdueAt+1

	page := f.alpha.ReadUnsettledPage(inspect.UnsettledCursor{}, 10, filter, now)
	expectEqual(t, "the last sequence that the first page examined", page.Next.ID.Sequence, 1000)
	overdue := f.alpha.ListUnsettled(inspect.UnsettledCursor{}, 10, filter, now)
	expectEqual(t, "the overdue count", len(overdue), 1)
	expectEqual(t, "the overdue message", overdue[0].Header.ID, id)
}
