package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/test/faultyledger"
)

var orderSeedCount = flag.Uint64("order-seeds", 300, "the number of seeds of each TestProducerKeepsOrderUnderSeededFaults")

// shortOrderSeedCount of those seeds run without the tag long.
const shortOrderSeedCount = 32

func startFaultyLedger(t *testing.T, seed uint64) (*faultyledger.Ledger, *client.Client) {
	server := &httptest.Server{Listener: listenInMemory(), Config: &http.Server{}, EnableHTTP2: true}
	var built *topology.Network
	ledger := faultyledger.New(t, seed, func(network *topology.Network) { built = network })
	_, server.Config.Handler = hopgatev1connect.NewLedgerServiceHandler(ledger)
	server.StartTLS()
	t.Cleanup(server.Close)
	current, err := registry.New(built.Manifest)
	mustSucceed(t, err)
	for _, record := range current.Records().Ledgers {
		for _, name := range current.GetValidators(record.ID).Members {
			current.GetProcess(name).APIAddress = server.Listener.Addr().String()
		}
	}
	tlsConfig := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	sdk := client.New(client.Config{
		Options: client.Options{Name: "admin", RequestTimeout: 2 * time.Second}, Registry: current, Key: built.ClientKeys["admin"],
		NewTLSConfig: func(string) *tls.Config { return tlsConfig.Clone() },
	})
	t.Cleanup(sdk.Close)
	go func() {
		for ticks := time.Tick(gatewaytest.Tick.Std()); t.Context().Err() == nil; <-ticks {
			ledger.Step()
		}
	}()
	return ledger, sdk
}

// orderedSender follows the procedure of docs/reference/api.md for ordered channels.
type orderedSender struct {
	t        *testing.T
	ledger   *faultyledger.Ledger
	sdk      *client.Client
	producer *client.Producer
	random   *rand.Rand
	// burstLength is the mean number of messages between two delays.
	burstLength int
	// nextIndexes has the index of each channel's next message, and isConfirmed whether the one before has its ID.
	nextIndexes []int
	isConfirmed []bool
	// variants and isInvalid are by channel and index.
	variants  map[[2]int]int
	isInvalid map[[2]int]bool
	results   []faultyledger.Result
}

// sentMessage is a message of one round, with its result.
type sentMessage struct {
	channel, index int
	payload        string
	id             ir.MessageID
	err            error
}

// sendRound sends the remaining messages of each channel whose last one has no ID, and flushes.
func (s *orderedSender) sendRound(ctx context.Context) (round []*sentMessage) {
	workload := s.ledger.Workload
	for offset := range workload.MessageCount {
		for channel, first := range s.nextIndexes {
			sent := &sentMessage{channel: channel, index: first + offset}
			if sent.index >= workload.MessageCount && (offset > 0 || s.isConfirmed[channel]) {
				continue
			}
			variant := s.variants[[2]int{channel, sent.index}]
			sent.payload = fmt.Sprintf("%d/%d/%d", channel, sent.index, variant)
			message := client.Message{Destination: "B", Channel: strconv.Itoa(channel), Ordered: true, Payload: []byte(sent.payload)}
			if workload.HasKeys {
				message.IdempotencyKey = sent.payload
			}
			if s.isInvalid[[2]int{channel, sent.index}] && variant == 0 {
				message.Timeout = time.Millisecond
			}
			round = append(round, sent)
			if err := s.producer.Send(ctx, message, func(id ir.MessageID, err error) { sent.id, sent.err = id, err }); err != nil {
				sent.err = err
			}
			if s.random.IntN(s.burstLength) == 0 {
				time.Sleep(time.Duration(s.random.IntN(150)) * time.Millisecond)
			}
		}
	}
	if err := s.producer.Flush(ctx); err != nil {
		s.t.Fatalf("%+v: Flush: %v", workload, err)
	}
	return round
}

func (s *orderedSender) recordRound(round []*sentMessage) {
	gapChannels := map[int]bool{}
	for _, sent := range round {
		result := faultyledger.Result{Payload: sent.payload, Sequence: sent.id.Sequence}
		isUnknown := errors.Is(sent.err, client.ErrUnknownFate)
		if sent.err != nil {
			result.Error, result.IsUnsaved = sent.err.Error(), !isUnknown && !errors.Is(sent.err, client.ErrEarlierWriteUnknown)
		}
		s.results = append(s.results, result)
		switch {
		case result.IsUnsaved:
			s.variants[[2]int{sent.channel, sent.index}]++
		case sent.err == nil || isUnknown && !s.ledger.Workload.HasKeys:
			s.nextIndexes[sent.channel], s.isConfirmed[sent.channel] = sent.index+1, sent.err == nil
		}
		if strings.Contains(result.Error, "ResumeChannel") {
			gapChannels[sent.channel] = true
		}
	}
	for channel := range gapChannels {
		if !s.ledger.Workload.HasKeys {
			s.nextIndexes[channel] = s.ledger.CountSaved(channel)
		}
		mustSucceed(s.t, s.sdk.ResumeChannel(s.t.Context(), "A", client.Channel{Destination: "B", Name: strconv.Itoa(channel)}))
	}
}

func TestProducerKeepsOrderUnderSeededFaults(t *testing.T) { runOrderSeeds(t, false) }

func TestProducerKeepsOrderUnderSeededFaultsAndHandovers(t *testing.T) { runOrderSeeds(t, true) }

func runOrderSeeds(t *testing.T, hasHandovers bool) {
	for seed := range *orderSeedCount {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			if seed >= shortOrderSeedCount {
				longtest.SkipUnlessEnabled(t)
			}
			t.Parallel()
			runInVirtualTime(t, func(t *testing.T) { checkSeededOrder(t, seed, hasHandovers) })
		})
	}
}

func checkSeededOrder(t *testing.T, seed uint64, hasHandovers bool) {
	ledger, sdk := startFaultyLedger(t, seed)
	if hasHandovers {
		ledger.EnableHandovers()
	}
	producer, err := sdk.NewProducerWithOptions("A", client.ProducerOptions{StallTimeout: 2 * time.Second})
	mustSucceed(t, err)
	workload := ledger.Workload
	s := &orderedSender{
		t: t, ledger: ledger, sdk: sdk, producer: producer, random: rand.New(rand.NewPCG(seed, 1)),
		nextIndexes: make([]int, workload.ChannelCount), isConfirmed: make([]bool, workload.ChannelCount),
		variants: map[[2]int]int{}, isInvalid: map[[2]int]bool{},
	}
	s.burstLength = 10 + s.random.IntN(80)
	for range workload.InvalidCount {
		s.isInvalid[[2]int{s.random.IntN(workload.ChannelCount), s.random.IntN(workload.MessageCount)}] = true
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
	defer cancel()
	for round := s.sendRound(ctx); len(round) > 0 && ctx.Err() == nil; round = s.sendRound(ctx) {
		s.recordRound(round)
		time.Sleep(time.Duration(s.random.IntN(500)) * time.Millisecond)
	}
	ledger.Check(s.results)
}

// The ledger fences the whole stream after 64 refused channels.
func TestPermanentRefusalsOnManyChannelsFailNoOtherChannel(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const invalidCount, channelCount = 200, 220
		ledger, sdk := startFaultyLedger(t, 0)
		ledger.EndFaults()
		producer, errs := newProducer(t, sdk, client.ProducerOptions{}), make([]error, channelCount)
		for channel := range channelCount {
			message := client.Message{Destination: "B", Channel: strconv.Itoa(channel), Ordered: true}
			if channel < invalidCount {
				message.Timeout = time.Millisecond
			}
			mustSucceed(t, producer.Send(t.Context(), message, func(_ ir.MessageID, err error) { errs[channel] = err }))
		}
		mustSucceed(t, producer.Close(t.Context()))
		for _, err := range errs[:invalidCount] {
			expectNoEffect(t, err, ir.CodeDeadlineTooShort)
		}
		mustSucceed(t, errors.Join(errs[invalidCount:]...))
	})
}
