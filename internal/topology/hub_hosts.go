package topology

import (
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// hubHosts tracks where the hubs' replicas are. Their machines are the busiest, and the loss of two hubs' leaders
// should stop no further group.
type hubHosts struct {
	hubsByReplica map[string]ir.LedgerID
	hubsByHost    map[*Host][]ir.LedgerID
}

func newHubHosts(records *registry.Records) hubHosts {
	created := hubHosts{hubsByReplica: map[string]ir.LedgerID{}, hubsByHost: map[*Host][]ir.LedgerID{}}
	hubs, hubsByKeySet := FindHubs(records), map[string]ir.LedgerID{}
	for _, ledger := range records.Ledgers {
		hubsByKeySet[ledger.Validators] = ledger.ID
	}
	for _, keySet := range records.KeySets {
		if id := hubsByKeySet[keySet.Name]; hubs[id] {
			for _, member := range keySet.Members {
				created.hubsByReplica[member] = id
			}
		}
	}
	return created
}

func (h hubHosts) addProcess(name string, host *Host) {
	if id, isHubReplica := h.hubsByReplica[name]; isHubReplica {
		h.hubsByHost[host] = append(h.hubsByHost[host], id)
	}
}

// mayLeadDifferentHubs reports whether the two hosts can have the leaders of two hubs.
func (h hubHosts) mayLeadDifferentHubs(left, right *Host) bool {
	leftHubs, rightHubs := h.hubsByHost[left], h.hubsByHost[right]
	return len(leftHubs) > 0 && len(rightHubs) > 0 && (len(leftHubs) > 1 || len(rightHubs) > 1 || leftHubs[0] != rightHubs[0])
}

// canStopGroup reports whether the failure of two hub leaders' hosts could stop group if it got a member on added.
func (h hubHosts) canStopGroup(group *placementGroup, added *Host) bool {
	for other, count := range group.hostCounts {
		if other != added && count+group.hostCounts[added] >= group.Tolerance && h.mayLeadDifferentHubs(added, other) {
			return true
		}
	}
	return false
}
