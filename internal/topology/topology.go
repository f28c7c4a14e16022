// Package topology turns a description of ledgers and links into a manifest and its private keys.
// It does no I/O, and the same randomness gives the same result.
package topology

import (
	_ "embed"
	"strings"

	"github.com/fallowmere/hopgate/ir"
)

// Topology describes a network. docs/operate/configuration.md is its reference.
type Topology struct {
	Ledgers []Ledger `yaml:"ledgers" json:"ledgers"`
	Links   []Link   `yaml:"links" json:"links"`
	// Signers overrides the protocols' default group of each role on every link.
	Signers map[string]Signers `yaml:"signers" json:"signers,omitempty"`
	// Applications sets policies. Every application of the binary is deployed, listed or not.
	Applications []Application `yaml:"applications" json:"applications,omitempty"`
	// Clients are created in addition to AdministratorClient.
	Clients []Client `yaml:"clients" json:"clients,omitempty"`

	signersLine int
}

// Ledger describes a ledger. Fields without a comment are those of registry.Ledger.
type Ledger struct {
	Name string `yaml:"name" json:"name"`
	// Replicas is the number of replica processes.
	Replicas        int         `yaml:"replicas" json:"replicas"`
	FinalityDelay   ir.Duration `yaml:"finality_delay_ms" json:"finality_delay_ms"`
	BlockInterval   ir.Duration `yaml:"block_interval_ms" json:"block_interval_ms,omitempty"`
	NoTransit       bool        `yaml:"no_transit" json:"no_transit,omitempty"`
	SpreadTolerance ir.Duration `yaml:"spread_tolerance_ms" json:"spread_tolerance_ms,omitempty"`
	RateLimit       uint32      `yaml:"rate_limit" json:"rate_limit,omitempty"`
	Limits          Limits      `yaml:"limits" json:"limits,omitzero"`

	line int
}

// Limits has the fields of registry.Limits.
type Limits struct {
	PayloadBytes  uint64 `yaml:"payload_bytes" json:"payload_bytes,omitempty"`
	BacklogBytes  uint64 `yaml:"backlog_bytes" json:"backlog_bytes,omitempty"`
	OutboxBytes   uint64 `yaml:"outbox_bytes" json:"outbox_bytes,omitempty"`
	EarlyBytes    uint64 `yaml:"early_bytes" json:"early_bytes,omitempty"`
	DeferredBytes uint64 `yaml:"deferred_bytes" json:"deferred_bytes,omitempty"`
	HistoryBytes  uint64 `yaml:"history_bytes" json:"history_bytes,omitempty"`
	EventBytes    uint64 `yaml:"event_bytes" json:"event_bytes,omitempty"`
}

// Link describes a bidirectional link.
type Link struct {
	// Between holds two ledger names.
	Between  []string `yaml:"between" json:"between"`
	Protocol string   `yaml:"protocol" json:"protocol"`
	// ChallengeWindow is 0 for the protocol's default.
	ChallengeWindow ir.Duration `yaml:"challenge_window_ms" json:"challenge_window_ms,omitempty"`
	RateLimit       uint32      `yaml:"rate_limit" json:"rate_limit,omitempty"`
	// Signers overrides Topology.Signers, by role.
	Signers map[string]Signers `yaml:"signers" json:"signers,omitempty"`

	line int
}

// Signers is the size of a group of signing processes and the signatures that it needs.
type Signers struct {
	Size      int `yaml:"size" json:"size"`
	Threshold int `yaml:"threshold" json:"threshold"`
}

// Application is registry.Application with ledger names.
type Application struct {
	Name           string   `yaml:"name" json:"name"`
	Policy         Policy   `yaml:"policy" json:"policy,omitzero"`
	AllowedSources []string `yaml:"allowed_sources" json:"allowed_sources,omitempty"`
	AllowedSenders []string `yaml:"allowed_senders" json:"allowed_senders,omitempty"`

	line int
}

// Policy is ir.Policy with ledger names.
type Policy struct {
	Protocols       []string `yaml:"protocols" json:"protocols,omitempty"`
	MinThreshold    uint8    `yaml:"min_threshold" json:"min_threshold,omitempty"`
	MaxHops         uint8    `yaml:"max_hops" json:"max_hops,omitempty"`
	ExcludedLedgers []string `yaml:"excluded_ledgers" json:"excluded_ledgers,omitempty"`
}

// Client describes a client.
type Client struct {
	Name          string `yaml:"name" json:"name"`
	Administrator bool   `yaml:"administrator" json:"administrator,omitempty"`
	// Role is the name of a registry.ClientRole. The default is writer, or administrator with Administrator.
	Role string `yaml:"role" json:"role,omitempty"`

	line int
}

// Names of the presets.
const (
	// PresetDemo has six ledgers. From alpha, the ledgers hub, beta, gamma and rollup are 1, 2, 3 and
	// 4 hops away, the last over all three protocols. The ledger bypass is a slower way around hub.
	PresetDemo = "demo"
	// PresetFallowmere is the reference network of 60 ledgers.
	PresetFallowmere = "fallowmere"
)

var (
	//go:embed presets/demo.yaml
	demoTopology string
	//go:embed presets/fallowmere.json
	fallowmereTopology string
	// FallowmereFlows is the CSV of the reference network's traffic.
	//
	//go:embed presets/fallowmere-flows.csv
	FallowmereFlows string
)

// GetPreset returns a new copy of the preset called name.
func GetPreset(name string) (*Topology, error) {
	switch strings.ToLower(name) {
	case PresetDemo:
		return Parse([]byte(demoTopology))
	case PresetFallowmere:
		return Parse([]byte(fallowmereTopology))
	}
	return nil, ir.Errorf(ir.CodeInvalidArgument, "preset %q is unknown, expected %s or %s", name, PresetDemo, PresetFallowmere)
}
