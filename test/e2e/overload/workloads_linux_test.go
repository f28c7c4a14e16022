//go:build long

package overload_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/api"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	rpc "github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

const (
	// A round has up to transactionCount different transactions or roundBytes, and then repeats them.
	transactionCount, roundBytes = 32, 16 << 20
	// maxPayloadBytes bounds the large payloads of a run, each of which is on disk about 20 times.
	maxPayloadBytes = 64 << 20
	// maxBatchLength is the limit of the reads about several messages.
	maxBatchLength = 256
	// destinationLink leads from A to B.
	destinationLink = 2
)

// workload is a kind of load on the replicas of ledger.
type workload struct {
	name   string
	ledger ir.LedgerID
	run    func(context.Context, *load)
}

func listWorkloads() []workload {
	inboxQuery := inbox.EncodeRead(0, 1000)
	return []workload{
		newWriteWorkload("empty sends", ir.MaxOperations, drawSend),
		newWriteWorkload("large sends", 2, drawLargeSend),
		newWriteWorkload("large calls", 2, drawLargeCall),
		newWriteWorkload("new channels", ir.MaxOperations, drawOrderedSend),
		newWriteWorkload("new policies", ir.MaxOperations, drawSendWithPolicy),
		newWriteWorkload("retries and cancellations", ir.MaxOperations, drawRetry),
		newWriteWorkload("refused operations", ir.MaxOperations, drawRefusedOperation),
		{"profiles", sourceID, requestProfiles},
		{"unfinished bodies", sourceID, sendUnfinishedBodies},
		{"compressed bodies", sourceID, sendCompressedBodies},
		{"scrapes", sourceID, sendScrapes},
		newReadWorkload(sourceID, rpc.LedgerServiceGetSourceStatusProcedure, func(random *rand.Rand) proto.Message {
			return &hopgatev1.GetSourceStatusRequest{Id: fmt.Sprint("A/C/inbox/", 1+random.IntN(largeMessageCount))}
		}),
		newReadWorkload(sourceID, rpc.LedgerServiceListUnsettledProcedure, func(random *rand.Rand) proto.Message {
			return &hopgatev1.ListUnsettledRequest{
				OverdueOnly: drawElement(random, false, true), NeedsResolutionOnly: random.IntN(8) == 0,
				Destination: drawElement(random, "", "B", "C"), Application: drawElement(random, "", inbox.Name),
			}
		}),
		newReadWorkload(sourceID, rpc.LedgerServiceListRefusalsProcedure, func(*rand.Rand) proto.Message {
			return &hopgatev1.ListRefusalsRequest{}
		}),
		newReadWorkload(sourceID, rpc.LedgerServiceListRevisionsProcedure, func(*rand.Rand) proto.Message {
			return &hopgatev1.ListRevisionsRequest{}
		}),
		newReadWorkload(sourceID, rpc.LedgerServiceGetReplicaStatusProcedure, func(*rand.Rand) proto.Message {
			return &hopgatev1.GetReplicaStatusRequest{}
		}),
		newReadWorkload(destinationID, rpc.LedgerServiceGetLogBoundsProcedure, func(random *rand.Rand) proto.Message {
			return &hopgatev1.GetLogBoundsRequest{Log: drawLog(random)}
		}),
		newReadWorkload(destinationID, rpc.LedgerServiceFindArrivalProcedure, func(random *rand.Rand) proto.Message {
			return &hopgatev1.FindArrivalRequest{Link: destinationLink, SenderHeight: random.Uint64N(1000)}
		}),
		newReadWorkload(destinationID, rpc.LedgerServiceListArrivalsProcedure, func(*rand.Rand) proto.Message {
			return &hopgatev1.ListArrivalsRequest{Link: destinationLink}
		}),
		newReadWorkload(sourceID, rpc.LedgerServiceListChannelsProcedure, func(*rand.Rand) proto.Message {
			return &hopgatev1.ListChannelsRequest{}
		}),
		newReadWorkload(sourceID, rpc.LedgerServiceGetOverviewProcedure, func(*rand.Rand) proto.Message {
			return &hopgatev1.GetOverviewRequest{}
		}),
		newReadWorkload(destinationID, rpc.LedgerServiceGetProofProcedure, func(random *rand.Rand) proto.Message {
			return &hopgatev1.GetProofRequest{Id: drawExecutedID(random)}
		}),
		newReadWorkload(destinationID, rpc.LedgerServiceGetDestinationStatusProcedure,
			func(random *rand.Rand) proto.Message {
				return &hopgatev1.GetDestinationStatusRequest{Id: drawExecutedID(random)}
			}),
		newReadWorkload(destinationID, rpc.LedgerServiceCertifyHistoryProcedure, func(random *rand.Rand) proto.Message {
			return &hopgatev1.CertifyHistoryRequest{Index: 1 + random.Uint64N(16)}
		}),
		newReadWorkload(destinationID, rpc.LedgerServiceReadInboxProcedure, func(random *rand.Rand) proto.Message {
			return &hopgatev1.ReadInboxRequest{After: random.Uint64N(16)}
		}),
		newReadWorkload(destinationID, rpc.LedgerServiceQueryProcedure, func(*rand.Rand) proto.Message {
			return &hopgatev1.QueryRequest{Application: inbox.Name, Request: inboxQuery}
		}),
		newStreamWorkload(destinationID, rpc.LedgerServiceFollowInboxProcedure, func(random *rand.Rand) proto.Message {
			return &hopgatev1.FollowInboxRequest{After: random.Uint64N(16)}
		}),
		newStreamWorkload(destinationID, rpc.LedgerServiceFollowQueryProcedure, func(*rand.Rand) proto.Message {
			return &hopgatev1.FollowQueryRequest{Application: inbox.Name, Request: inboxQuery}
		}),
		newStreamWorkload(destinationID, rpc.LedgerServiceFollowLogProcedure, func(random *rand.Rand) proto.Message {
			return &hopgatev1.FollowLogRequest{Log: drawLog(random)}
		}),
		newStreamWorkload(sourceID, rpc.LedgerServiceFollowOutcomesProcedure, func(random *rand.Rand) proto.Message {
			return &hopgatev1.FollowOutcomesRequest{Application: drawElement(random, "", "lending")}
		}),
		newStreamWorkload(sourceID, rpc.LedgerServiceFollowSequencesProcedure, func(random *rand.Rand) proto.Message {
			return &hopgatev1.FollowSequencesRequest{Source: "A", Destination: drawElement(random, "B", "C"), Application: inbox.Name}
		}),
		newReadWorkload(sourceID, rpc.LedgerServiceListOutcomesProcedure, func(random *rand.Rand) proto.Message {
			return &hopgatev1.ListOutcomesRequest{Application: drawElement(random, "", "lending")}
		}),
		newReadWorkload(sourceID, rpc.LedgerServiceListMessagesProcedure, func(random *rand.Rand) proto.Message {
			return &hopgatev1.ListMessagesRequest{Channel: drawElement(random, "", "absent"), Verdicts: []string{drawElement(random, "pending", "executed", "failed")}}
		}),
		newReadWorkload(sourceID, rpc.LedgerServiceGetKeyResultProcedure, func(random *rand.Rand) proto.Message {
			return &hopgatev1.GetKeyResultRequest{Sender: drawElement(random, heavyClients...), Key: fmt.Sprint(random.Uint64())}
		}),
		newReadWorkload(sourceID, rpc.LedgerServiceGetSettlementsProcedure, func(random *rand.Rand) proto.Message {
			request := &hopgatev1.GetSettlementsRequest{}
			for range maxBatchLength {
				request.Ids = append(request.Ids, drawExecutedID(random))
			}
			return request
		}),
		newReadWorkload(destinationID, rpc.LedgerServiceGetDestinationStatusesProcedure, func(random *rand.Rand) proto.Message {
			request := &hopgatev1.GetDestinationStatusesRequest{}
			for range maxBatchLength {
				request.Requests = append(request.Requests, &hopgatev1.GetDestinationStatusRequest{Id: drawExecutedID(random)})
			}
			return request
		}),
	}
}

func TestEveryProcedureHasAWorkload(t *testing.T) {
	// The write workloads use both.
	names := []string{rpc.LedgerServiceSubmitProcedure, rpc.LedgerServiceSubmitStreamProcedure}
	for _, listed := range listWorkloads() {
		names = append(names, listed.name)
	}
	for method := range reflect.TypeFor[rpc.LedgerServiceClient]().Methods() {
		if path := "/" + rpc.LedgerServiceName + "/" + method.Name; !slices.Contains(names, path) {
			t.Errorf("%s has no workload", path)
		}
	}
}

func drawLog(random *rand.Rand) hopgatev1.Log {
	return drawElement(random, hopgatev1.Log_LOG_EVENTS, hopgatev1.Log_LOG_HISTORY)
}

// drawExecutedID returns the ID of a large message, or of one in a large block.
func drawExecutedID(random *rand.Rand) string {
	return fmt.Sprint("A/B/inbox/", 1+random.IntN(drawElement(random, largeMessageCount, smallMessageCount)))
}

func newReadWorkload(ledger ir.LedgerID, path string, drawMessage func(*rand.Rand) proto.Message) workload {
	return workload{path, ledger, func(ctx context.Context, l *load) {
		l.repeatRequests(ctx, drawElement(l.random, 256, maxRequestCount), func(random *rand.Rand) *http.Request {
			return l.newUnaryRequest(path, l.encodeMessage(drawMessage(random)))
		})
	}}
}

func newStreamWorkload(ledger ir.LedgerID, path string, drawMessage func(*rand.Rand) proto.Message) workload {
	return workload{path, ledger, func(ctx context.Context, l *load) {
		l.repeatRequests(ctx, maxStreamCount, func(random *rand.Rand) *http.Request {
			return l.newStreamRequest(path, bytes.NewReader(l.encodeEnvelope(drawMessage(random))))
		})
	}}
}

// newWriteWorkload submits transactions of operationCount operations, as requests or in streams.
func newWriteWorkload(name string, operationCount int, drawOperation func(*load) ir.Operation) workload {
	return workload{name, sourceID, func(ctx context.Context, l *load) {
		isStreamed := drawElement(l.random, false, true)
		var bodies [][]byte
		for size := 0; len(bodies) < transactionCount && size < roundBytes; size += len(bodies[len(bodies)-1]) {
			operations := make([]ir.Operation, operationCount)
			for index := range operations {
				operations[index] = drawOperation(l)
			}
			if signed := l.signTransaction(l.clientName, l.random.Uint64(), operations); isStreamed {
				bodies = append(bodies, l.encodeEnvelope(&hopgatev1.SubmitStreamRequest{Tag: 1, Transaction: signed}))
			} else {
				bodies = append(bodies, l.encodeMessage(&hopgatev1.SubmitRequest{Transaction: signed}))
			}
		}
		if !isStreamed {
			l.repeatRequests(ctx, drawElement(l.random, 64, maxRequestCount), func(random *rand.Rand) *http.Request {
				return l.newUnaryRequest(rpc.LedgerServiceSubmitProcedure, drawElement(random, bodies...))
			})
			return
		}
		l.repeatRequests(ctx, drawElement(l.random, 4, maxStreamCount), func(random *rand.Rand) *http.Request {
			readers := make([]io.Reader, 256)
			for index := range readers {
				readers[index] = bytes.NewReader(drawElement(random, bodies...))
			}
			return l.newStreamRequest(rpc.LedgerServiceSubmitStreamProcedure, io.MultiReader(readers...))
		})
	}}
}

func newSend(l *load) *ir.Send {
	return &ir.Send{Destination: drawElement(l.random, destinationID, stoppedID), Application: inbox.Name}
}

func drawSend(l *load) ir.Operation { return newSend(l) }

func drawLargeSend(l *load) ir.Operation {
	send := newSend(l)
	if send.Payload = make([]byte, ir.MaxPayloadSize); l.payloadBytes.Add(ir.MaxPayloadSize) > maxPayloadBytes {
		send.Timeout = 1 // The source refuses it.
	}
	return send
}

func drawLargeCall(l *load) ir.Operation {
	return &ir.Call{
		Application: drawElement(l.random, inbox.Name, "lending", "governance"),
		Input:       []byte(`{"actions":[` + strings.Repeat("{},", ir.MaxPayloadSize/3-8) + "{}]}"),
	}
}

func drawOrderedSend(l *load) ir.Operation {
	send := newSend(l)
	send.Channel, send.Ordered = fmt.Sprintf("%0*d", ir.MaxNameSize, l.random.Uint64()), true
	return send
}

func drawSendWithPolicy(l *load) ir.Operation {
	send := newSend(l)
	send.Policy.ExcludedLedgers = []ir.LedgerID{stoppedID + 1 + ir.LedgerID(l.random.IntN(30_000))}
	send.Timeout = ir.Duration(l.random.Int64N(int64(ir.MaxTimeout)))
	return send
}

// drawRetry selects one of the client's own large messages to the stopped ledger.
func drawRetry(l *load) ir.Operation {
	firstSequence := slices.Index(heavyClients, l.clientName)*largeMessageCount + 1
	id := ir.MessageID{
		Stream:   ir.Stream{Source: sourceID, Destination: stoppedID, Application: inbox.Name},
		Sequence: uint64(firstSequence + l.random.IntN(largeMessageCount)),
	}
	if l.random.IntN(ir.MaxOperations) == 0 && id.Sequence%largeMessageCount == 0 {
		return &ir.Cancel{ID: id}
	}
	return &ir.Retry{ID: id}
}

func drawRefusedOperation(l *load) ir.Operation {
	return drawElement[ir.Operation](l.random,
		&ir.DetachArchive{}, &ir.Call{Application: inbox.Name}, &ir.Call{Application: "x"},
		&ir.Send{Application: inbox.Name}, &ir.Archive{},
		&ir.AdvanceStream{Destination: stoppedID, Application: inbox.Name, Next: 1 << 40},
		&ir.Resolve{Outcome: ir.Outcome{Verdict: ir.VerdictCancelled}},
		&ir.DeleteChannel{
			Destination: stoppedID, Application: inbox.Name, Sender: l.clientName,
			Channel: fmt.Sprint(l.random.Uint64()),
		})
}

func sendUnfinishedBodies(ctx context.Context, l *load) {
	body := l.encodeEnvelope(&hopgatev1.SubmitStreamRequest{Tag: 1, Transaction: make([]byte, ir.MaxTransactionSize)})
	l.repeatRequests(ctx, maxStreamCount, func(*rand.Rand) *http.Request {
		unfinished := io.MultiReader(bytes.NewReader(body[:len(body)-1]), blockedReader{ctx})
		return l.newStreamRequest(rpc.LedgerServiceSubmitStreamProcedure, unfinished)
	})
}

func sendCompressedBodies(ctx context.Context, l *load) {
	var body bytes.Buffer
	compressor := gzip.NewWriter(&body)
	message := &hopgatev1.SubmitRequest{Transaction: make([]byte, ir.MaxTransactionSize)}
	_, err := compressor.Write(l.encodeMessage(message))
	if err := errors.Join(err, compressor.Close()); err != nil {
		l.t.Error(err)
	}
	l.repeatRequests(ctx, maxRequestCount, func(*rand.Rand) *http.Request {
		request := l.newUnaryRequest(rpc.LedgerServiceSubmitProcedure, body.Bytes())
		request.Header.Set("Content-Encoding", "gzip")
		return request
	})
}

func sendScrapes(ctx context.Context, l *load) {
	l.repeatRequests(ctx, maxRequestCount, func(random *rand.Rand) *http.Request {
		path := drawElement(random, api.MetricsPath, api.HealthPath, netdir.StatusPath)
		return l.newRequest(http.MethodGet, path, "", nil)
	})
}

func requestProfiles(ctx context.Context, l *load) {
	l.repeatRequests(ctx, maxRequestCount, func(random *rand.Rand) *http.Request {
		name := drawElement(random, "goroutine?debug=2", "heap?gc=1")
		return l.newRequest(http.MethodGet, api.ProfilePath+name, "", nil)
	})
}
