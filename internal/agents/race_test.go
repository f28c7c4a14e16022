package agents_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/committee"
	"github.com/fallowmere/hopgate/protocol/optimistic"
)

// relayMeasurement is what a link did while measureRelay sent.
type relayMeasurement struct {
	// p99 is of the time from the source's answer to the execution, without the finality delay and the window.
	p99 time.Duration
	// submissionCounts is by relayer, and submissionRatio their sum per batch.
	submissionCounts map[string]int
	submissionRatio  float64
}

// measureRelay sends for duration. It keeps the world's filter.
func (f *fixture) measureRelay(duration time.Duration) relayMeasurement {
	const sampleInterval = sendInterval / 4
	measured, filter := relayMeasurement{submissionCounts: map[string]int{}}, f.World.Filter
	defer func() { f.World.Filter = filter }()
	f.World.Filter = func(from, to string, frame []byte) bool {
		if isDelivery(frame) {
			measured.submissionCounts[from]++
		}
		return filter(from, to, frame)
	}
	var savedTimes, delays []time.Duration
	firstCount, firstBatch := f.savedCount, f.GetGateway(destination).GetInbound(linkID).Admitted
	recordDelay := func() {
		delays = append(delays, f.World.Elapsed()-savedTimes[len(delays)]-finalityDelay-f.profile.Link.ChallengeWindow.Std())
	}
	for index := range duration / sampleInterval {
		if index%(sendInterval/sampleInterval) == 0 {
			f.sendWithTimeout(0)
		}
		f.World.RunFor(sampleInterval)
		for firstCount+uint64(len(savedTimes)) < f.savedCount {
			savedTimes = append(savedTimes, f.World.Elapsed())
		}
		for len(delays) < len(savedTimes) && firstCount+uint64(len(delays)) < f.getOverview(destination).Totals.Executed {
			recordDelay()
		}
	}
	for len(delays) < len(savedTimes) {
		recordDelay()
	}
	slices.Sort(delays)
	measured.p99 = delays[len(delays)*99/100]
	batchCount := f.GetGateway(destination).GetInbound(linkID).Admitted - firstBatch
	for _, count := range measured.submissionCounts {
		measured.submissionRatio += float64(count) / float64(batchCount)
	}
	return measured
}

// stallRepeatedly lets the process with name run for runTime, and pauses it for pauseTime, again and again.
func (f *fixture) stallRepeatedly(name string, runTime, pauseTime time.Duration) {
	var runBriefly func()
	runBriefly = func() {
		f.World.Resume(name)
		f.World.After(runTime, func() { f.World.Pause(name) })
		f.World.After(runTime+pauseTime, runBriefly)
	}
	runBriefly()
}

// measureBacklog sends for duration, and returns the mean number of saved messages that have not executed.
func (f *fixture) measureBacklog(duration time.Duration) (meanCount float64) {
	for range duration / sendInterval {
		f.sendWithTimeout(0)
		f.World.RunFor(sendInterval)
		meanCount += float64(f.savedCount-f.getOverview(destination).Totals.Executed) / float64(duration/sendInterval)
	}
	return meanCount
}

func TestStandbyKeepsItsLinksWhenASlowPrimaryReturns(t *testing.T) {
	t.Parallel()
	f := newFixture(t, committee.Name, 0)
	primary, _ := f.separateRelayers()
	f.World.Pause(primary)
	f.send(8 * time.Second)
	withStandby := f.measureBacklog(3 * time.Second)
	f.stallRepeatedly(primary, 30*time.Millisecond, 700*time.Millisecond)
	f.send(5 * time.Second)
	if withPrimary := f.measureBacklog(10 * time.Second); withPrimary > 2*withStandby {
		t.Errorf("%.1f messages wait after the return of a slow primary, and %.1f during its outage", withPrimary, withStandby)
	}
}

func TestStandbyDeliversOnTimeWhileThePrimaryIsSlow(t *testing.T) {
	faults := map[string]func(f *fixture, primary string){
		"paused":  func(f *fixture, primary string) { f.World.Pause(primary) },
		"delayed": func(f *fixture, primary string) { f.delayFramesOf(primary, 300*time.Millisecond) },
		"short stalls": func(f *fixture, primary string) {
			f.stallRepeatedly(primary, 50*time.Millisecond, 400*time.Millisecond)
		},
		"long stalls": func(f *fixture, primary string) {
			f.stallRepeatedly(primary, 700*time.Millisecond, 700*time.Millisecond)
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runForEachProtocol(t, func(t *testing.T, f *fixture) {
				f.measureRelay(2 * time.Second)
				injectFault(f, f.profile.GetRelayers()[0])
				onset, later := f.measureRelay(3*time.Second), f.measureRelay(8*time.Second)
				if onset.p99 > 800*time.Millisecond || later.p99 > 120*time.Millisecond {
					t.Errorf("p99 is %s in the first 3 s and %s later, expected at most 800 and 120 ms", onset.p99, later.p99)
				}
			})
		})
	}
}

func TestStandbyRepeatsFewBatchesWhileALedgerIsSlow(t *testing.T) {
	stallLeader := func(id ir.LedgerID) func(*fixture) {
		return func(f *fixture) { f.stallRepeatedly(f.GetLeader(id), 50*time.Millisecond, 250*time.Millisecond) }
	}
	faults := map[string]func(*fixture){
		"no fault": func(*fixture) {}, "sender": stallLeader(source), "receiver": stallLeader(destination),
		"validators": func(f *fixture) {
			for _, name := range f.listReplicas(source) {
				f.World.SetLinkDelay(name, f.GetLeader(source), 180*time.Millisecond)
			}
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, committee.Name, 0)
			injectFault(f)
			if measured := f.measureRelay(20 * time.Second); measured.submissionRatio > 1.1 {
				t.Errorf("the relayers submitted %v, which is %.2f per batch, expected at most 1.1", measured.submissionCounts, measured.submissionRatio)
			}
		})
	}
}

// A leader that applies late answers a poll after it has admitted later submissions.
func TestPrimaryDoesNotYieldToItsOwnLaterSubmissions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, committee.Name, 0)
	primary, leader := f.profile.GetRelayers()[0], f.GetLeader(destination)
	f.World.Crash(f.profile.GetRelayers()[1])
	f.World.Filter = func(from, to string, frame []byte) bool {
		isDelayed := from == primary && to == leader && clientwire.Kind(frame[0]) == clientwire.KindQuery
		if isDelayed {
			f.World.After(time.Second, func() { f.World.Post(leader, func() { f.GetReplica(leader).Receive(from, frame) }) })
		}
		return !isDelayed
	}
	f.measureRelay(3 * time.Second)
	if measured := f.measureRelay(15 * time.Second); measured.p99 > 100*time.Millisecond {
		t.Errorf("p99 is %s, expected at most 100 ms", measured.p99)
	}
}

func TestStandbyClaimsOnTimeWhileThePrimaryProposerStalls(t *testing.T) {
	t.Parallel()
	f := newFixture(t, optimistic.Name, ir.Second)
	f.measureRelay(2 * time.Second)
	f.stallRepeatedly(f.profile.KeySets[optimistic.RoleProposer].Members[0], 30*time.Millisecond, 700*time.Millisecond)
	f.measureRelay(4 * time.Second)
	if measured := f.measureRelay(10 * time.Second); measured.p99 > 150*time.Millisecond {
		t.Errorf("p99 is %s, expected at most 150 ms", measured.p99)
	}
}

// The standby gets its checkpoints up to 400 ms late, and the primary has claimed them by then.
func TestKnownIssueStandbyProposerMissesShortStalls(t *testing.T) {
	t.Parallel()
	f := newFixture(t, optimistic.Name, ir.Second)
	f.measureRelay(2 * time.Second)
	f.stallRepeatedly(f.profile.KeySets[optimistic.RoleProposer].Members[0], 700*time.Millisecond, 300*time.Millisecond)
	f.measureRelay(4 * time.Second)
	p99 := f.measureRelay(10 * time.Second).p99
	knownissue.Expect(t, p99 > 150*time.Millisecond, fmt.Sprintf("p99 is %s after 4 s of the primary proposer's stalls", p99))
}

func TestProposerRepeatsItsClaimsToANewLeaderAtOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, optimistic.Name, 10*ir.Second)
	proposers := f.profile.KeySets[optimistic.RoleProposer].Members
	f.World.Crash(proposers[1])
	f.send(time.Second)
	f.World.Filter = func(from, _ string, frame []byte) bool {
		return from != proposers[0] || clientwire.Kind(frame[0]) != clientwire.KindQuery
	}
	f.World.Partition(proposers[:1], []string{f.GetLeader(destination)})
	f.send(sendInterval)
	f.World.Crash(f.GetLeader(destination))
	f.waitUntil(2*time.Second, "the last checkpoint is claimed without a query", func() bool {
		return f.GetGateway(destination) != nil && !slices.ContainsFunc(f.queryStatuses(f.listOutboxCheckpoints()),
			func(status optimistic.Status) bool { return status.State == optimistic.StateMissing })
	})
}

func TestStalledAttestorDelaysABatchByFewTypicalCollections(t *testing.T) {
	t.Parallel()
	f := newFixture(t, committee.Name, 0)
	f.send(2 * time.Second)
	attestors := f.profile.KeySets[committee.RoleAttestor].Members
	f.World.Pause(attestors[0])
	requestTimes := map[string]time.Duration{}
	f.World.Filter = func(_, to string, frame []byte) bool {
		if agent.FrameKind(frame[0]) == agent.FrameSignRequest {
			requestTimes[to] = f.World.Elapsed()
		}
		return true
	}
	f.send(sendInterval)
	if delay := requestTimes[attestors[len(attestors)-1]] - requestTimes[attestors[0]]; delay <= 0 || delay > 25*time.Millisecond {
		t.Errorf("a spare attestor was asked after %s, expected at most 25 ms", delay)
	}
}

func TestRelayersConnectToAllSignersBeforeTheFirstBatch(t *testing.T) {
	t.Parallel()
	f := newFixture(t, committee.Name, 0)
	f.World.RunFor(5 * time.Second)
	for _, relayer := range f.profile.GetRelayers() {
		for _, attestor := range f.profile.KeySets[committee.RoleAttestor].Members {
			if !f.World.IsConnected(relayer, attestor) {
				t.Errorf("%s is not connected to %s", relayer, attestor)
			}
		}
	}
}

func TestStandbyLeavesTheBatchesOfALeaderChangeToThePrimary(t *testing.T) {
	for offset := time.Duration(0); offset < 500*time.Millisecond; offset += 100 * time.Millisecond {
		f := newFixture(t, committee.Name, 0)
		f.measureRelay(2*time.Second + offset)
		// The successor is busy, and the primary has more to read from it.
		f.World.Crash(f.GetLeader(source))
		for _, name := range f.listReplicas(source) {
			f.World.SetLinkDelay(f.profile.GetRelayers()[0], name, 80*time.Millisecond)
		}
		if counts := f.measureRelay(2 * time.Second).submissionCounts; counts[f.profile.GetRelayers()[1]] > 0 {
			t.Errorf("with an offset of %s the relayers submitted %v, expected nothing from the standby", offset, counts)
		}
	}
}

func TestStandbyTakesOverABacklogThatDoesNotShrink(t *testing.T) {
	t.Parallel()
	f := newSilentFixture(t, committee.Name, 0, 0)
	primary, members := f.profile.GetRelayers()[0], f.listReplicas(destination)
	f.send(time.Second)
	f.World.Partition(members[:1], members[1:2], members[2:3], members[3:])
	f.send(8 * time.Second)
	var nextDeliveryAt time.Duration
	f.World.Filter = func(from, _ string, frame []byte) bool {
		if from != primary || !isDelivery(frame) {
			return true
		}
		isDue := f.World.Elapsed() >= nextDeliveryAt
		if isDue {
			nextDeliveryAt = f.World.Elapsed() + 2*sendInterval
		}
		return isDue
	}
	f.World.Heal()
	f.waitUntil(5*time.Second, "the destination has a leader", func() bool { return f.GetGateway(destination) != nil })
	if counts := f.measureRelay(7 * time.Second).submissionCounts; counts[f.profile.GetRelayers()[1]] == 0 {
		t.Errorf("the relayers submitted %v, expected batches of the standby", counts)
	}
}

// Publications would keep the primary's link to the sender full, and the sender's leader would queue them.
func TestPrimaryThatDownloadsSlowlyEndsItsSubscription(t *testing.T) {
	t.Parallel()
	f := newFixture(t, committee.Name, 0)
	primary, leader := f.profile.GetRelayers()[0], f.GetLeader(source)
	f.send(time.Second)
	var idleAt time.Duration
	publicationCount := 0
	f.World.Filter = func(from, to string, frame []byte) bool {
		if from == leader && to == primary && clientwire.Kind(frame[0]) == clientwire.KindPublication {
			publicationCount++
			idleAt = max(idleAt, f.World.Elapsed()) + 5*sendInterval
			f.World.SetLinkDelay(from, to, idleAt-f.World.Elapsed())
		}
		return true
	}
	for range 12 {
		publicationCount = 0
		if f.send(time.Second); publicationCount == 0 {
			return
		}
	}
	t.Errorf("the primary still gets %d publications per second, expected 0", publicationCount)
}

// A standby that has started within the last window has not seen the batches that mature now.
func TestRestartedStandbyTakesOverWithinAWindow(t *testing.T) {
	faults := map[string]func(f *fixture, primary string){
		"stalled": func(f *fixture, primary string) { f.World.PowerOff(primary) },
		"lagging": func(f *fixture, primary string) {
			var nextDeliveryAt time.Duration
			f.World.Filter = func(from, _ string, frame []byte) bool {
				isDropped := from == primary && isDelivery(frame) && f.World.Elapsed() < nextDeliveryAt
				if from == primary && isDelivery(frame) && !isDropped {
					nextDeliveryAt = f.World.Elapsed() + 300*time.Millisecond
				}
				return !isDropped
			}
		},
	}
	for name, timeout := range map[string]time.Duration{"stalled": 2 * time.Second, "lagging": 7 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newSilentFixture(t, optimistic.Name, 20*ir.Second, 0)
			primary, standby := f.profile.GetRelayers()[0], f.profile.GetRelayers()[1]
			f.send(21 * time.Second)
			f.World.Crash(standby)
			f.Start(standby)
			f.send(time.Second)
			faults[name](f, primary)
			if counts := f.measureRelay(timeout).submissionCounts; counts[standby] == 0 {
				t.Errorf("the relayers submitted %v in %s, expected batches of the standby", counts, timeout)
			}
		})
	}
}

// A saturated leader serves its connections in turns, so either relayer is first by chance.
func TestOneRelayerDeliversForASaturatedLedger(t *testing.T) {
	t.Parallel()
	f := newFixture(t, committee.Name, 0)
	relayers, leader := f.profile.GetRelayers(), f.GetLeader(source)
	f.World.Pause(relayers[0])
	f.send(4 * time.Second)
	f.World.Resume(relayers[0])
	var alternateDelays func(turn int)
	alternateDelays = func(turn int) {
		for index, relayer := range relayers {
			delay := time.Duration(50+(index+turn)%2*150) * time.Millisecond
			f.World.SetLinkDelay(relayer, leader, delay)
			f.World.SetLinkDelay(leader, relayer, delay)
		}
		f.World.After(600*time.Millisecond, func() { alternateDelays(turn + 1) })
	}
	alternateDelays(0)
	f.measureRelay(6 * time.Second)
	if ratio := f.measureRelay(20 * time.Second).submissionRatio; ratio > 1.2 {
		t.Errorf("the relayers submit each batch %.2f times, expected at most 1.2", ratio)
	}
}
