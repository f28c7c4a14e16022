package virtualnet_test

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/governance"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/apps/lending"
	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/actor/actortest"
	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/internal/virtualnet"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/lightclient"
	"github.com/fallowmere/hopgate/protocol/optimistic"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

const alpha, beta ir.LedgerID = 1, 2

// chainApplication sends a second message from the outcome callback of a message with the payload "first".
type chainApplication struct{ inbox.Application }

func (chainApplication) OnOutcome(ctx app.Context, message app.Message, _ ir.Outcome) (err error) {
	if string(message.Payload) == "first" {
		_, err = ctx.Send(app.Send{Destination: "beta", Payload: []byte("second")})
	}
	return err
}

// OnMessage defers the payload "deferred" for the first 20 s of a run.
func (a chainApplication) OnMessage(ctx app.Context, message app.Message) ([]byte, error) {
	if string(message.Payload) == "deferred" && ctx.Time().Sub(actortest.StartTime) < 20*time.Second {
		return nil, app.Deferf("too early")
	}
	return a.Application.OnMessage(ctx, message)
}

// pair is a network of the ledgers alpha and beta.
type pair struct {
	*virtualnet.Network
	t        *testing.T
	current  *registry.Registry
	isForced bool
}

type backup map[string]*storage.MemoryDisk

func startPair(t *testing.T, protocol string) *pair {
	t.Helper()
	n := &pair{t: t}
	description, err := topology.Parse([]byte(`
signers: {attestor: {size: 3, threshold: 2}}
ledgers: [{name: alpha, replicas: 5, finality_delay_ms: 200}, {name: beta, replicas: 4, finality_delay_ms: 200}]
links: [{between: [alpha, beta], protocol: ` + protocol + `}]`))
	n.requireNoError(err)
	n.Network, err = virtualnet.New(description, virtualnet.Options{
		Seed: 1, ChallengeWindow: 2 * ir.Second,
		Applications:     []app.Application{chainApplication{}, lending.Application{}, governance.Application{}},
		ConfigureReplica: func(_ string, config *ledger.Config) { config.ForceRecovery = n.isForced },
	})
	n.requireNoError(err)
	n.current = n.Registry
	return n
}

func (n *pair) requireNoError(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (n *pair) waitUntil(description string, condition func() bool) {
	n.t.Helper()
	if !n.World.RunUntil(condition, 2*time.Minute) {
		n.t.Fatalf("timeout while waiting until %s", description)
	}
}

func (n *pair) waitForLeader(id ir.LedgerID) {
	n.t.Helper()
	n.waitUntil("the ledger has a leader", func() bool { return n.GetGateway(id) != nil })
}

func (n *pair) listReplicas(id ir.LedgerID) []string { return n.Registry.GetValidators(id).Members }

func (n *pair) submitTransaction(id ir.LedgerID, transaction ir.Transaction) (response ir.Response) {
	n.t.Helper()
	n.waitForLeader(id)
	isDone := false
	n.Submit(id, transaction, func(final ir.Response) { response, isDone = final, true })
	n.waitUntil("the transaction has a response", func() bool { return isDone })
	return response
}

func (n *pair) requireCode(expected ir.Code, id ir.LedgerID, transaction ir.Transaction) {
	n.t.Helper()
	err := n.submitTransaction(id, transaction).Err
	if err == nil && expected != "" || err != nil && err.Code != expected {
		n.t.Fatalf("the %T has the error %v, expected the code %q", transaction, err, expected)
	}
}

func (n *pair) signSend(source ir.LedgerID, payload string) *ir.ClientTransaction {
	send := &ir.Send{Destination: alpha + beta - source, Application: inbox.Name, Payload: []byte(payload)}
	return n.SignOperations(source, send)
}

func (n *pair) saveMessage(source ir.LedgerID, payload string) ir.MessageID {
	n.t.Helper()
	response := n.submitTransaction(source, n.signSend(source, payload))
	if response.Err != nil || response.Results[0].Err != nil {
		n.t.Fatalf("the send has the response %+v", response)
	}
	return response.Results[0].Sent[0]
}

func (n *pair) waitForExecution(id ir.MessageID) ir.MessageID {
	n.t.Helper()
	n.waitUntil("the message is settled as executed", func() bool {
		status, _ := n.GetGateway(id.Source).GetSourceStatus(id)
		return status.Verdict == ir.VerdictExecuted
	})
	return id
}

// exchangeMessages executes one message from alpha and one to alpha.
func (n *pair) exchangeMessages() (outbound, inbound ir.MessageID) {
	n.t.Helper()
	outbound, inbound = n.saveMessage(alpha, "outbound"), n.saveMessage(beta, "inbound")
	return n.waitForExecution(outbound), n.waitForExecution(inbound)
}

func (n *pair) copyDisks(replicas ...string) backup {
	disks := backup{}
	for _, name := range replicas {
		disks[name] = n.Disks[name].Clone()
	}
	return disks
}

func (n *pair) backUpAlpha() backup { return n.copyDisks(n.listReplicas(alpha)...) }

func (n *pair) restartFrom(disks backup) {
	for _, name := range slices.Sorted(maps.Keys(disks)) {
		n.World.PowerOff(name)
		n.Disks[name] = disks[name].Clone()
		n.Start(name)
	}
}

func (n *pair) installRevision(id ir.LedgerID, changes registry.Records) {
	n.t.Helper()
	signed, err := n.current.SignRevision("test", changes, n.OperatorKeys)
	n.requireNoError(err)
	n.current, err = n.current.Apply(signed)
	n.requireNoError(err)
	n.requireCode("", id, &ir.RevisionTransaction{Revision: signed})
}

// signRestore installs the next incarnation of alpha on the ledger id.
func (n *pair) signRestore(id ir.LedgerID) {
	n.t.Helper()
	record := *n.current.GetLedger(alpha)
	record.Incarnation++
	n.installRevision(id, registry.Records{Ledgers: []registry.Ledger{record}})
}

func (n *pair) restoreAlpha() {
	n.t.Helper()
	n.signRestore(alpha)
	n.waitUntil("alpha has the stream ends", func() bool { return len(n.GetGateway(alpha).ListPendingSources()) == 0 })
}

// replaceKeys activates a second epoch of alpha's validators.
func (n *pair) replaceKeys(editFirst func(*registry.Epoch)) {
	n.t.Helper()
	keySet := *n.Registry.GetValidators(alpha)
	first, second := keySet.Epochs[0], registry.Epoch{Threshold: keySet.Epochs[0].Threshold}
	editFirst(&first)
	for index, member := range keySet.Members {
		key := signature.NewPrivateKey(signature.Seed{byte(index)})
		second.Keys = append(second.Keys, n.ProcessKeys[member].Add(key))
	}
	keySet.Epochs, keySet.Active = []registry.Epoch{first, second}, 2
	n.installRevision(alpha, registry.Records{KeySets: []registry.KeySet{keySet}})
}

// forgeCertificate signs statement with the first keys of the validators of signer.
func (n *pair) forgeCertificate(signer ir.LedgerID, statement ir.Statement) ir.Quorum {
	n.t.Helper()
	keys := signature.Keyring{}
	for _, name := range n.listReplicas(signer) {
		maps.Copy(keys, n.ProcessKeys[name])
	}
	certificate, err := (&forge.Forge{Registry: n.Registry, Keyring: keys}).Certify(signer, statement)
	n.requireNoError(err)
	return certificate
}

func (n *pair) getOverview(id ir.LedgerID) inspect.Overview { return n.GetGateway(id).GetOverview(0) }

// requireStop checks that alpha refuses the first transaction that its leader considers.
func (n *pair) requireStop() {
	n.t.Helper()
	n.requireCode(ir.CodeRolledBack, alpha, n.signSend(alpha, "refused"))
}

func TestRolledBackLedgerStopsAndIsRestored(t *testing.T) {
	for _, protocol := range []string{"light_client", "committee", "optimistic"} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			n := startPair(t, protocol)
			_, kept := n.exchangeMessages()
			disks := n.backUpAlpha()
			lostOutbound, lostInbound := n.exchangeMessages()
			n.restartFrom(disks)
			n.requireStop()

			proof, refusal := n.GetGateway(alpha).BuildProof(kept)
			if refusal != nil {
				t.Fatal(refusal)
			}
			if _, isEndorsed := n.GetGateway(alpha).Endorse(proof.GetStatement().Encode()); isEndorsed {
				t.Error("the stopped ledger endorses a checkpoint")
			}
			delayed := n.saveMessage(beta, "sent during the stop")
			n.World.RunFor(10 * time.Second)
			replacement, _ := n.GetGateway(alpha).GetCheckpoint(n.getOverview(alpha).Height)
			n.restoreAlpha()
			if _, isEndorsed := n.GetGateway(alpha).Endorse(replacement.Encode()); isEndorsed {
				t.Error("the restored ledger endorses a block that has the height of a lost one")
			}
			if _, isEndorsed := n.GetGateway(alpha).Endorse(proof.GetStatement().Encode()); !isEndorsed {
				t.Error("the restored ledger does not endorse a checkpoint from before the backup")
			}
			if outbound, _ := n.exchangeMessages(); outbound.Sequence != ir.IncarnationSpan+1 {
				t.Errorf("the first sequence of incarnation 1 is %d", outbound.Sequence)
			}
			n.World.RunFor(time.Minute)
			skipped := ir.MessageID{Stream: lostOutbound.Stream, Sequence: lostOutbound.Sequence + 1}
			verdict := n.GetGateway(beta).GetDestinationStatus(skipped).Outcome.Verdict
			if verdict != ir.VerdictUnknown {
				t.Errorf("a skipped sequence has the verdict %d at the destination, so it can still execute", verdict)
			}
			overview, expected := n.getOverview(alpha), []inspect.SequenceRange{
				{Stream: lostOutbound.Stream, First: lostOutbound.Sequence, Last: ir.IncarnationSpan},
				{Stream: lostInbound.Stream, First: lostInbound.Sequence, Last: delayed.Sequence},
			}
			if overview.Totals.Executed != 2 || !slices.Equal(overview.Restore.UnknownRanges, expected) {
				t.Errorf("alpha has %+v and %+v, expected 2 executions and %+v",
					overview.Totals, overview.Restore, expected)
			}
			for _, link := range n.getOverview(beta).Inbound {
				if counters := link.Status.Counters; counters["freezes"]+counters["lies"]+counters["challenges"] > 0 {
					t.Errorf("the link from alpha has the counters %v", counters)
				}
			}
		})
	}
}

func TestRolledBackMajorityStops(t *testing.T) {
	n := startPair(t, "committee")
	n.exchangeMessages()
	replicas := n.listReplicas(alpha)
	n.World.Partition(replicas[:3], replicas[3:])
	disks := n.copyDisks(replicas[:3]...)
	n.World.RunFor(5 * time.Second)
	n.exchangeMessages()
	n.restartFrom(disks)
	n.World.Heal()
	n.requireStop()
}

func TestLaggingLeaderCountsOnlyMembersThatAnswer(t *testing.T) {
	n := startPair(t, "committee")
	n.exchangeMessages()
	replicas := n.listReplicas(alpha)
	disks := n.copyDisks(replicas[:3]...)
	n.exchangeMessages() // Only the two lagging replicas keep these blocks, so one of them leads.
	n.World.Partition(replicas[:3], replicas[3:])
	n.World.RunFor(5 * time.Second)
	n.exchangeMessages()
	n.restartFrom(disks)
	n.World.Heal()
	n.World.Partition(replicas[:1], replicas[3:]) // They do not learn of the third restart.
	n.requireStop()
}

func TestForcedRecoveryThatLosesBlocksStops(t *testing.T) {
	n := startPair(t, "committee")
	replicas := n.listReplicas(alpha)
	disks := n.copyDisks(replicas[:3]...)
	n.exchangeMessages()
	n.World.PowerOff(replicas[3])
	n.World.PowerOff(replicas[4])
	n.isForced = true
	n.restartFrom(disks)
	n.requireStop()
}

func TestDestinationStopsBeforeItsFirstAcknowledgement(t *testing.T) {
	n := startPair(t, "committee")
	disks := n.backUpAlpha()
	n.saveMessage(beta, "executed in a lost block")
	n.waitUntil("the message executes", func() bool { return n.getOverview(alpha).Totals.Executed == 1 })
	n.World.RunFor(20 * time.Millisecond)
	if outbound := n.getOverview(alpha).Outbound; len(outbound) > 0 {
		t.Fatalf("alpha has sent %+v, expected no batch", outbound)
	}
	n.restartFrom(disks)
	n.requireStop()
}

func TestRollbackBeforeKeyRotationStops(t *testing.T) {
	n := startPair(t, "light_client")
	disks := n.backUpAlpha()
	n.replaceKeys(func(first *registry.Epoch) { first.Revoked = true })
	n.exchangeMessages()
	n.restartFrom(disks)
	n.requireStop()
}

func TestSecondRollbackNeedsAnotherIncarnation(t *testing.T) {
	n := startPair(t, "light_client")
	disks := n.backUpAlpha()
	n.exchangeMessages()
	for incarnation := ir.Incarnation(1); incarnation <= 2; incarnation++ {
		n.restartFrom(disks)
		n.requireStop()
		n.restoreAlpha()
		if outbound, _ := n.exchangeMessages(); outbound.Sequence != incarnation.GetOffset()+1 {
			t.Errorf("the first sequence of incarnation %d is %d", incarnation, outbound.Sequence)
		}
	}
}

func TestRestoreSignedBeforeTheStartPrecedesEverySend(t *testing.T) {
	n := startPair(t, "light_client")
	disks := n.backUpAlpha()
	for _, name := range n.listReplicas(alpha) {
		n.World.PowerOff(name)
	}
	n.signRestore(beta)
	n.restartFrom(disks)
	n.waitForLeader(alpha)
	if id := n.saveMessage(alpha, "outbound"); id.Sequence != ir.IncarnationSpan+1 {
		t.Errorf("the first sequence after the start is %d, expected one of incarnation 1", id.Sequence)
	}
}

func TestUnreachableWitnessDelaysServiceAndStopsTheLedgerLater(t *testing.T) {
	for _, protocol := range []string{"light_client", "optimistic"} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			n := startPair(t, protocol)
			disks := n.backUpAlpha()
			for range 40 {
				n.saveMessage(alpha, "lost")
			}
			n.World.Partition(n.listReplicas(alpha), n.listReplicas(beta))
			n.restartFrom(disks)
			for _, name := range n.Registry.GetLedger(alpha).Relayers {
				n.Start(name) // A relayer that keeps running has a certificate too.
			}
			n.World.RunFor(2 * time.Second)
			var errs []error
			for _, name := range n.listReplicas(alpha) {
				n.World.Post(name, func() {
					n.GetReplica(name).Read(func(_ statemachine.Machine, err *ir.Error) {
						if err != nil {
							errs = append(errs, err)
						}
					})
				})
			}
			n.waitForLeader(alpha)
			if len(errs) != len(disks) {
				t.Errorf("reads during the wait have the errors %v, expected one per replica", errors.Join(errs...))
			}
			// The ledger passes its lost heights, and the witness gets newer checkpoints.
			for range 100 {
				n.saveMessage(alpha, "undetected")
			}
			n.World.Heal()
			n.waitUntil("alpha stops", func() bool { return n.GetGateway(alpha).CheckRollback() != nil })
			n.restoreAlpha()
			n.exchangeMessages()
		})
	}
}

func TestRestartWithoutLossDoesNotStop(t *testing.T) {
	n := startPair(t, "committee")
	for delay := range 10 {
		id := n.saveMessage(alpha, "kept")
		n.World.RunFor(time.Duration(delay) * 30 * time.Millisecond)
		n.restartFrom(n.backUpAlpha())
		n.waitForLeader(alpha)
		n.waitForExecution(id)
	}
}

func TestOnlyValidKeysOfTheLedgerStopIt(t *testing.T) {
	n := startPair(t, "committee")
	future := ir.Checkpoint{Ledger: alpha, Height: 1 << 30, Time: 1}
	byNeighbour := &ir.CheckpointTransaction{Checkpoint: future, Certificate: n.forgeCertificate(beta, future)}
	n.requireCode(ir.CodeInvalidSignature, alpha, byNeighbour)
	n.requireCode(ir.CodeInvalidSignature, beta, byNeighbour)
	n.exchangeMessages()

	byStolenKeys := &ir.CheckpointTransaction{Checkpoint: future, Certificate: n.forgeCertificate(alpha, future)}
	n.requireCode("", beta, byStolenKeys)
	n.requireCode("", alpha, byStolenKeys)
	delayed := n.saveMessage(beta, "sent during the stop")
	n.replaceKeys(func(first *registry.Epoch) { first.ValidUntil = 1 })
	n.requireStop()
	n.replaceKeys(func(first *registry.Epoch) { first.Revoked = true })
	n.requireCode(ir.CodeInactiveProfile, alpha, byStolenKeys)
	n.waitForExecution(delayed)

	// The witness has replaced the forged checkpoint, so it still reveals a real rollback.
	disks := n.backUpAlpha()
	if outbound, _ := n.exchangeMessages(); outbound.Sequence != 2 {
		t.Errorf("the sequence after a false stop is %d, expected 2", outbound.Sequence)
	}
	n.restartFrom(disks)
	n.requireStop()
}

func TestConflictOfEarlierIncarnationFreezesNothing(t *testing.T) {
	n := startPair(t, "light_client")
	n.restoreAlpha()
	lost := ir.Checkpoint{Ledger: alpha, Height: 9, Time: 1}
	replacement := ir.Checkpoint{Ledger: alpha, Height: 9, Time: 2}
	body := lightclient.EncodeConflict(
		lost, n.forgeCertificate(alpha, lost), replacement, n.forgeCertificate(alpha, replacement))
	link := n.Registry.GetOutbound(alpha)[0].ID
	n.requireCode(ir.CodeInvalidArgument, beta, &ir.ProtocolTransaction{Link: link, Body: body})
	n.exchangeMessages()
}

func TestStreamEndsOfEarlierIncarnationAreRefused(t *testing.T) {
	n := startPair(t, "light_client")
	n.restoreAlpha()
	stale := n.GetGateway(beta).GetStreamEnds(alpha)
	n.exchangeMessages()
	n.signRestore(alpha)
	replayed := &ir.StreamEndsTransaction{StreamEnds: stale, Certificate: n.forgeCertificate(beta, stale)}
	n.requireCode(ir.CodeWrongEndpoint, alpha, replayed)
	replayed.StreamEnds.Incarnation++
	n.requireCode(ir.CodeInvalidSignature, alpha, replayed)
	if _, isEndorsed := n.GetGateway(beta).Endorse(replayed.StreamEnds.Encode()); isEndorsed {
		t.Errorf("beta endorses %+v", replayed.StreamEnds)
	}
}

func TestRepeatedCallbackSendsNothing(t *testing.T) {
	n := startPair(t, "light_client")
	first := n.saveMessage(alpha, "first")
	disks := n.backUpAlpha()
	n.waitUntil("the callback's message executes", func() bool { return n.getOverview(beta).Totals.Executed == 2 })
	n.restartFrom(disks)
	n.restoreAlpha()
	n.waitForExecution(first)
	n.World.RunFor(10 * time.Second)
	if source, destination := n.getOverview(alpha).Totals, n.getOverview(beta).Totals; destination.Executed != 2 ||
		source.CallbackErrors != 1 {
		t.Errorf("the totals are %+v and %+v, expected 1 callback error and 2 executions", source, destination)
	}
	n.saveMessage(alpha, "first")
	n.waitUntil("a new message's callback sends", func() bool { return n.getOverview(beta).Totals.Executed == 4 })
}

func TestTransactionsOfLostBlocksDoNotRunAgain(t *testing.T) {
	n := startPair(t, "light_client")
	signNext := func(previous *ir.ClientTransaction) *ir.ClientTransaction {
		next := *previous
		next.Sequence, next.Acknowledged = previous.Sequence+1, previous.Sequence
		digest, _ := next.Hash(n.Registry.Network())
		next.Signature = n.ClientKeys[next.Sender].Sign(digest)
		return &next
	}
	kept, lost := n.signSend(alpha, "kept producer"), n.signSend(alpha, "lost producer")
	n.requireCode("", alpha, kept)
	disks := n.backUpAlpha()
	for _, transaction := range []*ir.ClientTransaction{signNext(kept), lost, signNext(lost)} {
		n.requireCode("", alpha, transaction)
	}
	n.restartFrom(disks)
	n.restoreAlpha()
	n.requireCode("", alpha, kept)
	for _, transaction := range []*ir.ClientTransaction{signNext(kept), signNext(signNext(kept)), signNext(lost)} {
		n.requireCode(ir.CodeRolledBack, alpha, transaction)
	}
	fresh := n.signSend(alpha, "new producer")
	n.requireCode("", alpha, fresh)
	n.requireCode("", alpha, signNext(fresh))
	if saved := n.getOverview(alpha).Totals.Saved; saved != 3 {
		t.Errorf("alpha has saved %d messages, expected 1 of the backup and 2 of the new producer", saved)
	}
}

func TestWaitingMessageOfTheBackupDoesNotExecuteAgain(t *testing.T) {
	n := startPair(t, "light_client")
	id := n.saveMessage(beta, "deferred")
	n.World.RunFor(2 * time.Second)
	disks := n.backUpAlpha()
	n.waitForExecution(id)
	n.restartFrom(disks)
	n.restoreAlpha()
	n.World.RunFor(time.Minute)
	if overview := n.getOverview(alpha); overview.Totals.Executed+overview.Applications[0].DeferredCount > 0 {
		t.Errorf("alpha has %+v and %+v, expected no executed or deferred message",
			overview.Totals, overview.Applications)
	}
}

func TestOrderedChannelsAcrossRestore(t *testing.T) {
	n := startPair(t, "light_client")
	saveOrdered := func(source ir.LedgerID) ir.MessageID {
		send := &ir.Send{Destination: alpha + beta - source, Application: inbox.Name, Channel: "orders", Ordered: true}
		return n.submitTransaction(source, n.SignOperations(source, send)).Results[0].Sent[0]
	}
	requireVerdicts := func(expected map[ir.LedgerID]ir.Verdict) {
		t.Helper()
		for _, source := range []ir.LedgerID{alpha, beta} {
			id := saveOrdered(source)
			var status inspect.SourceStatus
			n.waitUntil("the message is settled", func() bool {
				status, _ = n.GetGateway(source).GetSourceStatus(id)
				return status.Verdict != 0
			})
			if status.Verdict != expected[source] {
				t.Fatalf("%s is %s, expected %s", n.Registry.FormatMessageID(id), status.Verdict, expected[source])
			}
		}
	}
	bothExecuted := map[ir.LedgerID]ir.Verdict{alpha: ir.VerdictExecuted, beta: ir.VerdictExecuted}
	requireVerdicts(bothExecuted)
	disks := n.backUpAlpha()
	requireVerdicts(bothExecuted)
	n.restartFrom(disks)
	saveOrdered(beta) // Its outcome becomes unknown.
	n.restoreAlpha()
	send := &ir.Send{Destination: beta, Application: inbox.Name, Channel: "orders", Ordered: true}
	err := n.submitTransaction(alpha, n.SignOperations(alpha, send)).Results[0].Err
	if err == nil || err.Code != ir.CodeRolledBack {
		t.Fatalf("the send on the backup's idle channel has the error %v, expected rolled_back", err)
	}
	n.reconcileAlpha(&ir.Reconcile{Channels: true})
	requireVerdicts(map[ir.LedgerID]ir.Verdict{alpha: ir.VerdictExecuted, beta: ir.VerdictChannelClosed})
}

func TestBothEndsRestoredTogether(t *testing.T) {
	n := startPair(t, "committee")
	n.exchangeMessages()
	disks := n.copyDisks(slices.Concat(n.listReplicas(alpha), n.listReplicas(beta))...)
	n.exchangeMessages()
	n.restartFrom(disks)
	records := slices.Clone(n.Registry.Records().Ledgers)
	for index := range records {
		records[index].Incarnation++
	}
	n.installRevision(alpha, registry.Records{Ledgers: records})
	n.World.RunFor(20 * time.Second)
	if outbound, inbound := n.exchangeMessages(); min(outbound.Sequence, inbound.Sequence) <= ir.IncarnationSpan {
		t.Errorf("the sequences are %d and %d, expected two of incarnation 1", outbound.Sequence, inbound.Sequence)
	}
}

func TestClaimsOfLostBlocksAreNotChallenged(t *testing.T) {
	n := startPair(t, "optimistic")
	disks := n.backUpAlpha()
	watchers := n.Registry.GetOutbound(alpha)[0].KeySets[optimistic.RoleWatcher].Members
	for _, name := range watchers {
		n.World.Crash(name)
	}
	n.saveMessage(alpha, "lost")
	n.World.RunFor(time.Second)
	n.restartFrom(disks)
	n.restoreAlpha()
	n.waitUntil("beta has the revision", func() bool { return n.getOverview(beta).Revision == 1 })
	for _, name := range watchers {
		n.Start(name)
	}
	n.World.RunFor(10 * time.Second)
	counters := n.getOverview(beta).Inbound[0].Status.Counters
	if counters["claims"] != 1 || counters["challenges"] > 0 {
		t.Errorf("the link from alpha has the counters %v, expected 1 claim and no challenge", counters)
	}
}

func TestLeaderChangeDoesNotWaitForWitnesses(t *testing.T) {
	n := startPair(t, "light_client")
	n.exchangeMessages()
	n.World.Partition(n.listReplicas(alpha), n.listReplicas(beta))
	n.Start(n.GetLeader(alpha))
	if !n.World.RunUntil(func() bool { return n.GetLeader(alpha) != "" }, 4*time.Second) {
		t.Error("alpha has no leader 4 s of virtual time after the restart of one replica")
	}
}

func TestWitnessCannotProlongTheWait(t *testing.T) {
	n := startPair(t, "light_client")
	for _, name := range n.listReplicas(beta) {
		n.World.Start(name, func(env actor.Environment) actor.Actor { return &stallingWitness{pair: n, env: env} })
	}
	n.restartFrom(n.backUpAlpha())
	start := n.World.Elapsed()
	n.waitForLeader(alpha)
	if waited := n.World.Elapsed() - start; waited < 10*time.Second || waited > 13*time.Second {
		t.Errorf("alpha waited %s of virtual time, expected two timeouts of 5 s", waited)
	}
}

// stallingWitness answers every query with a new transaction that the asking ledger admits.
type stallingWitness struct {
	pair *pair
	env  actor.Environment
}

func (*stallingWitness) Start()            {}
func (*stallingWitness) Disconnect(string) {}

func (w *stallingWitness) Receive(from string, frame []byte) {
	if clientwire.IsWitnessFrame(frame) {
		items := [][]byte{w.pair.signSend(alpha, "stalling").Encode()}
		w.env.Send(from, clientwire.WitnessFrame{Kind: clientwire.KindWitnessAnswer, Items: items}.Encode())
	}
}

func TestRelayerGetsThePublicationsOfANewIncarnation(t *testing.T) {
	n := startPair(t, "light_client")
	n.World.Crash(n.Registry.GetLedger(alpha).Relayers[1])
	disks := n.backUpAlpha()
	for range 100 { // The relayer then has seen more blocks than the restored log has.
		n.saveMessage(alpha, "lost")
	}
	n.restartFrom(disks)
	n.restoreAlpha()
	n.exchangeMessages()
	for range 10 {
		id := n.saveMessage(alpha, "published")
		n.World.RunFor(300 * time.Millisecond)
		if n.GetGateway(beta).GetDestinationStatus(id).Outcome.Verdict != ir.VerdictExecuted {
			t.Fatalf("sequence %d waits for the relayer's poll of the outbox", id.Sequence)
		}
	}
}
