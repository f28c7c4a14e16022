package faultyledger

import (
	"context"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

var errConnectionEnded = ir.Errorf(ir.CodeUnavailable, "the connection has ended, and its transactions may become final")

var errNotLeader = ir.Errorf(ir.CodeNotLeader, "the replica has handed over")

// connection is one call of Submit or SubmitStream. It needs Ledger.mutex.
type connection struct {
	isEnded bool
	// isDeposed is set on a stream that refuses new transactions, and still answers the admitted ones.
	isDeposed bool
	unsent    []*hopgatev1.SubmitStreamResponse
}

func (c *connection) end() { c.isEnded = true }

func convertError(err *ir.Error) *hopgatev1.Error {
	if err == nil {
		return nil
	}
	return &hopgatev1.Error{Code: string(err.Code), Detail: err.Detail, RetryAfterMs: uint32(err.RetryAfter), RetryRate: err.RetryRate}
}

func newRPCError(err *ir.Error) error {
	converted := connect.NewError(connect.CodeFailedPrecondition, err)
	detail, detailErr := connect.NewErrorDetail(convertError(err))
	if detailErr != nil {
		return detailErr
	}
	converted.AddDetail(detail)
	return converted
}

func (l *Ledger) getRulesVersion() uint32 {
	return l.network.Registry.GetLedger(l.source.ID).RulesVersion
}

// ListRevisions reports the ledger's time and rules version, and no revision.
func (l *Ledger) ListRevisions(
	context.Context, *connect.Request[hopgatev1.ListRevisionsRequest],
) (*connect.Response[hopgatev1.ListRevisionsResponse], error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return connect.NewResponse(&hopgatev1.ListRevisionsResponse{TimeMs: uint64(l.network.Now), RulesVersion: l.getRulesVersion()}), nil
}

// Query returns the result of CountSaved for the channel in its request, in decimal.
func (l *Ledger) Query(_ context.Context, request *connect.Request[hopgatev1.QueryRequest]) (*connect.Response[hopgatev1.QueryResponse], error) {
	channel, err := strconv.Atoi(string(request.Msg.Request))
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&hopgatev1.QueryResponse{Response: []byte(strconv.Itoa(l.CountSaved(channel)))}), nil
}

// Submit advances the ledger until the transaction has its answer, and through the RetryAfter of a refusal.
func (l *Ledger) Submit(
	_ context.Context, request *connect.Request[hopgatev1.SubmitRequest],
) (*connect.Response[hopgatev1.SubmitResponse], error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	c := &connection{}
	l.connections[c] = true
	defer delete(l.connections, c)
	var answer *ir.Response
	l.submitTransaction(c, request.Msg.Transaction, func(response ir.Response) { answer = &response })
	for range 1 + l.random.IntN(10) {
		l.runTick()
	}
	for answer == nil && !c.isEnded {
		l.runTick()
	}
	if c.isEnded {
		return nil, newRPCError(errConnectionEnded)
	}
	if answer.Err != nil {
		refusal := *answer.Err
		for ; refusal.RetryAfter > 1; refusal.RetryAfter = max(refusal.RetryAfter-gatewaytest.Tick, 1) {
			l.runTick()
		}
		return nil, newRPCError(&refusal)
	}
	response := &hopgatev1.SubmitResponse{}
	for _, result := range answer.Results {
		converted := &hopgatev1.OperationResult{Error: convertError(result.Err)}
		for _, id := range result.Sent {
			converted.Sent = append(converted.Sent, l.network.Registry.FormatMessageID(id))
		}
		response.Results = append(response.Results, converted)
	}
	return connect.NewResponse(response), nil
}

// SubmitStream sends a heartbeat and the new answers after each answerInterval.
func (l *Ledger) SubmitStream(
	ctx context.Context, stream *connect.BidiStream[hopgatev1.SubmitStreamRequest, hopgatev1.SubmitStreamResponse],
) error {
	c := &connection{}
	l.mutex.Lock()
	l.connections[c] = true
	l.mutex.Unlock()
	defer func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		c.end()
		delete(l.connections, c)
	}()
	go func() {
		for request, err := stream.Receive(); err == nil; request, err = stream.Receive() {
			l.receiveRequest(c, request)
		}
	}()
	for ticks := time.Tick(l.answerInterval); ctx.Err() == nil; <-ticks {
		responses, isEnded := l.takeResponses(c)
		for _, response := range responses {
			if err := stream.Send(response); err != nil {
				return err
			}
		}
		if isEnded {
			break
		}
	}
	return newRPCError(errConnectionEnded)
}

func (l *Ledger) receiveRequest(c *connection, request *hopgatev1.SubmitStreamRequest) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.isEnded {
		return
	}
	if l.hasHandovers && l.random.IntN(4) == 0 {
		l.handOver()
	}
	if c.isDeposed {
		c.unsent = append(c.unsent, &hopgatev1.SubmitStreamResponse{Tag: request.Tag, Error: convertError(errNotLeader)})
		return
	}
	l.submitTransaction(c, request.Transaction, func(answer ir.Response) {
		response := &hopgatev1.SubmitStreamResponse{Tag: request.Tag, Error: convertError(answer.Err)}
		if answer.Err == nil {
			response.Response = answer.Encode()
		}
		if !c.isEnded {
			c.unsent = append(c.unsent, response)
		}
	})
}

func (l *Ledger) takeResponses(c *connection) (responses []*hopgatev1.SubmitStreamResponse, isEnded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if responses, c.unsent = c.unsent, nil; c.isDeposed {
		return append(responses, &hopgatev1.SubmitStreamResponse{Error: convertError(errNotLeader)}), c.isEnded
	}
	return append(responses, &hopgatev1.SubmitStreamResponse{TimeMs: uint64(l.network.Now), RulesVersion: l.getRulesVersion()}), c.isEnded
}
