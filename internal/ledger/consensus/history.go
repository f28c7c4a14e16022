package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/ir"
)

// AwaitsRestore reports whether the group may have lost committed entries to copies of its disks.
func (n *Node) AwaitsRestore() bool { return raftlog.IsUnverifiedTerm(n.hardState.Term) }

// StartNextHistory campaigns in the first history of incarnation that follows the current term.
func (n *Node) StartNextHistory(incarnation ir.Incarnation) {
	term := max(incarnation.GetOffset(), (raftlog.GetHistory(n.hardState.Term)+1)*raftlog.HistorySpan)
	n.startCampaign(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(n.group.Self.GetRaftID()), Term: &term})
	n.ProcessReady()
}
