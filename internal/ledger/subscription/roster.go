package subscription

import (
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// An agent notices a hung leader only after a second. A leader with a growing log therefore gives its followers the names
// of its subscribers, to which its successor announces itself. A missing name costs that agent the second.

// SendRoster sends the subscribers' names to peers.
func (h *Hub) SendRoster(peers ...*group.Member) {
	var names []byte
	for _, agent := range h.subscribers {
		names = wire.AppendBytes(names, agent.Name)
	}
	for _, peer := range peers {
		h.env.Send(peer.Name, append(h.group.StartFrame(peer, group.FrameRoster, len(names)), names...))
	}
}

// ReceiveRoster handles a group.FrameRoster.
func (h *Hub) ReceiveRoster(reader *wire.Reader, isFromLeader bool) error {
	var names []string
	for reader.Remaining() > 0 && reader.Err() == nil && len(names) < maxSubscriberCount {
		names = append(names, reader.String(ir.MaxNameSize))
	}
	err := reader.Finish()
	if err == nil && isFromLeader {
		h.roster = names
	}
	return err
}

// SendStatusToRoster opens the connections to the agents of the last roster.
func (h *Hub) SendStatusToRoster() {
	for _, name := range h.roster {
		h.env.Send(name, h.encodeStatus())
	}
}

// AnnounceLeadership sends the status to the last roster and forgets it.
func (h *Hub) AnnounceLeadership() {
	h.SendStatusToRoster()
	h.ClearRoster()
}

// HasRoster reports whether a leader has sent names that AnnounceLeadership has not used.
func (h *Hub) HasRoster() bool { return len(h.roster) > 0 }

// ClearRoster forgets those names.
func (h *Hub) ClearRoster() { h.roster = nil }
