package client

import (
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// FindOutboundLink returns the sender's side of the link with id, or nil. overview may be nil.
func FindOutboundLink(overview *Overview, id ir.LinkID) *hopgatev1.OutboundLink {
	return findLink(overview.GetOutbound(), id)
}

// FindInboundLink returns the receiver's side of the link with id, or nil. overview may be nil.
func FindInboundLink(overview *Overview, id ir.LinkID) *hopgatev1.InboundLink {
	return findLink(overview.GetInbound(), id)
}

func findLink[T interface{ GetLink() *hopgatev1.Link }](links []T, id ir.LinkID) (found T) {
	for _, link := range links {
		if link.GetLink().GetId() == uint32(id) {
			return link
		}
	}
	return found
}

// IsStreamOverdue reports whether a stream of an Overview has overdue outcomes or no path.
func IsStreamOverdue(stream *hopgatev1.Stream) bool {
	return stream.OverdueSince != nil || stream.NoPath != ""
}

// IsStreamStuck reports whether a stream of an Overview has overdue or unknown outcomes, no path, or
// IDs that the destination has decided already.
func IsStreamStuck(stream *hopgatev1.Stream) bool {
	return IsStreamOverdue(stream) || stream.NeedsResolution > 0 || stream.ConflictSequence > 0
}
