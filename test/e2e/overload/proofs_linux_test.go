//go:build long

package overload_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/internal/testnet"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	rpc "github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

// BenchmarkProofsFromLargeBlocks has 32 readers ask one replica for the proofs of random messages.
func BenchmarkProofsFromLargeBlocks(b *testing.B) {
	f := newFixture(b)
	replica, firstSequence := f.leaders[destinationID], len(heavyClients)*largeMessageCount+1
	transport := f.newTransport(lightClient, replica)
	service := rpc.NewLedgerServiceClient(&http.Client{Transport: transport}, f.getURL(replica))
	b.Run("readers=32", func(b *testing.B) {
		var startedCount atomic.Int64
		var readers sync.WaitGroup
		for range 32 {
			readers.Go(func() {
				for !b.Failed() && startedCount.Add(1) <= int64(b.N) {
					sequence := firstSequence + rand.IntN(smallMessageCount)
					request := &hopgatev1.GetProofRequest{Id: fmt.Sprint("A/B/inbox/", sequence)}
					if _, err := service.GetProof(b.Context(), connect.NewRequest(request)); err != nil {
						b.Error(err)
					}
				}
			})
		}
		readers.Wait()
		size, err := testnet.ReadPeakMemory(f.GetPID(replica))
		f.RequireNoError(err)
		b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "proofs/s")
		b.ReportMetric(float64(size>>20), "peak-MiB")
	})
}
