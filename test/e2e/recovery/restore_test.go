//go:build long

package recovery_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/internal/testnet/audited"
	"github.com/fallowmere/hopgate/ir"
)

// restoreTopology has one path from alpha to beta, over all three protocols. alpha orders the revisions.
const restoreTopology = `
signers: {attestor: {size: 3, threshold: 2}}
ledgers:
  - {name: alpha, replicas: 5, finality_delay_ms: 100}
  - {name: hub, replicas: 4, finality_delay_ms: 100}
  - {name: transit, replicas: 4, finality_delay_ms: 100}
  - {name: beta, replicas: 4, finality_delay_ms: 100}
links:
  - {between: [alpha, hub], protocol: committee}
  - {between: [hub, transit], protocol: optimistic, challenge_window_ms: 1000}
  - {between: [transit, beta], protocol: light_client}
`

type execution struct {
	position int
	payload  string
}

// restoreNetwork sends from alpha to beta, and records what clients see, in lost blocks too.
type restoreNetwork struct {
	*testnet.Network
	t      *testing.T
	client *client.Client
	// archiveDirectory is set by startArchiver.
	archiveDirectory string

	executed map[string]execution
	// sentIndex is the index of the load's last send, and savedIndex that of the last one that was reported saved.
	sentIndex, savedIndex atomic.Int64

	mutex sync.Mutex
	// saved maps IDs to payloads, which are unique.
	saved     map[ir.MessageID]string
	lastSaved ir.MessageID
}

// startLoad sends through one producer until stop is called. Sends may fail while alpha is stopped.
func (n *restoreNetwork) startLoad() (stop func()) {
	producer, err := n.client.NewProducer("alpha")
	n.RequireNoError(err)
	ctx, cancel := context.WithCancel(n.t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		defer producer.Close(ctx) //nolint:errcheck // ctx has ended, which fails the unanswered sends.
		for index := 0; ctx.Err() == nil; index++ {
			payload := fmt.Sprint("payload ", index)
			n.sentIndex.Store(int64(index))
			_ = producer.Send(ctx, client.Message{Destination: "beta", Payload: []byte(payload)},
				func(id ir.MessageID, err error) {
					if err == nil {
						n.recordSaved(id, payload)
						n.savedIndex.Store(int64(index))
					}
				})
			time.Sleep(audited.LoadInterval)
		}
	})
	stop = func() { cancel(); group.Wait() }
	n.t.Cleanup(stop)
	return stop
}

func (n *restoreNetwork) recordSaved(id ir.MessageID, payload string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if earlier, isReused := n.saved[id]; isReused && !n.t.Failed() {
		n.t.Errorf("sequence %d is the ID of %q and of %q", id.Sequence, earlier, payload)
	}
	n.saved[id], n.lastSaved = payload, id
}

func (n *restoreNetwork) getLastSaved() ir.MessageID {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.lastSaved
}

// waitForTraffic waits until a message that is saved from now on has executed.
func (n *restoreNetwork) waitForTraffic() (id ir.MessageID) {
	n.t.Helper()
	before := n.getLastSaved()
	testnet.WaitUntil(n.t, "the load saves a message", func() bool { id = n.getLastSaved(); return id != before })
	testnet.WaitUntil(n.t, n.client.FormatMessageID(id)+" executes", func() bool { return n.isReportedExecuted(id) })
	return id
}

func (n *restoreNetwork) isReportedExecuted(id ir.MessageID) bool {
	status, err := n.client.GetStatus(n.t.Context(), id)
	return err == nil && status.State == client.StateExecuted
}

// readExecutions records beta's inbox. An entry may be read again, but an ID keeps its position.
func (n *restoreNetwork) readExecutions() {
	n.t.Helper()
	position := 0
	n.RequireNoError(n.client.ReadInbox(n.t.Context(), "beta", 0, func(entry client.InboxEntry) error {
		position++
		read := execution{position: position, payload: string(entry.Payload)}
		if earlier, isKnown := n.executed[entry.ID]; isKnown && earlier != read {
			return fmt.Errorf("%s executed as %+v and as %+v", entry.ID, earlier, read)
		}
		n.executed[entry.ID] = read
		return nil
	}))
}

// loseFinalBlocks restarts restored from a backup. The ledger's other replicas miss the lost blocks.
func (n *restoreNetwork) loseFinalBlocks(replicas, restored []string) (lost ir.MessageID) {
	n.t.Helper()
	backups := n.t.TempDir()
	n.KillProcesses(replicas...)
	for _, name := range restored {
		n.RequireNoError(os.CopyFS(filepath.Join(backups, name), os.DirFS(n.Directory.GetDataDirectory(name))))
	}
	maxBackupIndex := n.sentIndex.Load()
	n.MustRun(append([]string{"up"}, replicas...)...)
	n.KillProcesses(replicas[len(restored):]...)
	n.MustRun("client", "add", "lost-revision")
	n.waitForTraffic() // The first responses may be those of retransmissions, whose messages the backup has.
	testnet.WaitUntil(n.t, "a send after the backup is saved", func() bool {
		return n.savedIndex.Load() > maxBackupIndex
	})
	lost = n.waitForTraffic()
	n.waitForArchivedProof(lost)
	n.waitForTraffic()
	n.readExecutions()
	n.KillProcesses(restored...)
	for _, name := range restored {
		n.WipeReplica(name)
		n.RequireNoError(os.CopyFS(n.Directory.GetDataDirectory(name), os.DirFS(filepath.Join(backups, name))))
	}
	n.SimulateVolumeSnapshots(restored...)
	n.MustRun("up")
	return lost
}

func (n *restoreNetwork) requireStop(ledger string) {
	n.t.Helper()
	for _, arguments := range [][]string{
		{"send", "--from", ledger, "--to", "transit", "--payload", "refused"},
		{"inbox", "--ledger", ledger},
		{"profile", "revoke", "--ledger", ledger},
		{"ledger", "losses", ledger},
		{"health"},
	} {
		result := n.Run(arguments...)
		if result.ExitCode != 1 || !strings.Contains(result.Stdout+result.Stderr, "hopgate ledger restore "+ledger) {
			n.t.Fatalf("hopgate %q gave %+v, expected exit status 1 and the restore command", arguments, result)
		}
	}
}

func (n *restoreNetwork) requireReportedLoss(ledger string, lost ir.MessageID) {
	n.t.Helper()
	type lossRow struct {
		Stream      string
		First, Last uint64
		Unopened    bool
	}
	losses := testnet.RunJSON[lossRow](n.Network, "ledger", "losses", ledger)
	losses = slices.DeleteFunc(losses, func(row lossRow) bool {
		return row.Unopened && strings.HasPrefix(row.Stream, ledger+"/") && row.Stream != "alpha/beta/inbox"
	})
	isCovered := len(losses) == 1 && losses[0].First <= lost.Sequence && lost.Sequence <= losses[0].Last
	if ledger == "hub" && len(losses) > 0 || ledger != "hub" && !isCovered {
		n.t.Errorf("the losses of %s are %+v, and a lost block had sequence %d", ledger, losses, lost.Sequence)
	}
}

// checkRepeatableIDs asks as an operator without digests, who sends each unknown_message again.
func (n *restoreNetwork) checkRepeatableIDs() {
	n.t.Helper()
	operator, err := client.Open(string(n.Directory), client.Options{})
	n.RequireNoError(err)
	defer operator.Close()
	for id := range n.saved {
		if _, hasExecuted := n.executed[n.client.FormatMessageID(id)]; !hasExecuted {
			continue
		}
		if _, err := operator.GetStatus(n.t.Context(), id); ir.GetCode(err) == ir.CodeUnknownMessage {
			n.t.Fatalf("sequence %d has executed, and its status is %v", id.Sequence, err)
		}
	}
}

// startArchiver runs `archive --follow` until the test ends.
func (n *restoreNetwork) startArchiver() {
	n.archiveDirectory = n.t.TempDir()
	archiver := n.NewCommand(n.t.Context(), "archive", "--follow", "--output", n.archiveDirectory)
	n.RequireNoError(archiver.Start())
	n.t.Cleanup(func() { _ = archiver.Wait() }) // The end of the context has killed it.
}

// waitForArchivedProof requires the archive to prove the message that the client sent as id, and no other.
func (n *restoreNetwork) waitForArchivedProof(id ir.MessageID) {
	n.t.Helper()
	text, digest := n.client.FormatMessageID(id), n.client.GetSentDigest(id).String()
	testnet.WaitUntil(n.t, "the archive has "+text, func() bool {
		return n.Run("proof", text, "--archive", n.archiveDirectory, "--digest", digest).ExitCode == 0
	})
	other := n.Run("proof", text, "--archive", n.archiveDirectory, "--digest", ir.Hash{1}.String())
	if other.ExitCode != 1 || !strings.Contains(other.Stderr, digest) {
		n.t.Errorf("the proof for another digest gave %+v, expected exit status 1 and the archived digest", other)
	}
}

// checkOutcomes requires that no payload ran twice, and that a message that did not run is not reported as executed.
func (n *restoreNetwork) checkOutcomes() {
	n.t.Helper()
	var reported []ir.MessageID
	for id := range n.saved {
		if n.isReportedExecuted(id) {
			reported = append(reported, id)
		}
	}
	n.readExecutions()
	for _, id := range reported {
		if ran := n.executed[n.client.FormatMessageID(id)].payload; ran != n.saved[id] {
			n.t.Fatalf("sequence %d with %q is reported as executed, and %q ran", id.Sequence, n.saved[id], ran)
		}
	}
	n.checkRepeatableIDs()
	idsByPayload := map[string]string{}
	for id, ran := range n.executed {
		if other, isRepeated := idsByPayload[ran.payload]; isRepeated {
			n.t.Fatalf("%q executed as %s and as %s", ran.payload, id, other)
		}
		idsByPayload[ran.payload] = id
	}
	n.t.Logf("%d saved, %d executed, %d reported as executed", len(n.saved), len(n.executed), len(reported))
}

func TestRolledBackLedgerStopsUntilItIsRestored(t *testing.T) {
	for name, test := range map[string]struct {
		ledger        string
		restoredCount int
	}{
		"source":          {ledger: "alpha", restoredCount: 5},
		"source_majority": {ledger: "alpha", restoredCount: 3},
		"hub":             {ledger: "hub", restoredCount: 4},
		"destination":     {ledger: "beta", restoredCount: 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := &restoreNetwork{
				Network: testnet.Start(t, testnet.Options{Topology: restoreTopology}), t: t,
				saved: map[ir.MessageID]string{}, executed: map[string]execution{},
			}
			var err error
			n.client, err = client.Open(string(n.Directory), client.Options{RequestTimeout: time.Minute})
			n.RequireNoError(err)
			t.Cleanup(n.client.Close)
			n.startArchiver()
			stopLoad := n.startLoad()
			kept := n.waitForTraffic()
			replicas := n.LoadRegistry().GetKeySet(n.LoadRegistry().GetLedgerByName(test.ledger).Validators).Members
			lost := n.loseFinalBlocks(replicas, replicas[:test.restoredCount])
			n.requireStop(test.ledger)

			n.MustRun("ledger", "restore", test.ledger)
			for _, id := range []ir.MessageID{kept, n.waitForTraffic()} {
				proof := n.MustRun("proof", n.client.FormatMessageID(id))
				n.MustRun("verify", testnet.WriteFile(t, "proof.json", proof))
				n.waitForArchivedProof(id)
			}
			n.waitForArchivedProof(lost)
			stopLoad()
			n.requireReportedLoss(test.ledger, lost)
			n.checkOutcomes()
			err = n.client.ReadInbox(t.Context(), "beta", lost.Sequence, func(client.InboxEntry) error { return nil })
			if isRefused := ir.GetCode(err) == ir.CodePruned; isRefused != (test.ledger == "beta") {
				t.Errorf("a read after a cursor from before the rollback has the error %v", err)
			}
		})
	}
}
