package deploy

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
)

// AcceptClockOffset makes the ledger called name step its time to its replicas' clocks, if they are offset
// ahead of it. directory must be the operator's.
func AcceptClockOffset(ctx context.Context, directory netdir.Directory, name string, offset time.Duration) error {
	current, err := LoadNewestRegistry(ctx, directory)
	if err != nil {
		return err
	}
	id, err := current.ResolveLedger(name)
	if err != nil {
		return err
	}
	credentials, err := directory.LoadProcessCredentials(netdir.OperatorTool)
	if err != nil {
		return fmt.Errorf("a clock step needs the operator's directory, not a bundle: %w", err)
	}
	path := netdir.ClockPath + "?" + url.Values{"offset": {offset.String()}}.Encode()
	for _, status := range ListReplicaStatuses(ctx, credentials, current, id) {
		if status.Leader {
			_, err := (&prober{credentials}).sendRequest(ctx, http.MethodPost, current.GetProcess(status.Name), path)
			return err
		}
	}
	return ir.Errorf(ir.CodeUnavailable, "ledger %s has no leader that answers; `hopgate health` shows why", name)
}

// DescribeClockWait says why ledgers do not serve after a reboot, and how to continue. One skip ends the wait of
// every ledger that is connected to the first.
func DescribeClockWait(ledgers []string) string {
	return fmt.Sprintf("no ledger has measured the outage, and the clocks of %s are not synchronized since the reboot. "+
		"They serve once the time service has set the clocks. Only if the clocks are right, run "+
		"`hopgate ledger skip-witness %[2]s --ledger %[2]s --clock-only`", strings.Join(ledgers, ", "), ledgers[0])
}
