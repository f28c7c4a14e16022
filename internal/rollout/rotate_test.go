package rollout

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/virtualtime"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

// requireClientSecrets checks that the directory has the secrets of admin's record on ledger b.
func (n *fakeNetwork) requireClientSecrets(expectedGeneration uint32) {
	n.t.Helper()
	record := n.registries["b"].GetClient("admin")
	secrets, err := n.directory.LoadClient("admin")
	requireNoError(n.t, err)
	generation := secrets.Credentials.Identity().Generation
	if secrets.Key.Public() != record.Key || generation != expectedGeneration || record.Generation != generation ||
		!record.Administrator {
		n.t.Fatalf("the directory has key %s and generation %d for the record %+v, expected generation %d",
			secrets.Key.Public(), generation, record, expectedGeneration)
	}
}

func TestInterruptedClientRotationKeepsWorkingSecrets(t *testing.T) {
	n := newFakeNetwork(t, 0)
	rotate := func(o *Operator) error { return o.RotateClient(t.Context(), "admin") }
	n.isReadOnly["a"] = true
	_, err := n.runChange(rotate)
	requireCode(t, err, ir.CodeUnavailable)
	n.requireClientSecrets(0)

	n.isReadOnly["a"] = false
	n.resume(false)
	n.requireClientSecrets(1)
	_, err = n.runChange(rotate)
	requireNoError(t, err)
	n.requireClientSecrets(2)
}

func TestOperatorKeyIsDeletedOnlyAfterItsHandover(t *testing.T) {
	n := newFakeNetwork(t, 0)
	oldKey := n.registries["a"].Records().Operators.Keys[0]
	n.isReadOnly["a"] = true
	_, err := n.runChange(func(o *Operator) error { return o.RotateOperators(t.Context()) })
	requireCode(t, err, ir.CodeUnavailable)
	_, err = n.directory.GetOperatorKeyring().Load(oldKey)
	requireNoError(t, err)

	n.isReadOnly["a"] = false
	requireNoError(t, n.addClient("shop"))
	if current := n.registries["b"]; current.Revision() != 3 || current.HasProvisionalHandover() || current.Records().Operators.Keys[0] == oldKey {
		t.Errorf("ledger b has revision %d with the operators %v", current.Revision(), current.Records().Operators)
	}
	if _, err := n.directory.GetOperatorKeyring().Load(oldKey); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("loading the replaced key gives %v, expected that it does not exist", err)
	}
}

func TestChangeWaitsForTheSequencerUntilTheTimeout(t *testing.T) {
	const timeout = time.Minute
	for name, test := range map[string]struct {
		isReadOnly bool
		outage     time.Duration
		expected   ir.Code
	}{
		"down, then up":        {false, timeout / 2, ""},
		"down":                 {false, 2 * timeout, ir.CodeUnavailable},
		"read-only, then up":   {true, timeout / 2, ""},
		"read-only throughout": {true, 2 * timeout, ir.CodeUnavailable},
	} {
		virtualtime.Run(t, func(t *testing.T) {
			n := newFakeNetwork(t, 0)
			n.isDown["a"], n.isReadOnly["a"] = !test.isReadOnly, test.isReadOnly
			defer time.AfterFunc(test.outage, func() {
				n.mutex.Lock()
				defer n.mutex.Unlock()
				n.isDown["a"], n.isReadOnly["a"] = false, false
			}).Stop()
			startedAt := time.Now()
			requireCode(t, n.rotateOperatorsWithTimeout(t.Context(), timeout), test.expected)
			waited, expected := time.Since(startedAt), min(test.outage, timeout)
			if waited.Truncate(time.Second) != expected {
				t.Errorf("%s: the change took %v of virtual time, expected %v", name, waited, expected)
			}
		})
	}
}

func (n *fakeNetwork) rotateOperatorsWithTimeout(ctx context.Context, timeout time.Duration) error {
	operator, err := Open(ctx, Config{
		Directory: n.directory, Protocols: standard.NewSet(), Ledgers: n, Timeout: timeout, Logf: n.t.Logf,
	})
	if err != nil {
		return err
	}
	defer operator.Close()
	return operator.RotateOperators(ctx)
}

// reviseElsewhere installs changes on both ledgers, as another copy of the directory would.
func (n *fakeNetwork) reviseElsewhere(changes registry.Records) {
	signed, err := n.registries["a"].SignRevision("elsewhere", changes, n.directory.GetOperatorKeyring())
	requireNoError(n.t, err)
	next, err := n.registries["a"].Apply(signed)
	requireNoError(n.t, err)
	n.registries["a"], n.registries["b"] = next, next
}

func TestOperatorKeyIsKeptWithoutItsSuccessor(t *testing.T) {
	n := newFakeNetwork(t, 0)
	oldKey := n.registries["a"].Records().Operators.Keys[0]
	successor := &registry.Epoch{Keys: []ir.PublicKey{generateKey().Public()}, Threshold: 1}
	n.reviseElsewhere(registry.Records{Operators: successor})
	err := n.addClient("shop")
	requireCode(t, err, ir.CodeUnauthorized)
	if !strings.Contains(err.Error(), "revision 1 replaced") {
		t.Errorf("the error is %v, expected that it names the handover", err)
	}
	_, err = n.directory.GetOperatorKeyring().Load(oldKey)
	requireNoError(t, err)
}

func TestResumedHandoverRequestsOneBackup(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.isReadOnly["a"] = true
	_, err := n.runChange(func(o *Operator) error { return o.RotateOperators(t.Context()) })
	requireCode(t, err, ir.CodeUnavailable)
	n.isReadOnly["a"] = false
	var output strings.Builder
	for range 2 {
		operator, err := Open(t.Context(), Config{
			Directory: n.directory, Protocols: standard.NewSet(), Ledgers: n,
			Logf: func(format string, _ ...any) { output.WriteString(format) },
		})
		requireNoError(t, err)
		requireNoError(t, operator.Close())
	}
	if strings.Count(output.String(), "Back up") != 1 {
		t.Errorf("two commands printed %q, expected one request for a backup", output.String())
	}
}

func TestBundleRefusesReplacedClientSecrets(t *testing.T) {
	for name, change := range map[string]func(*registry.Client){
		"key":         func(record *registry.Client) { record.Key = generateKey().Public() },
		"certificate": func(record *registry.Client) { record.Generation++ },
	} {
		t.Run(name, func(t *testing.T) {
			n := newFakeNetwork(t, 0)
			record := *n.registries["a"].GetClient("admin")
			change(&record)
			n.reviseElsewhere(registry.Records{Clients: []registry.Client{record}})
			n.resume(false)
			bundler, err := deploy.NewBundler(n.directory)
			requireNoError(t, err)
			output := netdir.Directory(filepath.Join(t.TempDir(), "bundle"))
			requireCode(t, bundler.WriteClient("admin", output), ir.CodeUnauthorized)
		})
	}
}

func TestKeyOfAnInterruptedHandoverIsDeleted(t *testing.T) {
	n := newFakeNetwork(t, 0)
	requireNoError(t, n.directory.GetOperatorKeyring().Save(generateKey()))
	keysPath := filepath.Join(n.directory.GetOperatorDirectory(), "keys")
	requireNoError(t, os.WriteFile(filepath.Join(keysPath, "."+generateKey().Public().String()+".key.123"), nil, 0o600))
	for _, expectedCount := range []int{3, 1} {
		n.isDown["b"] = expectedCount > 1
		n.resume(false)
		if stored, _ := os.ReadDir(keysPath); len(stored) != expectedCount {
			t.Fatalf("the directory has the operator keys %v, expected %d", stored, expectedCount)
		}
	}
	requireNoError(t, n.addClient("shop"))
}
