package ledger

import (
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// An agent notices a hung leader only after a second. A leader with a growing log therefore gives its followers the names
// of its subscribers, to which its successor announces itself. A missing name costs that agent the second.

// The numbers of heartbeat ticks between two rosters, for a log that is nearly busy and for any other.
const busyRosterTickCount, rosterTickCount = 5, 25

func (r *Replica) shareRoster() {
	e, tickCount := &r.election, uint64(rosterTickCount)
	if e.growth.isNearlyBusy {
		tickCount = busyRosterTickCount
	}
	if e.tickCount%tickCount == 0 && len(r.subscribers) > 0 && r.env.Elapsed()-e.growth.lastAt < rateWindow {
		r.sendRoster(r.peers...)
	}
}

func (r *Replica) sendRoster(peers ...*member) {
	var names []byte
	for _, agent := range r.subscribers {
		names = wire.AppendBytes(names, agent.name)
	}
	for _, peer := range peers {
		r.env.Send(peer.name, append(r.startPeerFrame(peer, frameRoster, len(names)), names...))
	}
}

func (r *Replica) receiveRoster(peer *member, reader *wire.Reader) error {
	var names []string
	for reader.Remaining() > 0 && reader.Err() == nil && len(names) < maxSubscriberCount {
		names = append(names, reader.String(ir.MaxNameSize))
	}
	err := reader.Finish()
	if err == nil && peer == r.leader {
		r.election.roster = names
	}
	return err
}

// announceLeadership sends the status to the last roster once this replica leads and serves.
func (r *Replica) announceLeadership() {
	if len(r.election.roster) > 0 && r.isLeading() {
		r.sendStatusToRoster()
		r.election.roster = nil
	}
}

func (r *Replica) sendStatusToRoster() {
	for _, name := range r.election.roster {
		r.env.Send(name, r.encodeStatus())
	}
}
