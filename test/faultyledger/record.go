package faultyledger

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// Result is what an SDK has reported for one message. Its Payload is "CHANNEL/INDEX/VARIANT", where INDEX counts the
// channel's messages from 0. A message that is reported as unsaved is sent again with another VARIANT.
type Result struct {
	Payload string `json:"payload"`
	// Sequence is that of the message's ID, or 0 after an error.
	Sequence uint64 `json:"sequence"`
	// IsUnsaved is set if the error says that no write has saved Payload.
	IsUnsaved bool   `json:"isUnsaved"`
	Error     string `json:"error"`
}

// record has the messages that the source has saved.
type record struct {
	// payloads[i] has the sequence i + 1. Those of faultCompetingSends are empty.
	payloads []string
}

func (r *record) addBlock(block statemachine.Block, result statemachine.Result) {
	for index, encoded := range block.Transactions {
		decoded, _ := ir.DecodeTransaction(encoded)
		transaction, isOfClient := decoded.(*ir.ClientTransaction)
		if !isOfClient {
			continue
		}
		response, _ := ir.DecodeResponse(result.Responses[index])
		for operationIndex, final := range response.Results {
			if final.Err == nil && final.Sent[0].Sequence > uint64(len(r.payloads)) {
				r.payloads = append(r.payloads, string(transaction.Operations[operationIndex].(*ir.Send).Payload))
			}
		}
	}
}

// CountSaved returns the number of messages that the source has saved on channel.
func (l *Ledger) CountSaved(channel int) (count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, payload := range l.record.payloads {
		if strings.HasPrefix(payload, fmt.Sprintf("%d/", channel)) {
			count++
		}
	}
	return count
}

// Check submits the delayed transactions. It then requires that each channel has its messages once each and in order,
// and that results agree with them.
func (l *Ledger) Check(results []Result) {
	l.t.Helper()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.tickCount < faultTickCount || len(l.delayed) > 0 {
		l.runTick()
	}
	l.network.Run(ir.Second)
	payloads, savedCounts := l.record.payloads, make([]int, l.Workload.ChannelCount)
	for _, payload := range payloads {
		if payload == "" {
			continue
		}
		var channel, index int
		if _, err := fmt.Sscanf(payload, "%d/%d/", &channel, &index); err != nil || index != savedCounts[channel] {
			l.t.Fatalf("%+v: the source saved %s, expected index %d of that channel", l.Workload, payload, savedCounts[channel])
		}
		savedCounts[channel]++
	}
	for _, result := range results {
		sequence := uint64(slices.Index(payloads, result.Payload) + 1)
		if (result.IsUnsaved || result.Sequence > 0) && sequence != result.Sequence {
			l.t.Fatalf("%+v: the SDK reported %+v, and the message has sequence %d (0 if unsaved)", l.Workload, result, sequence)
		}
	}
	if slices.Min(savedCounts) < l.Workload.MessageCount {
		l.t.Fatalf("%+v: the channels have %v messages, expected at least MessageCount", l.Workload, savedCounts)
	}
}
