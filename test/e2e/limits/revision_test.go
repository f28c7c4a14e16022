//go:build long

package limits_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func encodeUnsignedRevision(recordCount int) []byte {
	body := `{"ledgers":[` + strings.Repeat("{},", recordCount-1) + "{}]}"
	revision := append(wire.AppendBytes([]byte{registry.RevisionVersion}, body), make([]byte, len(ir.Hash{}))...)
	return (&ir.RevisionTransaction{Revision: (&ir.Quorum{}).Append(revision)}).Encode()
}

// readTerm returns the highest Raft term among the replicas of ledger.
func readTerm(network *testnet.Network, ledger string) (term uint64) {
	secrets, err := network.Directory.LoadClient("admin")
	network.RequireNoError(err)
	current := network.LoadRegistry()
	for _, name := range current.GetValidators(current.GetLedgerByName(ledger).ID).Members {
		transport := &http.Transport{TLSClientConfig: secrets.Credentials.ClientConfig(name), DisableKeepAlives: true}
		url := "https://" + current.GetProcess(name).APIAddress + netdir.StatusPath
		response, err := (&http.Client{Transport: transport}).Get(url)
		network.RequireNoError(err)
		var status netdir.ReplicaStatus
		network.RequireNoError(errors.Join(json.NewDecoder(response.Body).Decode(&status), response.Body.Close()))
		term = max(term, status.Term)
	}
	return term
}

func openClient(t *testing.T, network *testnet.Network, name string) *client.Client {
	sdk, err := client.Open(string(network.Directory), client.Options{Name: name})
	network.RequireNoError(err)
	t.Cleanup(sdk.Close)
	return sdk
}

func TestUnsignedRevisionsCauseNoElectionAndDelayNoOtherClient(t *testing.T) {
	const submitterCount, submitInterval, duration = 8, 200 * time.Millisecond, 30 * time.Second
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: a, replicas: 4, finality_delay_ms: 100}, {name: b, replicas: 4, finality_delay_ms: 100}]
links: [{between: [a, b], protocol: light_client}]
clients: [{name: writer, role: writer}, {name: probe}]`})
	probe, revision := openClient(t, network, "probe"), encodeUnsignedRevision(262_001)
	// The API refuses the writer's revisions. The administrator's reach the event loop, as a relayer's do.
	for _, name := range []string{"writer", "admin"} {
		submitter, firstTerm := openClient(t, network, name), readTerm(network, "a")
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		var submitters sync.WaitGroup
		var refusalCount atomic.Int64
		for range submitterCount {
			submitters.Go(func() {
				for timeutil.Sleep(ctx, submitInterval) {
					_, err := submitter.SubmitTransaction(ctx, "a", revision)
					if code := ir.GetCode(err); code == ir.CodeUnauthorized || code == ir.CodeInvalidRevision {
						refusalCount.Add(1)
					} else if err == nil {
						t.Errorf("a accepted an unsigned revision of %s", name)
					}
				}
			})
		}
		var latencies []time.Duration
		for ctx.Err() == nil {
			startedAt := time.Now()
			if _, err := probe.Send(t.Context(), "a", client.Message{Destination: "b"}); err != nil {
				t.Errorf("a send during the revisions of %s failed: %v", name, err)
				cancel()
			}
			latencies = append(latencies, time.Since(startedAt))
		}
		cancel()
		submitters.Wait()
		slices.Sort(latencies)
		median, electionCount := latencies[len(latencies)/2], readTerm(network, "a")-firstTerm
		t.Logf("%s: %d refusals, %d elections, median latency %v", name, refusalCount.Load(), electionCount, median)
		if firstTerm == 0 || refusalCount.Load() == 0 || electionCount != 0 || median >= time.Second {
			t.Errorf("%s: expected refusals, no election after term %d, and a median below 1 s", name, firstTerm)
		}
	}
}
