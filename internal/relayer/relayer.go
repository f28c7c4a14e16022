// Package relayer copies batches from ledgers' outboxes to the receivers of their links. It knows no
// protocol: an agent.Source supplies each checkpoint's evidence once it is deliverable.
package relayer

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// tickInterval is the time between polls of the outboxes, and of the receivers of batches in flight.
const tickInterval = 500 * time.Millisecond

// A relayer connects to its links' signers connectDelay after its start, and again before an idle connection is closed. On a
// small machine, the handshakes would otherwise add 100 ms to the first batches of a load or a takeover.
const connectDelay, connectInterval = 5 * time.Second, 2 * time.Minute

type relayer struct {
	host *agent.Host
	// sources maps protocol names to their sources of evidence.
	sources   map[string]agent.Source
	senders   []*sender
	receivers map[ir.LedgerID]*receiver
	links     map[ir.LinkID]*link
	// queuedBytes is the size of the bodies in all links' queues.
	queuedBytes int
}

// Install makes host relay for the ledgers that list it in the registry. sources maps protocol names
// to their sources of evidence.
func Install(host *agent.Host, sources map[string]agent.Source) {
	installed := &relayer{host: host, sources: sources, receivers: map[ir.LedgerID]*receiver{}, links: map[ir.LinkID]*link{}}
	host.WatchRegistry(installed.applyRegistry)
	host.ListLinkFailures = installed.listFailures
	host.Handle(agent.FrameYield, installed.handleYield)
	host.Env.After(connectDelay, installed.connectToSigners)
}

func (r *relayer) connectToSigners() {
	r.host.Env.After(connectInterval, r.connectToSigners)
	var names []string
	for _, served := range r.senders {
		for _, profile := range r.host.Registry().GetOutbound(served.ledger.ID) {
			if served.rank >= 0 && served.getRank(profile.GetRelayerShard()) >= 0 && !profile.Link.Removed {
				for _, keySet := range profile.KeySets {
					names = append(names, keySet.Members...)
				}
			}
		}
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		r.host.Env.Send(name, agent.StartFrame(agent.FrameConnect))
	}
}

func (r *relayer) applyRegistry() {
	for _, record := range r.host.Registry().GetAllRecords().Ledgers {
		if record.Phase == registry.PhaseRetired {
			record.Relayers = nil
		}
		isListed := slices.Contains(record.Relayers, r.host.Env.Name())
		index := slices.IndexFunc(r.senders, func(served *sender) bool { return served.ledger.ID == record.ID })
		if index < 0 && !isListed {
			continue
		}
		if index < 0 {
			index, r.senders = len(r.senders), append(r.senders, newSender(r, record.ID))
		}
		r.senders[index].applyRecord(&record)
		// Connecting now keeps the search for a leader out of the first delivery.
		for _, profile := range r.host.Registry().GetOutbound(record.ID) {
			if r.senders[index].getRank(profile.GetRelayerShard()) >= 0 && !profile.Link.Removed {
				r.getReceiver(profile.To.ID).ledger.FetchRevision()
			}
		}
	}
}

func (r *relayer) handleYield(from string, reader *wire.Reader) {
	contested := r.links[ir.LinkID(reader.Uint32())]
	if reader.Finish() == nil && contested != nil {
		contested.handleRaceNotice(from)
	}
}
