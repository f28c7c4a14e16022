//go:build long

package recovery_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestRestoredLedgerRefusesLostKeysAndChannels(t *testing.T) {
	t.Parallel()
	n := &restoreNetwork{t: t, Network: testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: beta, replicas: 4, finality_delay_ms: 50}, {name: alpha, replicas: 4, finality_delay_ms: 50}]
links: [{between: [alpha, beta], protocol: light_client}]`})}
	buildSend := func(flags string) []string {
		if !strings.Contains(flags, "--wait") {
			flags += " --wait"
		}
		return strings.Fields("send --from alpha --to beta " + flags)
	}
	requireRefusal := func(flags string) {
		t.Helper()
		result := n.Run(buildSend(flags)...)
		if result.ExitCode != 1 || !strings.Contains(result.Stderr, "hopgate ledger reconcile alpha") {
			t.Errorf("the send with %s gave %+v, expected exit status 1 and the reconcile command", flags, result)
		}
	}
	const ordered, lostKey = "--ordered --channel orders --payload ", "--idempotency-key lost --payload keyed"
	n.MustRun(buildSend(ordered + "first")...)
	reader, err := client.Open(string(n.Directory), client.Options{})
	n.RequireNoError(err)
	defer reader.Close()
	testnet.WaitUntil(t, "the channel is idle", func() bool {
		overview, err := reader.GetOverview(t.Context(), "alpha")
		return err == nil && overview.Totals.Settled == 1
	})
	backups, replicas := t.TempDir(), []string{"alpha-r1", "alpha-r2", "alpha-r3", "alpha-r4"}
	n.KillProcesses(replicas...)
	for _, name := range replicas {
		n.RequireNoError(os.CopyFS(filepath.Join(backups, name), os.DirFS(n.Directory.GetDataDirectory(name))))
	}
	n.MustRun("up")
	createdAt := time.Now().Format(time.RFC3339Nano)
	n.MustRun(buildSend(lostKey)...)
	generated, err := reader.NewIdempotencyKey(t.Context(), "alpha")
	n.RequireNoError(err)
	lostGeneratedKey := "--payload generated --idempotency-key " + generated
	n.MustRun(buildSend(lostGeneratedKey)...)
	n.MustRun("down", "beta")
	n.MustRun(buildSend(ordered + "second --wait=false")...)
	n.MustRun("down")
	for _, name := range replicas {
		n.WipeReplica(name)
		n.RequireNoError(os.CopyFS(n.Directory.GetDataDirectory(name), os.DirFS(filepath.Join(backups, name))))
	}
	n.MustRun("up", "beta")
	n.MustRun("ledger", "restore", "alpha")
	n.MustRun("up")

	requireRefusal(lostKey)
	requireRefusal(lostKey + " --key-created-at " + createdAt)
	requireRefusal(ordered + "third")
	requireRefusal(lostKey + " --key-created-at " + time.Now().Format(time.RFC3339Nano))
	keyTime, err := reader.GetKeyTime(t.Context(), "alpha")
	n.RequireNoError(err)
	_, err = reader.Send(t.Context(), "alpha",
		client.Message{Destination: "beta", Payload: []byte("new"), IdempotencyKey: "new", KeyCreatedAt: keyTime})
	n.RequireNoError(err)
	n.MustRun(buildSend("--idempotency-key new --payload new")...)
	printedKey := strings.TrimSpace(n.MustRun("idempotency-key", "--ledger", "alpha"))
	for range 2 {
		n.MustRun(buildSend("--payload printed --idempotency-key " + printedKey)...)
	}
	n.MustRun("ledger", "reconcile", "alpha", "--channels", "--sender", "admin")
	n.MustRun(buildSend(ordered + "second")...)
	n.MustRun(buildSend(ordered + "third")...)
	requireRefusal(lostKey)
	n.MustRun("ledger", "reconcile", "alpha", "--keys", "--all")
	n.MustRun(buildSend("--idempotency-key undated --payload undated")...)
	result := n.Run(buildSend(lostGeneratedKey)...)
	if result.ExitCode != 1 || !strings.Contains(result.Stderr, "is for incarnation 0 of alpha") {
		t.Errorf("the repeat of a lost generated key gave %+v, expected a refusal of its incarnation", result)
	}

	var payloads []string
	n.RequireNoError(reader.ReadInbox(t.Context(), "beta", 0, func(entry client.InboxEntry) error {
		payloads = append(payloads, string(entry.Payload))
		return nil
	}))
	if expected := strings.Fields("first keyed generated new printed second third undated"); !slices.Equal(payloads, expected) {
		t.Errorf("beta executed %q, expected %q", payloads, expected)
	}
}
