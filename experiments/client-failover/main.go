// Command client-failover measures what planned handovers, or a slow connection to one replica, cost a client of a
// running network. It sends from ledger a to b, and times each message until its own event stream of a shows it saved.
// journal/decisions/client-failover.md has the runs.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/ir"
)

var (
	directory = flag.String("dir", ".hopgate", "network directory")
	rate      = flag.Int("rate", 3000, "messages per second")
	fault     = flag.String("fault", "handover", "handover, or for the replica of the event stream: delay, limit or cut")
	count     = flag.Int("count", 5, "number of faults")
	interval  = flag.Duration("interval", 4*time.Second, "time between faults")
)

type sample struct {
	sentAt, answeredAt time.Time
	sequence           uint64
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// proxy forwards the connections to one replica.
type proxy struct {
	isFaulty   atomic.Bool
	readCount  atomic.Int64
	ownAddress string
}

func startProxy(address string) *proxy {
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	p := &proxy{ownAddress: listener.Addr().String()}
	go func() {
		for {
			accepted, dialed := requireValue(listener.Accept()), requireValue(net.Dial("tcp", address))
			go io.Copy(dialed, accepted) //nolint:errcheck // The client reports a broken connection.
			go p.forwardResponses(accepted, dialed)
		}
	}()
	return p
}

func (p *proxy) forwardResponses(destination, source net.Conn) {
	type chunk struct {
		data   []byte
		readAt time.Time
	}
	chunks := make(chan chunk, 256)
	go func() {
		defer close(chunks)
		for {
			data := make([]byte, 16<<10)
			size, err := source.Read(data)
			if err != nil {
				return
			}
			p.readCount.Add(int64(size))
			chunks <- chunk{data[:size], time.Now()}
		}
	}()
	defer destination.Close()
	for next := range chunks {
		for p.isFaulty.Load() && *fault == "cut" {
			time.Sleep(10 * time.Millisecond)
		}
		if p.isFaulty.Load() && *fault == "delay" {
			time.Sleep(time.Until(next.readAt.Add(100 * time.Millisecond)))
		} else if p.isFaulty.Load() {
			time.Sleep(time.Duration(len(next.data)) * time.Second / 250_000)
		}
		if _, err := destination.Write(next.data); err != nil {
			return
		}
	}
}

func handOver(ctx context.Context, sdk *client.Client) {
	credentials := requireValue(netdir.Directory(*directory).LoadProcessCredentials(netdir.OperatorTool))
	for _, replica := range requireValue(sdk.ListReplicas(ctx, "a")) {
		if replica.IsLeader {
			for _, isDrained := range []bool{true, false} {
				requireValue(probe.FetchStatus(ctx, credentials, sdk.Registry().GetProcess(replica.Name), probe.StatusRequest{IsDrained: &isDrained}))
				time.Sleep(700 * time.Millisecond)
			}
		}
	}
}

// impairBusiestProxy ends the last fault, and starts one on the connection that carries the event stream.
func impairBusiestProxy(proxies []*proxy) {
	slices.MaxFunc(proxies, func(a, b *proxy) int { return int(a.readCount.Load() - b.readCount.Load()) }).isFaulty.Store(true)
	time.Sleep(*interval * 3 / 4)
	for _, p := range proxies {
		p.isFaulty.Store(false)
		p.readCount.Store(0)
	}
}

func main() {
	flag.Parse()
	ctx := context.Background()
	sender, reader := requireValue(client.Open(*directory, client.Options{})), requireValue(client.Open(*directory, client.Options{}))
	ledger := sender.Registry().GetLedger(requireValue(sender.Registry().ResolveLedger("a")))
	var proxies []*proxy
	for _, name := range reader.Registry().GetValidators(ledger.ID).Members {
		if process := reader.Registry().GetProcess(name); *fault != "handover" {
			proxies = append(proxies, startProxy(process.APIAddress))
			process.APIAddress = proxies[len(proxies)-1].ownAddress
		}
	}
	var seenAt sync.Map
	go func() {
		after := requireValue(reader.GetLogBounds(ctx, "a", client.LogEvents)).Next - 1
		log.Fatal(reader.FollowEvents(ctx, "a", after, func(block *event.Block) error {
			for now, index := time.Now(), 0; index < len(block.Events); index++ {
				if block.Events[index].Kind == event.Saved {
					seenAt.Store(block.Events[index].ID.Sequence, now)
				}
			}
			return nil
		}))
	}()
	finality, startedAt := ledger.FinalityDelay.Std(), time.Now()
	firstFaultAt := startedAt.Add(finality + 2*time.Second)
	go func() {
		for index := range *count {
			if time.Sleep(time.Until(firstFaultAt.Add(time.Duration(index) * *interval))); *fault == "handover" {
				handOver(ctx, sender)
			} else {
				impairBusiestProxy(proxies)
			}
		}
	}()
	samples := make([]sample, int((firstFaultAt.Sub(startedAt)+time.Duration(*count)**interval).Seconds())**rate)
	producer := requireValue(sender.NewProducer("a"))
	for index := range samples {
		sent := &samples[index]
		sent.sentAt = startedAt.Add(time.Duration(index) * time.Second / time.Duration(*rate))
		time.Sleep(time.Until(sent.sentAt))
		requireValue(0, producer.Send(ctx, client.Message{Destination: "b", Payload: make([]byte, 256)}, func(id ir.MessageID, err error) {
			sent.sequence, sent.answeredAt = requireValue(id, err).Sequence, time.Now()
		}))
	}
	requireValue(0, producer.Close(ctx))
	time.Sleep(2 * time.Second)
	overheads, maxAnswer := make([][]time.Duration, *count+1), time.Duration(0)
	for _, sent := range samples[*rate:] {
		seen, isSeen := seenAt.Load(sent.sequence)
		if !isSeen {
			log.Fatalf("the event stream lacks sequence %d", sent.sequence)
		}
		// A message in flight can meet a fault of the stream, and only a later one the handover.
		affectedAt := map[bool]time.Time{true: sent.sentAt, false: sent.sentAt.Add(finality)}[*fault == "handover"]
		period := min(int((affectedAt.Sub(firstFaultAt)+*interval-1) / *interval), *count)
		overheads[max(period, 0)] = append(overheads[max(period, 0)], seen.(time.Time).Sub(sent.sentAt)-finality)
		maxAnswer = max(maxAnswer, sent.answeredAt.Sub(sent.sentAt)-finality)
	}
	fmt.Print("overhead in ms, as p50/p90/maximum before and after each fault:")
	for _, period := range overheads {
		slices.Sort(period)
		fmt.Printf(" %d/%d/%d", period[len(period)/2].Milliseconds(), period[len(period)*9/10].Milliseconds(), period[len(period)-1].Milliseconds())
	}
	fmt.Printf("; latest callback %d\n", maxAnswer.Milliseconds())
}
