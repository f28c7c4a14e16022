package topology

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

// AdministratorClient is the client that every network has.
const AdministratorClient = "admin"

// Options are the inputs of Build and Extend besides the topology.
type Options struct {
	Protocols protocol.Set
	// Random is the source of the network ID and of every key.
	Random io.Reader
	// Applications are the names of the binary's applications. Extend ignores it.
	Applications []string
	// ApplicationVersions has the versions with which those above 1 are deployed.
	ApplicationVersions map[string]uint32
	// HandlerOnlyApplications are those of Applications on whose streams clients cannot send.
	HandlerOnlyApplications []string
	// ChallengeWindow, unless 0, replaces the window of every link that has one.
	ChallengeWindow ir.Duration
	// RulesVersion, unless 0, replaces registry.RulesVersion in each new ledger.
	RulesVersion uint32
	// BasePort is the first port on each host; 0 is DefaultBasePort. Extend ignores it.
	BasePort int
	// Hosts are the machines; none puts every process on LocalHost. Extend adds those of the existing processes.
	Hosts []Host
	// Unavailable is the set of the names of the hosts on which Extend places nothing.
	Unavailable map[string]bool
}

// Network is a new network with all its private keys.
type Network struct {
	// Manifest lacks Authority, which whoever issues the TLS certificates sets.
	Manifest *registry.Manifest
	// Registry is the validated Manifest.
	Registry *registry.Registry
	// OperatorKeys sign revisions.
	OperatorKeys signature.Keyring
	ClientKeys   map[string]signature.PrivateKey
	// ProcessKeys has a keyring for every process. A relayer's is empty.
	ProcessKeys map[string]signature.Keyring
	// Hosts is Options.Hosts.
	Hosts []Host
}

// Extension is what a revision adds to a running network.
type Extension struct {
	// Records holds the new records, and those of the ledgers that get a further relayer. Its links are pending.
	Records registry.Records
	// ProcessKeys has a keyring for every process in Records.
	ProcessKeys map[string]signature.Keyring
}

// builder adds records to those of an existing network, which may have none.
type builder struct {
	options     Options
	added       registry.Records
	processKeys map[string]signature.Keyring
	randomError error
	problems    problemList

	ledgerIDs         map[string]ir.LedgerID
	foldedLedgerNames map[string]bool
	lastLedgerID      ir.LedgerID
	lastLinkID        ir.LinkID
	agents
}

func newBuilder(options Options) *builder {
	return &builder{
		options: options, processKeys: map[string]signature.Keyring{},
		ledgerIDs: map[string]ir.LedgerID{}, foldedLedgerNames: map[string]bool{}, agents: newAgents(),
	}
}

// Build validates topology and returns its network. Ledger IDs follow the order of the ledgers
// from 1, and link IDs the order of the links from 2.
func Build(topology *Topology, options Options) (*Network, error) {
	if len(topology.Ledgers) == 0 {
		return nil, newArgumentError("the topology has no ledgers")
	}
	if len(topology.Ledgers) > MaxLedgers {
		return nil, newArgumentError("the topology has %d ledgers, the limit is %d", len(topology.Ledgers), MaxLedgers)
	}
	b := newBuilder(options)
	network := &Network{
		Manifest:     &registry.Manifest{Version: registry.Version, Network: b.readRandom()},
		OperatorKeys: signature.Keyring{}, ClientKeys: map[string]signature.PrivateKey{}, ProcessKeys: b.processKeys,
		Hosts: options.Hosts,
	}
	b.added.Operators = &registry.Epoch{Keys: []ir.PublicKey{network.OperatorKeys.Add(b.newKey())}, Threshold: 1}
	b.addClients(topology.Clients, network.ClientKeys)
	b.addLedgersAndLinks(topology)
	b.addApplications(topology.Applications)
	if err := b.assignAgents(topology, nil); err != nil {
		return nil, err
	}
	if err := placeProcesses(&b.added, options.Hosts, cmp.Or(options.BasePort, DefaultBasePort)); err != nil {
		return nil, err
	}
	network.Manifest.Records = b.added
	var err error
	if network.Registry, err = registry.New(network.Manifest); err != nil {
		return nil, err
	}
	return network, nil
}

// Extend returns the records and keys that add ledgers and links to current. New links use the
// network's signer groups if any fits, and new processes are placed as in Build.
// The caller saves the keys, and signs and applies a revision with the records.
func Extend(current *registry.Registry, ledgers []Ledger, links []Link, options Options) (*Extension, error) {
	b := newBuilder(options)
	for _, ledger := range current.GetAllRecords().Ledgers {
		b.registerLedger(ledger.Name, ledger.ID)
	}
	for _, link := range current.Records().Links {
		b.lastLinkID = max(b.lastLinkID, link.ID)
	}
	b.loadAgents(current)
	topology := &Topology{Ledgers: ledgers, Links: links}
	b.addLedgersAndLinks(topology)
	if err := b.assignAgents(topology, current); err != nil {
		return nil, err
	}
	for index := range b.added.Links {
		b.added.Links[index].Pending = true
	}
	if err := placeAddedProcesses(current.GetAllRecords(), &b.added, options); err != nil {
		return nil, err
	}
	return &Extension{Records: b.added, ProcessKeys: b.processKeys}, nil
}

// ResolveApplication checks application against current's ledgers and clients, and returns its record.
func ResolveApplication(current *registry.Registry, application Application, options Options) (registry.Application, error) {
	b := newBuilder(options)
	for _, ledger := range current.GetAllRecords().Ledgers {
		b.registerLedger(ledger.Name, ledger.ID)
	}
	b.added.Clients = current.Records().Clients
	record, err := b.resolveApplication(&application)
	if err != nil {
		return record, newArgumentError("application %q: %v", application.Name, err)
	}
	return record, nil
}

func (b *builder) readRandom() (random [32]byte) {
	if _, err := io.ReadFull(b.options.Random, random[:]); err != nil {
		b.randomError = fmt.Errorf("read randomness: %w", err)
	}
	return random
}

func (b *builder) newKey() signature.PrivateKey { return signature.NewPrivateKey(b.readRandom()) }

func (b *builder) registerLedger(name string, id ir.LedgerID) {
	b.ledgerIDs[name], b.foldedLedgerNames[strings.ToLower(name)], b.lastLedgerID = id, true, max(b.lastLedgerID, id)
}

func (b *builder) addProcess(name, role string) {
	b.added.Processes = append(b.added.Processes, registry.Process{Name: name, Role: role})
	b.processKeys[name] = signature.Keyring{}
}

// addKeySet adds a key set of new processes, whose names are memberPrefix and a number from 1.
func (b *builder) addKeySet(name, memberPrefix, role string, signers Signers) {
	keySet := registry.KeySet{Name: name, Active: 1, Epochs: []registry.Epoch{{Threshold: signers.Threshold}}}
	for index := range signers.Size {
		member := fmt.Sprint(memberPrefix, index+1)
		b.addProcess(member, role)
		keySet.Members = append(keySet.Members, member)
		keySet.Epochs[0].Keys = append(keySet.Epochs[0].Keys, b.processKeys[member].Add(b.newKey()))
	}
	b.added.KeySets = append(b.added.KeySets, keySet)
}

func (b *builder) addLedgersAndLinks(topology *Topology) {
	var roles []protocol.Role
	for _, known := range b.options.Protocols {
		roles = append(roles, known.Roles()...)
	}
	if err := checkSigners(topology.Signers, roles); err != nil {
		b.problems.add(topology.signersLine, "%v", err)
	}
	for _, ledger := range topology.Ledgers {
		if err := b.checkLedger(&ledger); err != nil {
			b.problems.add(ledger.line, "ledger %q: %v", ledger.Name, err)
			b.registerLedger(ledger.Name, b.lastLedgerID+1) // so that its links are not reported too
			continue
		}
		b.registerLedger(ledger.Name, b.lastLedgerID+1)
		validators := ledger.Name + "-validators"
		b.addKeySet(validators, ledger.Name+"-r", registry.RoleReplica, Signers{Size: ledger.Replicas, Threshold: ledger.Replicas/2 + 1})
		b.added.Ledgers = append(b.added.Ledgers, registry.Ledger{
			ID: b.lastLedgerID, Name: ledger.Name, FinalityDelay: ledger.FinalityDelay, BlockInterval: ledger.BlockInterval,
			Validators: validators, NoTransit: ledger.NoTransit, SpreadTolerance: ledger.SpreadTolerance,
			RateLimit: ledger.RateLimit, Limits: registry.Limits(ledger.Limits),
			RulesVersion: cmp.Or(b.options.RulesVersion, registry.RulesVersion),
		})
	}
	linkKeys := map[string]bool{}
	for _, link := range topology.Links {
		record, err := b.resolveLink(&link)
		if err == nil && linkKeys[getLinkKey(&link)] {
			err = fmt.Errorf("duplicate link; links of one pair must differ in protocol, window or signers")
		}
		if err != nil {
			b.problems.add(link.line, "link %q: %v", link.Between, err)
			continue
		}
		linkKeys[getLinkKey(&link)] = true
		b.lastLinkID += 2
		record.ID = b.lastLinkID
		b.added.Links = append(b.added.Links, record)
	}
}

// assignAgents gives the added ledgers and links their agents, or returns every problem that was found.
// current is nil for a new network.
func (b *builder) assignAgents(topology *Topology, current *registry.Registry) error {
	if err := b.problems.toError(ir.CodeInvalidArgument); err != nil {
		return err
	}
	if len(b.relayers) == 0 {
		b.assignRelayers()
	} else {
		b.assignExistingRelayers(current)
	}
	b.assignSigners(topology)
	b.added.Ledgers = append(b.added.Ledgers, b.addRelayerShards(current)...)
	return b.randomError
}

func (b *builder) addClients(clients []Client, clientKeys map[string]signature.PrivateKey) {
	foldedNames := map[string]bool{}
	for _, client := range slices.Concat([]Client{{Name: AdministratorClient, Administrator: true}}, clients) {
		if err := registry.CheckName(client.Name); err != nil {
			b.problems.add(client.line, "client %v", err)
		}
		if foldedNames[strings.ToLower(client.Name)] {
			b.problems.add(client.line, "client %q: duplicate name (%q always exists)",
				client.Name, AdministratorClient)
		}
		key := b.newKey()
		foldedNames[strings.ToLower(client.Name)] = true
		clientKeys[client.Name] = key
		record := registry.Client{Name: client.Name, Key: key.Public(), Administrator: client.Administrator}
		switch role, err := registry.ParseClientRole(cmp.Or(client.Role, string(record.GetRole()))); {
		case err != nil:
			b.problems.add(client.line, "client %q: %s", client.Name, ir.AsError(err, ir.CodeInvalidArgument).Detail)
		case client.Administrator && role != registry.ClientAdministrator:
			b.problems.add(client.line, "client %q: administrator is true, but role is %s", client.Name, role)
		default:
			record.SetRole(role)
		}
		b.added.Clients = append(b.added.Clients, record)
	}
}

func (b *builder) addApplications(applications []Application) {
	records := map[string]registry.Application{}
	for _, application := range applications {
		record, err := b.resolveApplication(&application)
		if _, isDuplicate := records[application.Name]; isDuplicate {
			err = fmt.Errorf("duplicate name")
		}
		if err != nil {
			b.problems.add(application.line, "application %q: %v", application.Name, err)
		}
		records[application.Name] = record
	}
	for _, name := range b.options.Applications {
		record := records[name]
		record.Name, record.Version = name, b.options.ApplicationVersions[name]
		b.added.Applications = append(b.added.Applications, record)
	}
}
