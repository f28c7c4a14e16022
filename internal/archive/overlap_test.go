package archive

import (
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

func TestMain(m *testing.M) { testnet.Main(m) }

// Record 2 was in the stream's buffer when the ledger lost it and record 1. A stream would wait for a new record 1.
func TestRollbackCheckDoesNotWaitForARecordThatTheLedgerLacks(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: A, replicas: 4, finality_delay_ms: 20}, {name: B, replicas: 4, finality_delay_ms: 20}]
links: [{between: [A, B], protocol: light_client}]`})
	sdk, err := client.Open(string(network.Directory), client.Options{})
	requireNoError(t, err)
	defer sdk.Close()
	c := &copier{Options: Options{Client: sdk}, archive: &Archive{}, ledger: &sdk.Registry().Records().Ledgers[1]}
	history := newHistory(0, nil, 2)
	checkRollback := c.newRollbackCheck(t.Context(), 1, history[0])
	time.Sleep(minRollbackDuration)
	err = checkRollback(2, history.getRecord(2).history)
	if ir.GetCode(err) != ir.CodeInvalidArgument || !strings.Contains(err.Error(), "it has lost history") {
		t.Errorf("got the error %v, expected one about lost history", err)
	}
}
