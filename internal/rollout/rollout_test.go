package rollout

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

// fakeNetwork is a network directory whose ledgers are registries in memory.
type fakeNetwork struct {
	// ledgerRulesVersions overrides replicaRulesVersion for the replicas of some ledgers.
	ledgerRulesVersions map[string]uint32

	t         *testing.T
	directory netdir.Directory
	copies    []netdir.Directory

	mutex      sync.Mutex
	registries map[string]*registry.Registry
	// A ledger that is down answers nothing, and a read-only one takes no revision.
	isDown, isReadOnly map[string]bool
	// fenceTerms has the term of each ledger's last fence, and isSuperseded its stop after a move.
	fenceTerms   map[string]registry.Term
	isSuperseded map[string]bool
	// agentRegistry is the registry of every agent, or nil while they are down. agentRulesVersion is their binary's.
	agentRegistry     *registry.Registry
	agentRulesVersion uint32
	// settlingPhase is the phase from which a ledger has no unsettled message.
	settlingPhase        registry.Phase
	hasDeferredCallbacks bool
	// stoppedLedger has evidence of a rollback.
	stoppedLedger string
	// areAddedProcessesListening is the result of CheckListening for added processes, and for all while a is down.
	areAddedProcessesListening bool
	// replicaRulesVersion is that of every replica's binary.
	replicaRulesVersion uint32
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireCode(t *testing.T, err error, expected ir.Code) {
	t.Helper()
	if ir.GetCode(err) != expected {
		t.Fatalf("the error is %v, expected %s", err, expected)
	}
}

// newFakeNetwork returns ledgers a and b with one link, and otherLedgers, on hostCount hosts or else on the local one.
func newFakeNetwork(t *testing.T, hostCount int, otherLedgers ...string) *fakeNetwork {
	options := topology.Options{Protocols: standard.NewSet()}
	for index := range hostCount {
		options.Hosts = append(options.Hosts, topology.Host{Name: fmt.Sprint("node", index), Address: fmt.Sprint("127.0.0.", index+1), Cores: 1})
	}
	n := &fakeNetwork{t: t, directory: netdir.Directory(t.TempDir()), isDown: map[string]bool{}, isReadOnly: map[string]bool{}}
	n.fenceTerms, n.isSuperseded, n.replicaRulesVersion = map[string]registry.Term{}, map[string]bool{}, registry.RulesVersion
	description := &topology.Topology{Links: []topology.Link{{Between: []string{"a", "b"}, Protocol: "light_client"}}}
	for _, name := range append([]string{"a", "b"}, otherLedgers...) {
		description.Ledgers = append(description.Ledgers, topology.Ledger{Name: name, Replicas: 4, FinalityDelay: 100})
	}
	built, err := deploy.Init(n.directory, description, options)
	requireNoError(t, err)
	n.registries = map[string]*registry.Registry{}
	for _, ledger := range description.Ledgers {
		n.registries[ledger.Name] = built.Registry
	}
	return n
}

// ListRevisions returns pages of one revision.
func (n *fakeNetwork) ListRevisions(_ context.Context, _ *registry.Registry, name string, after uint64) (uint64, [][]byte, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	current := n.registries[name]
	if current == nil || n.isDown[name] {
		return 0, nil, ir.Errorf(ir.CodeUnavailable, "%s is down", name)
	}
	return current.Revision(), current.Revisions()[min(after, current.Revision()):min(after+1, current.Revision())], nil
}

func (n *fakeNetwork) SubmitRevision(_ context.Context, dialed *registry.Registry, name string, signed []byte) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isDown[name] || n.isReadOnly[name] {
		return ir.Errorf(ir.CodeUnavailable, "%s is down", name)
	}
	if err := n.checkLeader(dialed, name); err != nil {
		return err
	}
	if hasRevision(n.registries[name], signed) {
		return nil
	}
	if n.registries[name].IsSupersededBy(signed) {
		n.isSuperseded[name] = true
		return nil
	}
	next, err := n.registries[name].Apply(signed)
	if err != nil {
		return err
	}
	if next.GetTerm() < n.fenceTerms[name] {
		return ir.Errorf(ir.CodeInvalidRevision, "%s is fenced", name)
	}
	if !slices.ContainsFunc(append([]netdir.Directory{n.directory}, n.copies...), func(directory netdir.Directory) bool {
		if proposal, _ := os.ReadFile(directory.GetProposalPath()); bytes.Equal(proposal, signed) {
			return name == n.registries[name].GetSequencer().Name
		}
		saved, err := directory.LoadRegistry()
		return err == nil && saved.Revision() >= next.Revision()
	}) {
		n.t.Errorf("revision %d was sent to %s before it was saved", next.Revision(), name)
	}
	n.registries[name] = next
	return nil
}

func (n *fakeNetwork) CheckRollback(_ context.Context, _ *registry.Registry, name string) error {
	if name == n.stoppedLedger {
		return ir.Errorf(ir.CodeRolledBack, "%s is stopped", name)
	}
	return nil
}

func (n *fakeNetwork) CheckListening(_ context.Context, process *registry.Process) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	isAdded := n.registries["a"].Genesis().GetProcess(process.Name) == nil
	if (isAdded || n.isDown["a"]) && !n.areAddedProcessesListening {
		return ir.Errorf(ir.CodeUnavailable, "%s is down", process.Name)
	}
	return nil
}

func (n *fakeNetwork) AnnounceSpentPermit(context.Context, netdir.Directory, *registry.Registry, *registry.Ledger, bool) {
}

func (n *fakeNetwork) CheckAuthority(context.Context, netdir.Directory, *registry.Registry) error {
	return nil
}

func (n *fakeNetwork) FetchSigningKeys(context.Context, netdir.Directory, *registry.Process) []ir.PublicKey {
	return nil
}

func (n *fakeNetwork) ListReplicaStatuses(_ context.Context, current *registry.Registry, id ir.LedgerID) []netdir.ReplicaStatus {
	if n.isDown[current.GetLedgerName(id)] {
		return nil
	}
	return slices.Repeat([]netdir.ReplicaStatus{{RulesVersion: cmp.Or(n.ledgerRulesVersions[current.GetLedgerName(id)], n.replicaRulesVersion)}}, 4)
}

func (n *fakeNetwork) FetchStatus(
	_ context.Context, process *registry.Process, request probe.StatusRequest,
) (probe.Status, error) {
	if process.Role == registry.RoleReplica || n.agentRegistry == nil {
		return probe.Status{}, ir.Errorf(ir.CodeUnavailable, "%s is down", process.Name)
	}
	status := probe.Status{RulesVersion: n.agentRulesVersion}
	if number := request.RequestedNumber; number > 0 && number <= n.agentRegistry.Revision() {
		status.RequestedRevision = n.agentRegistry.Revisions()[number-1]
	}
	return status, nil
}

func (n *fakeNetwork) GetFenceTerm(ctx context.Context, current *registry.Registry, name string) (registry.Term, error) {
	_, _, err := n.ListRevisions(ctx, current, name, 0)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.fenceTerms[name], err
}

func (n *fakeNetwork) SubmitFence(_ context.Context, dialed *registry.Registry, name string, fence *ir.FenceTransaction) (err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isDown[name] || n.isReadOnly[name] {
		return ir.Errorf(ir.CodeUnavailable, "%s is down", name)
	}
	next, term := n.registries[name], registry.Term(fence.Term)
	if term < max(n.fenceTerms[name], next.GetTerm()) {
		return ir.Errorf(ir.CodeInvalidRevision, "%s has a later term", name)
	}
	for _, signed := range fence.Revisions {
		if hasRevision(next, signed) {
			continue
		}
		if next, err = next.Apply(signed); err != nil {
			return err
		}
	}
	if err := next.CheckFence(dialed.GetLedgerByName(name).ID, fence); err != nil {
		return err
	}
	n.registries[name], n.fenceTerms[name] = next, term
	return nil
}

// runChange runs change like one command, and returns the status after it.
func (n *fakeNetwork) runChange(change func(*Operator) error) (*Status, error) {
	operator, err := Open(n.t.Context(), Config{Directory: n.directory, Protocols: standard.NewSet(), Ledgers: n, Logf: n.t.Logf})
	if err != nil {
		return nil, err
	}
	defer operator.Close()
	err = change(operator)
	return operator.GetStatus(), err
}

func (n *fakeNetwork) addClient(name string) error {
	_, err := n.runChange(func(o *Operator) error { return o.AddClient(n.t.Context(), name, registry.ClientWriter) })
	return err
}

func selectValidators(o *Operator) []*registry.KeySet {
	return []*registry.KeySet{o.Registry().GetKeySet("a-validators")}
}

func (n *fakeNetwork) rotate(activation Activation) (*Status, error) {
	return n.runChange(func(o *Operator) error { return o.Rotate(n.t.Context(), selectValidators(o), 0, activation) })
}

func (n *fakeNetwork) resume(areKeysInstalled bool) *Status {
	status, err := n.runChange(func(o *Operator) error { return o.Resume(n.t.Context(), Activation{}, areKeysInstalled) })
	requireNoError(n.t, err)
	return status
}

// requireEpochs checks the states of a's validator epochs on ledger b, and that the members hold the active keys.
func (n *fakeNetwork) requireEpochs(expected string) {
	n.t.Helper()
	keySet := n.registries["b"].GetKeySet("a-validators")
	var states []string
	for index, epoch := range keySet.Epochs {
		switch {
		case epoch.Revoked:
			states = append(states, "revoked")
		case epoch.ValidUntil.Std().After(time.Now().Add(getMaxFloor(n.registries["b"]))):
			states = append(states, "grace")
		case epoch.ValidUntil == 0 && index+1 == int(keySet.Active):
			states = append(states, "active")
		case epoch.ValidUntil == 0 && index+1 > int(keySet.Active):
			states = append(states, "staged")
		}
	}
	if actual := strings.Join(states, " "); actual != expected {
		n.t.Fatalf("the epochs are %q, expected %q", actual, expected)
	}
	for index, key := range keySet.GetEpoch(keySet.Active).Keys {
		_, err := n.directory.GetProcessKeyring(keySet.Members[index]).Load(key)
		requireNoError(n.t, err)
	}
}

func TestConcurrentCommandsSignEachNumberOnce(t *testing.T) {
	n := newFakeNetwork(t, 0)
	var commands sync.WaitGroup
	for index := range 5 {
		commands.Go(func() {
			if err := n.addClient(fmt.Sprint("client-", index)); err != nil {
				t.Error(err)
			}
		})
	}
	commands.Wait()
	if current := n.registries["b"]; current.Revision() != 5 || len(current.Records().Clients) != 6 {
		t.Errorf("revision %d has %d clients, expected 5 and 6", current.Revision(), len(current.Records().Clients))
	}
}

func TestOldDirectoryCatchesUpAndDetectsFork(t *testing.T) {
	n := newFakeNetwork(t, 0)
	requireNoError(t, n.addClient("first"))
	requireNoError(t, n.addClient("second"))
	requireNoError(t, os.RemoveAll(n.directory.GetRevisionsDirectory()))
	requireNoError(t, n.addClient("third"))
	if revision := n.registries["a"].Revision(); revision != 3 {
		t.Fatalf("ledger a has revision %d, expected 3", revision)
	}

	// Only a revision that bypasses the sequencer can differ.
	signed, err := n.registries["b"].SignRevision("fork", registry.Records{}, n.directory.GetOperatorKeyring())
	requireNoError(t, err)
	n.registries["b"], err = n.registries["b"].Apply(signed)
	requireNoError(t, err)
	n.isDown["b"] = true
	requireNoError(t, n.addClient("fourth"))
	requireNoError(t, n.addClient("fifth"))
	n.isDown["b"] = false
	requireCode(t, n.addClient("sixth"), ir.CodeInvalidRevision)
}

// openCopy returns an operator in a copy of the network's directory.
func (n *fakeNetwork) openCopy() *Operator {
	directory := n.t.TempDir()
	requireNoError(n.t, exec.CommandContext(n.t.Context(), "cp", "-a", string(n.directory)+"/.", directory).Run())
	operator, err := Open(n.t.Context(), Config{Directory: netdir.Directory(directory), Protocols: standard.NewSet(), Ledgers: n, Logf: n.t.Logf})
	requireNoError(n.t, err)
	n.copies = append(n.copies, operator.Directory)
	n.t.Cleanup(func() { operator.Close() })
	return operator
}

// requireAgreement checks that both ledgers and the directory have the same revisionCount revisions.
func (n *fakeNetwork) requireAgreement(revisionCount uint64) {
	n.t.Helper()
	saved, err := n.directory.LoadRegistry()
	requireNoError(n.t, err)
	for name, current := range n.registries {
		if current.Revision() != revisionCount || !slices.EqualFunc(current.Revisions(), saved.Revisions(), bytes.Equal) {
			n.t.Fatalf("ledger %s has %d revisions and the directory %d, expected the same %d", name, current.Revision(), saved.Revision(), revisionCount)
		}
	}
}

func TestTwoDirectoriesCannotForkTheRegistry(t *testing.T) {
	t.Run("each reaches one ledger", func(t *testing.T) {
		n := newFakeNetwork(t, 0)
		n.isDown = map[string]bool{"b": true}
		requireNoError(t, n.openCopy().AddClient(t.Context(), "first", registry.ClientWriter))
		n.isDown = map[string]bool{"a": true}
		err := n.addClient("second")
		n.isDown = nil
		n.resume(false)
		requireCode(t, err, ir.CodeUnavailable)
		n.requireAgreement(1)
	})
	t.Run("both sign one number", func(t *testing.T) {
		n := newFakeNetwork(t, 0)
		n.isReadOnly["b"] = true
		other := n.openCopy()
		_, err := n.runChange(func(o *Operator) error {
			requireNoError(t, other.AddClient(t.Context(), "first", registry.ClientWriter))
			n.isReadOnly = nil
			return o.AddClient(t.Context(), "second", registry.ClientWriter)
		})
		requireCode(t, err, ir.CodeInvalidRevision)
		requireNoError(t, n.addClient("second"))
		n.requireAgreement(2)
	})
	t.Run("one is interrupted", func(t *testing.T) {
		n := newFakeNetwork(t, 0)
		other := n.openCopy()
		n.isReadOnly = map[string]bool{"a": true, "b": true}
		requireCode(t, n.addClient("second"), ir.CodeUnavailable)
		n.isReadOnly = nil
		requireNoError(t, other.AddClient(t.Context(), "first", registry.ClientWriter))
		requireCode(t, n.addClient("second"), ir.CodeInvalidRevision) // reports that the interrupted change is discarded
		requireNoError(t, n.addClient("second"))
		n.requireAgreement(2)
	})
}

func TestChangesNeedOperatorKeysAndLedger(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.isDown = map[string]bool{"a": true, "b": true}
	requireCode(t, n.addClient("first"), ir.CodeUnavailable)
	requireNoError(t, os.RemoveAll(n.directory.GetOperatorDirectory()))
	requireCode(t, n.addClient("first"), ir.CodeUnauthorized)
	if entries, err := os.ReadDir(n.directory.GetRevisionsDirectory()); err != nil || len(entries) > 0 {
		t.Errorf("the saved revisions are %v (error %v), expected none", entries, err)
	}
}

func TestInterruptedRotationResumes(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.isReadOnly = map[string]bool{"a": true, "b": true}
	status, err := n.rotate(Activation{})
	if ir.GetCode(err) != ir.CodeUnavailable || status.Revision != 0 {
		t.Fatalf("the status is %+v and the error %v, expected an uncommitted revision", status, err)
	}
	n.isReadOnly["a"] = false
	status, err = n.runChange(func(*Operator) error { return nil })
	if err != nil || status.Revision != 1 || !slices.Equal(status.StagedKeySets, []string{"a-validators"}) {
		t.Fatalf("the status is %+v and the error %v, expected a staged epoch in revision 1", status, err)
	}
	if status = n.resume(false); status.Complete || !slices.Equal(status.ListLaggingLedgers(), []string{"b"}) {
		t.Fatalf("the status is %+v, expected that only b lags", status)
	}
	n.isReadOnly["b"] = false
	if status = n.resume(false); !status.Complete || status.Revision != 2 {
		t.Errorf("the status is %+v, expected a complete revision 2", status)
	}
	n.requireEpochs("grace active")
}

func TestProposalWithALostResponseIsCommittedOnce(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.isReadOnly["a"] = true
	requireCode(t, n.addClient("first"), ir.CodeUnavailable)
	n.requireAgreement(0)
	proposal, err := os.ReadFile(n.directory.GetProposalPath())
	requireNoError(t, err)
	n.isReadOnly["a"] = false
	requireNoError(t, n.SubmitRevision(t.Context(), nil, "a", proposal))
	requireNoError(t, n.addClient("second"))
	n.requireAgreement(2)
}

func TestActivationWaitsForOtherHosts(t *testing.T) {
	n := newFakeNetwork(t, 4)
	_, err := n.rotate(Activation{})
	requireNoError(t, err)
	_, err = n.runChange(func(o *Operator) error {
		return o.Extend(t.Context(), nil, []topology.Link{{Between: []string{"a", "b"}, Protocol: "committee"}}, Activation{})
	})
	requireNoError(t, err)
	if status := n.resume(false); status.Complete || len(status.PendingLinks) != 1 {
		t.Fatalf("the status is %+v, expected a pending link", status)
	}
	n.requireEpochs("active staged")
	if status := n.resume(true); !status.Complete {
		t.Fatalf("the status is %+v, expected a complete one", status)
	}
	n.requireEpochs("grace active")
}

func TestRevocationLeavesValidActiveEpoch(t *testing.T) {
	n := newFakeNetwork(t, 0)
	revoke := func(epochNumber uint32) error {
		_, err := n.runChange(func(o *Operator) error {
			return o.Revoke(t.Context(), selectValidators(o), Revocation{Epoch: epochNumber})
		})
		return err
	}
	for _, activation := range []Activation{{}, {}, {Deferred: true}} {
		_, err := n.rotate(activation)
		requireNoError(t, err)
	}
	n.requireEpochs("grace grace active staged")
	requireNoError(t, revoke(1))
	requireCode(t, revoke(1), ir.CodeInvalidArgument)
	requireNoError(t, revoke(4))
	n.resume(false)
	n.requireEpochs("revoked grace active revoked")
	requireNoError(t, revoke(3))
	n.requireEpochs("revoked grace revoked revoked active")
	requireNoError(t, revoke(0))
	n.requireEpochs("revoked revoked revoked revoked revoked active")
}

func TestRevocationDoesNotEndARollbackStopUnconfirmed(t *testing.T) {
	n := newFakeNetwork(t, 0)
	revoke := func(name string, revocation Revocation) error {
		_, err := n.runChange(func(o *Operator) error {
			return o.Revoke(t.Context(), []*registry.KeySet{o.Registry().GetKeySet(name)}, revocation)
		})
		return err
	}
	n.stoppedLedger = "b"
	requireCode(t, revoke("b-validators", Revocation{}), ir.CodeRolledBack)
	n.isDown["b"] = true
	requireCode(t, revoke("b-validators", Revocation{}), ir.CodeUnavailable)
	if revision := n.registries["a"].Revision(); revision != 0 {
		t.Fatalf("the revision is %d after refused revocations, expected 0", revision)
	}
	requireNoError(t, revoke("a-validators", Revocation{}))
	requireNoError(t, revoke("b-validators", Revocation{SkipsRollbackCheck: true}))
}

func TestRefusedRevocationNamesEveryFlagThatItNeeds(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.isDown["a"] = true
	var revocation Revocation
	revoke := func(o *Operator) error {
		return o.Revoke(t.Context(), []*registry.KeySet{o.Registry().GetKeySet("a-validators")}, revocation)
	}
	_, err := n.runChange(revoke)
	requireCode(t, err, ir.CodeUnavailable)
	if !strings.Contains(err.Error(), "--no-rollback") || !strings.Contains(err.Error(), "move-sequencer") {
		t.Fatalf("the error is %q, expected it to name --no-rollback and move-sequencer", err)
	}
	requireNoError(t, n.moveSequencer(n.directory, n, "b"))
	revocation.SkipsRollbackCheck = true
	_, err = n.runChange(revoke)
	requireNoError(t, err)
}

func TestMoveReplica(t *testing.T) {
	current := newFakeNetwork(t, 4).registries["a"]
	replica, other := *current.GetProcess("a-r1"), current.GetProcess("a-r2")
	otherHost, otherPort := splitAddress(other.Address)
	for _, test := range []struct {
		target Target
		// expected is a part of the new address or of the error.
		expected string
	}{
		{Target{Host: "spare", Address: "127.0.0.9", Port: 9000}, "127.0.0.9:9000"},
		{Target{Host: other.Host}, otherHost + ":"},
		{Target{Host: other.Host, Port: otherPort}, "belongs to a-r2"},
		{Target{Host: topology.LocalHost}, "cannot move from host"},
		{Target{Host: "spare"}, "only one is a loopback address"},
		{Target{Address: "127.0.0.9:80"}, "without a port"},
		{Target{Port: 65535}, "expected 1 to 65534"},
	} {
		moved, err := moveProcess(current.Records().Processes, replica, test.target)
		actual := moved.Address
		if err != nil {
			actual = err.Error()
		}
		if !strings.Contains(actual, test.expected) {
			t.Errorf("target %+v gave %q, expected %q", test.target, actual, test.expected)
		}
	}
}

func TestLedgerIsAddedAfterAMoveToAHighPort(t *testing.T) {
	n := newFakeNetwork(t, 4)
	_, err := n.runChange(func(o *Operator) error {
		moved, err := moveProcess(o.current.Records().Processes, *o.current.GetProcess("a-r1"), Target{Port: 20000})
		requireNoError(t, err)
		requireNoError(t, o.Revise(t.Context(), "move a-r1", registry.Records{Processes: []registry.Process{moved}}))
		return o.Extend(t.Context(), []topology.Ledger{{Name: "c", Replicas: 7}}, nil, Activation{})
	})
	requireNoError(t, err)
	owners := map[string]string{}
	for _, process := range n.registries["b"].Records().Processes {
		for _, address := range []string{process.Address, process.APIAddress} {
			if owner := owners[address]; owner != "" && address != "" {
				t.Errorf("%s and %s both have the address %s", owner, process.Name, address)
			}
			owners[address] = process.Name
		}
	}
}
