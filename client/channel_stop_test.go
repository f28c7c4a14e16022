package client_test

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

// startLedgerWithFirstFault returns a ledger that applies every transmission after the first.
func startLedgerWithFirstFault(t *testing.T, next fault) (*fakeLedger, *client.Client) {
	return startFakeLedgerWithTimeout(t, time.Minute, func(*ir.ClientTransaction) (chosen fault) {
		chosen, next = next, fault{}
		return chosen
	})
}

// A whole transaction's refusal says nothing about its messages, so it stops their channel with any code.
func TestNoPayloadResumesAStoppedChannel(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		for _, code := range []ir.Code{ir.CodeBacklogFull, ir.CodeRolledBack, ir.CodeInvalidArgument} {
			ledger, sdk := startLedgerWithFirstFault(t, fault{refusal: code})
			producer := newProducer(t, sdk, client.ProducerOptions{})
			for _, payload := range []string{"tick", "tick", "commit"} {
				expectNoEffect(t, <-startOrderedSend(t, producer, payload), code)
			}
			expectPayloads(t, ledger)
		}
	})
}

func TestPermanentRefusalOfAMessageStopsItsChannel(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, sdk := startLedgerWithFirstFault(t, fault{operationRefusal: ir.CodeTooLarge})
		producer := newProducer(t, sdk, client.ProducerOptions{})
		expectNoEffect(t, <-startOrderedSend(t, producer, "large"), ir.CodeTooLarge)
		expectNoEffect(t, <-startOrderedSend(t, producer, "early"), ir.CodeTooLarge)
		mustSucceed(t, producer.Flush(t.Context()))
		mustSucceed(t, <-startOrderedSend(t, producer, "small"))
		expectPayloads(t, ledger, "small")
	})
}

// newRandomFaults returns the faults of a ledger that refuses operations and transactions, and loses connections.
// With hasFences, a refusal fences all channels of its producer.
func newRandomFaults(random *rand.Rand, hasFences bool) func(*ir.ClientTransaction) fault {
	fences, lastSequences := map[ir.ProducerID]uint64{}, map[ir.ProducerID]uint64{}
	return func(transaction *ir.ClientTransaction) fault {
		producer := transaction.Producer
		chosen := fault{disconnect: random.IntN(8) == 0}
		switch choice := random.IntN(12); {
		case choice == 0:
			return fault{disconnect: true, drop: true}
		case transaction.Sequence != lastSequences[producer]+1:
			return chosen
		case choice == 1:
			return fault{refusal: ir.CodeBacklogFull}
		case hasFences && transaction.Acknowledged < fences[producer]:
			chosen.operationRefusal = ir.CodePaused
		case choice <= 3:
			chosen.operationRefusal, fences[producer] = ir.CodePaused, transaction.Sequence
		}
		lastSequences[producer]++
		return chosen
	}
}

func TestProducerSkipsNoMessageUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		runSubtestInVirtualTime(t, strconv.FormatUint(seed, 10), func(t *testing.T) {
			checkRandomFaults(t, seed)
		})
	}
}

// checkRandomFaults has a sender that ignores errors until it calls Flush. It then returns to each channel's first
// message without an effect.
func checkRandomFaults(t *testing.T, seed uint64) {
	const channelCount, messageCount = 3, 20
	random, rulesVersion := rand.New(rand.NewPCG(seed, 0)), 2+uint32(seed%3)
	ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, newRandomFaults(rand.New(rand.NewPCG(seed, 1)), rulesVersion >= 3))
	ledger.rulesVersion.Store(rulesVersion)
	producer := newProducer(t, sdk, client.ProducerOptions{BatchInterval: time.Microsecond, BufferBytes: 1 + 300*int(seed%2)})
	var acceptedCounts [channelCount]int
	for acceptedCounts != [channelCount]int{messageCount, messageCount, messageCount} {
		nextIndexes := acceptedCounts
		for range 15 {
			channel := random.IntN(channelCount)
			if nextIndexes[channel] == messageCount {
				continue
			}
			message := newOrderedMessage(strconv.Itoa(channel+channelCount*nextIndexes[channel]), "")
			message.Channel = strconv.Itoa(channel)
			nextIndexes[channel]++
			_ = producer.Send(t.Context(), message, func(_ ir.MessageID, err error) { // An error leaves acceptedCounts.
				if err == nil || errors.Is(err, client.ErrUnknownFate) {
					acceptedCounts[channel]++
				}
			})
		}
		mustSucceed(t, producer.Flush(t.Context()))
	}
	sdk.WaitForRecoveries()
	var savedCounts [channelCount]int
	for _, payload := range ledger.getPayloads() {
		number, _ := strconv.Atoi(payload)
		if number/channelCount != savedCounts[number%channelCount] {
			t.Fatalf("seed %d: the ledger saved %v, in which %d is out of order", seed, ledger.getPayloads(), number)
		}
		savedCounts[number%channelCount]++
	}
	if savedCounts != acceptedCounts || sdk.CountChannels() > 0 {
		t.Errorf("seed %d: the ledger saved %v of %v messages, and the client keeps %d channels, expected all and 0",
			seed, savedCounts, acceptedCounts, sdk.CountChannels())
	}
}
