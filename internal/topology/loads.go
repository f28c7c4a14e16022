package topology

import (
	"slices"

	"github.com/fallowmere/hopgate/registry"
)

// Expected CPU loads in thousandths of a core, fitted to the reference network at 30,000 messages/s on small machines
// (journal/measurements/one-core-machines.md). They include the kernel's time for a role's packets, which exceeds a
// relayer's own.
const (
	// The link loads are per link of the ledger. A leader has its loads in addition to a follower's.
	followerBaseLoad, followerLinkLoad = 18.0, 1.6
	leaderBaseLoad, leaderLinkLoad     = 64.0, 2.2
	relayerLinkLoad                    = 2.8
	// hubFactor accounts for a hub's transit traffic. It is more than its processes need, because most messages wait for
	// them, so their machines should be less busy than the others.
	hubFactor = 3.5
	// A hub's follower may forward appends, and must have room to lead. So it counts with this part of the leader's load.
	hubReserveFraction = 0.15
	// hubSuccessorCount followers of a hub are kept free of other processes, if its leader is.
	hubSuccessorCount = 2
	// These are per link direction, for one of the first members of a signer group that form a quorum, without and with a
	// challenge window. The spare members work only after a failure.
	signerLinkLoad, claimLinkLoad, spareLinkLoad = 0.75, 1.5, 0.25
)

// estimateLoads returns the expected load of each process. A ledger's first replica wins its first election.
func estimateLoads(records *registry.Records) map[string]float64 {
	loads, keySets := map[string]float64{}, map[string]registry.KeySet{}
	for _, keySet := range records.KeySets {
		keySets[keySet.Name] = keySet
	}
	linkCounts, hubs := CountLinks(records.Links), FindHubs(records)
	for _, ledger := range records.Ledgers {
		linkCount, factor, reserveFraction := float64(linkCounts[ledger.ID]), 1.0, 0.0
		if hubs[ledger.ID] {
			factor, reserveFraction = hubFactor, hubReserveFraction
		}
		replicas, primaries := keySets[ledger.Validators].Members, ledger.GetPrimaryRelayers()
		followerLoad, leaderLoad := factor*(followerBaseLoad+followerLinkLoad*linkCount), factor*(leaderBaseLoad+leaderLinkLoad*linkCount)
		for _, replica := range replicas {
			loads[replica] = followerLoad + reserveFraction*leaderLoad
		}
		loads[replicas[0]] = followerLoad + leaderLoad
		for _, primary := range primaries {
			if hubs[ledger.ID] {
				// It serves no other ledger, and gets a machine of its own if there are enough.
				loads[primary] = followerLoad
			} else {
				loads[primary] += relayerLinkLoad * linkCount / float64(len(primaries))
			}
		}
	}
	for _, link := range records.Links {
		activeLoad := signerLinkLoad
		if link.ChallengeWindow > 0 {
			activeLoad = claimLinkLoad
		}
		for _, names := range link.KeySets {
			for _, name := range names {
				keySet := keySets[name]
				for index, member := range keySet.Members {
					if index < keySet.GetEpoch(keySet.Active).Threshold {
						loads[member] += activeLoad
					} else {
						loads[member] += spareLinkLoad
					}
				}
			}
		}
	}
	return loads
}

// reserveSuccessorHosts raises the loads of a hub's first followers to that of a mean host, if its leader fills one of
// hostCount. Such a leader cannot leave a host that slows down for one that it would share.
func reserveSuccessorHosts(records *registry.Records, loads map[string]float64, hostCount int) {
	var meanLoad float64
	for _, process := range records.Processes {
		meanLoad += loads[process.Name] / float64(hostCount)
	}
	hubs := FindHubs(records)
	for _, ledger := range records.Ledgers {
		index := slices.IndexFunc(records.KeySets, func(keySet registry.KeySet) bool { return keySet.Name == ledger.Validators })
		if !hubs[ledger.ID] || index < 0 {
			continue
		}
		if replicas := records.KeySets[index].Members; loads[replicas[0]] >= meanLoad {
			for _, name := range replicas[1:min(1+hubSuccessorCount, len(replicas))] {
				loads[name] = max(loads[name], meanLoad)
			}
		}
	}
}
