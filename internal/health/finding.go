// Package health names what is wrong with a network, why, and what repairs it. An Observer collects what the
// ledgers and processes report, and Diagnose, which does no I/O, turns that into findings. The health command
// and the explorer both show them.
//
// To add a cause, add its constant here and a function that returns its Finding to the file of its Kind.
package health

import (
	"fmt"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

// Condition is the severity of a Finding.
type Condition string

// Conditions.
const (
	OK Condition = "ok"
	// Degraded needs attention, but delays no message.
	Degraded Condition = "degraded"
	Stuck    Condition = "stuck"
	// Unknown is a subject that could not be checked, because a ledger refuses the observing client or fails a read.
	Unknown Condition = "unknown"
)

// Kind is the type of a Finding's subject.
type Kind string

// Kinds.
const (
	KindProcess     Kind = "process"
	KindLedger      Kind = "ledger"
	KindRegistry    Kind = "registry"
	KindLink        Kind = "link"
	KindEvidence    Kind = "evidence"
	KindApplication Kind = "application"
	KindArchive     Kind = "archive"
	KindClient      Kind = "client"
	KindStream      Kind = "stream"
	KindChannel     Kind = "channel"
)

// Kinds lists every Kind.
var Kinds = []Kind{
	KindProcess, KindLedger, KindRegistry, KindLink, KindEvidence, KindApplication, KindArchive, KindClient, KindStream,
	KindChannel,
}

// Cause identifies the root cause of a Finding. docs/operate/health.md describes each.
type Cause string

// Causes.
const (
	CauseStopped             Cause = "stopped"
	CauseFailed              Cause = "failed"
	CauseUnresponsive        Cause = "unresponsive"
	CauseHostDown            Cause = "host_down"
	CauseUnreachable         Cause = "unreachable"
	CauseCertificateExpired  Cause = "certificate_expired"
	CauseCertificateExpiring Cause = "certificate_expiring"
	CauseCertificateRevoked  Cause = "certificate_revoked"
	CauseCertificateInvalid  Cause = "certificate_invalid"
	CauseKeyMissing          Cause = "key_missing"
	CauseUnauthorized        Cause = "unauthorized"
	CauseOverloaded          Cause = "overloaded"
	CausePartition           Cause = "partition"
	CauseClockOffset         Cause = "clock_offset"
	CauseDiskEmpty           Cause = "disk_empty"
	CauseDiskOld             Cause = "disk_old"
	CauseDiskCopied          Cause = "disk_copied"
	CauseDiskCorrupt         Cause = "disk_corrupt"
	CauseDiskFull            Cause = "disk_full"
	CauseDiskStalled         Cause = "disk_stalled"
	CauseStateDiverged       Cause = "state_diverged"
	CauseRecovering          Cause = "recovering"
	CauseApplyLag            Cause = "apply_lag"
	CauseSaturated           Cause = "saturated"
	CauseNoLeader            Cause = "no_leader"
	CauseWitnessMissing      Cause = "witness_missing"
	CauseRolledBack          Cause = "rolled_back"
	CauseRestorePending      Cause = "restore_pending"
	CausePaused              Cause = "paused"
	CauseRetiring            Cause = "retiring"
	CauseRevisionMissing     Cause = "revision_missing"
	CauseRegistryForked      Cause = "registry_forked"
	CauseMixedReleases       Cause = "mixed_releases"
	CauseVersionInactive     Cause = "version_inactive"
	CauseActivationPending   Cause = "activation_pending"
	CauseRotationUnconfirmed Cause = "rotation_unconfirmed"
	CauseSharedHost          Cause = "shared_host"
	CauseLinkFrozen          Cause = "link_frozen"
	CauseBatchesRefused      Cause = "batches_refused"
	CauseEvidenceMissing     Cause = "evidence_missing"
	CauseWatchersFailing     Cause = "watchers_failing"
	CauseRelayLate           Cause = "relay_late"
	CauseWindowExtended      Cause = "window_extended"
	CauseLinkAvoided         Cause = "link_avoided"
	CauseCongested           Cause = "congested"
	CauseForgery             Cause = "forgery"
	CauseFalseClaim          Cause = "false_claim"
	CauseRepeatedBatches     Cause = "repeated_batches"
	CauseDeferred            Cause = "deferred"
	CauseGroupStalled        Cause = "group_stalled"
	CauseMigrating           Cause = "migrating"
	CauseMigrationFailed     Cause = "migration_failed"
	CauseArchiveLagging      Cause = "archive_lagging"
	CauseShareExhausted      Cause = "share_exhausted"
	CauseUnreconciled        Cause = "unreconciled"
	CauseNoPath              Cause = "no_path"
	CauseOverdue             Cause = "overdue"
	CauseIDConflict          Cause = "id_conflict"
	CauseOutcomeUnknown      Cause = "outcome_unknown"
	CauseChannelStalled      Cause = "channel_stalled"
	CauseChannelClosed       Cause = "channel_closed"
	CauseListIncomplete      Cause = "list_incomplete"
)

// Finding is the condition of one subject. One with Condition OK and a Cause records an event that needs no repair.
type Finding struct {
	Kind      Kind      `json:"kind"`
	Name      string    `json:"name"`
	Condition Condition `json:"status"`
	Since     time.Time `json:"since,omitzero"`
	Problem
	// Ledgers lists the subject's ledgers: its own, or the two ends.
	Ledgers []string `json:"ledgers,omitempty"`
	// Link is set for KindLink, and SilentReplicaCount for KindLedger.
	Link               ir.LinkID `json:"-"`
	SilentReplicaCount int       `json:"-"`
	// AvoidedBy lists the sources whose messages avoid a link.
	AvoidedBy []string `json:"avoided_by,omitempty"`
	// Messages selects the affected messages.
	Messages *MessageQuery `json:"messages,omitempty"`
	// MessageID is the message that stalls or has closed a channel, or the first one that an application defers.
	MessageID string `json:"message_id,omitempty"`
}

// Problem is a cause with its remedy. The findings that follow from one fault share both.
type Problem struct {
	Cause  Cause  `json:"cause,omitempty"`
	Reason string `json:"reason"`
	// Remedy is a sentence. Commands are the argument lists of the hopgate commands that it names, in order.
	Remedy   string     `json:"remedy,omitempty"`
	Commands [][]string `json:"commands,omitempty"`
}

// MessageQuery has the flags of the messages command. An empty Source stands for every ledger.
type MessageQuery struct {
	client.MessageFilter
	Failed bool `json:"failed,omitempty"`
}

func newProblem(cause Cause, format string, arguments ...any) *Problem {
	return &Problem{Cause: cause, Reason: fmt.Sprintf(format, arguments...)}
}

// setRemedy fills each %s of format with one of commands, whose arguments must be registry names or constants.
func (p *Problem) setRemedy(format string, commands ...string) *Problem {
	var quoted []any
	p.Commands = nil
	for _, command := range commands {
		quoted, p.Commands = append(quoted, "`hopgate "+command+"`"), append(p.Commands, strings.Fields(command))
	}
	p.Remedy = fmt.Sprintf(format, quoted...)
	return p
}

// addPrefix returns a copy of p whose Reason starts with the formatted text.
func (p *Problem) addPrefix(format string, arguments ...any) *Problem {
	prefixed := *p
	prefixed.Reason = fmt.Sprintf(format, arguments...) + p.Reason
	return &prefixed
}

// maxListedNames bounds the names in a Reason.
const maxListedNames = 7

func formatNames(names []string) string {
	if len(names) > maxListedNames {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNames-1], ", "), len(names)-maxListedNames+1)
	}
	return strings.Join(names, ", ")
}

// formatCount returns count with the fitting one of a noun's forms.
func formatCount(count uint64, singular, plural string) string {
	if count == 1 {
		return "1 " + singular
	}
	return fmt.Sprint(count, " ", plural)
}

func formatMessageCount(count uint64) string { return formatCount(count, "message", "messages") }
