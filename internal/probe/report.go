// Package probe is the report in which a process describes itself to a client. Every process serves it on
// its transport port, because agents have no API and a replica without a quorum must still explain itself.
// A report is a hint for operators. It is not replicated, and holds nothing about messages.
package probe

import (
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/digest"
	"github.com/fallowmere/hopgate/internal/ledger/witness"
	"github.com/fallowmere/hopgate/ir"
)

// Version is the version of Report's JSON encoding and of the ping frames.
const Version = 1

// Report is what a process observes. Ages are monotonic, so they stay right under a wrong wall clock.
type Report struct {
	Version int `json:"version"`
	// ReceivedAt and SentAt are the process's wall clock at the start and the end of the probe.
	ReceivedAt time.Time     `json:"received_at"`
	SentAt     time.Time     `json:"sent_at"`
	Uptime     time.Duration `json:"uptime_ns"`
	// SilentPeers lists the peers in use from which nothing arrived within PingTimeout of a ping.
	SilentPeers []string `json:"silent_peers,omitempty"`
	// Refusals has the latest burst of each submitter and code.
	Refusals     []RefusalBurst `json:"refusals,omitempty"`
	LinkFailures []LinkFailure  `json:"link_failures,omitempty"`
	// SigningKeys lists the usable keys in the process's directory. It is nil in the report of an earlier release.
	SigningKeys []ir.PublicKey `json:"signing_keys,omitzero"`
	// CertificateError is why the process could not start with the certificate file that it has now.
	CertificateError string `json:"certificate_error,omitempty"`
	// IsDiskFull is netdir.Directory.IsDiskFull.
	IsDiskFull bool `json:"disk_full,omitempty"`
	// RulesVersion is as in Status.
	RulesVersion uint32 `json:"rules_version,omitempty"`
	// Load is the mean of the last 10 s. It is zero in the report of an earlier release.
	Load actor.Load `json:"load,omitzero"`
	// Replica is zero for an agent.
	Replica Replica `json:"replica,omitzero"`
}

// Submitter is a process, or a client of the API.
type Submitter struct {
	Name     string `json:"name"`
	IsClient bool   `json:"client,omitempty"`
}

// RefusalBurst counts the requests of one Submitter that a replica refused with one code, without a gap of BurstGap.
type RefusalBurst struct {
	Submitter
	Code     ir.Code       `json:"code"`
	Count    uint64        `json:"count"`
	FirstAge time.Duration `json:"first_age_ns"`
	LastAge  time.Duration `json:"last_age_ns"`
}

// LinkFailure is a relayer's or a watcher's latest error on a link that has not advanced since its first one.
type LinkFailure struct {
	Link ir.LinkID `json:"link"`
	// IsRefusal is set if the receiver refused a batch. Otherwise the relayer got no evidence for it.
	IsRefusal bool          `json:"refusal,omitempty"`
	Error     *ir.Error     `json:"error"`
	Age       time.Duration `json:"age_ns"`
}

// Replica is the part of a Report that only replicas have. ledger.Status and ledger.DiskStatus describe the fields.
type Replica struct {
	RecoveryWait string        `json:"recovery_wait,omitempty"`
	ClockOffset  time.Duration `json:"clock_offset_ns,omitempty"`
	Digests      digest.Status `json:"digests,omitzero"`
	// Blockers is set on a restarted leader that waits for its witnesses.
	Blockers []witness.Blocker `json:"blockers,omitempty"`
	// AwaitsPermit is set on a leader that has refused the revision of its restore.
	AwaitsPermit bool `json:"awaits_permit,omitempty"`
	// WasDiskCorrupt is set if the process has erased its data directory because of a checksum error.
	WasDiskCorrupt      bool              `json:"disk_corrupt,omitempty"`
	WasDiskEmpty        bool              `json:"disk_empty,omitempty"`
	StartIndex          uint64            `json:"start_index,omitempty"`
	AcknowledgedIndices map[string]uint64 `json:"acknowledged_indices,omitempty"`
	OldestDiskJobAge    time.Duration     `json:"oldest_disk_job_age_ns,omitempty"`
	// RulesVersion and ApplicationVersions are the newest that the replica's binary has.
	RulesVersion        uint32            `json:"rules_version,omitempty"`
	ApplicationVersions map[string]uint32 `json:"application_versions,omitempty"`
}
