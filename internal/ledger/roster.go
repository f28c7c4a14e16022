package ledger

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// rosterTickCount is the number of heartbeat ticks between a leader's checks for changed subscribers.
const rosterTickCount = 5

// roster is the names of the last leader's subscribers. A new leader announces itself to them, because an agent
// would notice a hung leader only by a timeout. A missing name costs that agent the timeout.
type roster struct {
	names []string
	// version changes with a leader's names.
	version uint64
	// announcedTerm is the last term in which this replica has announced itself.
	announcedTerm uint64
}

// shareRoster sends the subscribers' names to the followers that lack them.
func (r *Replica) shareRoster() {
	state := &r.roster
	if !slices.EqualFunc(state.names, r.subscribers, func(name string, s *subscriber) bool { return name == s.name }) {
		state.names = state.names[:0]
		for _, agent := range r.subscribers {
			state.names = append(state.names, agent.name)
		}
		state.version++
	}
	for _, peer := range r.peers {
		if peer.follower.rosterVersion == state.version || !peer.follower.isInSync {
			continue
		}
		peer.follower.rosterVersion = state.version
		frame := wire.AppendUint(r.startPeerFrame(peer, frameRoster, 0), len(state.names))
		for _, name := range state.names {
			frame = wire.AppendBytes(frame, name)
		}
		r.env.Send(peer.name, frame)
	}
}

func (r *Replica) receiveRoster(peer *member, reader *wire.Reader) error {
	names := make([]string, reader.Bounded(maxSubscriberCount))
	for index := range names {
		names[index] = reader.String(ir.MaxNameSize)
	}
	err := reader.Finish()
	if err == nil && peer == r.leader {
		r.roster.names = names
	}
	return err
}

// announceLeadership sends the status to the roster when this replica starts to serve as the leader.
func (r *Replica) announceLeadership() {
	state := &r.roster
	if state.announcedTerm == r.hardState.Term || !r.isLeading() {
		return
	}
	state.announcedTerm = r.hardState.Term
	state.version++
	for _, name := range state.names {
		r.env.Send(name, r.encodeStatus())
	}
}
