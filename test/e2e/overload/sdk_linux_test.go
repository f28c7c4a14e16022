//go:build long

package overload_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

// checkProof fetches the proof of a message to B and checks that it is about that message.
func checkProof(ctx context.Context, sdk *client.Client, sequence uint64) error {
	id := ir.MessageID{Sequence: sequence}
	id.Stream = ir.Stream{Source: sourceID, Destination: destinationID, Application: inbox.Name}
	proof, err := sdk.GetProof(ctx, id)
	if err != nil {
		return err
	}
	packets, err := ir.DecodeBundle(sdk.Registry().Network(), proof.Journey.Bundle)
	if err != nil {
		return err
	}
	if header, err := ir.DecodeHeader(packets[0].Header); err != nil || header.ID != id {
		return errors.Join(err, fmt.Errorf("the proof of %v is about %v", id, header.ID))
	}
	return nil
}

// checkInbox follows B's inbox through its first large entries.
func checkInbox(ctx context.Context, sdk *client.Client) error {
	expected := uint64(0)
	err := sdk.FollowInbox(ctx, "B", 0, func(entry client.InboxEntry) error {
		if expected++; entry.Cursor != expected || len(entry.Payload) != ir.MaxPayloadSize {
			return fmt.Errorf("entry %d has the cursor %d and %d bytes", expected, entry.Cursor, len(entry.Payload))
		} else if expected == largeMessageCount {
			return io.EOF
		}
		return nil
	})
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func TestSDKLosesNothingBeyondItsShares(t *testing.T) {
	const concurrency, proofCount, orderedCount = 128, 256, 64
	f := newFixture(t)
	sdk, err := client.Open(string(f.Directory), client.Options{Name: heavyClients[0], RequestTimeout: 2 * time.Minute})
	f.RequireNoError(err)
	defer sdk.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	var group errgroup.Group
	for index := range uint64(proofCount) {
		group.Go(func() error { return checkProof(ctx, sdk, 1+index*smallMessageCount/proofCount) })
	}
	message := client.Message{Destination: "C", Payload: make([]byte, 192<<10)}
	keyedSequences := make([]uint64, concurrency)
	for index := range concurrency {
		group.Go(func() error { return checkInbox(ctx, sdk) })
		group.Go(func() error { // Each idempotency key has a stream of its own.
			keyed := message
			keyed.IdempotencyKey = fmt.Sprint(index)
			id, err := sdk.Send(ctx, "A", keyed)
			keyedSequences[index] = id.Sequence
			return err
		})
	}
	producer, err := sdk.NewProducer("A")
	f.RequireNoError(err)
	var orderedSequences []uint64
	for range orderedCount {
		f.RequireNoError(producer.Send(ctx, message, func(id ir.MessageID, sendErr error) {
			orderedSequences, err = append(orderedSequences, id.Sequence), errors.Join(err, sendErr)
		}))
	}
	f.RequireNoError(errors.Join(producer.Close(ctx), group.Wait()))
	f.RequireNoError(err)
	if !slices.IsSorted(orderedSequences) {
		t.Errorf("the producer's messages have the sequences %v", orderedSequences)
	}
	last, err := sdk.Send(ctx, "A", message)
	f.RequireNoError(err)
	sequences := slices.Concat(keyedSequences, orderedSequences, []uint64{last.Sequence})
	slices.Sort(sequences)
	for index, sequence := range sequences {
		if sequence != uint64(len(heavyClients)*largeMessageCount+1+index) {
			t.Fatalf("the sequences %v have a gap or a repeat", sequences)
		}
	}
}
