package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestMain(m *testing.M) { testnet.Main(m) }

const topology = `
ledgers: [{name: alpha, replicas: 4, finality_delay_ms: 20}, {name: beta, replicas: 4, finality_delay_ms: 20}]
links: [{between: [alpha, beta], protocol: light_client}]
clients: [{name: shop}]`

func readRows[Row any](t *testing.T, store, name string) []Row {
	t.Helper()
	rows := openTable[Row](store, name)
	var values []Row
	for index := 0; ; index++ {
		row, err := rows.readRow(index)
		if os.IsNotExist(err) {
			return values
		} else if err != nil {
			t.Fatal(err)
		}
		values = append(values, row)
	}
}

// process is one process of the service.
type process struct {
	command *exec.Cmd
	exited  chan struct{}
}

func (p *process) kill() {
	_ = p.command.Process.Kill() // It may have exited.
	<-p.exited
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func TestServiceLosesAndRepeatsNoEffectWhenItsProcessesAreKilled(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const accountCount, paymentsPerRound, roundCount = 12, 12, 8
	n := testnet.Start(t, testnet.Options{Topology: topology})
	executable := testnet.BuildBinary(t, "github.com/fallowmere/hopgate/examples/payments")
	bundle, store := filepath.Join(t.TempDir(), "shop"), t.TempDir()
	n.MustRun("bundle", "--client", "shop", "--output", bundle)
	n.MustRun("inbox", "--ledger", "beta", "--group", "accounts", "--create")
	startProcess := func(arguments ...string) *process {
		command := exec.Command(executable, append([]string{"-dir", bundle, "-store", store, "-worker-timeout", "2s"}, arguments...)...)
		command.Stderr = os.Stderr
		n.RequireNoError(command.Start())
		p := &process{command: command, exited: make(chan struct{})}
		go func() {
			_ = command.Wait() // A killed process has no exit code.
			close(p.exited)
		}()
		t.Cleanup(p.kill)
		return p
	}

	var payments []Payment
	expectedBalances := map[string][]int64{}
	countCredits := func() (count int) {
		for account := range expectedBalances {
			count += len(readRows[Credit](t, store, "account-"+account))
		}
		return count
	}
	// A commit follows within about 100 ms, so this polls faster than WaitUntil.
	waitForUncommittedCredit := func(previousCount int) {
		testnet.WaitUntil(t, "a payment is credited", func() bool {
			for attempt := 0; attempt < 1000 && countCredits() == previousCount; attempt++ {
				time.Sleep(time.Millisecond)
			}
			return countCredits() > previousCount
		})
	}
	follower, workers := startProcess("follow"), []*process{startProcess("work"), startProcess("work")}
	for round := range roundCount {
		for range paymentsPerRound {
			payment := Payment{ID: fmt.Sprint(len(payments)), Account: fmt.Sprint("a", len(payments)%accountCount), Amount: int64(1 + len(payments))}
			balance := payment.Amount
			if balances := expectedBalances[payment.Account]; len(balances) > 0 {
				balance += balances[len(balances)-1]
			}
			payments, expectedBalances[payment.Account] = append(payments, payment), append(expectedBalances[payment.Account], balance)
		}
		input := testnet.WriteFile(t, "payments.json", string(app.EncodeJSON(payments)))
		previousCount := countCredits()
		sender := startProcess("send", input)
		if round == 1 || round == 2 {
			waitForUncommittedCredit(previousCount)
			for index, worker := range workers {
				worker.kill()
				workers[index] = startProcess("work")
			}
		}
		waitForSends := func(count int) {
			testnet.WaitUntil(t, fmt.Sprint(count, " payments are sent"), func() bool {
				if sender.hasExited() { // A send fails if its ledger is down for long.
					sender = startProcess("send", input)
				}
				return len(readRows[Submission](t, store, "sent")) >= count
			})
		}
		waitForSends(len(payments) - paymentsPerRound/2)
		sender.kill()
		follower.kill()
		follower = startProcess("follow")
		switch round {
		case 3:
			n.RequireNoError(workers[0].command.Process.Signal(syscall.SIGSTOP))
		case 5:
			n.KillProcesses(n.WaitForLeader("alpha"), n.WaitForLeader("beta"))
		case 6:
			workers[1].kill()
		}
		waitForSends(len(payments))
		sender.kill()
		if round == 0 || round == 3 || round == roundCount-1 {
			testnet.WaitUntil(t, "every payment is credited", func() bool { return countCredits() >= len(payments) })
		}
		if round == 3 {
			n.RequireNoError(workers[0].command.Process.Signal(syscall.SIGCONT))
		}
	}

	var expectedIDs, settledIDs []string
	for index, submission := range readRows[Submission](t, store, "sent") {
		if expectedIDs = append(expectedIDs, fmt.Sprint("alpha/beta/inbox/", index+1)); submission != (Submission{payments[index].ID, expectedIDs[index]}) {
			t.Errorf("payment %d was sent as %+v", index, submission)
		}
	}
	testnet.WaitUntil(t, "every outcome is recorded, and the group has committed", func() bool {
		settledIDs = nil
		for _, page := range readRows[client.OutcomePage](t, store, "outcomes") {
			for _, outcome := range page.Outcomes {
				settledIDs = append(settledIDs, outcome.ID)
			}
		}
		return len(settledIDs) >= len(payments) && testnet.RunJSON[client.InboxGroup](n, "inbox", "--ledger", "beta", "--groups")[0].Lag == 0
	})
	if slices.Sort(settledIDs); !slices.Equal(settledIDs, slices.Sorted(slices.Values(expectedIDs))) {
		t.Errorf("the recorded outcomes are those of %v, expected one for each of %d payments", settledIDs, len(payments))
	}
	for account, expected := range expectedBalances {
		var balances []int64
		for _, credit := range readRows[Credit](t, store, "account-"+account) {
			balances = append(balances, credit.Balance)
		}
		if !slices.Equal(balances, expected) {
			t.Errorf("the balances of %s are %v, expected %v", account, balances, expected)
		}
	}
}

func TestGuideQuotesTheService(t *testing.T) {
	guide, guideErr := os.ReadFile("../../docs/guide/services.md")
	source, sourceErr := os.ReadFile("service.go")
	blocks := regexp.MustCompile("(?s)```go\n(.*?)```").FindAllStringSubmatch(string(guide), -1)
	if guideErr != nil || sourceErr != nil || len(blocks) == 0 {
		t.Fatalf("the guide has %d Go blocks; the errors are %v and %v", len(blocks), guideErr, sourceErr)
	}
	for _, block := range blocks {
		if !strings.Contains(string(source), block[1]) {
			t.Errorf("service.go lacks this code of the guide:\n%s", block[1])
		}
	}
}
