package topology

import "github.com/fallowmere/hopgate/registry"

// Expected CPU loads in thousandths of a core, fitted to the reference network at 30,000 messages/s
// (journal/placement-by-cost.md). Only their ratios matter.
const (
	// The link loads are per link of the ledger. A leader has its loads in addition to a follower's.
	followerBaseLoad, followerLinkLoad = 15.0, 2.2
	leaderBaseLoad, leaderLinkLoad     = 35.0, 2.2
	// hubFactor accounts for a hub's transit traffic. It is more than its leader needs, because most messages wait for
	// that one, so its machine should be less busy than the others.
	hubFactor = 3.5
	// agentLinkLoad is per link direction, for a primary relayer or for one of the first members of a signer group that
	// form a quorum. The others work only after a failure.
	agentLinkLoad, spareLinkLoad = 1.0, 0.2
)

// estimateLoads returns the expected load of each process. A ledger's first replica wins its first election.
func estimateLoads(records *registry.Records) map[string]float64 {
	loads, keySets := map[string]float64{}, map[string]registry.KeySet{}
	for _, keySet := range records.KeySets {
		keySets[keySet.Name] = keySet
	}
	linkCounts, hubs := CountLinks(records.Links), FindHubs(records)
	for _, ledger := range records.Ledgers {
		linkCount, factor := float64(linkCounts[ledger.ID]), 1.0
		if hubs[ledger.ID] {
			factor = hubFactor
		}
		replicas, primaries := keySets[ledger.Validators].Members, ledger.GetPrimaryRelayers()
		for _, replica := range replicas {
			loads[replica] = factor * (followerBaseLoad + followerLinkLoad*linkCount)
		}
		loads[replicas[0]] += factor * (leaderBaseLoad + leaderLinkLoad*linkCount)
		for _, primary := range primaries {
			loads[primary] += factor * agentLinkLoad * linkCount / float64(len(primaries))
		}
	}
	for _, link := range records.Links {
		for _, names := range link.KeySets {
			for _, name := range names {
				keySet := keySets[name]
				for index, member := range keySet.Members {
					if index < keySet.GetEpoch(keySet.Active).Threshold {
						loads[member] += agentLinkLoad
					} else {
						loads[member] += spareLinkLoad
					}
				}
			}
		}
	}
	return loads
}
