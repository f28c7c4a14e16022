package fanout

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/wire"
)

var names = []string{"0", "1", "2", "3", "4", "5", "6"}

func newGroup(ownName string) *group.Group {
	return group.New(1, names, ownName, func(frame []byte, _ *group.Member) []byte { return frame })
}

// network delivers frames at once, and keeps those of the leader by their receiver.
type network struct {
	t        *testing.T
	received map[string][]string
}

func (n *network) SendParts(to string, head, tail []byte) {
	members, frame := newGroup(to), slices.Concat(head, tail)
	var err error
	switch reader := wire.NewReader(frame[1:]); frame[0] {
	case group.FrameForwardRequest:
		frame, err = ForwardAppends(n, members, members.Members[0], reader)
	case group.FrameForwardedAppend:
		_, frame, err = ReadForwardedAppend(members, reader)
	}
	if err != nil {
		n.t.Fatal(err)
	}
	if frame != nil {
		n.received[to] = append(n.received[to], string(frame))
	}
}

func TestEachFollowerGetsItsOwnAppendsInOrder(t *testing.T) {
	leader, tails := newGroup("0"), [][]byte{[]byte("first"), nil, []byte("second")}
	var tree Tree
	var followers []Follower
	for _, peer := range leader.Peers {
		followers = append(followers, Follower{Member: peer, IsReplicating: true, IsNear: true})
	}
	tree.UpdateRoutes(followers, leader.Majority, true, 0)
	delivered, expected := network{t: t, received: map[string][]string{}}, map[string][]string{}
	for step := range 100 { // The followers get the tails in different orders, with repeats and omissions.
		peer, tail := leader.Peers[step*step/3%6], tails[step/4%3]
		head := fmt.Append(nil, "step ", step)
		if !tree.QueueAppend(peer, head, tail) {
			t.Fatalf("member %s has no route", peer.Name)
		}
		expected[peer.Name] = append(expected[peer.Name], string(head)+string(tail))
	}
	tree.Flush(&delivered, leader)
	for _, name := range names {
		if !slices.Equal(delivered.received[name], expected[name]) {
			t.Errorf("member %s got %q, expected %q", name, delivered.received[name], expected[name])
		}
	}
}

func TestMalformedRequestIsNotForwarded(t *testing.T) {
	for name, request := range map[string][]byte{
		"an unknown receiver":     {1, 7, 1, 'h', 0},
		"the forwarder itself":    {1, 1, 1, 'h', 0},
		"a truncated head":        {1, 2, 9, 'h'},
		"a truncated own head":    {1, 2, 1, 'h', 9},
		"more heads than members": append(append([]byte{7}, bytes.Repeat([]byte{2, 1, 'h'}, 7)...), 0),
	} {
		members, delivered := newGroup("1"), network{t: t, received: map[string][]string{}}
		if _, err := ForwardAppends(&delivered, members, members.Members[0], wire.NewReader(request)); err == nil || len(delivered.received) > 0 {
			t.Errorf("with %s the error is %v and %q were forwarded, expected an error and none", name, err, delivered.received)
		}
	}
}
