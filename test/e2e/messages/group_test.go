//go:build long

package messages_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

// fillInbox sends count messages on 20 ordered channels, and returns their IDs once they have settled.
func fillInbox(t *testing.T, n *testnet.Network, count int) []string {
	var lines strings.Builder
	for index := range count {
		fmt.Fprintf(&lines, `{"source":"beta","destination":"alpha","ordered":true,"channel":"c%d","payload":""}`+"\n", index%20)
	}
	ids := strings.Fields(n.MustRun("send", "--batch", testnet.WriteFile(t, "batch.jsonl", lines.String())))
	testnet.WaitUntil(t, "the batch has settled", func() bool { return len(testnet.RunJSON[client.Status](n, "messages", "--ledger", "beta")) == 0 })
	return ids
}

func expectGroupEntries(t *testing.T, n *testnet.Network, flags string, expectedIDs []string) {
	t.Helper()
	var ids []string
	for _, entry := range testnet.RunJSON[client.GroupEntry](n, strings.Fields("inbox --client alice --ledger alpha "+flags)...) {
		ids = append(ids, entry.ID)
	}
	if !slices.Equal(ids, expectedIDs) {
		t.Errorf("`inbox %s` printed %d entries %.200v, expected %d", flags, len(ids), fmt.Sprint(ids), len(expectedIDs))
	}
}

func TestGroupsGetEveryEntryAndWorkersShareThem(t *testing.T) {
	t.Parallel()
	n := testnet.StartWithRules(t, testnet.Options{Topology: fmt.Sprintf(serviceTopology, "")}, 3)
	expectServiceError(t, n, "inbox --ledger alpha --group audit", "activate-rules")
	n.MustRun("registry", "activate-rules")
	testnet.WaitUntil(t, "alpha has rules version 4", func() bool {
		return n.Run(strings.Fields("inbox --ledger alpha --group audit --create")...).ExitCode == 0
	})
	ctx, sdk := openServiceClient(t, n)
	ctx, cancel := context.WithCancel(ctx)
	var mutex sync.Mutex
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	cursorsByChannel, entryCounts := map[string][]uint64{}, [2]int{}
	for index := range entryCounts {
		workers.Go(func() {
			err := sdk.Consume(ctx, "alpha", "billing", client.ConsumeOptions{WorkerTimeout: time.Hour}, func(entry client.GroupEntry) error {
				mutex.Lock()
				defer mutex.Unlock()
				cursorsByChannel[entry.Channel] = append(cursorsByChannel[entry.Channel], entry.Cursor)
				entryCounts[index]++
				return nil
			})
			if !errors.Is(err, context.Canceled) {
				t.Errorf("worker %d ended with %v", index, err)
			}
		})
	}
	var ids []string
	testnet.WaitUntil(t, "both workers have processed entries", func() bool {
		ids = append(ids, fillInbox(t, n, 1200)...) // More than one page.
		mutex.Lock()
		defer mutex.Unlock()
		return min(entryCounts[0], entryCounts[1]) > 0
	})
	testnet.WaitUntil(t, "the workers have committed", func() bool {
		groups, err := sdk.ListInboxGroups(ctx, "alpha")
		return err == nil && groups[1].Lag == 0
	})
	expectServiceError(t, n, "inbox --ledger alpha --group billing --commit 1", "has a worker")
	cancel()
	workers.Wait()
	for channel, cursors := range cursorsByChannel {
		if !slices.IsSorted(cursors) || len(slices.Compact(cursors)) != len(ids)/20 || entryCounts[0]+entryCounts[1] != len(ids) {
			t.Errorf("the workers got %v of %d entries, and on channel %s the cursors %v", entryCounts, len(ids), channel, cursors)
		}
	}

	for arguments, expectedText := range map[string]string{
		"--commit 1":                     `group "audit" has committed only up to cursor 0`,
		"--group a/b":                    `group is "a/b"`,
		"--group audit --after 1":        "--group and --after exclude each other",
		"--group audit --peek --delete":  "--delete and --peek exclude each other",
		"--group none --peek":            `no group "none"`,
		"--create":                       "--create needs --group",
		"--group g --worker-timeout 5ms": "expected 1s to 1h",
	} {
		expectServiceError(t, n, "inbox --ledger alpha "+arguments, expectedText)
	}
	ids = nil
	for _, entry := range testnet.RunJSON[client.InboxEntry](n, "inbox", "--ledger", "alpha") {
		ids = append(ids, entry.ID)
	}
	n.MustRun(strings.Fields("inbox --client alice --ledger alpha --group audit --commit 100")...)
	expectGroupEntries(t, n, "--group audit --peek", ids[100:])
	expectGroupEntries(t, n, "--group audit --worker-timeout 1h", ids[100:])
	expectGroupEntries(t, n, "--group audit", nil)
	expectGroupEntries(t, n, "", nil)
}

func TestWorkerContinuesFromTheRestoredCursor(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Options{Topology: fmt.Sprintf(serviceTopology, "")})
	forEachReplica := func(action string) {
		n.MustRun("down", "alpha")
		for number := 1; number <= 4; number++ {
			n.MustRun("chaos", action, fmt.Sprint("alpha-r", number))
		}
	}
	ids := fillInbox(t, n, 5)
	n.MustRun(strings.Fields("inbox --ledger alpha --group billing --create")...)
	n.MustRun(strings.Fields("inbox --ledger alpha --group billing --commit 2")...)
	ctx, sdk := openServiceClient(t, n)
	ctx, cancel := context.WithCancel(ctx)
	entries, proceed := make(chan client.GroupEntry, 100), make(chan struct{})
	var worker sync.WaitGroup
	defer worker.Wait()
	defer cancel()
	worker.Go(func() {
		defer close(entries)
		err := sdk.Consume(ctx, "alpha", "billing", client.ConsumeOptions{WorkerTimeout: time.Hour}, func(entry client.GroupEntry) error {
			entries <- entry
			select {
			case <-proceed:
			case <-ctx.Done():
			}
			return nil
		})
		if !errors.Is(err, context.Canceled) {
			t.Errorf("the worker ended with %v", err)
		}
	})
	expectEntries := func(expectedIDs []string, incarnation ir.Incarnation) {
		t.Helper()
		for _, id := range expectedIDs {
			if entry := <-entries; entry.ID != id || entry.Cursor/ir.IncarnationSpan != uint64(incarnation) || entry.Lease <= incarnation.GetOffset() {
				t.Fatalf("the worker got %+v, expected %s in incarnation %d", entry, id, incarnation)
			}
		}
	}
	expectEntries(ids[2:3], 0)
	forEachReplica("snapshot") // The backup has the worker's lease, and the cursor 2.
	n.MustRun("up")
	close(proceed)
	expectEntries(ids[3:], 0)
	testnet.WaitUntil(t, "the worker has committed", func() bool {
		groups, err := sdk.ListInboxGroups(ctx, "alpha")
		return err == nil && groups[0].Lag == 0
	})
	forEachReplica("rollback")
	n.MustRun("ledger", "restore", "alpha")
	n.MustRun("up")
	expectEntries(ids[2:], 1)
	expectEntries(fillInbox(t, n, 1), 1)
	cancel()
	worker.Wait()
	expectServiceError(t, n, "inbox --ledger alpha --group billing --commit 5", "from before a restore")
	expectGroupEntries(t, n, "--group billing", nil)
}

func TestWorkerStartsNoEntryAfterItsLeaseMayHaveExpired(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Options{Topology: fmt.Sprintf(serviceTopology, "")})
	fillInbox(t, n, 2) // The worker gets both in one response.
	n.MustRun(strings.Fields("inbox --ledger alpha --group billing --create")...)
	ctx, sdk := openServiceClient(t, n)
	const workerTimeout = 2 * time.Second
	replicas := []string{"alpha-r1", "alpha-r2", "alpha-r3", "alpha-r4"}
	var isPaused atomic.Bool
	var resumption sync.WaitGroup
	defer resumption.Wait()
	errEnough, hasPaused := errors.New("the worker got a second entry"), false
	err := sdk.Consume(ctx, "alpha", "billing", client.ConsumeOptions{WorkerTimeout: workerTimeout}, func(entry client.GroupEntry) error {
		if isPaused.Load() {
			t.Errorf("the worker started %s, though it could not renew its lease", entry.ID)
		}
		if hasPaused {
			return errEnough
		}
		hasPaused = true
		isPaused.Store(true)
		n.PauseProcesses(replicas...)
		time.Sleep(workerTimeout + time.Second) // A longer sleep has the same effect.
		resumption.Go(func() {
			time.Sleep(workerTimeout / 4)
			isPaused.Store(false)
			n.ResumeProcesses(replicas...)
		})
		return nil
	})
	if !errors.Is(err, errEnough) {
		t.Errorf("the worker ended with %v", err)
	}
}

func TestWorkerThatStopsDuringItsJoinLeaves(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Options{Topology: "ledgers: [{name: alpha, replicas: 4, finality_delay_ms: 3000}]\nclients: [{name: alice}]"})
	n.MustRun(strings.Fields("inbox --ledger alpha --group billing --create")...)
	ctx, sdk := openServiceClient(t, n)
	stopping, cancel := context.WithTimeout(ctx, 2*time.Second) // The join is not final by then.
	defer cancel()
	err := sdk.Consume(stopping, "alpha", "billing", client.ConsumeOptions{WorkerTimeout: time.Hour}, func(client.GroupEntry) error { return nil })
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Consume returns %v, expected the context's error", err)
	}
	n.MustRun(strings.Fields("inbox --ledger alpha --group later --create")...) // It is final after the join.
	if group := testnet.RunJSON[client.InboxGroup](n, "inbox", "--ledger", "alpha", "--groups")[0]; group.WorkerCount != 0 {
		t.Errorf("group %s has %d workers, expected 0", group.Name, group.WorkerCount)
	}
}
