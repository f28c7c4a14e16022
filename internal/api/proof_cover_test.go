package api

import (
	"fmt"
	"io/fs"
	"testing"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/forge/forgetest"
	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/signature"
	"github.com/fallowmere/hopgate/verifier"
)

const coveredMessageCount = 4

// newCoveredGateway returns ledger c with one history record per message. Only the first record has the covers.
func newCoveredGateway(n *forgetest.Network) *gateway.Gateway {
	machine, err := gateway.Open(gateway.Config{
		Ledger: 3, Genesis: n.Registry, Protocols: standard.NewSet(),
		Applications: []app.Application{inbox.Application{}}, Signatures: signature.NewVerifier(64),
	}, storage.NewMemoryStore())
	n.Check(err)
	blocks := n.NewCoveredBlocks(2, coveredMessageCount)[1]
	for index, prepared := range machine.Prepare(blocks...) {
		machine.Apply(blocks[index], prepared)
	}
	return machine
}

// editedLogGateway applies editPage to each located page.
type editedLogGateway struct {
	*gateway.Gateway
	editPage func(*gateway.Gateway, *inspect.Page)
}

func (g editedLogGateway) LocateLog(log inspect.Log, after uint64, maxBytes int) inspect.Page {
	page := g.Gateway.LocateLog(log, after, maxBytes)
	g.editPage(g.Gateway, &page)
	return page
}

func TestProofReadsCoversFromEarlierRecords(t *testing.T) {
	keepPage := func(*gateway.Gateway, *inspect.Page) {}
	deleteFile := func(_ *gateway.Gateway, page *inspect.Page) {
		page.Ranges[0].Load = func() ([][]byte, error) { return nil, fs.ErrNotExist }
	}
	pruneFirstRecord := func(machine *gateway.Gateway, page *inspect.Page) {
		*page = machine.LocateLog(inspect.LogHistory, max(page.First-1, 1), 0)
	}
	for _, test := range []struct {
		name       string
		sequence   int
		editPage   func(*gateway.Gateway, *inspect.Page)
		barrierErr *ir.Error
		isJourney  bool
	}{
		{"retained cover", 3, keepPage, nil, true},
		{"failed load", 3, deleteFile, nil, true},
		{"pruned cover", 3, pruneFirstRecord, nil, false},
		{"pruned cover and valid signatures", coveredMessageCount, pruneFirstRecord, nil, true},
		{"failed read", 3, keepPage, errTimeout, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			n := forgetest.NewWithRulesV4(t)
			replica := &barrierReplica{
				machine: editedLogGateway{newCoveredGateway(n), test.editPage}, leaderName: "c-r1",
				barrierErr: test.barrierErr, catchUp: func() {},
			}
			s := newServer(Config{Ledger: 3, Replica: replica, Post: runCallback, Protocols: standard.NewSet()})
			request := &hopgatev1.GetProofRequest{Id: fmt.Sprint("a/c/inbox/", test.sequence)}
			proof, refusal := s.buildProof(newClientContext(t, "admin"), request)
			if (refusal == nil) != (test.barrierErr == nil) || refusal != nil && refusal.Code != test.barrierErr.Code {
				t.Fatalf("the error is %v, expected %v", refusal, test.barrierErr)
			} else if refusal != nil {
				return
			}
			_, err := n.CompleteProof(3, proof)
			n.Check(err)
			report, err := verifier.VerifyProof(n.Registry, standard.NewSet(), proof)
			n.Check(err)
			if (report.Kind == verifier.KindJourney) != test.isJourney {
				t.Errorf("the proof has kind %s, expected isJourney=%t", report.Kind, test.isJourney)
			}
		})
	}
}
