package inbox_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/apptest"
	"github.com/fallowmere/hopgate/ir"
)

const (
	topology = `
ledgers: [{name: a, replicas: 4, finality_delay_ms: 20}, {name: b, replicas: 4, finality_delay_ms: 20}]
links: [{between: [a, b], protocol: light_client}]`
	leaseTimeout = time.Minute
)

type fixture struct {
	t            *testing.T
	network      *apptest.Network
	admin, alice apptest.Ledger
}

func newFixture(t *testing.T, seed uint64) *fixture {
	network := apptest.New(t, apptest.Options{Topology: topology, Clients: []string{"alice", "bob"}, Seed: seed}, inbox.Application{})
	return &fixture{t: t, network: network, admin: network.GetLedger("b"), alice: network.GetLedger("b").WithClient("alice")}
}

func (f *fixture) checkError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) sendMessages(count int) {
	for range count {
		_, err := f.network.GetLedger("a").Send(inbox.Name, app.Send{Destination: "b", Channel: fmt.Sprint(f.network.Random().IntN(40))})
		f.checkError(err)
	}
	f.network.Settle()
}

func (f *fixture) callGroup(call inbox.GroupCall) (result inbox.GroupResult) {
	f.t.Helper()
	f.checkError(json.Unmarshal(f.alice.MustCall(inbox.Name, call).Output, &result))
	return result
}

func (f *fixture) createFirstGroup(name string) {
	f.admin.MustCall(inbox.Name, inbox.GroupCall{Action: inbox.ActionCreate, Group: name})
}

func buildJoin(group, worker string, lease, cursor uint64) inbox.GroupCall {
	return inbox.GroupCall{
		Action: inbox.ActionJoin, Group: group, Worker: worker, TimeoutMs: uint64(leaseTimeout.Milliseconds()), Lease: lease, Cursor: cursor,
	}
}

func (f *fixture) expectRefusal(ledger apptest.Ledger, input any, expectedText string) {
	f.t.Helper()
	if _, err := ledger.Call(inbox.Name, input); err == nil || !strings.Contains(err.Error(), expectedText) {
		f.t.Errorf("the call %+v returned %v, expected an error with %q", input, err, expectedText)
	}
}

func (f *fixture) readPage() inbox.Page {
	response, err := f.admin.Query(inbox.Name, inbox.EncodeRead(0, math.MaxInt32))
	f.checkError(err)
	page, err := inbox.DecodePage(response)
	f.checkError(err)
	return page
}

// readAssignment returns nil for a fenced lease of the group g.
func (f *fixture) readAssignment(lease uint64) inbox.Assignment {
	response, err := f.admin.Query(inbox.Name, inbox.EncodeAssignmentQuery("g", lease))
	if inbox.IsFenced(err) {
		return nil
	}
	f.checkError(err)
	assignment, err := inbox.DecodeAssignment(response)
	f.checkError(err)
	return assignment
}

func TestEntriesAreReleasedWhenEveryGroupHasCommittedThem(t *testing.T) {
	f := newFixture(t, 1)
	expectFirst := func(expected uint64) {
		t.Helper()
		if first := f.readPage().First; first != expected {
			t.Errorf("the oldest entry is %d, expected %d", first, expected)
		}
	}
	f.sendMessages(10)
	f.createFirstGroup("billing")
	f.callGroup(inbox.GroupCall{Action: inbox.ActionCreate, Group: "audit"})
	lease := f.callGroup(buildJoin("billing", "w", 0, 0)).Lease
	f.callGroup(inbox.GroupCall{Action: inbox.ActionCommit, Group: "billing", Lease: lease, Cursor: 8})
	expectFirst(1)
	f.expectRefusal(f.admin, inbox.EncodeCommit(1), `group "audit" has committed only up to cursor 0`)
	f.callGroup(inbox.GroupCall{Action: inbox.ActionAdvance, Group: "audit", Cursor: 3})
	expectFirst(4)
	for _, call := range []inbox.GroupCall{{Action: inbox.ActionAdvance, Group: "audit", Cursor: 2}, {Action: inbox.ActionCreate, Group: "audit"}} {
		if committed := f.callGroup(call).Committed; committed != 3 {
			t.Errorf("%+v moved the cursor from 3 to %d", call, committed)
		}
	}
	f.expectRefusal(f.alice, buildJoin("late", "w", 0, 0), "would miss the released entries up to cursor 3")
	f.expectRefusal(f.admin.WithClient("bob"), inbox.GroupCall{Action: inbox.ActionDelete, Group: "audit"}, "only its creator")
	f.alice.MustCall(inbox.Name, inbox.GroupCall{Action: inbox.ActionDelete, Group: "audit"})
	expectFirst(9)
	f.admin.MustCall(inbox.Name, inbox.GroupCall{Action: inbox.ActionDelete, Group: "billing"})
	expectFirst(9)
	f.expectRefusal(f.alice, buildJoin("billing", "w", lease, 9), `no group "billing"`)
	f.expectRefusal(f.alice, inbox.GroupCall{Action: inbox.ActionCreate, Group: "late"}, "only an administrator")
	f.admin.MustCall(inbox.Name, inbox.EncodeCommit(9))
	f.admin.MustCall(inbox.Name, inbox.GroupCall{Action: inbox.ActionCreate, Group: "late"})
	if groups := apptest.QueryJSON[[]inbox.GroupStatus](f.admin, inbox.Name, inbox.EncodeGroupsQuery(0)); len(groups) != 1 || groups[0].Committed != 9 || groups[0].Lag != 1 {
		t.Errorf("the groups are %+v, expected one at cursor 9 of 10", groups)
	}
}

func TestWriterCannotReleaseEntriesOfAnInboxWithoutGroups(t *testing.T) {
	f := newFixture(t, 1)
	f.sendMessages(3)
	f.expectRefusal(f.alice, inbox.GroupCall{Action: inbox.ActionCreate, Group: "g"}, "only an administrator")
	f.expectRefusal(f.alice, buildJoin("g", "w", 0, 0), "only an administrator")
	f.expectRefusal(f.alice, inbox.GroupCall{Action: inbox.ActionAdvance, Group: "g", Cursor: 3}, `no group "g"`)
	if count := len(f.readPage().Entries); count != 3 {
		t.Errorf("the inbox has %d entries, expected 3", count)
	}
	f.admin.MustCall(inbox.Name, buildJoin("g", "w", 0, 0))
	f.callGroup(buildJoin("second", "w", 0, 0))
}

func TestBadGroupCallsAreRefused(t *testing.T) {
	f := newFixture(t, 1)
	f.createFirstGroup("g")
	f.sendMessages(1)
	lease := f.callGroup(buildJoin("g", "w", 0, 0)).Lease
	for input, expectedText := range map[string]string{
		``:                                           "neither an inbox commit nor a group call",
		`{"action":"commit","grup":"g"}`:             "grup",
		`{"action":"create","group":"a b"}`:          `group is "a b"`,
		`{"action":"rewind","group":"g"}`:            `action is "rewind"`,
		`{"action":"commit","group":"h"}`:            `no group "h"`,
		`{"action":"commit","group":"g"}`:            "fenced",
		`{"action":"advance","group":"g"}`:           "has a worker",
		`{"action":"join","group":"g"}`:              `worker is ""`,
		strings.Repeat(" ", 2000):                    "the limit is 1024",
		`{"action":"join","group":"g","worker":"x"}`: "timeout_ms is 0",
		fmt.Sprintf(`{"action":"commit","group":"g","lease":%d,"cursor":2}`, lease): "after the last entry",
	} {
		f.expectRefusal(f.alice, input, expectedText)
	}
	f.expectRefusal(f.admin.WithClient("bob"), inbox.GroupCall{Action: inbox.ActionCommit, Group: "g", Lease: lease, Cursor: 1}, "fenced")
	for index := 1; index < inbox.MaxGroupCount; index++ {
		f.callGroup(inbox.GroupCall{Action: inbox.ActionCreate, Group: fmt.Sprint(index)})
	}
	f.expectRefusal(f.alice, inbox.GroupCall{Action: inbox.ActionCreate, Group: "extra"}, "64 groups")
}

func TestPausedWorkerIsFencedOnceAnotherHasTakenOver(t *testing.T) {
	f := newFixture(t, 1)
	f.createFirstGroup("g")
	f.sendMessages(5)
	paused := f.callGroup(buildJoin("g", "paused", 0, 0)).Lease
	commit := inbox.GroupCall{Action: inbox.ActionCommit, Group: "g", Lease: paused, Cursor: 1}
	for offset, expected := range map[time.Duration]int{0: 1, 2 * leaseTimeout: 0} {
		query := inbox.EncodeGroupsQuery(ir.Time(f.network.Now().Add(offset).UnixMilli()))
		if count := apptest.QueryJSON[[]inbox.GroupStatus](f.admin, inbox.Name, query)[0].WorkerCount; count != expected {
			t.Errorf("%v after the last block the group has %d workers, expected %d", offset, count, expected)
		}
	}
	f.network.Advance(2 * leaseTimeout)
	f.callGroup(commit) // No other worker has had its partitions.
	standby := f.callGroup(buildJoin("g", "successor", 0, 0)).Lease
	if assignment := f.readAssignment(standby); len(assignment) != 0 {
		t.Errorf("a new worker took %d partitions from a valid lease", len(assignment))
	}
	f.network.Advance(2 * leaseTimeout)
	successor := f.callGroup(buildJoin("g", "successor", standby, 0)).Lease
	commit.Cursor = 5
	f.expectRefusal(f.alice, commit, "fenced")
	if len(f.readAssignment(successor)) != inbox.PartitionCount || f.readAssignment(paused) != nil || successor <= paused {
		t.Errorf("lease %d has not replaced lease %d", successor, paused)
	}
	if committed := f.callGroup(buildJoin("g", "paused", paused, 5)).Committed; committed != 1 {
		t.Errorf("the join of a fenced worker moved the cursor from 1 to %d", committed)
	}
}

// modelWorker follows the protocol of client.Consume.
type modelWorker struct {
	lease, cursor uint64
	shouldRejoin  bool
}

// runStep processes up to entryCount entries into processed, and calls the ledger.
func (f *fixture) runStep(name string, w *modelWorker, entryCount int, processed map[uint64]bool) {
	assignment, page := f.readAssignment(w.lease), f.readPage()
	for _, entry := range page.Entries {
		if entry.Cursor > w.cursor && entryCount > 0 {
			if assignment.Includes(&entry) {
				processed[entry.Cursor] = true
				entryCount--
			}
			w.cursor = entry.Cursor
		}
	}
	call := inbox.GroupCall{Action: inbox.ActionCommit, Group: "g", Lease: w.lease, Cursor: w.cursor}
	if assignment == nil || w.shouldRejoin {
		call, w.cursor = buildJoin("g", name, w.lease, w.cursor), 0
	}
	result := f.callGroup(call)
	w.lease, w.shouldRejoin = result.Lease, result.ShouldRejoin
	for cursor := uint64(1); cursor <= result.Committed; cursor++ {
		if !processed[cursor] {
			f.t.Fatalf("the group has committed %d without entry %d", result.Committed, cursor)
		}
	}
}

func TestWorkersThatJoinPauseAndDieSkipNoEntryAndEndBalanced(t *testing.T) {
	for seed := range uint64(5) {
		f := newFixture(t, seed)
		f.createFirstGroup("g")
		random, workers, processed := f.network.Random(), map[string]*modelWorker{}, map[uint64]bool{}
		for generation := range 150 {
			name := fmt.Sprint("w", generation/50+random.IntN(5))
			if workers[name] == nil || random.IntN(20) == 0 {
				workers[name] = &modelWorker{}
			}
			f.sendMessages(random.IntN(3))
			f.network.Advance(time.Duration(random.IntN(12)) * time.Second)
			f.runStep(name, workers[name], random.IntN(4), processed)
		}
		f.network.Advance(2 * leaseTimeout)
		survivors := []string{"w2", "w3", "w4"}
		for range 6 {
			for _, name := range survivors {
				f.runStep(name, workers[name], math.MaxInt, processed)
			}
		}
		all := inbox.Assignment{}
		for _, name := range survivors {
			assignment := f.readAssignment(workers[name].lease)
			if maps.Copy(all, assignment); len(assignment) != 21 && len(assignment) != 22 {
				t.Errorf("seed %d: %s has %d partitions, expected a third", seed, name, len(assignment))
			}
		}
		if page := f.readPage(); len(all) != inbox.PartitionCount || len(page.Entries) > 0 || len(processed) != int(page.Last) {
			t.Errorf("seed %d: %d partitions are assigned, %d of %d entries processed and %d retained", seed, len(all), len(processed), page.Last, len(page.Entries))
		}
	}
}

func TestDelayedJoinFreesNoPartitionOfItsRepeat(t *testing.T) {
	f := newFixture(t, 1)
	f.createFirstGroup("g")
	join := buildJoin("g", "first", 0, 0)
	repeatLease := f.callGroup(join).Lease
	secondLease := f.callGroup(buildJoin("g", "second", 0, 0)).Lease
	f.callGroup(join) // The first worker processes all partitions under repeatLease meanwhile.
	secondLease = f.callGroup(buildJoin("g", "second", secondLease, 0)).Lease
	if count := len(f.readAssignment(secondLease)); count != 0 {
		t.Errorf("the second worker has %d partitions, expected none before the first has stopped", count)
	}
	fenced := f.callGroup(buildJoin("g", "first", repeatLease, 0))
	if !fenced.ShouldRejoin {
		t.Error("ShouldRejoin is false for a worker with all partitions, expected true")
	}
	f.callGroup(buildJoin("g", "first", fenced.Lease, 0))
	if count := len(f.readAssignment(f.callGroup(buildJoin("g", "second", secondLease, 0)).Lease)); count != inbox.PartitionCount/2 {
		t.Errorf("the second worker has %d partitions, expected half of %d", count, inbox.PartitionCount)
	}
}
