//go:build long

package bench_test

import (
	"encoding/json"
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/internal/bench"
	"github.com/fallowmere/hopgate/internal/testnet"
)

const lineTopology = `
ledgers:
  - {name: a, replicas: 4, finality_delay_ms: 100}
  - {name: b, replicas: 4, finality_delay_ms: 100}
  - {name: c, replicas: 4, finality_delay_ms: 100}
links:
  - {between: [a, b], protocol: light_client}
  - {between: [b, c], protocol: optimistic, challenge_window_ms: 300}
`

func TestBenchAndAuditOnRealProcesses(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Topology: lineTopology})
	network.MustRun("send", "--from", "b", "--to", "a", "--payload", "unread", "--wait")

	var paths []string
	for _, shard := range []string{"1/2", "2/2"} {
		paths = append(paths, filepath.Join(t.TempDir(), "shard.json"))
		network.MustRun("bench", "--rate", "200", "--duration", "2s", "--shard", shard, "--measurements", paths[len(paths)-1])
	}
	merged := testnet.RunJSON[bench.Report](network, "bench", "merge", paths[0], paths[1])[0]
	if merged.Sent < 300 || merged.Executed != merged.Sent || merged.Audit.GetVerdict() != audit.VerdictClean ||
		merged.ByHops["2"].Messages == 0 || merged.Overhead.Max == bench.Infinite || merged.EvidenceBytes == 0 ||
		merged.Stages.All.Messages != merged.Messages {
		t.Error(merged.FormatText())
	}
	if inbox := network.MustRun("inbox", "--ledger", "a", "--json"); !strings.Contains(inbox, `"b/a/inbox/1"`) {
		t.Error("bench released an inbox entry that it had not sent")
	}

	// The last send is refused, because its timeout is below the floor.
	trace := ""
	for index, timeout := range []int{0, 60_000, 1} {
		trace += fmt.Sprintf(`{"at_us":%d,"source":"a","destination":"c","channel":"x","ordered":true,"payload_bytes":64,"timeout_ms":%d}`+"\r\n", 1000*index, timeout)
	}
	result := network.RunWithInput(trace, "bench", "--trace", "-", "--no-wait-settled", "--json")
	var traced bench.Report
	if err := json.Unmarshal([]byte(result.Stdout), &traced); err != nil || result.ExitCode != 0 || traced.Executed != 2 || traced.Refused != 1 || traced.Overhead.Max != bench.Infinite {
		t.Errorf("got %+v and the error %v", result, err)
	}

	audited := testnet.RunJSON[audit.Report](network, "audit", "--strict")[0]
	if audited.ClientSends != merged.Sent+3 || audited.Executed != merged.Sent+3 {
		t.Error(audited.FormatText())
	}

	// Without relayers nothing is delivered: a violation for bench, and pending for audit.
	for _, process := range network.ListProcesses() {
		if process.Role == "relayer" {
			network.KillProcesses(process.Name)
		}
	}
	result = network.Run("bench", "--rate", "20", "--duration", "1s", "--drain-timeout", "3s")
	if result.ExitCode != 1 || !strings.Contains(result.Stdout, "NO-LOSS no_outcome") {
		t.Errorf("got %+v, expected a violation", result)
	}
	if audited = testnet.RunJSON[audit.Report](network, "audit")[0]; audited.Pending == 0 {
		t.Error(audited.FormatText())
	}
}

func TestStagesNameAHaltedLink(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Topology: lineTopology})
	network.MustRun("chaos", "halt", "a", "b", "--one-way")
	finished := make(chan testnet.Result)
	go func() {
		trace := `{"at_us":0,"source":"a","destination":"c","payload_bytes":64}`
		finished <- network.RunWithInput(trace, "bench", "--trace", "-", "--no-wait-settled", "--json")
	}()
	for testnet.RunJSON[audit.Report](network, "audit")[0].Pending == 0 {
		select {
		case result := <-finished:
			t.Fatalf("bench ended before its message was pending: %+v", result)
		case <-time.After(100 * time.Millisecond):
		}
	}
	time.Sleep(3 * time.Second)
	network.MustRun("chaos", "heal")
	var report bench.Report
	if result := <-finished; json.Unmarshal([]byte(result.Stdout), &report) != nil || report.Executed != 1 {
		t.Fatalf("got %+v, expected one execution", result)
	}
	// The histogram of the overhead has three significant digits.
	slowest := report.Stages.Slowest
	if cause := slowest.Causes[0]; cause.Stage != "relay" || cause.Location != "a->b" || cause.Milliseconds < 2000 ||
		math.Abs(slowest.Mean/report.Overhead.Max-1) > 0.002 {
		t.Error(report.FormatText())
	}
}

func TestStagesNameAThrottledDisk(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Topology: lineTopology})
	// The log entry of this payload takes at least 2.8 s at 64 KiB/s, after the throttle's burst.
	network.MustRun("chaos", "throttle", "--ledger", "b", "--disk-rate", "65536")
	result := network.RunWithInput(`{"at_us":0,"source":"a","destination":"b","payload_bytes":250000}`,
		"bench", "--trace", "-", "--no-wait-settled", "--json")
	network.MustRun("chaos", "heal")
	var report bench.Report
	if json.Unmarshal([]byte(result.Stdout), &report) != nil || report.Executed != 1 {
		t.Fatalf("got %+v, expected one execution", result)
	}
	if cause := report.Stages.All.Causes[0]; cause.Stage != "commit" || cause.Location != "b" || cause.Milliseconds < 2000 {
		t.Error(report.FormatText())
	}
}

func TestUsageErrors(t *testing.T) {
	network := testnet.New(t, "")
	for _, flags := range []string{
		"--rate 0", "--rate NaN", "--duration 0s", "--warmup 1h", "--shard 3/2", "--payload-bytes -1", "--trace - --rate 5",
		"--workload five-hops", "--workload four-hops --flows -", "--sending-shards 2",
	} {
		if result := network.Run(append([]string{"bench"}, strings.Fields(flags)...)...); result.ExitCode != 2 {
			t.Errorf("%s gave %+v, expected exit status 2", flags, result)
		}
	}
}

func TestBenchKeepsEntriesOfOtherSenders(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Topology: lineTopology})
	// An entry that arrives during a run stays, and the generator's entries before it are released.
	finished := make(chan testnet.Result)
	go func() { finished <- network.Run("bench", "--rate", "200", "--duration", "8s", "--no-history") }()
	time.Sleep(2 * time.Second)
	id := testnet.RunJSON[struct{ ID string }](network, "send", "--from", "b", "--to", "c", "--payload", "unread")[0].ID
	if result := <-finished; result.ExitCode != 0 {
		t.Errorf("bench failed: %+v", result)
	}
	if entries := testnet.RunJSON[struct{ ID string }](network, "inbox", "--ledger", "c"); len(entries) == 0 || entries[0].ID != id {
		t.Errorf("the inbox of c has %d entries, expected %s first", len(entries), id)
	}
}
