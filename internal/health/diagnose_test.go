package health_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

type observation struct{ *health.Observation }

func newHealthyObservation(current *registry.Registry) observation {
	now := time.Unix(1_800_000_000, 0)
	o := health.Observation{
		Registry: current, Time: now, Window: health.DefaultWindow,
		Ledgers: map[string]health.LedgerObservation{}, Processes: map[string]health.ProcessObservation{},
	}
	for _, ledger := range current.Records().Ledgers {
		observed := health.LedgerObservation{Overview: &client.Overview{Ledger: ledger.Name}}
		for index, name := range current.GetValidators(ledger.ID).Members {
			observed.Replicas = append(observed.Replicas, client.ReplicaStatus{Name: name, IsLeader: index == 0})
		}
		o.Ledgers[ledger.Name] = observed
	}
	var signingKeys []ir.PublicKey
	for _, keySet := range current.Records().KeySets {
		signingKeys = append(signingKeys, keySet.GetEpoch(keySet.Active).Keys...)
	}
	for _, process := range current.Records().Processes {
		o.Processes[process.Name] = health.ProcessObservation{Result: probe.Result{
			Report: probe.Report{
				Version: probe.Version, ReceivedAt: now, SentAt: now, Uptime: time.Hour, SigningKeys: signingKeys,
				RulesVersion: registry.RulesVersion,
				Replica:      probe.Replica{RulesVersion: registry.RulesVersion},
			},
			StartedAt: now, EndedAt: now, IsConnected: true,
		}}
	}
	return observation{&o}
}

func (o observation) avoidLink(delayMs uint64) {
	link := &hopgatev1.Link{Id: uint32(o.Registry.GetOutbound(1)[0].ID)}
	o.Ledgers["A"].Overview.AvoidedLinks = []*hopgatev1.AvoidedLink{{Link: link, Cause: "slow", Reporter: "A", DelayMs: delayMs}}
}

func (o observation) editProcess(name string, edit func(*health.ProcessObservation)) {
	process := o.Processes[name]
	edit(&process)
	o.Processes[name] = process
}

func (o observation) failProbe(name string, err error, local health.LocalState) {
	o.Processes[name] = health.ProcessObservation{Result: probe.Result{Err: err, EndedAt: o.Time}, Local: local}
}

func (o observation) silencePeer(name, peer string) {
	o.editProcess(name, func(p *health.ProcessObservation) { p.SilentPeers = append(p.SilentPeers, peer) })
}

func (o observation) addOverdueStream() {
	o.Ledgers["A"].Overview.Streams = []*hopgatev1.Stream{
		{Destination: "B", Application: "inbox", Unsettled: 1, OverdueSince: timestamppb.New(o.Time)},
	}
}

// addWithheldStream gives A a message of age that it does not count as overdue, and a report of fault for A->B.
func (o observation) addWithheldStream(fault ir.LinkFault, age time.Duration) {
	o.avoidLink(0)
	o.Ledgers["A"].Overview.AvoidedLinks[0].Cause = fault.String()
	o.Ledgers["A"].Overview.Streams = []*hopgatev1.Stream{
		{Destination: "B", Application: "inbox", Unsettled: 1, OldestTime: timestamppb.New(o.Time.Add(-age))},
	}
}

// stallLink gives A->B an overdue batch, whose challenge window ends after remaining.
func (o observation) stallLink(remaining time.Duration) {
	link, windowEnd := &hopgatev1.Link{Id: 2}, timestamppb.New(o.Time.Add(remaining))
	o.Ledgers["A"].Overview.Outbound = []*hopgatev1.OutboundLink{{Link: link, First: 1, Next: 2, Stalled: true}}
	o.Ledgers["B"].Overview.Inbound = []*hopgatev1.InboundLink{{Link: link, WindowEnd: windowEnd}}
}

// delayBusyLink gives A->B the batches of the last 100 s, one per second, of which B has accepted acceptedCount.
func (o observation) delayBusyLink(acceptedCount uint64) {
	o.stallLink(time.Second)
	outbound := o.Ledgers["A"].Overview.Outbound[0]
	outbound.Next, outbound.OldestTime = 101, timestamppb.New(o.Time.Add(-100*time.Second))
	inbound := o.Ledgers["B"].Overview.Inbound[0]
	inbound.Cursor, inbound.AcceptedAt = acceptedCount, timestamppb.New(o.Time)
}

// challengeClaim adds a recent challenge on A->B, on which a claim was proved false age ago.
func (o observation) challengeClaim(age time.Duration) {
	o.addRefusal(ir.CodeClaimChallenged, time.Second)
	o.Ledgers["B"].Overview.Inbound = []*hopgatev1.InboundLink{{
		Link: &hopgatev1.Link{Id: 2, From: "A", To: "B"}, Counters: map[string]uint64{"lies": 1}, FalseClaimAt: timestamppb.New(o.Time.Add(-age)),
	}}
}

func (o observation) addRefusal(code ir.Code, age time.Duration) {
	ledger := o.Ledgers["B"]
	ledger.Refusals = []client.Refusal{{Code: code, Time: o.Time.Add(-age), Link: &client.Link{From: "A", To: "B"}}}
	o.Ledgers["B"] = ledger
}

// addRepeats makes submitter repeat ratePerSecond batches at B for 10 s.
func (o observation) addRepeats(submitter string, ratePerSecond uint64) {
	o.editProcess("B-r1", func(p *health.ProcessObservation) {
		p.Refusals = []probe.RefusalBurst{{
			Submitter: probe.Submitter{Name: submitter}, Code: ir.CodeDuplicateBatch, Count: 10 * ratePerSecond, FirstAge: 10 * time.Second,
		}}
	})
}

func (o observation) stallDisks(names ...string) {
	for _, name := range names {
		o.editProcess(name, func(p *health.ProcessObservation) { p.Replica.OldestDiskJobAge = time.Minute })
	}
}

func (o observation) upgradeBinaries() {
	for name := range o.Processes {
		o.editProcess(name, func(p *health.ProcessObservation) {
			p.Replica.RulesVersion = registry.RulesVersion + 1
			p.Replica.ApplicationVersions = map[string]uint32{"inbox": 1, "lending": 99}
		})
	}
}

// reviseProcesses returns the registry of network after a revision that edits the processes called names.
func reviseProcesses(network *testnet.Network, edit func(*registry.Process), names ...string) *registry.Registry {
	current := network.LoadRegistry()
	var changes registry.Records
	for _, name := range names {
		process := *current.GetProcess(name)
		edit(&process)
		changes.Processes = append(changes.Processes, process)
	}
	signed, err := current.SignRevision("edit processes", changes, network.Directory.GetOperatorKeyring())
	network.RequireNoError(err)
	revised, err := current.Apply(signed)
	network.RequireNoError(err)
	return revised
}

func TestDiagnose(t *testing.T) {
	network := testnet.Init(t, testnet.Options{Topology: formatTopology("protocol: light_client")})
	current := network.LoadRegistry()
	revise := func(o observation, edit func(*registry.Process), names ...string) {
		o.Registry = reviseProcesses(network, edit, names...)
		for _, ledger := range o.Ledgers {
			ledger.Overview.Revision = 1
		}
	}
	for _, test := range []struct {
		name     string
		edit     func(observation)
		expected []string
	}{
		{"healthy", func(observation) {}, nil},
		{"an open window is no late relay", func(o observation) { o.stallLink(time.Minute) },
			[]string{"degraded link A->B (light_client): window_extended"}},
		{"a link that is held down needs no repair", func(o observation) { o.avoidLink(0) },
			[]string{"ok link A->B (light_client): link_avoided"}},
		{"a link that is seconds late needs attention", func(o observation) { o.avoidLink(8000) },
			[]string{"degraded link A->B (light_client): link_avoided"}},
		{"a queue for which a source refuses sends is named", func(o observation) {
			o.Ledgers["A"].Replicas[0].CongestedQueues = []client.CongestedQueue{
				{Stage: "apply", Ledger: "A", DelayMs: 900},
				{Stage: "commit", Ledger: "B", DelayMs: 900, Limit: 500},
				{Stage: "rate_limit", Ledger: "A", Link: o.Registry.GetOutbound(1)[0].ID, To: "B", Limit: 50},
			}
		}, []string{"degraded ledger B: congested", "degraded link A->B (light_client): congested"}},
		{"an extended window explains a link that delivers", func(o observation) { o.delayBusyLink(5) },
			[]string{"degraded link A->B (light_client): window_extended"}},
		{"an extended window explains the end of a burst", func(o observation) {
			o.delayBusyLink(40)
			o.Ledgers["A"].Overview.Outbound[0].NewestTime = timestamppb.New(o.Time.Add(-90 * time.Second))
		}, []string{"degraded link A->B (light_client): window_extended"}},
		{"late batches that were just accepted are no fault", func(o observation) {
			o.delayBusyLink(100)
			o.Ledgers["A"].Overview.Outbound[0].NewestTime = timestamppb.New(o.Time.Add(-95 * time.Second))
		}, nil},
		{"an open window does not explain a cursor that stays away", func(o observation) { o.delayBusyLink(40) },
			[]string{"stuck link A->B (light_client): relay_late"}},
		{"a false claim is reported", func(o observation) { o.challengeClaim(time.Second) }, []string{"degraded evidence B: false_claim"}},
		{"an old false claim does not make a challenged one false", func(o observation) { o.challengeClaim(24 * time.Hour) }, nil},
		{"a window that has ended explains nothing", func(o observation) { o.stallLink(-time.Minute) },
			[]string{"stuck link A->B (light_client): relay_late"}},
		{"a firewall before every transport port blames no process", func(o observation) {
			for name := range o.Processes {
				o.failProbe(name, os.ErrDeadlineExceeded, health.LocalState{})
			}
		}, []string{"ok process all: unreachable"}},
		{"a host that is down is not a paused process", func(o observation) {
			o.failProbe("relayer-2", os.ErrDeadlineExceeded, health.LocalState{})
		}, []string{"degraded process relayer-2: unreachable"}},
		{"a failed peer is no partition", func(o observation) {
			o.failProbe("relayer-1", syscall.ECONNREFUSED, health.LocalState{ExitError: "no space left on device"})
			o.silencePeer("A-r1", "relayer-1")
		}, []string{"degraded process relayer-1: failed"}},
		{"a peer that was stalled during the pings is no partition", func(o observation) {
			o.editProcess("relayer-1", func(p *health.ProcessObservation) {
				p.StartedAt = o.Time.Add(-3 * time.Second)
			})
			o.silencePeer("A-r1", "relayer-1")
		}, nil},
		{"cuts belong to the process that has the most", func(o observation) {
			o.silencePeer("A-r1", "relayer-1")
			o.silencePeer("relayer-1", "B-r1")
		}, []string{"degraded process relayer-1: partition"}},
		{"an API port alone is closed", func(o observation) {
			o.Ledgers["A"].Replicas[3].Err = errors.New("connection refused")
		}, []string{"degraded process A-r4: unreachable", "degraded ledger A: unreachable"}},
		{"a burst of repeats after an election is no storm", func(o observation) {
			o.editProcess("B-r1", func(p *health.ProcessObservation) {
				p.Refusals = []probe.RefusalBurst{{Code: ir.CodeDuplicateBatch, Count: 5000, FirstAge: time.Second}}
			})
		}, nil},
		{"a relayer that loses the race for every batch", func(o observation) { o.addRepeats("relayer-1", 30) }, nil},
		{"a relayer that repeats more batches than its links have", func(o observation) { o.addRepeats("relayer-1", 100) },
			[]string{"degraded evidence B: repeated_batches"}},
		{"repeats of a process that relays nothing", func(o observation) { o.addRepeats("A-r1", 30) },
			[]string{"degraded evidence B: repeated_batches"}},
		{"evidence under revoked keys is no forgery", func(o observation) {
			o.addRefusal(ir.CodeInactiveProfile, 0)
		}, nil},
		{"an old forgery is over", func(o observation) { o.addRefusal(ir.CodeBrokenChain, time.Hour) }, nil},
		{"a forged packet in a signed batch", func(o observation) {
			o.addRefusal(ir.CodeBrokenChain, time.Minute)
		}, []string{"degraded evidence B: forgery"}},
		{"a deferral explains its stream", func(o observation) {
			o.addOverdueStream()
			o.Ledgers["B"].Overview.Applications = []*hopgatev1.ApplicationState{{Name: "inbox", DeferredCount: 1}}
			o.Ledgers["B"].Overview.DeferredStreams = []*hopgatev1.DeferredStream{
				{Source: "A", Application: "inbox", Count: 1, FirstSequence: 7},
			}
		}, []string{"stuck stream A/B/inbox: deferred", "stuck application B/inbox: deferred at A/B/inbox/7"}},
		{"only a consumer group with entries and without progress is reported", func(o observation) {
			longAgo := timestamppb.New(o.Time.Add(-time.Hour))
			o.Ledgers["B"].Overview.InboxGroups = []*hopgatev1.InboxGroup{
				{Name: "idle", ProgressTime: longAgo},
				{Name: "busy", Lag: 9, ProgressTime: timestamppb.New(o.Time)},
				{Name: "audit", Lag: 5, ProgressTime: longAgo},
			}
		}, []string{"degraded application B/inbox audit: group_stalled"}},
		{"migrations", func(o observation) {
			o.Ledgers["A"].Overview.Applications = []*hopgatev1.ApplicationState{
				{Name: "lending", Version: 1, TargetVersion: 2},
				{Name: "governance", Version: 1, TargetVersion: 2, MigrationError: "key 7 is malformed"},
			}
		}, []string{"ok application A/lending: migrating", "stuck application A/governance: migration_failed"}},
		{"a partition of all relayers explains a stream before the link stalls", func(o observation) {
			o.addOverdueStream()
			for _, relayer := range []string{"relayer-1", "relayer-2"} {
				for _, replica := range current.GetValidators(2).Members {
					o.silencePeer(relayer, replica)
				}
			}
		}, []string{
			"degraded process relayer-1: partition", "degraded process relayer-2: partition",
			"stuck stream A/B/inbox: partition",
		}},
		{"relayers that refuse a report still relay", func(o observation) {
			for _, name := range []string{"relayer-1", "relayer-2"} {
				o.failProbe(name, io.EOF, health.LocalState{})
				o.editProcess(name, func(p *health.ProcessObservation) {
					p.CertificateExpiry = o.Time.AddDate(1, 0, 0)
				})
			}
		}, []string{"degraded process relayers: unauthorized"}},
		{"only an archive that is minutes behind lags", func(o observation) {
			for name, lag := range map[string]time.Duration{"A": 5 * time.Second, "B": 5 * time.Minute} {
				o.Ledgers[name].Overview.Archive = &hopgatev1.ArchiveState{
					OldestTime: timestamppb.New(o.Time.Add(-lag)), LimitBytes: 1,
				}
			}
		}, []string{"degraded archive B: archive_lagging"}},
		{"one stalled disk degrades its ledger", func(o observation) { o.stallDisks("A-r4") },
			[]string{"degraded process A-r4: disk_stalled", "degraded ledger A: disk_stalled"}},
		{"two stalled disks stop it", func(o observation) { o.stallDisks("A-r3", "A-r4") }, []string{
			"degraded process A replicas: disk_stalled", "stuck ledger A: disk_stalled",
			"degraded link " + current.FormatLink(2) + ": disk_stalled",
			"degraded link " + current.FormatLink(3) + ": disk_stalled",
		}},
		{"a leader that applies nothing stops it", func(o observation) {
			o.Ledgers["A"].Replicas[0].ApplyLag = time.Minute
		}, []string{
			"degraded process A-r1: apply_lag", "stuck ledger A: apply_lag",
			"degraded link " + current.FormatLink(2) + ": apply_lag",
			"degraded link " + current.FormatLink(3) + ": apply_lag",
		}},
		{"a revoked certificate is no partition", func(o observation) {
			revise(o, func(p *registry.Process) { p.Generation++ }, "relayer-1")
			o.editProcess("relayer-1", func(p *health.ProcessObservation) {
				p.Identity = keys.Identity{Name: "relayer-1", Kind: keys.KindProcess}
			})
			o.silencePeer("A-r1", "relayer-1")
		}, []string{"degraded process relayer-1: certificate_revoked"}},
		{"a host has half of a ledger", func(o observation) {
			revise(o, func(p *registry.Process) { p.Host = "shared" }, "A-r1", "A-r2", "B-r1")
		}, []string{"degraded registry A-validators: shared_host"}},
		{"newer versions wait for their activation", observation.upgradeBinaries, []string{
			"ok registry rules: version_inactive", "ok registry application lending: version_inactive",
		}},
		{"one old binary prevents an activation", func(o observation) {
			o.upgradeBinaries()
			o.editProcess("B-r2", func(p *health.ProcessObservation) {
				p.Replica = probe.Replica{RulesVersion: registry.RulesVersion}
			})
		}, nil},
		{"an overdue stream gets no invented cause", observation.addOverdueStream,
			[]string{"stuck stream A/B/inbox: overdue"}},
		{"a stream behind a stop is stuck", func(o observation) { o.addWithheldStream(ir.LinkStalled, time.Minute) },
			[]string{"ok link A->B (light_client): link_avoided", "stuck stream A/B/inbox: overdue"}},
		{"a new message behind a stop is not late", func(o observation) { o.addWithheldStream(ir.LinkStalled, time.Second) },
			[]string{"ok link A->B (light_client): link_avoided"}},
		{"a slow link is no stop", func(o observation) { o.addWithheldStream(ir.LinkSlow, time.Minute) },
			[]string{"ok link A->B (light_client): link_avoided"}},
	} {
		observed := newHealthyObservation(current)
		test.edit(observed)
		var actual []string
		for _, finding := range health.Diagnose(*observed.Observation) {
			text := fmt.Sprintf("%s %s %s: %s", finding.Condition, finding.Kind, finding.Name, finding.Cause)
			if finding.MessageID != "" {
				text += " at " + finding.MessageID
			}
			if finding.Cause != "" || finding.Condition != health.OK {
				actual = append(actual, text)
			}
			if finding.Condition != health.OK && finding.Remedy == "" {
				t.Errorf("%s: %s has no remedy", test.name, text)
			}
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the findings are %q, expected %q", test.name, actual, test.expected)
		}
	}
}

func TestFullInboxNamesItsSlowestGroup(t *testing.T) {
	o := newHealthyObservation(testnet.Init(t, testnet.Options{Topology: formatTopology("protocol: light_client")}).LoadRegistry())
	overview, now := o.Ledgers["B"].Overview, timestamppb.New(o.Time)
	overview.Applications = []*hopgatev1.ApplicationState{{Name: "inbox", DeferredCount: 1}}
	overview.InboxGroups = []*hopgatev1.InboxGroup{{Name: "billing", Lag: 2, ProgressTime: now}, {Name: "audit", Lag: 9, ProgressTime: now}}
	findings := health.Diagnose(*o.Observation)
	if !slices.ContainsFunc(findings, func(finding health.Finding) bool {
		return strings.Contains(finding.Reason, "group audit holds back 9 entries") && strings.Contains(finding.Remedy, "--group audit --delete")
	}) {
		t.Errorf("no finding names the group audit: %+v", findings)
	}
}

func formatTopology(linkFields string) string {
	return `
ledgers: [{name: A, replicas: 4, finality_delay_ms: 50}, {name: B, replicas: 4, finality_delay_ms: 50}]
links: [{between: [A, B], ` + linkFields + `}]
`
}

func TestMain(m *testing.M) { testnet.Main(m) }
