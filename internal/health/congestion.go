package health

import (
	"slices"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

// diagnoseCongestion returns the problem of a link out of ledger, or with link 0 of ledger, for which sources refuse sends.
func (d *diagnosis) diagnoseCongestion(ledger string, link ir.LinkID) *Problem {
	var sources []string
	var latest client.CongestedQueue
	for _, source := range d.Registry.Records().Ledgers {
		for _, replica := range d.Ledgers[source.Name].Replicas {
			for _, queue := range replica.CongestedQueues {
				if queue.Ledger != ledger || queue.Link != link || queue.Limit == 0 {
					continue
				}
				if sources = append(sources, source.Name); queue.DelayMs >= latest.DelayMs {
					latest = queue
				}
			}
		}
	}
	if sources == nil {
		return nil
	}
	problem := newProblem(CauseCongested, "%s, and sends beyond a client's share are refused by %s", latest,
		formatNames(slices.Compact(sources)))
	problem.Remedy = "send less, or " + congestionRemedies[latest.Stage]
	return problem
}

var congestionRemedies = map[string]string{
	"commit":     "give the replicas faster disks or more bandwidth",
	"apply":      "give the replicas more CPU or faster disks",
	"cpu":        "give the network more machines or cores",
	"claim":      "give the link's proposers and its receiver more CPU",
	"relay":      "give the link's agents and its two ledgers more CPU or bandwidth",
	"rate_limit": "raise the limit with `hopgate link set`",
}
