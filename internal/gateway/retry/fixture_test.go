package retry

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
)

// The path over hub is preferred, that over twin is almost as fast, and that over far is a detour of 20 s.
const description = `
ledgers:
  - {name: source, replicas: 4, finality_delay_ms: 300}
  - {name: destination, replicas: 4, finality_delay_ms: 300}
  - {name: hub, replicas: 4, finality_delay_ms: 200}
  - {name: twin, replicas: 4, finality_delay_ms: 250}
  - {name: far, replicas: 4, finality_delay_ms: 200}
links:
  - {between: [source, hub], protocol: light_client}
  - {between: [hub, destination], protocol: light_client}
  - {between: [source, twin], protocol: light_client}
  - {between: [twin, destination], protocol: light_client}
  - {between: [source, far], protocol: light_client}
  - {between: [far, destination], protocol: optimistic, challenge_window_ms: 20000}
`

const blockInterval ir.Duration = 250

var stateNames = []string{"sent", "held", "overdue", "queued", "withheld", "stored", "dropped"}

// fixture is a Scheduler with one stream, whose Messages it implements in memory.
type fixture struct {
	*Scheduler
	t        *testing.T
	stream   *Stream
	messages []*backlog.Message
	// attempts has each message's attempts, without a withheld one. Its index is the sequence minus 1, as in messages.
	attempts          [][]inspect.AttemptStatus
	lastAttemptNumber uint64
	isOutboxFull      bool
	// repeatedSequences has the sequence of each attempt after the first, in order.
	repeatedSequences []uint64
}

func newFixture(t *testing.T) *fixture {
	parsed, err := topology.Parse([]byte(description))
	if err != nil {
		t.Fatal(err)
	}
	options := topology.Options{Protocols: standard.NewSet(), Random: rand.NewChaCha8([32]byte{})}
	options.SetApplications([]app.Application{inbox.Application{}})
	network, err := topology.Build(parsed, options)
	if err != nil {
		t.Fatal(err)
	}
	context := block.NewContext(block.Config{LedgerID: 1}, &block.State{Version: block.StateVersion, Time: 1_800_000_000_000}, nil, nil)
	context.SetRegistry(network.Registry)
	context.Start(nil, 0)
	f := &fixture{Scheduler: NewScheduler(context, &State{}), t: t, stream: &Stream{}, lastAttemptNumber: 1}
	f.AddStream(f.stream, ir.Stream{Source: 1, Destination: 2, Application: inbox.Name}, f)
	return f
}

func (f *fixture) LoadMessage(sequence uint64) *backlog.Message {
	if f.stream.FindGroup(sequence) == nil {
		f.t.Fatalf("the scheduler loads message %d, which is settled", sequence)
	}
	return f.messages[sequence-1]
}

func (f *fixture) StartAttempt(path ir.Path) inspect.AttemptStatus {
	f.lastAttemptNumber++
	return inspect.AttemptStatus{Number: f.lastAttemptNumber, Path: path, Height: f.block.Height, Time: f.block.Time}
}

func (f *fixture) RepeatMessage(_ string, message *backlog.Message, attempt inspect.AttemptStatus) *ir.Error {
	if f.isOutboxFull {
		return ir.Errorf(ir.CodeBacklogFull, "the outbox is full")
	}
	attempts := &f.attempts[message.Sequence-1]
	if count := len(*attempts); count > 0 && (*attempts)[count-1].Number >= attempt.Number {
		f.t.Fatalf("message %d makes attempt %d after attempt %d", message.Sequence, attempt.Number, (*attempts)[count-1].Number)
	}
	*attempts, f.repeatedSequences = append(*attempts, attempt), append(f.repeatedSequences, message.Sequence)
	return nil
}

func (f *fixture) SendWithheldMessage(owner string, message *backlog.Message, attempt inspect.AttemptStatus) *ir.Error {
	return f.RepeatMessage(owner, message, attempt)
}

func (f *fixture) MakeRequestedAttempt(owner string, sequence uint64, path ir.Path) (inspect.AttemptStatus, *ir.Error) {
	attempt := f.StartAttempt(path)
	return attempt, f.RepeatMessage(owner, f.LoadMessage(sequence), attempt)
}

func (*fixture) SendControl([]byte, ir.Path) {}

func (*fixture) IsSettling() bool { return false }

// getPath returns the path over the ledger called hubName.
func (f *fixture) getPath(hubName string) (path ir.Path) {
	for _, profile := range f.block.Registry.GetOutbound(f.block.Registry.GetLedgerByName(hubName).ID) {
		if profile.To.Name == "source" {
			path[0] = profile.ID.Reverse()
		} else {
			path[1] = profile.ID
		}
	}
	return path
}

// getHubName returns the ledger that path crosses, or "settlement".
func (f *fixture) getHubName(path ir.Path) string {
	if path[0].IsSettlement() {
		return "settlement"
	}
	return f.block.Registry.GetProfile(path[0]).To.Name
}

// saveMessage saves the next message. predecessor is 0 for an unordered one.
func (f *fixture) saveMessage(timeout ir.Duration, predecessor uint64) uint64 {
	group, err := f.OpenGroup(f.stream, &backlog.Key{Owner: "user", TimeoutClass: backlog.GetTimeoutClass(timeout)})
	if err != nil {
		f.t.Fatal(err)
	}
	header := ir.Header{ID: ir.MessageID{Stream: f.stream.id, Sequence: uint64(len(f.messages) + 1)}, Deadline: f.block.Time.Add(timeout)}
	if predecessor > 0 {
		header.Channel, header.ChannelSequence = "c", 2
		header.Extension = ir.HeaderExtension{ApplicationVersion: 1, Predecessor: predecessor, PredecessorDigest: ir.Hash{1}}
	}
	first := inspect.AttemptStatus{Number: 1, Path: f.SelectFirstPath(group, header.Deadline), Time: f.block.Time}
	message := &backlog.Message{Sequence: header.ID.Sequence, Header: header.Append(nil), First: first}
	f.messages, f.attempts = append(f.messages, message), append(f.attempts, nil)
	if f.AddMessage(f.stream, group, message, header.Deadline, predecessor) {
		f.attempts[message.Sequence-1] = []inspect.AttemptStatus{first}
	}
	return message.Sequence
}

// runBlocks ends the current block, and advances the time by duration. It runs the timers only when they are due.
func (f *fixture) runBlocks(duration ir.Duration) {
	for end := f.block.Time.Add(duration); f.block.Time < end; f.block.Start(nil, 0) {
		if f.GetNextWake() <= f.block.Time {
			f.RunTimers()
		}
		f.checkFlights()
		f.block.Height, f.block.Time = f.block.Height+1, f.block.Time.Add(blockInterval)
	}
}

// checkFlights requires that the flights of each group divide its unsettled messages.
func (f *fixture) checkFlights() {
	for _, group := range f.stream.Groups {
		var union seqset.Set
		var count uint64
		for _, listed := range group.Flights {
			if listed.Sequences.IsEmpty() {
				f.t.Fatalf("a flight in state %s is empty", stateNames[listed.State])
			}
			union.Or(&listed.Sequences)
			count += listed.Sequences.GetCardinality()
		}
		if count != group.Unsettled.GetCardinality() || !union.GetBitmap().Equals(group.Unsettled.GetBitmap()) {
			f.t.Fatalf("the flights have %d messages %v, expected %v", count, union.GetBitmap().ToArray(), group.Unsettled.GetBitmap().ToArray())
		}
	}
}

// reportFault reports fault of the link from each of hubNames to the destination.
func (f *fixture) reportFault(fault ir.LinkFault, heldSince ir.Time, hubNames ...string) {
	for _, name := range hubNames {
		f.ApplyLinkReport(&ir.LinkReport{Link: f.getPath(name)[1], Reporter: 2, Fault: fault, HeldSince: heldSince})
	}
}

// runRelapse reports a short stop of hub, and then one of duration.
func (f *fixture) runRelapse(duration ir.Duration) {
	for _, fault := range []ir.LinkFault{ir.LinkStalled, 0, ir.LinkStalled} {
		f.reportFault(fault, 0, "hub")
	}
	f.runBlocks(duration)
}

// reportQueues reports a queue only on the links from each of hubNames to the destination.
func (f *fixture) reportQueues(hubNames ...string) {
	var report ir.LoadReport
	for _, name := range hubNames {
		report.QueuedLinks = append(report.QueuedLinks, f.getPath(name)[1])
	}
	f.ApplyLoadReport(&report)
}

func getAnswer(attempt inspect.AttemptStatus) Answer {
	return Answer{Path: attempt.Path, Number: attempt.Number}
}

func (f *fixture) getLastAttempt(sequence uint64) inspect.AttemptStatus {
	return f.attempts[sequence-1][len(f.attempts[sequence-1])-1]
}

// settleMessage applies an acknowledgement of attempt with the outcome of sequence.
func (f *fixture) settleMessage(sequence uint64, attempt inspect.AttemptStatus) {
	if group := f.stream.FindGroup(sequence); group != nil {
		f.RecordOutcome(f.stream, group, f.messages[sequence-1], getAnswer(attempt))
		group.Remove(sequence)
	}
	f.FinishAnswer(f.stream, getAnswer(attempt))
}

// receiveNotice applies an acknowledgement of attempt with notice for sequence.
func (f *fixture) receiveNotice(sequence uint64, attempt inspect.AttemptStatus, notice Notice) {
	if group := f.stream.FindGroup(sequence); group != nil && group.IsNoticeNew(sequence, notice) {
		f.ApplyNotice(f.stream, group, f.messages[sequence-1], notice, getAnswer(attempt))
	}
	f.FinishAnswer(f.stream, getAnswer(attempt))
}

// describeMessage returns the state of sequence and the hubs of its attempts, such as "sent: hub twin".
func (f *fixture) describeMessage(sequence uint64) string {
	state := "settled"
	if group := f.stream.FindGroup(sequence); group != nil {
		state = stateNames[group.findFlight(sequence).State]
	}
	var names []string
	for _, attempt := range f.attempts[sequence-1] {
		names = append(names, f.getHubName(attempt.Path))
	}
	return strings.TrimSpace(fmt.Sprint(state, ": ", strings.Join(names, " ")))
}
