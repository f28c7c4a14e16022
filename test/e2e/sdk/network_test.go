package sdk_test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/verifier"
)

func mustSucceed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startNetwork(t *testing.T) (context.Context, *testnet.Network, *client.Client) {
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: A, replicas: 5, finality_delay_ms: 300}, {name: B, replicas: 4, finality_delay_ms: 20}]
links: [{between: [A, B], protocol: light_client}]
`})
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	t.Cleanup(cancel)
	return ctx, network, openClient(t, network)
}

func openClient(t *testing.T, network *testnet.Network) *client.Client {
	sdk, err := client.Open(string(network.Directory), client.Options{})
	mustSucceed(t, err)
	t.Cleanup(sdk.Close)
	return sdk
}

var errDone = errors.New("done")

func TestProducerAndStreamSurviveAPausedAndAKilledLeader(t *testing.T) {
	const phaseLength, phaseCount = 400, 3
	ctx, network, sdk := startNetwork(t)
	producer, finishedCount := newProducer(t, sdk, client.ProducerOptions{}), uint64(0)
	followed := make(chan error, 1)
	for index := range phaseLength * phaseCount {
		mustSucceed(t, producer.Send(ctx, client.Message{Destination: "B", Ordered: true, Payload: []byte(strconv.Itoa(index))}, func(id ir.MessageID, err error) {
			if finishedCount++; err != nil || id.Sequence != finishedCount {
				t.Errorf("message %d has the ID %v and the error %v", index, id, err)
			}
		}))
		switch time.Sleep(time.Millisecond); index {
		case 0:
			mustSucceed(t, producer.Flush(ctx)) // Streams now start on the leader.
			go func() { followed <- followSaved(ctx, sdk, phaseLength*phaseCount) }()
		case phaseLength:
			paused := network.WaitForLeader("A")
			network.PauseProcesses(paused)
			mustSucceed(t, producer.Flush(ctx))
			network.ResumeProcesses(paused)
		case 2 * phaseLength:
			network.KillProcesses(network.WaitForLeader("A"))
		}
	}
	mustSucceed(t, producer.Close(ctx))
	if err := <-followed; !errors.Is(err, errDone) {
		t.Fatal(err)
	}
	err := sdk.FollowInbox(ctx, "B", 0, func(entry client.InboxEntry) error {
		if string(entry.Payload) != fmt.Sprint(entry.Cursor-1) {
			return fmt.Errorf("unexpected entry %+v", entry)
		}
		if entry.Cursor == phaseLength*phaseCount {
			return errDone
		}
		return nil
	})
	if !errors.Is(err, errDone) {
		t.Fatal(err)
	}
}

// followSaved returns errDone after count Saved events of ledger A, unless one is missing or repeated.
func followSaved(ctx context.Context, sdk *client.Client, count uint64) error {
	var lastIndex, lastSequence uint64
	return sdk.FollowEvents(ctx, "A", 0, func(block *event.Block) error {
		if lastIndex++; block.Index != lastIndex {
			return fmt.Errorf("block %d, expected %d", block.Index, lastIndex)
		}
		for _, saved := range block.Events {
			if saved.Kind != event.Saved {
				continue
			}
			if lastSequence++; saved.ID.Sequence != lastSequence {
				return fmt.Errorf("message %d, expected %d", saved.ID.Sequence, lastSequence)
			}
		}
		if lastSequence == count {
			return errDone
		}
		return nil
	})
}

// installRevision makes changes on both ledgers, without saving them in the network directory.
func installRevision(ctx context.Context, t *testing.T, network *testnet.Network, sdk *client.Client, changes registry.Records) {
	current := sdk.RefreshRegistry(ctx)
	signed, err := current.SignRevision("test", changes, network.Directory.GetOperatorKeyring())
	mustSucceed(t, err)
	for _, ledger := range []string{"A", "B"} {
		// A relayer may install the revision first, so only its presence is checked.
		_, err := sdk.SubmitTransaction(ctx, ledger, (&ir.RevisionTransaction{Revision: signed}).Encode())
		testnet.WaitUntil(t, fmt.Sprint("the revision is in force; its submission returned ", err), func() bool {
			overview, err := sdk.GetOverview(ctx, ledger)
			return err == nil && overview.Revision > current.Revision()
		})
	}
}

func TestReadsAndRevisions(t *testing.T) {
	ctx, network, sdk := startNetwork(t)
	genesis := sdk.Registry()
	first, err := sdk.Send(ctx, "A", client.Message{Destination: "B"})
	mustSucceed(t, err)
	_, err = sdk.WaitForOutcome(ctx, first, nil)
	mustSucceed(t, err)

	ledger := *genesis.GetLedgerByName("A")
	ledger.Limits.PayloadBytes = 512 << 10
	installRevision(ctx, t, network, sdk, registry.Records{Ledgers: []registry.Ledger{ledger}})
	second, err := openClient(t, network).Send(ctx, "A", client.Message{Destination: "B", Payload: make([]byte, 512<<10)})
	mustSucceed(t, err)
	_, err = sdk.WaitForOutcome(ctx, second, nil)
	mustSucceed(t, err)
	for revisionCount, id := range []ir.MessageID{first, second} {
		proof, err := sdk.GetProof(ctx, id)
		mustSucceed(t, err)
		if _, err := verifier.VerifyProof(genesis, standard.NewSet(), proof); err != nil || len(proof.Revisions) != revisionCount {
			t.Errorf("the proof of %v has %d revisions and the error %v", id, len(proof.Revisions), err)
		}
	}

	if bounds, err := sdk.GetLogBounds(ctx, "B", client.LogHistory); err != nil || bounds != (client.LogBounds{First: 1, Next: 3}) {
		t.Errorf("the history has the bounds %v and the error %v", bounds, err)
	}
	err = sdk.FollowLog(ctx, "B", client.LogHistory, 1, func(index uint64, record []byte) error {
		history, err := ir.DecodeHistory(genesis.Network(), record)
		mustSucceed(t, err)
		proof := &ir.Proof{}
		proof.Journey, err = history.BuildJourney(history.Find(second))
		mustSucceed(t, err)
		proof.Certificate, proof.Revisions, err = sdk.CertifyHistory(ctx, "B", index)
		mustSucceed(t, err)
		_, err = verifier.VerifyProof(genesis, standard.NewSet(), proof)
		return errors.Join(err, errDone)
	})
	if err.Error() != errDone.Error() {
		t.Fatal(err)
	}

	var answers []string
	err = sdk.FollowQuery(ctx, "B", "lending", []byte(`{"method":"balance","account":"admin"}`), func(answer []byte) error {
		if answers = append(answers, string(answer)); len(answers) == 2 {
			return errDone
		}
		_, err := sdk.Call(ctx, "B", client.Call{Application: "lending", Input: []byte(`{"method":"mint","account":"admin","amount":731}`)})
		return err
	})
	if !errors.Is(err, errDone) || !strings.Contains(answers[1], "731") {
		t.Errorf("FollowQuery gave %q and %v", answers, err)
	}
	if _, err := sdk.SubmitTransaction(ctx, "A", []byte{ir.Version}); ir.GetCode(err) != ir.CodeMalformed || errors.Is(err, client.ErrUnknownFate) {
		t.Errorf("a truncated transaction has the error %v", err)
	}

	network.MustRun("down", "A")
	if status, err := sdk.GetStatus(ctx, first); err != nil || status.State != client.StateExecuted {
		t.Errorf("without its source, a decided message has the status %+v and the error %v", status, err)
	}
	second.Sequence++
	if status, err := sdk.GetStatus(ctx, second); ir.GetCode(err) != ir.CodeUnavailable {
		t.Errorf("without its source, an unsaved ID has the status %+v and the error %v", status, err)
	}
}

func newProducer(t testing.TB, sdk *client.Client, options client.ProducerOptions) *client.Producer {
	producer, err := sdk.NewProducerWithOptions("A", options)
	if err != nil {
		t.Fatal(err)
	}
	return producer
}
