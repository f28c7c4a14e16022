package apptest_test

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apptest"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/test/e2e/applications/countertest"
)

const counterCount = 10_000

func newCounterNetwork(t *testing.T, application app.Application) *apptest.Network {
	t.Parallel()
	network := apptest.New(t, apptest.Options{Versions: map[string]uint32{countertest.Name: 1}}, application)
	network.GetLedger("hub").MustCall(countertest.Name, countertest.Request{FillCount: counterCount})
	return network
}

func expectSummary(t *testing.T, ledger apptest.Ledger, expected countertest.Summary) {
	t.Helper()
	if summary := apptest.QueryJSON[countertest.Summary](ledger, countertest.Name, ""); summary != expected {
		t.Fatalf("the state is %+v, expected %+v", summary, expected)
	}
}

// alpha has no state, so it sends payloads of version 2 while hub still runs version 1.
func TestUpgradeKeepsWritesAndMessagesDuringTheMigration(t *testing.T) {
	network := newCounterNetwork(t, countertest.Version2{})
	alpha, hub := network.GetLedger("alpha"), network.GetLedger("hub")
	const prefixes = "abcd"
	for _, prefix := range prefixes {
		hub.MustCall(countertest.Name, countertest.Request{Key: string(prefix), FillCount: counterCount})
	}
	network.CutLink("beta", "hub")
	network.CutLink("beta", "bypass")
	ids := network.GetLedger("beta").MustCall(countertest.Name, countertest.Request{To: "hub", Key: "1"}).Sent
	network.StartUpgrade(countertest.Name)
	network.AdvanceUntil("alpha has version 2", func() bool { return alpha.GetVersion(countertest.Name) == 2 })
	ids = append(ids, alpha.MustCall(countertest.Name, countertest.Request{To: "hub", Key: "2"}).Sent...)
	network.AdvanceUntil("the message is deferred", func() bool {
		return strings.Contains(network.GetStatus(ids[1]).DeferralReason, "hub still runs version 1")
	})
	hub.MustCall(countertest.Name, countertest.Request{Key: "0", IsDeletion: true})
	callCount := 0
	for ; hub.GetVersion(countertest.Name) == 1; callCount++ {
		key := strconv.Itoa(1 + network.Random().IntN(counterCount-1))
		hub.MustCall(countertest.Name, countertest.Request{Key: key})
	}
	network.RestoreAll()
	if err := network.WaitForUpgrade(countertest.Name); err != nil || callCount < 3 {
		t.Fatalf("the upgrade ended with %v after %d calls, expected several", err, callCount)
	}
	network.Settle()
	for _, id := range ids {
		if status := network.GetStatus(id); status.Verdict != ir.VerdictExecuted {
			t.Errorf("%s has the status %+v", id, status)
		}
	}
	keyCount := (1+len(prefixes))*counterCount - 1
	expectSummary(t, hub, countertest.Summary{Version: 2, KeyCount: keyCount, Sum: keyCount + len(ids) + callCount})
}

// changedMigration is countertest.Version2 with another migration.
type changedMigration struct {
	countertest.Version2
	migrate app.MigrateFunc
}

func (a changedMigration) GetVersion() app.Version {
	return app.Version{Number: 2, Previous: countertest.Version1{}, Migrate: a.migrate}
}

func TestMigrationWorkIsBoundedPerBlock(t *testing.T) {
	var network *apptest.Network
	callCounts := map[time.Time]int{}
	migrate := func(key string, value []byte, set func(string, []byte)) error {
		callCounts[network.Now()]++
		return countertest.MigrateCounter(key, value, set)
	}
	network = newCounterNetwork(t, changedMigration{migrate: migrate})
	network.StartUpgrade(countertest.Name)
	if err := network.WaitForUpgrade(countertest.Name); err != nil || len(callCounts) == 0 {
		t.Fatalf("the upgrade ended with %v after %d blocks", err, len(callCounts))
	}
	for _, count := range callCounts {
		if count > 2*1024 { // two replicas
			t.Fatalf("one block migrated %d keys", count/2)
		}
	}
}

func TestFailedMigrationLosesNothingAndCanBeRepeated(t *testing.T) {
	for expected, fail := range map[string]func(set func(string, []byte)) error{
		"invalid counter":          func(func(string, []byte)) error { return errors.New("invalid counter") },
		"the application panicked": func(func(string, []byte)) error { panic("invalid counter") },
		"is set twice": func(set func(string, []byte)) error {
			return countertest.MigrateCounter("1", []byte("1"), set)
		},
	} {
		t.Run(expected, func(t *testing.T) {
			migrate := func(key string, value []byte, set func(string, []byte)) error {
				if key == "5000" {
					return fail(set)
				}
				return countertest.MigrateCounter(key, value, set)
			}
			network := newCounterNetwork(t, changedMigration{migrate: migrate})
			hub := network.GetLedger("hub")
			network.StartUpgrade(countertest.Name)
			if text := fmt.Sprint(network.WaitForUpgrade(countertest.Name)); !strings.Contains(text, expected) ||
				!strings.Contains(text, `key "5000"`) {
				t.Fatalf("the upgrade ended with %s", text)
			}
			expectSummary(t, hub, countertest.Summary{Version: 1, KeyCount: counterCount, Sum: counterCount})
			hub.MustCall(countertest.Name, countertest.Request{Key: "5000", IsDeletion: true})
			network.StartUpgrade(countertest.Name)
			if err := network.WaitForUpgrade(countertest.Name); err != nil {
				t.Fatal(err)
			}
			expectSummary(t, hub, countertest.Summary{Version: 2, KeyCount: counterCount - 1, Sum: counterCount - 1})
		})
	}
}

// correctedMigration is a version 3 that only corrects migrations.
type correctedMigration struct {
	countertest.Version2
	previous    app.Application
	corrections map[uint32]app.MigrateFunc
}

func (a correctedMigration) GetVersion() app.Version {
	return app.Version{Number: 3, Previous: a.previous, CorrectedMigrations: a.corrections}
}

func TestLaterVersionCorrectsAMigration(t *testing.T) {
	network := newCounterNetwork(t, correctedMigration{
		previous: countertest.FaultyVersion2{}, corrections: map[uint32]app.MigrateFunc{2: countertest.MigrateCounter},
	})
	network.StartUpgrade(countertest.Name)
	if err := network.WaitForUpgrade(countertest.Name); err != nil {
		t.Fatal(err)
	}
	expected := countertest.Summary{Version: 2, KeyCount: counterCount, Sum: counterCount}
	expectSummary(t, network.GetLedger("hub"), expected)
}

func TestCorrectionNeedsAnEarlierMigration(t *testing.T) {
	migrate := countertest.MigrateCounter
	for _, corrections := range []map[uint32]app.MigrateFunc{{0: migrate}, {1: migrate}, {2: nil}, {3: migrate}} {
		_, err := app.ListVersions(correctedMigration{previous: countertest.Version2{}, corrections: corrections})
		if !strings.Contains(fmt.Sprint(err), "CorrectedMigrations") {
			t.Errorf("the corrections %v give the error %v", corrections, err)
		}
	}
}

func TestKnownIssueFailedMigrationExpiresMessagesOfUpgradedLedgers(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	migrate := func(string, []byte, func(string, []byte)) error { return errors.New("invalid counter") }
	network := newCounterNetwork(t, changedMigration{migrate: migrate})
	network.StartUpgrade(countertest.Name)
	if network.WaitForUpgrade(countertest.Name) == nil {
		t.Fatal("the migration of hub did not fail")
	}
	id := network.GetLedger("alpha").MustCall(countertest.Name, countertest.Request{To: "hub", Key: "1"}).Sent[0]
	network.Advance(25 * time.Hour)
	knownissue.Expect(t, network.GetStatus(id).Verdict == ir.VerdictExpired, "a message expires over a working path")
}
