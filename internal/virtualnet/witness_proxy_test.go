package virtualnet_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/ledger/witness"
	"github.com/fallowmere/hopgate/ir"
)

// restartAlphaInIsolation restarts alpha without a connection to beta, and returns its waiting leader.
func (n *pair) restartAlphaInIsolation(restart func()) (leader string) {
	n.t.Helper()
	n.World.Partition(n.listReplicas(alpha), n.listReplicas(beta))
	restart()
	n.waitUntil("alpha has a waiting leader", func() bool {
		leader, _ = n.findWaitingLeader(alpha)
		return leader != ""
	})
	return leader
}

func TestWitnessAnswersThroughAProxy(t *testing.T) {
	for _, cut := range []string{"leaders", "witness leader", "waiting leader"} {
		for _, expected := range []ir.Code{"", ir.CodeRolledBack} {
			t.Run(cut+"/"+string(expected), func(t *testing.T) {
				n := startPair(t, "light_client")
				disks := n.copyDisks(n.listReplicas(alpha)...)
				n.exchangeMessages()
				n.World.RunFor(2 * time.Second)
				n.powerOff(n.listRelayers())
				restart := func() { n.startAll(n.listReplicas(alpha)) }
				if expected != "" {
					restart = func() { n.restartFrom(disks) }
				}
				askers, witnesses := []string{n.restartAlphaInIsolation(restart)}, []string{n.GetLeader(beta)}
				switch cut {
				case "witness leader":
					askers = n.listReplicas(alpha)
				case "waiting leader":
					witnesses = n.listReplicas(beta)
				}
				n.World.Heal()
				n.World.Partition(askers, witnesses)
				if !n.World.RunUntil(func() bool { return n.GetLeader(alpha) != "" }, 10*time.Second) {
					t.Fatal("alpha still waits 10 s of virtual time after its restart")
				}
				n.requireCode(expected, alpha, n.signSend(alpha, "after"))
			})
		}
	}
}

// Only the answer of "maximum age" is too old. That of "transit time" was requested before the end of that time.
func TestSuspendedProxyDeliversNoOutdatedAnswer(t *testing.T) {
	delays := map[string]time.Duration{
		"earlier start": 2 * time.Second, "maximum age": 6 * time.Second, "transit time": 4 * time.Second,
	}
	for name, delay := range delays {
		t.Run(name, func(t *testing.T) {
			n := startPair(t, "light_client")
			n.exchangeMessages()
			restart := func() { n.startAll(n.listReplicas(alpha)) }
			asker, answering := n.restartAlphaInIsolation(restart), n.GetLeader(beta)
			if name == "maximum age" {
				n.World.RunFor(delay)
			}
			n.World.Heal()
			n.World.Partition(n.listReplicas(alpha), []string{answering})
			var proxy string
			var answer []byte
			n.World.Filter = func(from, to string, frame []byte) bool {
				isAnswer := to == asker && clientwire.Kind(frame[0]) == clientwire.KindForwarded
				if isAnswer {
					proxy, answer = from, slices.Clone(frame)
				}
				return !isAnswer
			}
			n.waitUntil("a proxy passes an answer", func() bool { return answer != nil })
			if name == "earlier start" {
				asker = n.restartAlphaInIsolation(restart)
			}
			n.World.Partition(n.listReplicas(alpha), n.listReplicas(beta))
			n.World.RunFor(delay)
			n.World.Post(asker, func() { n.GetReplica(asker).Receive(proxy, answer) })
			n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockSilent})
		})
	}
}
