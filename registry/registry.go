package registry

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/jsontree"
	"github.com/fallowmere/hopgate/ir"
)

// SettlementProtocol is the protocol of settlement links, whose evidence is the sender's certificate.
const SettlementProtocol = "light_client"

// Profile is one direction of a link with its records resolved.
type Profile struct {
	ID       ir.LinkID
	From, To *Ledger
	// Link is shared by both directions. For a settlement link it is not in the records.
	Link *Link
	// Validators is the sender's validators.
	Validators *KeySet
	// KeySets maps the protocol's roles to their key sets.
	KeySets map[string]*KeySet

	// outboundIndex is the profile's index in the result of GetOutbound.
	outboundIndex int
}

// GetThreshold returns the signatures that the profile's strongest key set requires now.
func (p *Profile) GetThreshold() int {
	if len(p.KeySets) == 0 {
		return p.Validators.GetEpoch(p.Validators.Active).Threshold
	}
	threshold := 0
	for _, keySet := range p.KeySets {
		threshold = max(threshold, keySet.GetEpoch(keySet.Active).Threshold)
	}
	return threshold
}

// Registry is the validated, immutable state of the records at one revision. Callers must not
// modify anything that it returns. Lookups return nil for an unknown key.
type Registry struct {
	network ir.Hash
	records Records
	// serving is the result of Records.
	serving   Records
	revisions [][]byte
	headers   []*revisionHeader // one per element of revisions
	genesis   *Registry         // nil at revision 0
	// moveNumbers are the numbers of the revisions with a Sequencer, in ascending order.
	moveNumbers []uint64
	handovers   handoverState
	// A partial registry has these two without revisions and headers.
	revisionNumber uint64
	revisionDigest ir.Hash

	ledgers       idMap[ir.LedgerID, *Ledger]
	ledgersByName map[string]*Ledger
	keySets       map[string]*KeySet
	applications  map[string]*Application
	clients       map[string]*Client
	processes     map[string]*Process
	profiles      idMap[ir.LinkID, *Profile]
	outbound      idMap[ir.LedgerID, []*Profile]
}

// DecodeManifest decodes a manifest's JSON, which may start with a byte-order mark.
func DecodeManifest(encoded []byte) (*Manifest, error) {
	manifest := &Manifest{}
	if err := jsontree.Decode(jsontree.TrimByteOrderMark(encoded), manifest); err != nil {
		return nil, ir.Errorf(ir.CodeMalformed, "manifest: %s", ir.AsError(err, ir.CodeMalformed).Detail)
	}
	return manifest, nil
}

// New validates manifest and returns the registry at revision 0.
func New(manifest *Manifest) (*Registry, error) {
	if manifest.Version != Version {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "manifest has format version %d, expected %d", manifest.Version, Version)
	}
	if manifest.Sequencer != nil {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "manifest has a sequencer, which only a revision can set")
	}
	registry, err := build(manifest.Network, manifest.Records, &Registry{})
	if err != nil {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "manifest: %v", err)
	}
	return registry, nil
}

// Network returns the network ID.
func (r *Registry) Network() ir.Hash { return r.network }

// Revision returns the number of the last applied revision.
func (r *Registry) Revision() uint64 { return r.revisionNumber }

// Revisions returns the signed revisions from number 1 on.
func (r *Registry) Revisions() [][]byte { return slices.Clip(r.revisions) }

// Genesis returns the registry at revision 0.
func (r *Registry) Genesis() *Registry { return cmp.Or(r.genesis, r) }

// Records returns the records in the order in which they were added. It omits each retired ledger, with its replicas
// and their key set. Lookups still find those.
func (r *Registry) Records() *Records { return &r.serving }

// GetAllRecords is Records with those of the retired ledgers.
func (r *Registry) GetAllRecords() *Records { return &r.records }

// GetLedger returns the ledger with id.
func (r *Registry) GetLedger(id ir.LedgerID) *Ledger { return r.ledgers.get(id) }

// GetLedgerByName returns the ledger called name.
func (r *Registry) GetLedgerByName(name string) *Ledger { return r.ledgersByName[name] }

// GetKeySet returns the key set called name.
func (r *Registry) GetKeySet(name string) *KeySet { return r.keySets[name] }

// GetValidators returns the validators of the ledger with id. Its members are the replicas.
func (r *Registry) GetValidators(id ir.LedgerID) *KeySet {
	if ledger := r.ledgers.get(id); ledger != nil {
		return r.keySets[ledger.Validators]
	}
	return nil
}

// GetApplication returns the application called name.
func (r *Registry) GetApplication(name string) *Application { return r.applications[name] }

// GetClient returns the client called name.
func (r *Registry) GetClient(name string) *Client { return r.clients[name] }

// GetProcess returns the process called name.
func (r *Registry) GetProcess(name string) *Process { return r.processes[name] }

// GetGeneration returns the lowest valid certificate generation of the process called name, or 0
// for an unknown name.
func (r *Registry) GetGeneration(name string) uint32 {
	if process := r.processes[name]; process != nil {
		return process.Generation
	}
	return 0
}

// GetOutbound returns the profiles of the registered links out of ledger, removed ones included.
func (r *Registry) GetOutbound(ledger ir.LedgerID) []*Profile { return r.outbound.get(ledger) }

// GetProfile returns the profile of a registered link, removed or not, or of a settlement link.
func (r *Registry) GetProfile(link ir.LinkID) *Profile {
	if !link.IsSettlement() {
		return r.profiles.get(link)
	}
	fromID, toID := link.SettlementEnds()
	from, to := r.ledgers.get(fromID), r.ledgers.get(toID)
	if from == nil || to == nil || from == to || link != ir.GetSettlementLink(fromID, toID) {
		return nil
	}
	record := &Link{
		ID: link &^ 1, Between: [2]ir.LedgerID{min(fromID, toID), max(fromID, toID)}, Protocol: SettlementProtocol,
		Removed: max(from.Phase, to.Phase) == PhaseRetired,
	}
	return &Profile{ID: link, From: from, To: to, Link: record, Validators: r.keySets[from.Validators]}
}
