//go:build long

package overload_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	rpc "github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
	"github.com/fallowmere/hopgate/registry"
)

// A sends to B, which executes, and to C, which is stopped.
const topology = `
ledgers:
  - {name: A, replicas: 4, finality_delay_ms: 100, limits: {payload_bytes: 1048576}}
  - {name: B, replicas: 4, finality_delay_ms: 100, limits: {payload_bytes: 1048576}}
  - {name: C, replicas: 4, finality_delay_ms: 100, limits: {payload_bytes: 1048576}}
links: [{between: [A, B], protocol: light_client}, {between: [A, C], protocol: light_client}]
clients: [{name: light}, {name: heavy1}, {name: heavy2}, {name: heavy3}]
`

const (
	sourceID, destinationID, stoppedID ir.LedgerID = 1, 2, 3

	lightClient = "light"
	// Both streams start with largeMessageCount messages of the largest size from each heavy client. The
	// stream to B continues with smallMessageCount empty ones, which make large blocks.
	largeMessageCount, smallMessageCount = 4, 50_000
)

var heavyClients = []string{"heavy1", "heavy2", "heavy3"}

type fixture struct {
	*testnet.Network
	t        testing.TB
	registry *registry.Registry
	secrets  map[string]*netdir.Client
	leaders  map[ir.LedgerID]string
	// payloadBytes counts the large payloads that were generated.
	payloadBytes atomic.Int64
}

func newFixture(t testing.TB) *fixture {
	network := testnet.Start(t, testnet.Options{Topology: topology})
	network.MustRun("down", "C")
	f := &fixture{Network: network, t: t, registry: network.LoadRegistry(), secrets: map[string]*netdir.Client{}}
	for _, record := range f.registry.Records().Clients {
		secrets, err := network.Directory.LoadClient(record.Name)
		f.RequireNoError(err)
		f.secrets[record.Name] = secrets
	}
	for _, name := range heavyClients {
		f.sendMessages(name, "C", largeMessageCount, ir.MaxPayloadSize)
		f.sendMessages(name, "B", largeMessageCount, ir.MaxPayloadSize)
	}
	network.MustRun("status", "--wait", f.sendMessages("admin", "B", smallMessageCount, 0))
	f.leaders = map[ir.LedgerID]string{sourceID: network.WaitForLeader("A"), destinationID: network.WaitForLeader("B")}
	return f
}

// sendMessages saves messageCount messages on A and returns the ID of the last.
func (f *fixture) sendMessages(clientName, destination string, messageCount, payloadSize int) (lastID string) {
	sdk, err := client.Open(string(f.Directory), client.Options{Name: clientName})
	f.RequireNoError(err)
	defer sdk.Close()
	producer, err := sdk.NewProducer("A")
	f.RequireNoError(err)
	message := client.Message{Destination: destination, Payload: make([]byte, payloadSize)}
	for range messageCount {
		f.RequireNoError(producer.Send(f.t.Context(), message, func(id ir.MessageID, sendErr error) {
			if lastID = sdk.FormatMessageID(id); sendErr != nil {
				err = sendErr
			}
		}))
	}
	f.RequireNoError(producer.Close(f.t.Context()))
	f.RequireNoError(err)
	return lastID
}

// newTransport returns one connection to a replica. Its window is small, so the replica keeps what is not read.
func (f *fixture) newTransport(clientName, replica string) *http.Transport {
	return &http.Transport{
		TLSClientConfig: f.secrets[clientName].Credentials.ClientConfig(replica), ForceAttemptHTTP2: true,
		MaxConnsPerHost: 1, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10},
	}
}

func (f *fixture) getURL(replica string) string {
	return "https://" + f.registry.GetProcess(replica).APIAddress
}

// signTransaction returns the first transaction of a new producer on A.
func (f *fixture) signTransaction(clientName string, producer uint64, operations []ir.Operation) []byte {
	transaction := &ir.ClientTransaction{
		Ledger: sourceID, Sender: clientName, Sequence: 1, Operations: operations,
		ValidUntil: ir.Time(time.Now().Add(time.Hour).UnixMilli()),
	}
	binary.BigEndian.PutUint64(transaction.Producer[:], producer)
	digest, _ := transaction.Hash(f.registry.Network())
	transaction.Signature = f.secrets[clientName].Key.Sign(digest)
	return transaction.Encode()
}

// probe makes one ordinary request at a time. It does not use the SDK, whose retries would hide a refusal.
type probe struct {
	*fixture
	clientName          string
	source, destination rpc.LedgerServiceClient
	random              *rand.Rand
	requestCount        int
	maxLatency          time.Duration
}

func (f *fixture) newProbe(clientName string) *probe {
	p := &probe{fixture: f, clientName: clientName, random: rand.New(rand.NewPCG(0, 0))}
	measure := connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			startedAt := time.Now()
			response, err := next(ctx, request)
			p.requestCount, p.maxLatency = p.requestCount+1, max(p.maxLatency, time.Since(startedAt))
			if err != nil {
				err = fmt.Errorf("%s: %w", request.Spec().Procedure, err)
			}
			return response, err
		}
	})
	connectTo := func(ledger ir.LedgerID) rpc.LedgerServiceClient {
		transport := f.newTransport(clientName, f.leaders[ledger])
		f.t.Cleanup(transport.CloseIdleConnections)
		return rpc.NewLedgerServiceClient(
			&http.Client{Transport: transport}, f.getURL(f.leaders[ledger]), connect.WithInterceptors(measure))
	}
	p.source, p.destination = connectTo(sourceID), connectTo(destinationID)
	return p
}

// checkService sends on a new ordered channel, and reads a status, a proof and a full page of the inbox.
func (p *probe) checkService(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	operations := []ir.Operation{&ir.Send{Destination: destinationID, Application: inbox.Name}}
	if p.clientName == lightClient { // A heavy client's channels to C stay open.
		channel := fmt.Sprint(p.requestCount)
		operations = append(operations,
			&ir.Send{Destination: stoppedID, Application: inbox.Name, Channel: channel, Ordered: true})
	}
	signed := p.signTransaction(p.clientName, p.random.Uint64(), operations)
	submitted, err := p.source.Submit(ctx, connect.NewRequest(&hopgatev1.SubmitRequest{Transaction: signed}))
	if err != nil {
		return err
	}
	for _, result := range submitted.Msg.Results {
		if result.Error != nil {
			return fmt.Errorf("send: %v", result.Error)
		}
	}
	status := &hopgatev1.GetSourceStatusRequest{Id: submitted.Msg.Results[0].Sent[0]}
	if _, err := p.source.GetSourceStatus(ctx, connect.NewRequest(status)); err != nil {
		return err
	}
	proof := &hopgatev1.GetProofRequest{Id: drawExecutedID(p.random)}
	if _, err := p.destination.GetProof(ctx, connect.NewRequest(proof)); err != nil &&
		connect.CodeOf(err) != connect.CodeOutOfRange { // A long run prunes the history.
		return err
	}
	_, err = p.destination.ReadInbox(ctx, connect.NewRequest(&hopgatev1.ReadInboxRequest{}))
	return err
}
