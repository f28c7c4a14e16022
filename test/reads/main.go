// Command reads measures status, proof and explorer requests on a network that is under load, and
// the size and verification time of the proofs. It reads the network in $HOPGATE_DIR.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/verifier"
)

const (
	sampleInterval = 20 * time.Millisecond
	pageInterval   = 500 * time.Millisecond
)

// probe holds the samples of one run.
type probe struct {
	network *client.Client
	mutex   sync.Mutex
	samples map[string][]float64
	errors  map[string]int
}

func main() {
	duration := flag.Duration("duration", 20*time.Second, "length of the measurement")
	explorer := flag.String("explorer", "http://127.0.0.1:8480", "URL of a running `hopgate explorer`, or empty to measure no pages")
	shouldConnect := flag.Bool("connect", false, "connect to all ledgers first, so that no sample includes a handshake")
	clockReads := flag.Bool("clock-reads", false, "set client.Options.ClockReads")
	flag.Parse()
	network, err := client.Open(os.Getenv("HOPGATE_DIR"), client.Options{ClockReads: *clockReads})
	if err != nil {
		fmt.Fprintln(os.Stderr, "reads:", err)
		os.Exit(1)
	}
	if *shouldConnect {
		network.Connect(context.Background())
	}
	p := &probe{network: network, samples: map[string][]float64{}, errors: map[string]int{}}
	ledgers := network.Registry().Records().Ledgers
	var requests sync.WaitGroup
	for index := range int(*duration / sampleInterval) {
		time.Sleep(sampleInterval)
		name := ledgers[rand.IntN(len(ledgers))].Name
		requests.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
			defer cancel()
			id, isFound := p.measureLedger(ctx, name)
			if isFound && *explorer != "" && index%int(pageInterval/sampleInterval) == 0 {
				p.measurePages(ctx, *explorer, name, id)
			}
		})
	}
	requests.Wait()
	network.Close()
	p.printReport()
}

func (p *probe) recordSample(name string, value float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.samples[name] = append(p.samples[name], value)
}

// timeCall records the duration of call under name, or its error, and reports whether it succeeded.
func (p *probe) timeCall(name string, call func() error) bool {
	start := time.Now()
	if err := call(); err != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.errors[fmt.Sprintf("%s: %s", name, ir.AsError(err, ir.CodeInternal).Code)]++
		return false
	}
	p.recordSample(name+", ms", time.Since(start).Seconds()*1000)
	return true
}

// findEvents returns a random event of each kind from the newest event block of the ledger.
func (p *probe) findEvents(ctx context.Context, ledgerName string) map[event.Kind]event.Event {
	found := map[event.Kind]event.Event{}
	if bounds, err := p.network.GetLogBounds(ctx, ledgerName, client.LogEvents); err == nil && bounds.Next > 1 {
		_ = p.network.FollowEvents(ctx, ledgerName, bounds.Next-2, func(block *event.Block) error {
			for _, index := range rand.Perm(len(block.Events)) {
				found[block.Events[index].Kind] = block.Events[index]
			}
			return io.EOF // One block is enough.
		})
	}
	return found
}

// measureLedger measures the reads of a message that the ledger has just saved and of one that it
// has just decided. It returns the latter.
func (p *probe) measureLedger(ctx context.Context, ledgerName string) (id ir.MessageID, isFound bool) {
	found := p.findEvents(ctx, ledgerName)
	for kind, name := range map[event.Kind]string{event.Saved: "status of a pending message", event.Decided: "status of an outcome"} {
		if sample, ok := found[kind]; ok {
			p.timeCall(name, func() error {
				_, err := p.network.GetStatus(ctx, sample.ID)
				return err
			})
		}
	}
	decided, isFound := found[event.Decided]
	var proof *ir.Proof
	if isFound && p.timeCall("proof", func() (err error) {
		proof, err = p.network.GetProof(ctx, decided.ID)
		return err
	}) && proof.Journey != nil {
		name := fmt.Sprintf("%d-hop proof", decided.HopCount)
		p.recordSample(name+" without payload, B", float64(len(proof.Encode())-int(decided.Message.PayloadSize)))
		// VerifyProof starts with an empty signature cache.
		p.timeCall(name+" verification", func() error {
			_, err := verifier.VerifyProof(p.network.Registry(), standard.NewSet(), proof)
			return err
		})
	}
	return decided.ID, isFound
}

func (p *probe) measurePages(ctx context.Context, explorer, ledgerName string, id ir.MessageID) {
	for page, query := range map[string]url.Values{
		"network": nil,
		"ledger":  {"name": {ledgerName}},
		"message": {"id": {p.network.FormatMessageID(id)}},
	} {
		p.timeCall("explorer "+page, func() error { return fetchPage(ctx, explorer+"/api/"+page+"?"+query.Encode()) })
	}
}

func fetchPage(ctx context.Context, address string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %s", address, response.Status)
	}
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

func (p *probe) printReport() {
	for _, name := range slices.Sorted(maps.Keys(p.samples)) {
		values := slices.Sorted(slices.Values(p.samples[name]))
		count := len(values)
		fmt.Printf("%s: n %d, p50 %.5g, p99 %.5g, max %.5g\n", name, count, values[count/2], values[count*99/100], values[count-1])
	}
	for _, name := range slices.Sorted(maps.Keys(p.errors)) {
		fmt.Printf("error in %s: %d\n", name, p.errors[name])
	}
}
