package deploy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/registry"
)

// ErrClockAhead is the error of SkipWitnesses for a leader whose unchecked time is ahead of this host's clock.
var ErrClockAhead = errors.New("it installs no revision until the wrong clocks are corrected")

// SkipScope selects the checks that SkipWitnesses ends.
type SkipScope int

// Values of SkipScope.
const (
	// SkipAnyCheck ends the check for which a leader waits.
	SkipAnyCheck SkipScope = iota
	// SkipForRestore skips no witness whose time or answer contradicts a leader.
	SkipForRestore
	// SkipClockCheck ends only a failed comparison of the times, so a repeat has no effect.
	SkipClockCheck
)

// SkipWitnesses lets the restarted leaders of ledgers serve without witnesses, and returns the sorted names of the
// ledgers that waited for one of them. Without ledgers, it applies to all but witnesses. directory must be the
// operator's.
func SkipWitnesses(
	ctx context.Context, directory netdir.Directory, witnesses, ledgers []string, scope SkipScope,
) ([]string, error) {
	current, err := directory.LoadRegistry()
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Concat(witnesses, ledgers) {
		if _, err := current.ResolveLedger(name); err != nil {
			return nil, err
		}
	}
	credentials, err := directory.LoadProcessCredentials(netdir.OperatorTool)
	if err != nil {
		return nil, fmt.Errorf("skipping a witness needs the operator's directory, not a bundle: %w", err)
	}
	query := url.Values{}
	switch {
	case scope == SkipForRestore:
		query.Set("keep_clock_check", "true")
		query.Set("operator_time", fmt.Sprint(time.Now().UnixMilli()))
	case scope == SkipClockCheck:
		query.Set("clock_only", "true")
	case len(ledgers) == 0: // Evidence of a rollback is dismissed only for a ledger that the operator names.
		query.Set("keep_evidence", "true")
	}
	var selected []registry.Ledger
	for _, name := range witnesses { // A leader may wait for a retired one, if it lacks that revision.
		query.Add("ledger", fmt.Sprint(current.GetLedgerByName(name).ID))
	}
	for _, record := range current.Records().Ledgers {
		if slices.Contains(ledgers, record.Name) || len(ledgers) == 0 && !slices.Contains(witnesses, record.Name) {
			selected = append(selected, record)
		}
	}
	var released []string
	var clockErr error
	var mutex sync.Mutex
	var group sync.WaitGroup
	path, requests := netdir.SkipWitnessPath+"?"+query.Encode(), &prober{credentials: credentials}
	for _, record := range selected {
		for _, member := range current.GetValidators(record.ID).Members {
			group.Go(func() {
				var isSkipped bool
				body, err := requests.sendRequest(ctx, http.MethodPost, current.GetProcess(member), path)
				mutex.Lock()
				defer mutex.Unlock()
				var refusal *responseError
				if errors.As(err, &refusal) && refusal.statusCode == http.StatusConflict {
					clockErr = fmt.Errorf("ledger %s: %w; %w", record.Name, err, ErrClockAhead)
				} else if err == nil && json.Unmarshal(body, &isSkipped) == nil && isSkipped {
					released = append(released, record.Name)
				}
			})
		}
	}
	group.Wait()
	return slices.Compact(slices.Sorted(slices.Values(released))), errors.Join(ctx.Err(), clockErr)
}
