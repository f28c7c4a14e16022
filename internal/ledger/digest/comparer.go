// Package digest compares a replica's state with those of its peers, and decides when a difference stops its service.
package digest

import (
	"encoding/binary"
	"fmt"

	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/wire"
)

// A digest covers its block and all earlier ones. So two replicas that agree at a height agree at every lower one, and
// two that differ at a height differ at every higher one. Every frame between members has its sender's last digest.
// dispute.go handles a difference.

const digestHistorySize = 1024

// Summary is the first 8 bytes of the machine's digest after the block at height.
type Summary struct{ Height, digest uint64 }

// Summarize returns the digest of the last block of applied.
func Summarize(applied *raftlog.Applied) Summary {
	return Summary{Height: applied.Height, digest: binary.LittleEndian.Uint64(applied.Digest[:])}
}

// Append appends the encoding of d.
func (d Summary) Append(frame []byte) []byte {
	return binary.LittleEndian.AppendUint64(wire.AppendUint(frame, d.Height), d.digest)
}

// ReadSummary decodes a digest.
func ReadSummary(reader *wire.Reader) Summary {
	return Summary{Height: reader.Uint(), digest: group.ReadUint64(reader)}
}

// Participant is what a comparison needs of its replica.
type Participant struct {
	// IsJoined reports whether the replica takes part in Raft.
	IsJoined func() bool
	// HasLedgerHistory is false while a difference may come from the blocks of an abandoned history.
	HasLedgerHistory func() bool
	// CommitState is called when IsUnsaved becomes true.
	CommitState func()
	// StopServing is repeated while a dispute is overdue.
	StopServing func()
}

// Comparer has this replica's recent digests, and their comparison with those of each member, by its index.
type Comparer struct {
	env         *eventloop.Loop
	group       *group.Group
	participant Participant
	state       storage.State
	log         *raftlog.Log
	last        Summary
	ring        []Summary
	peers       []peerDigests
	dispute     dispute
}

// New returns a comparer that has no dispute, and needs Load before it compares.
func New(env *eventloop.Loop, members *group.Group, participant Participant) *Comparer {
	return &Comparer{env: env, group: members, participant: participant}
}

// Load starts the comparisons from the stored state, which has applied.
func (c *Comparer) Load(state storage.State, log *raftlog.Log, applied *raftlog.Applied) {
	c.state, c.log = state, log
	c.ring, c.peers = make([]Summary, digestHistorySize), make([]peerDigests, len(c.group.Members))
	c.RecordDigest(applied)
	c.loadDispute()
}

// ResetPeer forgets the comparison with an earlier incarnation of peer.
func (c *Comparer) ResetPeer(peer *group.Member) { c.peers[peer.Index] = peerDigests{} }

// peerDigests is the comparison with one incarnation of a peer.
type peerDigests struct {
	// pending, unless its height is 0, is compared when this replica reaches that height.
	pending Summary
	// agreedHeight is the highest height with equal digests, and differingHeight the first with different ones, or 0.
	agreedHeight, differingHeight uint64
	// answer is the peer's last answer to a question of this replica.
	answer Summary
}

func (c *Comparer) find(height uint64) (Summary, bool) {
	found := c.ring[height%digestHistorySize]
	return found, found.Height == height
}

// RecordDigest adds the digest of the last applied block.
func (c *Comparer) RecordDigest(applied *raftlog.Applied) {
	own := Summarize(applied)
	c.last = own
	c.ring[own.Height%digestHistorySize] = own
	for _, peer := range c.group.Peers {
		if pending := c.peers[peer.Index].pending; pending.Height == own.Height {
			c.ReceiveAppliedDigest(peer, pending)
		}
	}
}

// ReceiveAppliedDigest handles the digest in a frame's header. Of those that are ahead it keeps the lowest, so that a
// replica that is always behind a peer still compares with it.
func (c *Comparer) ReceiveAppliedDigest(peer *group.Member, reported Summary) {
	pending := &c.peers[peer.Index].pending
	if reported.Height <= c.last.Height {
		*pending = Summary{}
		c.compareDigest(peer, reported)
	} else if pending.Height == 0 || reported.Height < pending.Height {
		*pending = reported
	}
}

func (c *Comparer) compareDigest(peer *group.Member, reported Summary) {
	compared := &c.peers[peer.Index]
	switch own, isFound := c.find(reported.Height); {
	case !isFound || reported.Height == 0:
	case own == reported:
		compared.agreedHeight = max(compared.agreedHeight, own.Height)
		if own.Height >= compared.differingHeight {
			compared.differingHeight = 0 // The peer has replaced its state.
		}
		c.resolveDispute()
	case compared.differingHeight == 0:
		compared.agreedHeight, compared.differingHeight = min(compared.agreedHeight, own.Height-1), own.Height
		c.env.Logger().Error("state digests differ", "ledger", c.group.Ledger, "peer", peer.Name, "height", own.Height)
		c.openDispute(own.Height)
	}
}

func (c *Comparer) sendDigest(peer *group.Member, own Summary, isQuestion bool) {
	c.env.Send(peer.Name, wire.AppendBool(own.Append(c.group.StartFrame(peer, group.FrameDigest, 0)), isQuestion))
}

// ReceiveDigest answers a question, and fails the process if a majority agrees on another digest than its own.
func (c *Comparer) ReceiveDigest(peer *group.Member, reader *wire.Reader) error {
	reported := ReadSummary(reader)
	isQuestion := reader.Bool()
	if err := reader.Finish(); err != nil {
		return err
	}
	c.compareDigest(peer, reported)
	own, isFound := c.find(reported.Height)
	if isQuestion {
		if !isFound {
			own = c.last
		}
		c.sendDigest(peer, own, false)
		return nil
	}
	c.peers[peer.Index].answer = reported
	agreeingCount := 0
	for _, other := range c.group.Peers {
		if c.peers[other.Index].answer == reported {
			agreeingCount++
		}
	}
	if isFound && own != reported && agreeingCount >= c.group.Majority && c.participant.HasLedgerHistory() {
		eventloop.CheckError(fmt.Errorf("the state digest at height %d differs from that of %d other members; "+
			"check that all run the same build, then move this replica's data directory away",
			own.Height, agreeingCount))
	}
	return nil
}
