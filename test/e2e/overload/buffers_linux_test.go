//go:build long

package overload_test

import (
	"bytes"
	"context"
	"io"
	"sync"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	rpc "github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

// What the HTTP server buffers before a handler runs is bounded by the client's share of connections.
func TestUploadsOnAllConnectionsOfAClientLeaveMemoryToAnother(t *testing.T) {
	const connectionCount = 1000
	f := newFixture(t)
	pids, _ := f.listReplicas()
	leader, l := f.leaders[sourceID], f.newLoad(heavyClients[0], sourceID, 1)
	defer l.close()
	l.replica, l.codec = leader, "proto"
	body := l.encodeMessage(&hopgatev1.SubmitRequest{Transaction: make([]byte, ir.MaxPayloadSize)})
	ctx, cancel := context.WithCancel(t.Context())
	var connected, uploads sync.WaitGroup
	connected.Add(connectionCount)
	for range connectionCount {
		uploads.Go(func() {
			transport := f.newTransport(l.clientName, leader)
			defer transport.CloseIdleConnections()
			sendBody := func(body io.Reader) {
				request := l.newRequest("POST", rpc.LedgerServiceSubmitProcedure, "application/proto", body)
				if response, err := transport.RoundTrip(request.WithContext(ctx)); err == nil {
					response.Body.Close()
				}
			}
			sendBody(bytes.NewReader(nil))
			connected.Done()
			connected.Wait()
			sendBody(io.MultiReader(bytes.NewReader(body))) // It has no declared size, which could be refused at once.
		})
	}
	go func() {
		uploads.Wait()
		cancel()
	}()
	defer uploads.Wait()
	defer cancel()
	connected.Wait()
	for light := f.newProbe(lightClient); light.requestCount == 0 || ctx.Err() == nil; {
		f.RequireNoError(light.checkService(t.Context()))
	}
	peakBytes, err := testnet.ReadPeakMemory(pids[leader])
	f.RequireNoError(err)
	if t.Logf("the leader had %d MiB", peakBytes>>20); peakBytes > maxReplicaBytes {
		t.Errorf("expected at most %d MiB", maxReplicaBytes>>20)
	}
}
