package linkquery

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

// Links of the demo preset.
const committeeLink, optimisticLink ir.LinkID = 2, 8

// stubServer has one block, with batches from sequence 1 on.
type stubServer struct {
	Server
	registry   *registry.Registry
	checkpoint ir.Checkpoint
	deliveries []*ir.Delivery
	// prefetches has the first sequence and the count of each PrefetchBatches.
	prefetches [][2]uint64
	// searchCount is the number of calls of GetCheckpoint for heights below the block.
	searchCount int
}

func newStubServer(t *testing.T, bodySize int, links ...ir.LinkID) (*stubServer, *Client) {
	description, err := topology.GetPreset(topology.PresetDemo)
	if err != nil {
		t.Fatal(err)
	}
	network, err := topology.Build(description, topology.Options{Protocols: standard.NewSet(), Random: rand.NewChaCha8([32]byte{})})
	if err != nil {
		t.Fatal(err)
	}
	server := &stubServer{registry: network.Registry, checkpoint: ir.Checkpoint{Ledger: 1, Height: 5, Time: 50}}
	for index, link := range links {
		server.deliveries = append(server.deliveries, &ir.Delivery{Link: link, Sequence: uint64(index + 1), Body: bytes.Repeat([]byte{byte(index)}, bodySize)})
	}
	ir.SealCheckpoint(&server.checkpoint, server.deliveries, nil)
	return server, &Client{Querier: server, OnRevision: func(uint64) {}}
}

func (s *stubServer) CheckRollback() *ir.Error { return nil }

func (s *stubServer) Query(request []byte, done func([]byte, *ir.Error)) { done(Serve(s, request)) }
func (s *stubServer) GetRegistry() *registry.Registry                    { return s.registry }
func (s *stubServer) GetInbound(link ir.LinkID) Inbound                  { return Inbound{uint64(link), 9} }
func (s *stubServer) ListOutboxes() []Outbox                             { return nil }

func (s *stubServer) QueryProtocol(_ ir.LinkID, request []byte) ([]byte, *ir.Error) {
	return request, nil
}

func (*stubServer) IsBatchCold(ir.LinkID, uint64) bool { return false }

func (s *stubServer) ReadBatch(_ ir.LinkID, sequence uint64) []byte {
	if sequence-1 >= uint64(len(s.deliveries)) {
		return nil
	}
	return s.deliveries[sequence-1].Encode()
}

func (s *stubServer) PrefetchBatches(_ ir.LinkID, first, count uint64) {
	s.prefetches = append(s.prefetches, [2]uint64{first, count})
}

func (s *stubServer) GetCheckpoint(height uint64) (ir.Checkpoint, *ir.Error) {
	switch {
	case height > s.checkpoint.Height:
		return ir.Checkpoint{}, ir.Errorf(ir.CodeUnavailable, "future")
	case height < s.checkpoint.Height:
		s.searchCount++
		return ir.Checkpoint{}, ir.Errorf(ir.CodePruned, "pruned")
	}
	return s.checkpoint, nil
}

func (s *stubServer) NeedsHistorySearch(height uint64) bool { return height < s.checkpoint.Height }

func TestOneRequestSearchesTheHistoryForFewHeights(t *testing.T) {
	server, client := newStubServer(t, 1, committeeLink)
	var headers []Header
	heights := append(slices.Repeat([]uint64{4}, MaxItemCount-1), server.checkpoint.Height)
	client.GetHeaders(heights, func(read []Header, _ *ir.Error) { headers = read })
	expected := append(slices.Repeat([]Header{{Presence: Pruned}}, MaxItemCount-1), Header{Present, server.checkpoint})
	if server.searchCount != 16 || !slices.Equal(headers, expected) {
		t.Errorf("%d searches, expected 16, with the last header present and all others pruned", server.searchCount)
	}
}

func TestReadsAreBoundedAndCarryTheRoot(t *testing.T) {
	server, client := newStubServer(t, 300<<10, slices.Repeat([]ir.LinkID{committeeLink}, 8)...)
	var deliveries []*ir.Delivery
	var positions []ir.Checkpoint
	client.ReadBatches(committeeLink, 2, 64, func(read []*ir.Delivery, _ *ir.Error) { deliveries = read })
	client.ReadPositions(committeeLink, 7, 64, func(read []ir.Checkpoint, _ *ir.Error) { positions = read })
	if len(deliveries) != 4 || deliveries[3].Sequence != 5 || deliveries[3].Checkpoint != server.checkpoint {
		t.Errorf("read %d batches, expected sequences 2 to 5 with their checkpoint", len(deliveries))
	}
	if !slices.Equal(positions, []ir.Checkpoint{server.checkpoint, server.checkpoint}) {
		t.Errorf("positions %v, expected the last two", positions)
	}
	if expected := [][2]uint64{{6, 64}}; !slices.Equal(server.prefetches, expected) {
		t.Errorf("prefetches %v, expected %v", server.prefetches, expected)
	}
}

func TestHeadersDistinguishFutureAndPrunedHeights(t *testing.T) {
	server, client := newStubServer(t, 1, committeeLink)
	var headers []Header
	client.GetHeaders([]uint64{4, 5, 6}, func(read []Header, _ *ir.Error) { headers = read })
	if expected := []Header{{Presence: Pruned}, {Present, server.checkpoint}, {Presence: Future}}; !slices.Equal(headers, expected) {
		t.Errorf("headers %v, expected %v", headers, expected)
	}
}

func TestMalformedRequestsAreRefused(t *testing.T) {
	server, _ := newStubServer(t, 1, committeeLink)
	for _, request := range [][]byte{
		nil, {Version + 1, kindOutboxes}, {Version, 99}, {Version, kindOutboxes, 0}, {Version, kindInbound, 2, 2}, encodeRange(kindBatches, 2, 1, MaxItemCount+1),
	} {
		if _, err := Serve(server, request); err == nil || err.Code != ir.CodeMalformed {
			t.Errorf("request %x returned %v", request, err)
		}
	}
}

func TestPublicationsOmitWaitingAndExcessBodies(t *testing.T) {
	server, client := newStubServer(t, ir.MaxBatchSize, optimisticLink, committeeLink, committeeLink, committeeLink, committeeLink)
	for topic, expected := range map[statemachine.Topic][]bool{TopicBatches: {false, true, true, true, false}, TopicWindowed: {false}, TopicWindowedDeferred: {false}} {
		publication, err := client.DecodePublication(server.checkpoint.Encode(), ir.Quorum{}, Publish(server.registry, topic, server.deliveries))
		var hasBody []bool
		for _, batch := range publication.Batches {
			hasBody = append(hasBody, batch.Delivery != nil)
		}
		if err != nil || !slices.Equal(hasBody, expected) {
			t.Errorf("topic %d: bodies %v, expected %v; error %v", topic, hasBody, expected, err)
		}
	}
	if data := Publish(server.registry, TopicWindowed, server.deliveries[1:]); data != nil {
		t.Errorf("published %d bytes for a block without a windowed link", len(data))
	}
}
