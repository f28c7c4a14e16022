// Package group has the members of a ledger as one of them sees them, and the kinds of the frames between them.
package group

import (
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// HeartbeatInterval is the time between two ticks of a leader, in which most timeouts between members are counted.
const HeartbeatInterval = 200 * time.Millisecond

// Member is one replica of the ledger. Only the receiver of a frame's header changes a peer.
type Member struct {
	Name  string
	Index int
	// Incarnation identifies one start of the member's process. It is 0 until the first frame.
	Incarnation uint64
	// AppliedHeight is the height in the member's last frame.
	AppliedHeight uint64
}

// GetRaftID returns the member's ID in Raft.
func (m *Member) GetRaftID() uint64 { return uint64(m.Index) + 1 }

// IsCompatibleIncarnation is false for an incarnation of a release before 635ed7f, which compares no logs.
func IsCompatibleIncarnation(incarnation uint64) bool { return incarnation%4 == 0 }

// AcceptsCopyFrames is false for a member of release 635ed7f, which lacks the frames from FrameCopyPollReply on.
func (m *Member) AcceptsCopyFrames() bool { return m.Incarnation%8 == 0 }

// AcceptsProvenPosition is false for a member of release 54749450 or earlier, which lacks FrameProvenPosition.
func (m *Member) AcceptsProvenPosition() bool { return m.Incarnation%16 == 0 }

// Group is the members of a ledger. Its fields do not change.
type Group struct {
	Ledger ir.LedgerID
	// Members includes Self; Peers does not.
	Members, Peers []*Member
	Self           *Member
	Majority       int
	appendHeader   func(frame []byte, peer *Member) []byte
}

// New returns the group of the processes with names, as seen by ownName. appendHeader starts each frame after its kind.
func New(ledger ir.LedgerID, names []string, ownName string, appendHeader func(frame []byte, peer *Member) []byte) *Group {
	g := &Group{Ledger: ledger, Majority: len(names)/2 + 1, appendHeader: appendHeader}
	for index, name := range names {
		added := &Member{Name: name, Index: index}
		if g.Members = append(g.Members, added); name == ownName {
			g.Self = added
		} else {
			g.Peers = append(g.Peers, added)
		}
	}
	return g
}

// FindPeer returns the peer with name, or nil.
func (g *Group) FindPeer(name string) *Member {
	for _, peer := range g.Peers {
		if peer.Name == name {
			return peer
		}
	}
	return nil
}

// IntersectsEveryMajority reports whether any count members include one of every majority.
func (g *Group) IntersectsEveryMajority(count int) bool { return count > len(g.Members)-g.Majority }

// NewUnavailableError returns this replica's refusal of a request that another member may serve.
func (g *Group) NewUnavailableError(cause string) *ir.Error {
	return ir.Errorf(ir.CodeUnavailable, "replica %s of ledger %d %s; retry on another replica", g.Self.Name, g.Ledger, cause)
}

// LeaderIdentity tells apart the leaders that two histories have in one term.
type LeaderIdentity struct{ Term, Incarnation uint64 }
