package client_test

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

const handoverFinalityDelay = 5 * time.Second

// handoverReplica applies transactions to a fakeLedger while it leads, and answers each after handoverFinalityDelay.
type handoverReplica struct {
	hopgatev1connect.UnimplementedLedgerServiceHandler
	name   string
	ledger *fakeLedger
	leader *atomic.Value
	// formerFault is how the replica treats its streams once it no longer leads: "", "ends" or "withholds".
	formerFault string
}

func (r handoverReplica) SubmitStream(
	ctx context.Context, stream *connect.BidiStream[hopgatev1.SubmitStreamRequest, hopgatev1.SubmitStreamResponse],
) error {
	getRefusal := func() *hopgatev1.Error {
		if leader := r.leader.Load().(string); leader != r.name {
			return &hopgatev1.Error{Code: string(ir.CodeNotLeader), Leader: leader}
		}
		return nil
	}
	responses := make(chan *hopgatev1.SubmitStreamResponse, 1000)
	go func() {
		for request, err := stream.Receive(); err == nil; request, err = stream.Receive() {
			response, delay := &hopgatev1.SubmitStreamResponse{Error: getRefusal()}, time.Duration(0)
			if transaction, _ := ir.DecodeTransaction(request.Transaction); response.Error == nil {
				response, _ = r.ledger.apply(transaction.(*ir.ClientTransaction))
				delay = handoverFinalityDelay
			}
			response.Tag = request.Tag
			time.AfterFunc(delay, func() { responses <- response })
		}
	}()
	heartbeats := time.Tick(300 * time.Millisecond)
	for response := (&hopgatev1.SubmitStreamResponse{RulesVersion: 4}); ctx.Err() == nil; {
		if isLateAnswer := response.Response != nil && getRefusal() != nil; isLateAnswer && r.formerFault == "ends" {
			break
		} else if !isLateAnswer || r.formerFault != "withholds" {
			_ = stream.Send(response) // ctx ends after a failure.
		}
		select {
		case response = <-responses:
		case <-heartbeats:
			response = &hopgatev1.SubmitStreamResponse{RulesVersion: 4, Error: getRefusal()}
		case <-ctx.Done():
		}
	}
	return nil
}

// sendAcrossHandovers sends a message every 50 ms, during two handovers within one finality delay. It returns the number of
// transmissions that a leader had seen before, the longest time to a message's admission, and that to its callback.
func sendAcrossHandovers(t *testing.T, formerFault string) (repeatCount int, maxAdmissionDelay, maxAnswerDelay time.Duration) {
	const messageCount = 200
	var leader atomic.Value
	var lastSequence uint64
	startedAt := time.Now()
	getSendTime := func(index int) time.Time { return startedAt.Add(time.Duration(index) * 50 * time.Millisecond) }
	ledger := newFakeLedger(func(transaction *ir.ClientTransaction) fault {
		if index, _ := strconv.Atoi(getFirstPayload(transaction)); transaction.Sequence <= lastSequence {
			repeatCount++
		} else {
			lastSequence, maxAdmissionDelay = transaction.Sequence, max(maxAdmissionDelay, time.Since(getSendTime(index)))
		}
		return fault{}
	})
	description := newTopology("AB")
	description.Ledgers[0].FinalityDelay = ir.Duration(handoverFinalityDelay.Milliseconds())
	leader.Store("A-r1")
	sdk := startFakeNetwork(t, description, client.Options{}, func(name string) hopgatev1connect.LedgerServiceHandler {
		return handoverReplica{name: name, ledger: ledger, leader: &leader, formerFault: formerFault}
	})
	producer := newProducer(t, sdk, client.ProducerOptions{})
	var results []sendResult
	for index := range messageCount {
		time.Sleep(time.Until(getSendTime(index)))
		if successor := map[int]string{120: "A-r4", 150: "A-r2"}[index]; successor != "" {
			leader.Store(successor)
		}
		mustSucceed(t, producer.Send(t.Context(), newOrderedMessage(strconv.Itoa(index), ""), func(id ir.MessageID, err error) {
			results, maxAnswerDelay = append(results, sendResult{index, id, err}), max(maxAnswerDelay, time.Since(getSendTime(index)))
		}))
	}
	mustSucceed(t, producer.Close(t.Context()))
	if saved := ledger.getPayloads(); checkResults(t, results, saved) > 0 || len(saved) != messageCount {
		t.Errorf("the ledger saved %d messages, expected %d", len(saved), messageCount)
	}
	return repeatCount, maxAdmissionDelay, maxAnswerDelay
}

func TestHandoverRepeatsNoTransactionAndDelaysNoMessage(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const connectionDelay = 15 * time.Millisecond
		repeatCount, admissionDelay, answerDelay := sendAcrossHandovers(t, "")
		if repeatCount > 0 || admissionDelay > connectionDelay || answerDelay > handoverFinalityDelay+connectionDelay {
			t.Errorf("%d transactions are repeated, and a message waits %s for its admission and %s for its callback; expected 0, %s and %s",
				repeatCount, admissionDelay, answerDelay, connectionDelay, handoverFinalityDelay+connectionDelay)
		}
	})
}

func TestProducerRepeatsWhatAFormerLeaderDoesNotAnswer(t *testing.T) {
	for _, formerFault := range []string{"ends", "withholds"} {
		runSubtestInVirtualTime(t, formerFault, func(t *testing.T) {
			const expected = 3*handoverFinalityDelay + 3*time.Second // A repeat can meet the second handover.
			if _, _, answerDelay := sendAcrossHandovers(t, formerFault); answerDelay > expected {
				t.Errorf("a message waits %s for its callback, expected at most %s", answerDelay, expected)
			}
		})
	}
}
