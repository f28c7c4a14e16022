package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
	"github.com/fallowmere/hopgate/registry"
)

// countSendsTo counts the sends of transaction whose payloads start with the name destination.
func countSendsTo(transaction *ir.ClientTransaction, destination string) (count int) {
	for _, operation := range transaction.Operations {
		if strings.HasPrefix(string(operation.(*ir.Send).Payload), destination) {
			count++
		}
	}
	return count
}

func newMessageTo(destination string, index int) client.Message {
	return client.Message{Destination: destination, Channel: "c", Ordered: true, Payload: fmt.Appendf(nil, "%s%d", destination, index)}
}

// startLedgerWithDestinations returns a client of A, which has links to B, C and D.
func startLedgerWithDestinations(t *testing.T, chooseFault func(*ir.ClientTransaction) fault) (*fakeLedger, *client.Client) {
	ledger := newFakeLedger(chooseFault)
	return ledger, startFakeNetwork(t, newTopology("AB", "AC", "AD"), client.Options{},
		func(string) hopgatev1connect.LedgerServiceHandler { return ledger })
}

// startLedgerThatRefusesB refuses each transaction with a send to B for duration.
func startLedgerThatRefusesB(t *testing.T, duration time.Duration) (*fakeLedger, *client.Client) {
	endsAt := time.Now().Add(duration)
	return startLedgerWithDestinations(t, func(transaction *ir.ClientTransaction) fault {
		if time.Now().Before(endsAt) && countSendsTo(transaction, "B") > 0 {
			return fault{refusal: ir.CodeOverloaded, retryAfterMs: 500, retryRate: 10, retryDestinations: []string{"B"}}
		}
		return fault{}
	})
}

func TestRefusalForOneDestinationDelaysNoOther(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const messageCount = 100
		ledger, sdk := startLedgerThatRefusesB(t, 10*time.Second)
		producer := newProducer(t, sdk, client.ProducerOptions{})
		var sent, reported []string
		for index := range messageCount {
			for _, destination := range []string{"B", "C"} {
				message := newMessageTo(destination, index)
				sent = append(sent, string(message.Payload))
				mustSucceed(t, producer.Send(t.Context(), message, func(_ ir.MessageID, err error) {
					if reported = append(reported, string(message.Payload)); err != nil {
						t.Errorf("message %s fails: %v", message.Payload, err)
					}
				}))
			}
			time.Sleep(30 * time.Millisecond)
			if saved := ledger.getPayloads(); len(saved) != index+1 {
				t.Fatalf("%d messages to C are saved 30 ms after the send of %d, expected all", len(saved), index+1)
			}
		}
		mustSucceed(t, producer.Close(t.Context()))
		if !slices.Equal(reported, sent) {
			t.Errorf("the callbacks have the order %v, expected that of the sends", reported)
		}
	})
}

func TestRefusedDestinationMakesOnlyItsOwnSendsFail(t *testing.T) {
	for name, options := range map[string]client.ProducerOptions{
		"RefuseWhenFull": {RefuseWhenFull: true, BufferBytes: 4 << 10}, "RefuseWhenOverloaded": {RefuseWhenOverloaded: true},
	} {
		runSubtestInVirtualTime(t, name, func(t *testing.T) {
			_, sdk := startLedgerThatRefusesB(t, time.Hour)
			producer := newProducer(t, sdk, options)
			var lastErr error
			for index := range 100 {
				lastErr = producer.Send(t.Context(), newMessageTo("B", index), func(ir.MessageID, error) {})
				mustSucceed(t, producer.Send(t.Context(), newMessageTo("C", index), func(ir.MessageID, error) {}))
				time.Sleep(30 * time.Millisecond)
			}
			expectNoEffect(t, lastErr, ir.CodeOverloaded)
		})
	}
}

func TestConcurrentSendPassesOneToARefusedDestination(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		_, sdk := startLedgerThatRefusesB(t, 5*time.Second)
		refusedErr := make(chan error)
		go func() {
			_, err := sdk.Send(t.Context(), "A", newMessageTo("B", 0))
			refusedErr <- err
		}()
		for index := range 100 {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Millisecond)
			_, err := sdk.Send(ctx, "A", newMessageTo("C", index))
			cancel()
			mustSucceed(t, err)
		}
		mustSucceed(t, <-refusedErr)
	})
}

// retry_rate counts all operations of the refused transaction, of which a tenth crosses the queue.
func TestRefusedDestinationGetsItsPartOfTheRate(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var counts []int
		_, sdk := startLedgerWithDestinations(t, func(transaction *ir.ClientTransaction) fault {
			if count := countSendsTo(transaction, "B"); count > 0 {
				if counts = append(counts, count); len(counts) == 1 {
					return fault{refusal: ir.CodeOverloaded, retryAfterMs: 500, retryRate: 500, retryDestinations: []string{"B"}}
				}
			}
			return fault{}
		})
		producer := newProducer(t, sdk, client.ProducerOptions{})
		for index := range 1000 {
			destination := map[bool]string{true: "B", false: "C"}[index%10 == 0]
			mustSucceed(t, producer.Send(t.Context(), newMessageTo(destination, index), func(ir.MessageID, error) {}))
		}
		mustSucceed(t, producer.Close(t.Context()))
		if counts[0] != 100 || counts[1] != 5 {
			t.Errorf("the transactions have %v sends to B, expected 100, and then 5 for 100 ms at 50/s", counts)
		}
	})
}

func TestProducerKeepsOrderPerDestinationUnderSeededRefusals(t *testing.T) {
	destinations := []string{"B", "C", "D"}
	for seed := range uint64(40) {
		runSubtestInVirtualTime(t, strconv.FormatUint(seed, 10), func(t *testing.T) {
			faults, random := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
			ledger, sdk := startLedgerWithDestinations(t, func(*ir.ClientTransaction) fault {
				refusal := fault{refusal: ir.CodeOverloaded, retryAfterMs: 1 + faults.Uint32N(300), retryRate: 20 + faults.Uint32N(500)}
				switch first := faults.IntN(len(destinations)); faults.IntN(20) {
				case 0:
					return refusal
				case 1:
					return fault{refusal: ir.CodeOverloaded}
				case 2:
					return fault{disconnect: true, drop: first == 0}
				case 3, 4:
					return fault{defersAnswer: true, disconnect: first == 0}
				case 5, 6, 7, 8:
					refusal.retryDestinations = destinations[first:min(first+1+faults.IntN(2), len(destinations))]
					return refusal
				}
				return fault{}
			})
			producer, sent := newProducer(t, sdk, client.ProducerOptions{StallTimeout: 2 * time.Second}), map[string][]string{}
			for index := range 300 {
				message := newMessageTo(destinations[random.IntN(len(destinations))], index)
				sent[message.Destination] = append(sent[message.Destination], string(message.Payload))
				_ = producer.Send(t.Context(), message, func(ir.MessageID, error) {}) // A failure must stop the channel.
				time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
			}
			mustSucceed(t, producer.Close(t.Context()))
			sdk.WaitForRecoveries()
			for destination, expected := range sent {
				isOther := func(payload string) bool { return !strings.HasPrefix(payload, destination) }
				saved := slices.DeleteFunc(slices.Clone(ledger.getPayloads()), isOther)
				if len(saved) == 0 || len(saved) > len(expected) || !slices.Equal(saved, expected[:len(saved)]) {
					t.Errorf("the ledger saved %v, expected a prefix of %v", saved, expected)
				}
			}
		})
	}
}

// C and D use the two paces at different times, so those are never due together.
func TestDestinationBehindTwoQueuesIsNotStarved(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		refusals := [][]string{{"B", "C"}, {"B", "D"}}
		ledger, sdk := startLedgerWithDestinations(t, func(transaction *ir.ClientTransaction) (chosen fault) {
			if len(refusals) > 0 && countSendsTo(transaction, "B") > 0 && countSendsTo(transaction, refusals[0][1]) > 0 {
				chosen = fault{refusal: ir.CodeOverloaded, retryAfterMs: 25, retryRate: 10_000, retryDestinations: refusals[0]}
				refusals = refusals[1:]
			}
			return chosen
		})
		producer := newProducer(t, sdk, client.ProducerOptions{})
		for index := range 1000 {
			for _, destination := range []string{"B", "C", "D"} {
				mustSucceed(t, producer.Send(t.Context(), newMessageTo(destination, index), func(ir.MessageID, error) {}))
			}
			if time.Sleep(5 * time.Millisecond); len(ledger.getPayloads()) < 3*(index-30) {
				t.Fatalf("%d of %d messages are saved, expected all but those of the last 150 ms", len(ledger.getPayloads()), 3*(index+1))
			}
		}
	})
}

// startLedgerWithUnansweredSendToB does not answer the first transmission with a send to B, and refuses the others for 30 s.
// That transaction cannot be divided, and blocks its producer's later sequences.
func startLedgerWithUnansweredSendToB(t *testing.T) (*fakeLedger, *client.Client) {
	transmissionCount, endsAt := 0, time.Now().Add(30*time.Second)
	return startLedgerWithDestinations(t, func(transaction *ir.ClientTransaction) fault {
		if countSendsTo(transaction, "B") == 0 || time.Now().After(endsAt) {
			return fault{}
		} else if transmissionCount++; transmissionCount == 1 {
			return fault{disconnect: true, drop: true}
		}
		return fault{refusal: ir.CodeRateLimited, retryAfterMs: 2000, retryRate: 1, retryDestinations: []string{"B"}}
	})
}

func TestConcurrentSendPassesARefusedTransactionThatMayHaveBeenSaved(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		_, sdk := startLedgerWithUnansweredSendToB(t)
		refusedErr := make(chan error, 1)
		go func() {
			_, err := sdk.Send(t.Context(), "A", newMessageTo("B", 0))
			refusedErr <- err
		}()
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Millisecond)
		defer cancel()
		_, err := sdk.Send(ctx, "A", newMessageTo("C", 0))
		mustSucceed(t, err)
		mustSucceed(t, <-refusedErr)
	})
}

func TestKnownIssueRefusalAfterALeadersFailureDelaysAProducersOtherDestinations(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, sdk := startLedgerWithUnansweredSendToB(t)
		producer := newProducer(t, sdk, client.ProducerOptions{})
		for _, destination := range []string{"B", "C"} {
			mustSucceed(t, producer.Send(t.Context(), newMessageTo(destination, 0), func(ir.MessageID, error) {}))
			time.Sleep(5 * time.Second)
		}
		isDelayed := len(ledger.getPayloads()) == 0
		mustSucceed(t, producer.Close(t.Context()))
		knownissue.Expect(t, isDelayed, "a message to C waits over 5 s behind a refused one to B whose first transmission has no answer")
	})
}

func TestRecoveringChannelDelaysNoOtherDestination(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, sdk := startLedgerWithUnansweredSendToB(t)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := sdk.Send(ctx, "A", newMessageTo("B", 0))
		expectUnknownFate(t, err)
		producer := newProducer(t, sdk, client.ProducerOptions{})
		for _, destination := range []string{"B", "C"} {
			mustSucceed(t, producer.Send(t.Context(), newMessageTo(destination, 1), func(ir.MessageID, error) {}))
		}
		time.Sleep(time.Second)
		expectPayloads(t, ledger, "C1")
		mustSucceed(t, producer.Close(t.Context()))
		expectPayloads(t, ledger, "C1", "B0", "B1")
	})
}

func TestLargeKeyedSendsThatWaitForALinkDelayNoOtherDestination(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		_, sdk := startLedgerThatRefusesB(t, 10*time.Second)
		mustSucceed(t, sdk.ReviseLedger("A", func(ledger *registry.Ledger) { ledger.Limits.PayloadBytes = ir.MaxPayloadSize }))
		sendLarge := func(ctx context.Context, destination string, index int) error {
			payload := []byte(strings.Repeat(destination, ir.MaxPayloadSize))
			_, err := sdk.Send(ctx, "A", client.Message{Destination: destination, Payload: payload, IdempotencyKey: fmt.Sprint(destination, index)})
			return err
		}
		var sends errgroup.Group
		for index := range 8 {
			sends.Go(func() error { return sendLarge(t.Context(), "B", index) })
		}
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		mustSucceed(t, sendLarge(ctx, "C", 0))
		mustSucceed(t, sends.Wait())
	})
}

func TestWaitForTheBatchIntervalIsNoOverload(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		_, sdk := startLedgerThatRefusesB(t, time.Second)
		producer := newProducer(t, sdk, client.ProducerOptions{RefuseWhenOverloaded: true, BatchInterval: 2 * time.Second})
		mustSucceed(t, producer.Send(t.Context(), newMessageTo("B", 0), func(ir.MessageID, error) {}))
		mustSucceed(t, producer.Flush(t.Context()))
		for index := range 1000 {
			mustSucceed(t, producer.Send(t.Context(), newMessageTo("C", index), func(ir.MessageID, error) {}))
			time.Sleep(10 * time.Millisecond)
		}
	})
}
