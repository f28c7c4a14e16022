package topology

import (
	"bytes"
	"slices"

	"go.yaml.in/yaml/v3"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Export returns the topology of current, without retired ledgers, removed links and revoked clients.
func Export(current *registry.Registry, options Options) *Topology {
	records, topology := current.Records(), &Topology{}
	for _, ledger := range records.Ledgers {
		topology.Ledgers = append(topology.Ledgers, exportLedger(current, &ledger))
	}
	isListed := map[string]bool{} // A rotation to another threshold can give two links one key.
	for _, record := range records.Links {
		link := exportLink(current, &record)
		if record.Removed || isListed[getLinkKey(&link)] {
			continue
		}
		isListed[getLinkKey(&link)] = true
		for _, role := range options.Protocols[link.Protocol].Roles() {
			if link.Signers[role.Name] == (Signers{Size: role.DefaultSize, Threshold: role.DefaultThreshold}) {
				delete(link.Signers, role.Name)
			}
		}
		topology.Links = append(topology.Links, link)
	}
	for _, client := range records.Clients {
		if !client.Revoked && client.Name != AdministratorClient {
			topology.Clients = append(topology.Clients, Client{Name: client.Name, Role: string(client.GetRole())})
		}
	}
	for _, record := range records.Applications {
		application := ExportApplication(current, &record)
		if slices.Contains(options.HandlerOnlyApplications, record.Name) {
			application.AllowedSenders = nil // Earlier releases accepted senders that restrict nobody.
		}
		topology.Applications = append(topology.Applications, application)
	}
	return topology
}

func exportLedger(current *registry.Registry, record *registry.Ledger) Ledger {
	return Ledger{
		Name: record.Name, Replicas: len(current.GetValidators(record.ID).Members), FinalityDelay: record.FinalityDelay,
		BlockInterval: record.BlockInterval, NoTransit: record.NoTransit, SpreadTolerance: record.SpreadTolerance,
		RateLimit: record.RateLimit, Limits: Limits(record.Limits),
	}
}

// exportLink lists the signers of every role, as the link's first direction has them.
func exportLink(current *registry.Registry, record *registry.Link) Link {
	link := Link{
		Between: GetLedgerNames(current, record.Between[:]), Protocol: record.Protocol,
		ChallengeWindow: record.ChallengeWindow, RateLimit: record.RateLimit, Signers: map[string]Signers{},
	}
	for role, name := range record.KeySets[0] {
		keySet := current.GetKeySet(name)
		link.Signers[role] = Signers{Size: len(keySet.Members), Threshold: keySet.GetEpoch(keySet.Active).Threshold}
	}
	return link
}

// ExportApplication returns record with ledger names.
func ExportApplication(current *registry.Registry, record *registry.Application) Application {
	return Application{
		Name: record.Name, AllowedSources: GetLedgerNames(current, record.AllowedSources), AllowedSenders: record.AllowedSenders,
		Policy: Policy{
			Protocols: record.Policy.Protocols, MinThreshold: record.Policy.MinThreshold, MaxHops: record.Policy.MaxHops,
			ExcludedLedgers: GetLedgerNames(current, record.Policy.ExcludedLedgers),
		},
	}
}

// GetLedgerNames returns the name of each of ids.
func GetLedgerNames(current *registry.Registry, ids []ir.LedgerID) (names []string) {
	for _, id := range ids {
		names = append(names, current.GetLedgerName(id))
	}
	return names
}

// Format returns topology as YAML, with one line for each item of its lists.
func Format(topology *Topology) ([]byte, error) {
	var root yaml.Node
	if err := root.Encode(topology); err != nil {
		return nil, err
	}
	for _, section := range root.Content {
		for _, item := range section.Content {
			item.Style |= yaml.FlowStyle
		}
	}
	var encoded bytes.Buffer
	encoder := yaml.NewEncoder(&encoded)
	encoder.SetIndent(2)
	err := encoder.Encode(&root)
	return encoded.Bytes(), err
}
