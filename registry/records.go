// Package registry holds a network's ledgers, links, keys, applications and clients. It starts
// from the manifest and changes by numbered revisions that the operators sign.
package registry

import (
	"cmp"

	"github.com/fallowmere/hopgate/ir"
)

// Version is the format version of manifests.
const Version = 1

// RulesVersion is the newest version of the state machine's rules that this binary implements.
const RulesVersion = 5

// MinRulesVersion is the version that applies to every new block without a revision that activates it.
const MinRulesVersion = 2

// Manifest is the public description of a new network and the root of trust for its proofs.
type Manifest struct {
	Version int `json:"version"`
	// Network is drawn at random. Every digest binds it.
	Network ir.Hash `json:"network"`
	// Authority is the PEM certificate of the authority that issues the TLS certificates.
	Authority string `json:"authority"`
	Records
}

// Records is a set of registry records. In a revision each replaces the record with its key (ID
// or name), or is added. Nothing is ever deleted.
type Records struct {
	// Operators sign revisions. It is required in a manifest.
	Operators *Epoch `json:"operators,omitempty"`
	// Sequencer is set only by a revision that moves it, whose signed description starts with it.
	Sequencer *Sequencer `json:"-"`
	// PhaseChange is set only by a revision, whose signed description has it.
	PhaseChange  *PhaseChange  `json:"-"`
	Ledgers      []Ledger      `json:"ledgers,omitempty"`
	Links        []Link        `json:"links,omitempty"`
	KeySets      []KeySet      `json:"key_sets,omitempty"`
	Applications []Application `json:"applications,omitempty"`
	Clients      []Client      `json:"clients,omitempty"`
	Processes    []Process     `json:"processes,omitempty"`
}

// DefaultBlockInterval is the value of a Ledger.BlockInterval of 0.
const DefaultBlockInterval ir.Duration = 70

// Ledger is a replicated group. ID, Name, FinalityDelay and Validators never change.
type Ledger struct {
	ID            ir.LedgerID `json:"id"`
	Name          string      `json:"name"`
	FinalityDelay ir.Duration `json:"finality_delay_ms"`
	// BlockInterval is the time between the leader's ticks, read when a replica starts; 0 is DefaultBlockInterval.
	BlockInterval ir.Duration `json:"block_interval_ms,omitempty"`
	// Validators names the key set whose members are the ledger's replicas.
	Validators string `json:"validators"`
	// Relayers serve the ledger's outbound links: the primary of each shard of them, then the standby of all.
	Relayers []string `json:"relayers"`
	// Paused delays all traffic into the ledger and keeps new paths away from it.
	Paused bool `json:"paused,omitempty"`
	// NoTransit keeps other ledgers' messages from being routed through this one.
	NoTransit bool `json:"no_transit,omitempty"`
	// SpreadTolerance is the floor that the ledger's messages may add to spread load over more paths.
	// That relieves the busiest hub but counts as overhead, so the default of 0 spreads only over equal
	// floors. Raise it when one hub limits the rate (journal/decisions/path-spreading.md).
	SpreadTolerance ir.Duration `json:"spread_tolerance_ms,omitempty"`
	// RateLimit bounds the messages per second that the ledger saves; 0 is no limit.
	RateLimit uint32 `json:"rate_limit,omitempty"`
	// Incarnation is increased to restore the ledger after a rollback. It never decreases.
	Incarnation ir.Incarnation `json:"incarnation,omitempty"`
	// RulesVersion is the active version of the rules, if it exceeds MinRulesVersion. An older binary stops at it.
	RulesVersion uint32 `json:"rules_version,omitempty"`
	Limits       Limits `json:"limits,omitzero"`
	// Phase is set by Records.PhaseChange. A revision's record does not change it.
	Phase Phase `json:"-"`
}

// HasRulesV3 reports whether rules version 3 or a later one is active on the ledger.
func (l *Ledger) HasRulesV3() bool { return l.RulesVersion >= 3 }

// HasRulesV4 reports whether rules version 4 or a later one is active on the ledger.
func (l *Ledger) HasRulesV4() bool { return l.RulesVersion >= 4 }

// HasRulesV5 reports whether rules version 5 or a later one is active.
func (l *Ledger) HasRulesV5() bool { return l.RulesVersion >= 5 }

// Limits are a ledger's quotas in replicated logical bytes. A zero field has its default.
type Limits struct {
	// PayloadBytes bounds one message's payload.
	PayloadBytes uint64 `json:"payload_bytes,omitempty"`
	// BacklogBytes bounds the unsettled messages; the ledger then refuses sends.
	BacklogBytes uint64 `json:"backlog_bytes,omitempty"`
	// OutboxBytes bounds one link's outbox; the ledger then refuses sends over that link and
	// leaves transit packets to their source's retry. Acknowledgements have a reserve above it.
	OutboxBytes uint64 `json:"outbox_bytes,omitempty"`
	// EarlyBytes bounds, per source, the ordered messages that wait for a predecessor.
	EarlyBytes uint64 `json:"early_bytes,omitempty"`
	// DeferredBytes bounds, per application, the deferred messages, and apart from them the deferred callbacks.
	DeferredBytes uint64 `json:"deferred_bytes,omitempty"`
	// HistoryBytes bounds the journeys kept for proofs.
	HistoryBytes uint64 `json:"history_bytes,omitempty"`
	// EventBytes bounds the event log.
	EventBytes uint64 `json:"event_bytes,omitempty"`
}

// WithDefaults returns the limits with each zero field replaced by its default.
func (l Limits) WithDefaults() Limits {
	return Limits{
		PayloadBytes: cmp.Or(l.PayloadBytes, 256<<10), BacklogBytes: cmp.Or(l.BacklogBytes, 8<<30),
		OutboxBytes: cmp.Or(l.OutboxBytes, 4<<30), EarlyBytes: cmp.Or(l.EarlyBytes, 256<<20),
		DeferredBytes: cmp.Or(l.DeferredBytes, 256<<20),
		HistoryBytes:  cmp.Or(l.HistoryBytes, 128<<20), EventBytes: cmp.Or(l.EventBytes, 64<<20),
	}
}

// Link joins two ledgers in both directions. ID, Between, Protocol, ChallengeWindow and KeySets
// never change, and a removed link stays removed.
type Link struct {
	// ID is even and names the direction from Between[0] to Between[1].
	ID              ir.LinkID      `json:"id"`
	Between         [2]ir.LedgerID `json:"between"`
	Protocol        string         `json:"protocol"`
	ChallengeWindow ir.Duration    `json:"challenge_window_ms,omitempty"`
	// KeySets maps, per direction, each of the protocol's roles to a key set's name. Element i is
	// for the direction in which Between[i] sends. It is empty for a protocol without roles.
	KeySets [2]map[string]string `json:"key_sets,omitzero"`
	// Pending links accept batches, but sources do not route over them yet. A link is added as
	// pending, and activated once the ledgers know it.
	Pending bool `json:"pending,omitempty"`
	// Paused links accept no batches; the batches wait in the outbox.
	Paused  bool `json:"paused,omitempty"`
	Removed bool `json:"removed,omitempty"`
	// RateLimit bounds the packets per second that each direction accepts; 0 is no limit.
	RateLimit uint32 `json:"rate_limit,omitempty"`
	// UnfreezeCount is increased to lift a freeze or a proposer's removal on the link.
	UnfreezeCount uint32 `json:"unfreeze_count,omitempty"`
}

// KeySet is a group of signing processes with its key epochs. Members never change.
type KeySet struct {
	Name string `json:"name"`
	// Members are process names. Member i holds Keys[i] of each epoch.
	Members []string `json:"members"`
	// Active is the number of the epoch with which the members sign.
	Active uint32 `json:"active"`
	// Epochs[i] has the number i + 1. Epochs are only appended.
	Epochs []Epoch `json:"epochs"`

	// provedEpochs replaces Epochs in a partial registry.
	provedEpochs map[uint32]*Epoch
}

// GetEpoch returns the epoch with number, or nil.
func (k *KeySet) GetEpoch(number uint32) *Epoch {
	if number == 0 || uint64(number) > uint64(len(k.Epochs)) {
		return k.provedEpochs[number]
	}
	return &k.Epochs[number-1]
}

// CountRevokedEpochs returns the number of revoked elements of Epochs.
func (k *KeySet) CountRevokedEpochs() (count int) {
	for _, epoch := range k.Epochs {
		if epoch.Revoked {
			count++
		}
	}
	return count
}

// Epoch is one generation of a key set's keys. Keys and Threshold never change.
type Epoch struct {
	Keys      []ir.PublicKey `json:"keys"`
	Threshold int            `json:"threshold"`
	// ValidUntil ends the grace period of a rotated epoch; 0 is no end.
	ValidUntil ir.Time `json:"valid_until,omitempty"`
	// Revoked epochs are invalid at once and for good.
	Revoked bool `json:"revoked,omitempty"`
}

// Application is an application's deployment on every ledger.
type Application struct {
	Name string `json:"name"`
	// Version is the version that every ledger migrates to and then runs; 0 means 1. It never decreases.
	Version uint32 `json:"version,omitempty"`
	// Policy applies to all of the application's messages and acknowledgements.
	Policy ir.Policy `json:"policy,omitzero"`
	// AllowedSources, unless empty, lists the ledgers whose messages the destination executes.
	AllowedSources []ir.LedgerID `json:"allowed_sources,omitempty"`
	// AllowedSenders, unless empty, lists the clients whose messages the destination executes.
	// Messages that the application itself sends have no client and pass.
	AllowedSenders []string `json:"allowed_senders,omitempty"`
}

// GetVersion returns Version, or 1 if it is not set.
func (a *Application) GetVersion() uint32 { return max(a.Version, 1) }

// Client is a user of the API. Key signs its transactions.
type Client struct {
	Name string       `json:"name"`
	Key  ir.PublicKey `json:"key"`
	// Administrator may cancel and retry any message, and move the archive cursor.
	Administrator bool `json:"administrator,omitempty"`
	Revoked       bool `json:"revoked,omitempty"`
	// Role is ClientMonitor or ClientReader, or empty for a client that may write. GetRole interprets it.
	Role ClientRole `json:"role,omitempty"`
	// Generation never decreases. The client's TLS certificates of lower generations are revoked.
	Generation uint32 `json:"generation,omitempty"`
}

// Process roles that do not come from a protocol. Other processes have a protocol's role name.
const (
	RoleReplica = "replica"
	RoleRelayer = "relayer"
)

// Process is where a replica or an agent runs.
type Process struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// Host names the machine.
	Host string `json:"host"`
	// Address is the host and port for other processes.
	Address string `json:"address"`
	// APIAddress is a replica's host and port for clients.
	APIAddress string `json:"api_address,omitempty"`
	// Generation never decreases. The process's TLS certificates of lower generations are revoked.
	Generation uint32 `json:"generation,omitempty"`
}
