// Package proof tracks the proven index: the part of the log that a restore keeps.
package proof

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/ledger/consensus"
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/wire"
)

// A new leader commits its whole log. After a rollback, that may include blocks that were never committed, and that the
// lost blocks contradict. Only the witnesses can tell, and their answers need the applied state. So such blocks are
// applied in memory only: the stored state and the stored commit index do not pass the proven index. If the leader's
// wait ends, its first block proves them. If it gets a restore instead, the group drops them.
//
// A replica applies a service block of its term only once its log has stored a proven index for it, so that a restore
// keeps what a surviving disk has shown. Members also pass the index on, so that it outlasts the disks that had it.
//
// A service block is one without PrecedesService, and shares its entry only with others. Other entries have no effect
// that a lost block can contradict.

// Proof tracks the entries that a restore keeps.
type Proof struct {
	env          *eventloop.Loop
	group        *group.Group
	node         *consensus.Node
	log          *raftlog.Log
	lastService  *raftlog.LastService
	hasWitnesses bool
	// handleAdvance is called when a commit or a report has moved index.
	handleAdvance func()
	replication   replication

	// index is the proven index. Each service block up to it was committed by a leader that has served.
	index uint64
	// servingTerm is the term of the last service block that this session has accepted.
	servingTerm uint64
	// leaderIndex is the proven index that the current leader has reported, or 0.
	leaderIndex uint64
	// servicePosition is the last entry with service blocks up to scannedIndex, or zero if none is known.
	servicePosition raftlog.Position
	scannedIndex    uint64
}

// New returns the proof of the log of node, of a machine with or without witnesses. Its index starts at 0.
func New(
	env *eventloop.Loop, members *group.Group, node *consensus.Node, log *raftlog.Log, lastService *raftlog.LastService,
	hasWitnesses bool, handleAdvance func(),
) *Proof {
	return &Proof{env: env, group: members, node: node, log: log, lastService: lastService, hasWitnesses: hasWitnesses, handleAdvance: handleAdvance}
}

// GetIndex returns the proven index.
func (p *Proof) GetIndex() uint64 { return p.index }

// RaiseIndex takes index from the disk or from a poll.
func (p *Proof) RaiseIndex(index uint64) { p.index = max(p.index, index) }

// ForgetLeader follows each change of the leader.
func (p *Proof) ForgetLeader() { p.leaderIndex = 0 }

func hasServiceBlocks(entry *pb.Entry) bool {
	if len(entry.GetData()) == 0 {
		return false
	}
	block, _ := raftlog.DecodeLastBlock(entry)
	return !block.PrecedesService
}

// AdvanceProvenIndex follows a change of the hard state and of the log, which now ends with accepted.
func (p *Proof) AdvanceProvenIndex(accepted []*pb.Entry) {
	for _, entry := range accepted {
		if entry.GetTerm() != p.servingTerm && hasServiceBlocks(entry) {
			p.servingTerm = entry.GetTerm()
		}
	}
	provenIndex := p.node.GetCommitIndex()
	if p.hasWitnesses && p.servingTerm != p.node.GetTerm() {
		provenIndex = min(provenIndex, p.leaderIndex)
	}
	if provenIndex > p.index {
		p.index = provenIndex
		p.handleAdvance()
	}
}

// ProveAppliedEntry moves the proven index over its successor unless that is a service block.
func (p *Proof) ProveAppliedEntry(index uint64, isServiceBlock bool) {
	if p.index+1 == index && !isServiceBlock {
		p.index++
	}
}

// FindUnprovenTerm returns the term of the last service block in (proven index, lastIndex], or 0.
func (p *Proof) FindUnprovenTerm(lastIndex uint64) uint64 {
	for index := lastIndex; index > p.index; index-- {
		if entry := p.log.ReadEntry(index); hasServiceBlocks(entry) {
			return entry.GetTerm()
		}
	}
	return 0
}

// ReportProvenIndex lets the followers that still receive entries of earlier terms commit their states meanwhile. Until
// this leader serves, its commit index proves nothing, so it reports to all.
func (p *Proof) ReportProvenIndex() {
	isWaiting := p.hasWitnesses && p.servingTerm != p.node.GetTerm()
	p.node.VisitProgress(func(peer *group.Member, progress consensus.Progress) {
		if p.node.GetFollower(peer).HasResponded && (isWaiting || progress.Match < p.node.GetTermStartIndex()) {
			p.env.Send(peer.Name, wire.AppendUint(p.group.StartFrame(peer, group.FrameProvenIndex, 0), p.index))
		}
	})
}

// ReceiveProvenIndex handles a group.FrameProvenIndex.
func (p *Proof) ReceiveProvenIndex(peer *group.Member, reader *wire.Reader) error {
	index := reader.Bounded(raftlog.MaxValue)
	if err := reader.Finish(); err != nil || peer != p.node.GetLeader() {
		return err
	}
	p.leaderIndex = index
	p.AdvanceProvenIndex(nil)
	return nil
}

// A group that returns to snapshots reuses terms while it waits, so a survivor may have an uncommitted block at the
// position of one of its entries. An answer to a poll therefore proves only service blocks of the member that answers.

// Report is the content of a group.FrameProvenPosition.
type Report struct {
	// Service is the last proven entry with service blocks, or zero if the sender knows none.
	Service raftlog.Position
	// ServiceTerm is the term of the last known service block, proven or not, or 0.
	ServiceTerm uint64
	// Base is the log's base, which is proven and may have no service block. It is zero if its term is unverified.
	Base raftlog.Position
}

// HasServiceBlocks reports whether the entry at index, which must follow the log's base, has service blocks.
func (p *Proof) HasServiceBlocks(index uint64) bool { return hasServiceBlocks(p.log.ReadEntry(index)) }

// HasServingTerm reports whether this session has accepted a service block of the current term.
func (p *Proof) HasServingTerm() bool { return p.servingTerm == p.node.GetTerm() }

// HasAppliedNoServiceFrom reports whether the applied state is known to have no service block at or after position.
func (p *Proof) HasAppliedNoServiceFrom(position raftlog.Position) bool {
	return p.lastService.IsKnownBefore(position)
}

// SendProvenPosition sends peer a Report. A current member of a term that has served sends nothing, because its leader
// proves more.
func (p *Proof) SendProvenPosition(peer *group.Member, isCurrent bool) {
	if !peer.AcceptsProvenPosition() || isCurrent && p.HasServingTerm() {
		return
	}
	for index := p.index; index > max(p.scannedIndex, p.log.GetBaseIndex()); index-- {
		if entry := p.log.ReadEntry(index); hasServiceBlocks(entry) {
			p.servicePosition = raftlog.GetEntryPosition(entry)
			break
		}
	}
	p.scannedIndex = p.index
	if applied := p.lastService.Position; applied.Index <= p.index && p.servicePosition.IsBefore(applied) {
		p.servicePosition = applied
	}
	serviceTerm := max(p.servicePosition.Term, p.FindUnprovenTerm(p.log.GetLast().Index))
	base := raftlog.Position{Term: p.log.GetTerm(p.log.GetBaseIndex()), Index: p.log.GetBaseIndex()}
	if raftlog.IsUnverifiedTerm(base.Term) {
		base = raftlog.Position{}
	}
	frame := p.servicePosition.Append(p.group.StartFrame(peer, group.FrameProvenPosition, 0))
	p.env.Send(peer.Name, base.Append(wire.AppendUint(frame, serviceTerm)))
}

// ReceiveProvenPosition handles a group.FrameProvenPosition. It proves entries only of a replica that has not joined its group.
func (p *Proof) ReceiveProvenPosition(reader *wire.Reader) (Report, error) {
	report := Report{
		Service: raftlog.ReadPosition(reader), ServiceTerm: reader.Bounded(raftlog.MaxValue), Base: raftlog.ReadPosition(reader),
	}
	if err := reader.Finish(); err != nil {
		return Report{}, err
	}
	if !p.node.IsJoined() && p.log.Contains(report.Service) {
		p.RaiseIndex(report.Service.Index)
	}
	return report, nil
}
