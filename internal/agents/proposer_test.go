package agents_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/internal/virtualnet"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
)

// listOutboxCheckpoints returns the checkpoints of the batches in the link's outbox.
func (f *fixture) listOutboxCheckpoints() (checkpoints []ir.Checkpoint) {
	f.t.Helper()
	outbox := f.GetGateway(source).ListOutboxes()[0]
	for sequence := outbox.First; sequence < outbox.Next; sequence++ {
		checkpoints = append(checkpoints, f.getBatchCheckpoint(sequence))
	}
	return slices.Compact(checkpoints)
}

func (f *fixture) queryStatuses(checkpoints []ir.Checkpoint) []optimistic.Status {
	f.t.Helper()
	encoded, refusal := f.GetGateway(destination).QueryProtocol(linkID, optimistic.EncodeStatusQuery(checkpoints))
	response, err := optimistic.DecodeStatusResponse(encoded, 2, len(checkpoints))
	if refusal != nil || err != nil {
		f.t.Fatal(refusal, err)
	}
	return response.Claims
}

func TestRestartedProposerClaimsACheckpointThatAnotherSkipped(t *testing.T) {
	const skippedIndex = 300
	f := newSilentFixture(t, optimistic.Name, 2*ir.Minute, sendInterval)
	proposers := f.profile.KeySets[optimistic.RoleProposer].Members
	forEachProcess(proposers, f.World.PowerOff)
	f.send(25 * time.Second)
	checkpoints := f.listOutboxCheckpoints()
	f.postClaims(slices.Concat(checkpoints[:skippedIndex], checkpoints[skippedIndex+1:])...)
	f.Start(proposers[1])
	f.waitUntil(15*time.Second, "the skipped checkpoint is claimed", func() bool {
		return f.queryStatuses(checkpoints)[skippedIndex].State == optimistic.StateStanding
	})
}

func TestLeaderNeverReportsADeliveredClaimAsMissing(t *testing.T) {
	f := newFixture(t, optimistic.Name, ir.Second)
	for range 200 {
		f.sendWithTimeout(0)
		f.World.RunFor(sendInterval)
		final := f.GetGateway(destination).GetInbound(linkID).Final
		if f.GetGateway(source).ReadBatch(linkID, final) == nil {
			continue
		}
		status := f.queryStatuses([]ir.Checkpoint{f.getBatchCheckpoint(final)})[0]
		if status.State != optimistic.StatePassed {
			t.Fatalf("the claim of the delivered batch %d has the status %+v", final, status)
		}
	}
	f.waitForExecution(time.Second)
}

func TestSignersLearnALinkWhileAllOfTheirLedgersAreDown(t *testing.T) {
	description, err := topology.Parse([]byte(`
ledgers:
  - {name: a, replicas: 4, finality_delay_ms: 100}
  - {name: b, replicas: 4, finality_delay_ms: 100}
  - {name: c, replicas: 4, finality_delay_ms: 100}
  - {name: d, replicas: 4, finality_delay_ms: 100}
links:
  - {between: [a, c], protocol: light_client}
  - {between: [c, d], protocol: optimistic}
  - {between: [d, b], protocol: light_client}`))
	if err != nil {
		t.Fatal(err)
	}
	network, err := virtualnet.New(description, virtualnet.Options{
		Seed: 1, Applications: []app.Application{inbox.Application{}}, ChallengeWindow: ir.Second,
	})
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{Network: network, t: t, current: network.Registry}
	f.World.RunFor(5 * time.Second)
	forEachProcess(slices.Concat(f.listReplicas(3), f.listReplicas(4)), f.World.PowerOff)
	extension, err := topology.Extend(f.current, nil,
		[]topology.Link{{Between: []string{"a", "b"}, Protocol: optimistic.Name}},
		topology.Options{Protocols: f.Protocols, Random: rand.NewChaCha8([32]byte{2}), ChallengeWindow: ir.Second})
	if err != nil || len(extension.Records.Processes) > 0 {
		t.Fatalf("error %v, expected a link that shares the signers", err)
	}
	extension.Records.Links[0].Pending = false
	f.revise(extension.Records, source, destination)
	f.submit(source, f.SignOperations(source, &ir.Send{Destination: destination, Application: inbox.Name}))
	f.waitUntil(20*time.Second, "the message executes", func() bool {
		return f.getOverview(destination).Totals.Executed == 1
	})
}
