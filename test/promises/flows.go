package promises

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// computeFloors returns the least sum of finality delays and windows from source to each ledger
// within ir.MaxHops links. It ignores policies and pauses, so it is a lower bound.
func computeFloors(current *registry.Registry, source *registry.Ledger) map[ir.LedgerID]time.Duration {
	floors := map[ir.LedgerID]time.Duration{source.ID: source.FinalityDelay.Std()}
	for range ir.MaxHops {
		for id, floor := range maps.Clone(floors) {
			if id != source.ID && current.GetLedger(id).NoTransit {
				continue
			}
			for _, profile := range current.GetOutbound(id) {
				candidate := floor + (profile.Link.ChallengeWindow + profile.To.FinalityDelay).Std()
				if known, ok := floors[profile.To.ID]; !profile.Link.Removed && !profile.ID.IsSettlement() && (!ok || candidate < known) {
					floors[profile.To.ID] = candidate
				}
			}
		}
	}
	delete(floors, source.ID)
	return floors
}

// listFlows returns a flow of weight 1 for every pair with a path. Every third one is ordered.
func listFlows(current *registry.Registry) (flows []*Flow) {
	for _, source := range current.Records().Ledgers {
		floors := computeFloors(current, &source)
		for _, id := range slices.Sorted(maps.Keys(floors)) {
			flows = append(flows, &Flow{
				Source: source.Name, Destination: current.GetLedgerName(id), Weight: 1, Ordered: len(flows)%3 == 0,
				SourceFinality: source.FinalityDelay.Std(), Floor: floors[id],
			})
		}
	}
	return flows
}

// selectFlows returns those of available that the CSV file at path lists, with its weights.
func selectFlows(available []*Flow, path string) (selected []*Flow, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(rows) < 2 || len(rows[0]) < 4 || !slices.Equal(rows[0][1:4], []string{"destination", "weight", "ordered"}) {
		return nil, fmt.Errorf("%s: expected the header source,destination,weight,ordered and at least one row", path)
	}
	remaining := map[[2]string]*Flow{}
	for _, flow := range available {
		remaining[[2]string{flow.Source, flow.Destination}] = flow
	}
	for index, row := range rows[1:] {
		flow := remaining[[2]string(row)]
		delete(remaining, [2]string(row))
		weight, weightErr := strconv.ParseFloat(row[2], 64)
		ordered, orderedErr := strconv.ParseBool(row[3])
		if flow == nil || cmp.Or(weightErr, orderedErr) != nil || !(weight > 0) || math.IsInf(weight, 0) {
			return nil, fmt.Errorf("%s: row %d is %q; expected a new pair with a path, a positive weight, and true or false",
				path, index+1, row)
		}
		flow.Weight, flow.Ordered = weight, ordered
		selected = append(selected, flow)
	}
	return selected, nil
}
