package consensus

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
)

func TestAppendSharesTheDataOfItsLastEntry(t *testing.T) {
	sent := &pb.Message{Type: pb.MsgApp.Enum(), Term: new(uint64(1))}
	for index, size := range []int{1000, 100_000} {
		data := raftlog.EncodeEntry([]statemachine.Block{{Transactions: [][]byte{make([]byte, size)}}}, nil)
		sent.Entries = append(sent.Entries, raftlog.NewEntry(uint64(index+1), 1, data))
	}
	head, tail := appendRaftMessage(nil, sent)
	if maxSize := getRaftHeadSize(sent); len(head) > maxSize || maxSize > 2000 || &tail[0] != &sent.Entries[1].Data[0] {
		t.Errorf("the head has %d of %d bytes, expected only the first entry and a tail without a copy", len(head), maxSize)
	}
	received, err := DecodeRaftMessage(wire.NewReader(slices.Concat(head, tail)), 1, 2)
	if err != nil || !slices.EqualFunc(received.Entries, sent.Entries, func(a, b *pb.Entry) bool {
		return slices.Equal(a.Data, b.Data)
	}) {
		t.Errorf("the append was decoded to other entries, or the error %v", err)
	}
}
