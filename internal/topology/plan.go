package topology

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Plan is what changes a network into an edited topology.
type Plan struct {
	// Ledgers, Links and Clients are new.
	Ledgers []Ledger
	Links   []Link
	Clients []registry.Client
	// PendingLinks exist, and wait for their activation.
	PendingLinks []ir.LinkID
	// Updates has the changed records of existing ledgers, links and clients.
	Updates registry.Records
	// Applications are new, or have another policy. They may name the new ledgers.
	Applications []registry.Application
	// Removals has the records that remove links and revoke clients.
	Removals registry.Records
	// Steps describes each change.
	Steps []string
	// Omissions are the Steps that follow from an item that the topology lacks.
	Omissions []string
}

// planner compares two registries by name, because their IDs differ.
type planner struct {
	Plan
	current, target *registry.Registry
	edited          *Topology
	options         Options
	problems        problemList
}

// NewPlan validates edited as Build does, and compares it with current. It reports every difference that no revision can make.
func NewPlan(current *registry.Registry, edited *Topology, options Options) (*Plan, error) {
	withoutPolicies := *edited // A policy may name retired ledgers and revoked clients.
	withoutPolicies.Applications = nil
	network, err := Build(&withoutPolicies, options)
	if err != nil {
		return nil, err
	}
	p := &planner{current: current, target: network.Registry, edited: edited, options: options}
	p.planLedgers()
	p.planLinks()
	p.planClients()
	p.planApplications()
	return &p.Plan, p.problems.toError(ir.CodeInvalidArgument)
}

func (p *planner) addStep(format string, arguments ...any) {
	p.Steps = append(p.Steps, fmt.Sprintf(format, arguments...))
}

func (p *planner) addOmission(format string, arguments ...any) {
	p.addStep(format, arguments...)
	p.Omissions = append(p.Omissions, p.Steps[len(p.Steps)-1])
}

func (p *planner) planLedgers() {
	for _, ledger := range p.edited.Ledgers {
		record := p.current.GetLedgerByName(ledger.Name)
		if record == nil {
			p.Ledgers = append(p.Ledgers, ledger)
			p.addStep("add ledger %s", ledger.Name)
			continue
		}
		before := exportLedger(p.current, record)
		before.line = ledger.line
		before.BlockInterval = cmp.Or(before.BlockInterval, registry.DefaultBlockInterval)
		ledger.BlockInterval = cmp.Or(ledger.BlockInterval, registry.DefaultBlockInterval)
		switch {
		case record.Phase == registry.PhaseRetired:
			p.problems.add(ledger.line, "ledger %q: it is retired, and its name is never reused", ledger.Name)
		case ledger.Replicas != before.Replicas || ledger.FinalityDelay != before.FinalityDelay || ledger.BlockInterval != before.BlockInterval:
			p.problems.add(ledger.line, "ledger %q: replicas, finality_delay_ms and block_interval_ms cannot change from %d, %d and %d",
				ledger.Name, before.Replicas, before.FinalityDelay, before.BlockInterval)
		case ledger != before:
			updated := *record
			updated.NoTransit, updated.SpreadTolerance = ledger.NoTransit, ledger.SpreadTolerance
			updated.RateLimit, updated.Limits = ledger.RateLimit, registry.Limits(ledger.Limits)
			p.Updates.Ledgers = append(p.Updates.Ledgers, updated)
			p.addStep("change the settings of ledger %s", ledger.Name)
		}
	}
	for _, record := range p.current.Records().Ledgers {
		if p.target.GetLedgerByName(record.Name) == nil {
			p.problems.add(0, "ledger %[1]q is missing; list it, or first run `hopgate ledger retire %[1]s`", record.Name)
		}
	}
}

// planLinks identifies a link by its ledgers, protocol, window and signers, which it never changes. If a rotation has
// made several links equal in those, one item keeps them all, and describes the first.
func (p *planner) planLinks() {
	existing, isListed := map[string]registry.Link{}, map[string]bool{}
	for _, record := range slices.Backward(p.current.Records().Links) {
		if link := exportLink(p.current, &record); !record.Removed {
			existing[getLinkKey(&link)] = record
		}
	}
	for index, resolved := range p.target.Records().Links {
		link := exportLink(p.target, &resolved)
		link.line = p.edited.Links[index].line
		key := getLinkKey(&link)
		if isListed[key] {
			p.problems.add(link.line, "link %q: duplicate link; links of one pair must differ in protocol, window or signers", link.Between)
		}
		isListed[key] = true
		record, exists := existing[key]
		if !exists {
			p.Links = append(p.Links, link)
			p.addStep("add link %s (%s)", strings.Join(link.Between, "-"), link.Protocol)
			continue
		}
		if record.Pending {
			p.PendingLinks = append(p.PendingLinks, record.ID)
			p.addStep("activate %s", p.describeLink(&record))
		}
		if record.RateLimit != link.RateLimit {
			p.addStep("change the rate limit of %s from %d to %d", p.describeLink(&record), record.RateLimit, link.RateLimit)
			record.RateLimit = link.RateLimit
			p.Updates.Links = append(p.Updates.Links, record)
		}
	}
	for _, record := range p.current.Records().Links {
		if link := exportLink(p.current, &record); !record.Removed && !isListed[getLinkKey(&link)] {
			record.Removed = true
			p.Removals.Links = append(p.Removals.Links, record)
			p.addOmission("remove %s", p.describeLink(&record))
		}
	}
}

func (p *planner) describeLink(record *registry.Link) string {
	return fmt.Sprintf("link %d (%s, %s)", record.ID, strings.Join(GetLedgerNames(p.current, record.Between[:]), "-"), record.Protocol)
}

func (p *planner) planClients() {
	existing := map[string]registry.Client{}
	for _, record := range p.current.Records().Clients {
		existing[strings.ToLower(record.Name)] = record
	}
	for _, client := range p.edited.Clients {
		role := p.target.GetClient(client.Name).GetRole()
		switch record, exists := existing[strings.ToLower(client.Name)]; {
		case !exists:
			p.Clients = append(p.Clients, *p.target.GetClient(client.Name))
			p.addStep("add client %s with the role %s", client.Name, role)
		case record.Name != client.Name:
			p.problems.add(client.line, "client %q: the network spells it %q", client.Name, record.Name)
		case record.Revoked:
			p.problems.add(client.line, "client %[1]q: it is revoked; remove it, or first run `hopgate client rotate %[1]s`", client.Name)
		case record.GetRole() != role:
			record.SetRole(role)
			p.Updates.Clients = append(p.Updates.Clients, record)
			p.addStep("give client %s the role %s", client.Name, role)
		}
	}
	for _, record := range p.current.Records().Clients {
		if !record.Revoked && p.target.GetClient(record.Name) == nil {
			record.Revoked = true
			p.Removals.Clients = append(p.Removals.Clients, record)
			p.addOmission("revoke client %s", record.Name)
		}
	}
}

// planApplications gives the new ledgers the IDs that Extend gives them.
func (p *planner) planApplications() {
	b := newBuilder(p.options)
	for _, ledger := range p.current.GetAllRecords().Ledgers {
		b.registerLedger(ledger.Name, ledger.ID)
	}
	for _, ledger := range p.Ledgers {
		b.registerLedger(ledger.Name, b.lastLedgerID+1)
	}
	b.added.Clients = slices.Concat(p.current.Records().Clients, p.Clients)
	for _, record := range p.current.Records().Applications {
		if !slices.Contains(b.options.Applications, record.Name) {
			b.options.Applications = append(slices.Clone(b.options.Applications), record.Name)
		}
	}
	b.problems = p.problems
	b.addApplications(p.edited.Applications)
	p.problems = b.problems
	for _, record := range b.added.Applications {
		isListed := slices.ContainsFunc(p.edited.Applications, func(listed Application) bool { return listed.Name == record.Name })
		before := p.current.GetApplication(record.Name)
		if before != nil {
			record.Version = before.Version
		}
		switch {
		case before == nil && !isListed, before != nil && p.hasSamePolicy(*before, record):
			continue
		case before == nil:
			p.addStep("register application %s", record.Name)
		case isListed:
			p.addStep("change the policy of application %s", record.Name)
		default:
			p.addOmission("lift the policy of application %s", record.Name)
		}
		p.Applications = append(p.Applications, record)
	}
}

func (p *planner) hasSamePolicy(before, after registry.Application) bool {
	return slices.Equal(before.Policy.Protocols, after.Policy.Protocols) && slices.Equal(before.Policy.ExcludedLedgers, after.Policy.ExcludedLedgers) &&
		before.Policy.MinThreshold == after.Policy.MinThreshold && before.Policy.MaxHops == after.Policy.MaxHops &&
		slices.Equal(before.AllowedSources, after.AllowedSources) &&
		(slices.Equal(before.AllowedSenders, after.AllowedSenders) || slices.Contains(p.options.HandlerOnlyApplications, before.Name))
}
