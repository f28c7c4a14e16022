package promises

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// A payload starts with the run's ID, the flow's index and the send's index.
	runIDSize         = 8
	payloadHeaderSize = runIDSize + 8
	loadInterval      = 5 * time.Millisecond
	// sharedChannelCount channels of an ordered flow carry its plain messages.
	sharedChannelCount = 4
	// A probe that may fail gets its own channel, with one predecessor and successorCount successors.
	successorCount = 3
	// timeoutSpread bounds the time that a short timeout leaves beyond the floor.
	timeoutSpread = 400 * time.Millisecond
)

type flowState struct {
	*Flow
	index    uint32
	stream   ir.Stream
	idPrefix string
	// hasRulesV4 is set if the source had rules version 4 at the start.
	hasRulesV4 bool
	// probeChannelCount belongs to the source's generator.
	probeChannelCount uint32
	// cancelRequests has the sequence of each message that a probe cancels as a key.
	cancelRequests sync.Map
	// mutex guards Sends.
	mutex sync.Mutex
}

// allocateChannel returns an ordered channel that no other send of the flow has.
func (f *flowState) allocateChannel() uint32 {
	f.probeChannelCount++
	return sharedChannelCount + f.probeChannelCount
}

// generator sends the messages of one source.
type generator struct {
	*recorder
	producer *client.Producer
	// keyedProducer and repeatProducer send the keyed batches. They have the default options and different clients.
	keyedProducer, repeatProducer *client.Producer
	// batches are the goroutines of the keyed batches.
	batches sync.WaitGroup
	random  *rand.Rand
}

func computeChecksum(sender, channel string, isOrdered bool, payload []byte) uint32 {
	var buffer [160]byte
	header := strconv.AppendBool(append(append(append(append(buffer[:0], sender...), 0), channel...), 0), isOrdered)
	return crc32.Update(crc32.ChecksumIEEE(header), crc32.IEEETable, payload)
}

// generateLoad sends Poisson arrivals on flows, which share their source, and waits for the answers.
func (r *recorder) generateLoad(ctx context.Context, flows []*flowState, ratePerWeight float64) {
	source := flows[0].Source
	g := &generator{recorder: r, random: rand.New(rand.NewPCG(r.options.Seed, uint64(flows[0].index)))}
	var errs [3]error
	g.producer, errs[0] = r.client.NewProducerWithOptions(source,
		client.ProducerOptions{StallTimeout: r.options.StallTimeout, RefuseWhenFull: true, ContinueAfterRefusal: true})
	g.keyedProducer, errs[1] = r.client.NewProducerWithOptions(source, client.ProducerOptions{StallTimeout: r.options.StallTimeout})
	g.repeatProducer, errs[2] = r.repeatClient.NewProducerWithOptions(source, client.ProducerOptions{StallTimeout: r.options.StallTimeout})
	if err := errors.Join(errs[:]...); err != nil {
		r.addError("open the producers for %s: %v", source, err)
		return
	}
	cumulativeWeights := make([]float64, len(flows))
	weight := 0.0
	for index, flow := range flows {
		weight += flow.Weight
		cumulativeWeights[index] = weight
	}
	for dueSeconds := 0.0; ; {
		dueSeconds += g.random.ExpFloat64() / (weight * ratePerWeight)
		if dueSeconds >= r.options.Duration.Seconds() {
			break
		}
		if wait := time.Duration(dueSeconds*float64(time.Second)) - r.getElapsed(); ctx.Err() != nil || wait > 0 && !sleepFor(ctx, max(wait, loadInterval)) {
			break
		}
		index, _ := slices.BinarySearch(cumulativeWeights, g.random.Float64()*weight)
		g.sendArrival(ctx, flows[index])
	}
	// The callbacks record every failure. Close bounds the wait for them by ctx.
	_ = g.producer.Close(ctx)
	closeKeyedProducers := func() { _, _ = g.keyedProducer.Close(ctx), g.repeatProducer.Close(ctx) }
	defer context.AfterFunc(ctx, closeKeyedProducers)()
	g.batches.Wait()
	closeKeyedProducers()
}

func (g *generator) sendArrival(ctx context.Context, flow *flowState) {
	if flow.hasRulesV4 && g.random.Float64()*g.options.Rate*keyedBatchSize < g.options.KeyedRate {
		g.startKeyedBatch(ctx, flow)
	}
	send := Send{Timeout: ir.DefaultTimeout.Std()}
	if flow.Ordered {
		send.Channel = 1 + g.random.Uint32N(sharedChannelCount)
	}
	if g.random.Float64()*g.options.Rate >= g.options.ProbeRate {
		g.sendMessage(ctx, flow, send, false)
		return
	}
	probe := send
	switch draw := g.random.IntN(20); {
	case draw < 4:
		probe.Kind = KindCancelled
	case draw < 10:
		probe.Kind, probe.Timeout = KindShortTimeout, flow.Floor+time.Duration(1+g.random.Int64N(timeoutSpread.Milliseconds()))*time.Millisecond
	case draw < 11 && flow.SourceFinality > time.Millisecond:
		probe.Kind = KindImpossibleTimeout
		probe.Timeout = time.Millisecond
	case draw < 14:
		probe.Kind, probe.Channel = KindIdempotent, 0
	}
	if probe.Channel == 0 || probe.Kind == KindPlain {
		g.sendMessage(ctx, flow, probe, true)
		return
	}
	send.Channel = flow.allocateChannel()
	probe.Channel = send.Channel
	g.sendMessage(ctx, flow, send, false)
	g.sendMessage(ctx, flow, probe, true)
	for index := range successorCount {
		g.sendMessage(ctx, flow, send, index == 0)
	}
}

// newPayload returns random bytes in the mix of sizes that `hopgate bench` sends.
func (g *generator) newPayload(reference Reference) []byte {
	size := 128
	switch draw := g.random.IntN(1000); {
	case draw == 0:
		size = 16 << 10
	case draw < 50:
		size = 1 << 10
	case draw < 300:
		size = 256
	}
	payload := append(make([]byte, 0, size), g.runID...)
	payload = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(payload, reference.FlowIndex), reference.SendIndex)
	for len(payload) < size {
		payload = binary.BigEndian.AppendUint64(payload, g.random.Uint64())
	}
	return payload
}

// addSend appends send to flow, and returns its message.
func (g *generator) addSend(flow *flowState, send Send) (Reference, client.Message) {
	reference := Reference{FlowIndex: flow.index, SendIndex: uint32(len(flow.Sends))}
	message := client.Message{Destination: flow.Destination, Ordered: send.Channel != 0, Payload: g.newPayload(reference)}
	if send.Timeout != ir.DefaultTimeout.Std() {
		message.Timeout = send.Timeout
	}
	if message.Ordered {
		message.Channel = g.runID + "-" + strconv.Itoa(int(send.Channel))
	}
	send.Checksum, send.SentAt = computeChecksum(g.client.Name(), message.Channel, message.Ordered, message.Payload), g.getElapsed()
	flow.mutex.Lock()
	flow.Sends = append(flow.Sends, send)
	flow.mutex.Unlock()
	return reference, message
}

func (g *generator) sendMessage(ctx context.Context, flow *flowState, send Send, isFollowed bool) {
	reference, message := g.addSend(flow, send)
	if send.Kind == KindIdempotent {
		firstTimeout := time.Duration(g.random.Int64N(int64(2*flow.SourceFinality + timeoutSpread)))
		g.probes.Go(func() { g.sendRepeatedly(ctx, reference, message, firstTimeout) })
		return
	}
	kind := send.Kind
	handleAnswer := func(id ir.MessageID, err error) {
		g.recordAnswer(reference, id, err)
		if err == nil && isFollowed {
			g.probes.Go(func() { g.followMessage(ctx, reference, id, kind) })
		}
	}
	if err := g.producer.Send(ctx, message, handleAnswer); err != nil {
		handleAnswer(ir.MessageID{}, err)
		if ir.GetCode(err) == ir.CodeOverloaded {
			g.mutex.Lock()
			defer g.mutex.Unlock()
			g.record.BufferRefusalCount++
		}
	}
}

func classifyResult(err error) Result {
	switch {
	case err == nil:
		return ResultSaved
	case errors.Is(err, client.ErrUnknownFate):
		return ResultUnknownFate
	}
	return ResultRefused
}

func (r *recorder) recordAnswer(reference Reference, id ir.MessageID, err error) {
	flow := r.flows[reference.FlowIndex]
	result := classifyResult(err)
	flow.mutex.Lock()
	send := &flow.Sends[reference.SendIndex]
	send.AnswerCount++
	send.AnsweredAt = r.getElapsed()
	send.Result = result
	send.Sequence = id.Sequence
	send.Digest = newDigestPrefix(cmp.Or(r.client.GetSentDigest(id), r.repeatClient.GetSentDigest(id)))
	send.HasForeignID = id.Stream != flow.stream
	flow.mutex.Unlock()
	if err == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.SendErrors[ir.GetCode(err)] = flow.Source + ": " + err.Error()
	if result == ResultRefused {
		r.record.RefusalCounts[ir.GetCode(err)]++
		if ir.GetCode(err) == ir.CodeRateLimited {
			r.record.RateLimitedSources[flow.Source] = true
		}
	}
}
