package virtualnet_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/ir"
)

// deliverWithoutCertificates submits sends to alpha, each of which has another destination. It stops the relayers, and
// delivers their batches as a relayer of 54749450 does, so that a skip can dismiss that evidence.
func (n *pair) deliverWithoutCertificates(sends ir.Transaction) {
	n.t.Helper()
	deliveries := map[ir.LedgerID]*ir.Delivery{}
	n.World.Filter = func(from, to string, frame []byte) bool {
		request, _ := clientwire.DecodeRequest(frame)
		delivery, err := ir.DecodeDelivery(slices.Clone(request.Payload))
		if err == nil {
			deliveries[n.Registry.GetProfile(delivery.Link).To.ID] = delivery
		}
		return err != nil && dropCheckpoints(from, to, frame)
	}
	results := n.submitTransaction(alpha, sends).Results
	n.waitUntil("the relayers submit the batches", func() bool { return len(deliveries) == len(results) })
	n.powerOff(n.listRelayers())
	n.World.Filter = dropCheckpoints
	for _, result := range results {
		destination := result.Sent[0].Destination
		deliveries[destination].Certificate = nil
		n.requireCode("", destination, deliveries[destination])
	}
}

// rollBackWithSilentGamma returns when alpha has lost a block whose batch only gamma has. alpha and gamma are off, and
// beta is alpha's other witness. outageTime is after the last block of disks.
func rollBackWithSilentGamma(t *testing.T) (n *pair, disks backup, outageTime ir.Time) {
	t.Helper()
	return rollBackAfterDelivery(t, (*pair).deliverWithoutCertificates)
}

// rollBackAfterDelivery is rollBackWithSilentGamma with deliver, which brings gamma a send and stops the relayers.
func rollBackAfterDelivery(t *testing.T, deliver func(*pair, ir.Transaction)) (n *pair, disks backup, outageTime ir.Time) {
	t.Helper()
	n = startTopology(t, `
ledgers:
  - {name: alpha, replicas: 4, finality_delay_ms: 200}
  - {name: beta, replicas: 4, finality_delay_ms: 200}
  - {name: gamma, replicas: 4, finality_delay_ms: 200}
links: [{between: [alpha, beta], protocol: light_client}, {between: [alpha, gamma], protocol: committee}]`)
	n.exchangeMessages()
	n.World.RunFor(time.Minute)
	n.World.Filter = dropCheckpoints
	disks, outageTime = n.backUpAlpha(), n.getOverview(alpha).Time.Add(ir.Second)
	send := n.SignOperations(alpha, &ir.Send{Destination: gamma, Application: inbox.Name})
	deliver(n, send)
	n.powerOff(slices.Concat(n.listReplicas(alpha), n.listReplicas(gamma)))
	n.World.RunFor(5 * time.Second) // The operator puts the old disks back.
	return n, disks, outageTime
}

func (n *pair) isAlphaWaiting() bool {
	name, _ := n.findWaitingLeader(alpha)
	return name != ""
}

// skipAlphaWitnesses waits until a replica of alpha accepts a skip of witnesses.
func (n *pair) skipAlphaWitnesses(witnesses ...ir.LedgerID) {
	n.t.Helper()
	isSkipped := false
	for _, name := range n.listReplicas(alpha) {
		n.World.Post(name, func() { isSkipped = n.GetReplica(name).SkipWitnesses(witnesses) || isSkipped })
	}
	n.waitUntil("alpha accepts the skip", func() bool { return isSkipped })
}

// stopAlphaWithForgedBatch is rollBackWithSilentGamma, followed by a skip of gamma and a stop by a forged batch at beta.
func stopAlphaWithForgedBatch(t *testing.T) *pair {
	t.Helper()
	n, disks, outageTime := rollBackWithSilentGamma(t)
	n.restartFrom(disks)
	n.waitUntil("alpha waits", n.isAlphaWaiting)
	n.skipWitness(alpha, gamma)
	n.forgeDeliveryAt(outageTime)
	n.waitUntil("alpha stops", n.isAlphaStopped)
	return n
}

func TestDismissalOfAStopKeepsTheLaterEvidenceOfAnotherWitness(t *testing.T) {
	t.Parallel()
	n := stopAlphaWithForgedBatch(t)
	n.skipAlphaWitnesses(beta)
	n.waitUntil("the stop ends", func() bool { return !n.isAlphaStopped() })
	n.startAll(n.listReplicas(gamma))
	n.waitUntil("alpha stops", n.isAlphaStopped)
	n.requireStop()
}

func TestNoDismissalEndsTheStopByTheCertificateOfAnotherWitness(t *testing.T) {
	t.Parallel()
	n, disks, outageTime := rollBackAfterDelivery(t, func(n *pair, send ir.Transaction) {
		n.waitForVerdict(n.submitTransaction(alpha, send).Results[0].Sent[0])
		n.powerOff(n.listRelayers())
	})
	n.restartFrom(disks)
	n.waitUntil("alpha waits", n.isAlphaWaiting)
	n.skipWitness(alpha, gamma)
	n.forgeDeliveryAt(outageTime)
	n.waitUntil("alpha stops", n.isAlphaStopped)
	n.skipAlphaWitnesses(beta)
	n.waitUntil("the stop ends", func() bool { return !n.isAlphaStopped() })

	n.startAll(n.listReplicas(gamma))
	n.waitUntil("alpha stops", n.isAlphaStopped)
	n.World.RunFor(10 * time.Second)
	for _, name := range n.listReplicas(alpha) {
		n.World.Post(name, func() { n.GetReplica(name).SkipWitnesses([]ir.LedgerID{beta, gamma}) })
	}
	if n.World.RunUntil(func() bool { return !n.isAlphaStopped() }, 10*time.Second) {
		t.Fatal("alpha serves after the skip of both witnesses, expected the certificate at gamma to keep it stopped")
	}
	n.requireStop()
}

func TestDismissalOfAStopKeepsTheEarlierEvidenceOfAnotherWitness(t *testing.T) {
	t.Parallel()
	n := stopAlphaWithForgedBatch(t)
	n.startAll(n.listReplicas(gamma))
	n.World.RunFor(2 * time.Minute)
	n.skipAlphaWitnesses(beta)
	if n.World.RunUntil(func() bool { return !n.isAlphaStopped() }, 10*time.Second) {
		t.Fatal("alpha serves after the skip of beta, expected a stop for the batch that gamma accepted")
	}
	if witness := n.GetGateway(alpha).GetStoppingWitness(); witness != gamma {
		t.Fatalf("the stopping witness is %d, expected %d", witness, gamma)
	}
	n.skipAlphaWitnesses(gamma)
	n.waitUntil("the stop ends", func() bool { return !n.isAlphaStopped() })
	n.callAlpha()
}

func TestDismissalDuringTheWaitAppliesOnlyToItsWitness(t *testing.T) {
	t.Parallel()
	n, disks, outageTime := rollBackWithSilentGamma(t)
	n.forgeDeliveryAt(outageTime)
	n.restartFrom(disks)
	n.waitUntil("alpha waits", n.isAlphaWaiting)
	n.skipAlphaWitnesses(gamma)
	n.waitUntil("beta contradicts alpha", func() bool {
		_, blockers := n.findWaitingLeader(alpha)
		return slices.ContainsFunc(blockers, isContradiction)
	})
	n.skipAlphaWitnesses(beta)
	n.callAlpha()
	n.forgeDeliveryAt(outageTime + 1)
	if n.World.RunUntil(n.isAlphaStopped, 10*time.Second) {
		t.Fatal("alpha stops for a batch that beta accepted, expected the skip to dismiss it")
	}
	n.startAll(n.listReplicas(gamma))
	n.waitUntil("alpha stops", n.isAlphaStopped)
	n.requireStop()
}

func TestSkipOfTwoWitnessesDismissesBoth(t *testing.T) {
	t.Parallel()
	n := stopAlphaWithForgedBatch(t)
	n.startAll(n.listReplicas(gamma))
	n.World.RunFor(2 * time.Minute)
	n.skipAlphaWitnesses(beta, gamma)
	if !n.World.RunUntil(func() bool { return !n.isAlphaStopped() }, 10*time.Second) {
		t.Fatal("alpha stays stopped after a skip of both stopping witnesses")
	}
	n.callAlpha()
}
