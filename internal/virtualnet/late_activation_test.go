package virtualnet_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/lending"
	"github.com/fallowmere/hopgate/internal/ledger/witness"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/internal/virtualnet"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func startPairWithRules(t *testing.T, rulesVersion uint32) *pair {
	t.Helper()
	n := &pair{t: t}
	description, err := topology.Parse([]byte(`
ledgers: [{name: alpha, replicas: 4, finality_delay_ms: 200}, {name: beta, replicas: 4, finality_delay_ms: 200}]
links: [{between: [alpha, beta], protocol: committee}]`))
	n.requireNoError(err)
	n.Network, err = virtualnet.New(description, virtualnet.Options{
		Seed: 1, Applications: []app.Application{chainApplication{}, lending.Application{}},
		OnCreate: func(created *virtualnet.Network) {
			for index := range created.Manifest.Ledgers {
				created.Manifest.Ledgers[index].RulesVersion = rulesVersion
			}
			created.Registry, err = registry.New(created.Manifest)
			n.requireNoError(err)
		},
	})
	n.requireNoError(err)
	n.current = n.Registry
	return n
}

func TestLostBatchStopsALedgerWhoseBackupPrecedesRulesV3(t *testing.T) {
	for _, isRolledBack := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRolledBack=%t", isRolledBack), func(t *testing.T) {
			t.Parallel()
			n := startPairWithRules(t, 2)
			n.exchangeMessages()
			n.World.RunFor(time.Minute)
			n.World.Filter = dropCheckpoints
			disks := n.backUpAlpha()
			if !isRolledBack {
				n.powerOff(n.listReplicas(alpha))
			}
			activated := slices.Clone(n.current.Records().Ledgers)
			for index := range activated {
				activated[index].RulesVersion = 3
			}
			if n.installRevision(beta, registry.Records{Ledgers: activated}); isRolledBack {
				n.submitTransaction(alpha, &ir.RevisionTransaction{Revision: n.current.Revisions()[0]})
				n.waitForVerdict(n.saveMessage(alpha, "lost"))
			}
			n.powerOff(slices.Concat(n.listRelayers(), n.listReplicas(beta)))
			for _, name := range n.listReplicas(alpha) {
				n.SetRegistry(name, n.current)
			}
			n.restartFrom(disks)
			n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockSilent})
			n.skipWitness(alpha, beta)
			n.callAlpha()
			n.startAll(n.listReplicas(beta))
			if isStopped := n.World.RunUntil(n.isAlphaStopped, time.Minute); isStopped != isRolledBack {
				t.Errorf("alpha has isStopped=%t, expected %t", isStopped, isRolledBack)
			}
		})
	}
}
