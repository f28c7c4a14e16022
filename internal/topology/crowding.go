package topology

import "github.com/fallowmere/hopgate/registry"

// maxUncrowdedProcessCount is the most processes that one host runs with the default scheduling.
const maxUncrowdedProcessCount = 128

// FindCrowdedHosts returns the set of hosts whose processes are so many that they need priorities.
func FindCrowdedHosts(current *registry.Registry) map[string]bool {
	processCounts, isCrowded := map[string]int{}, map[string]bool{}
	for _, process := range current.Records().Processes {
		processCounts[process.Host]++
		isCrowded[process.Host] = processCounts[process.Host] > maxUncrowdedProcessCount
	}
	return isCrowded
}
