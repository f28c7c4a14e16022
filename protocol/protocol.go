// Package protocol is the interface between the gateway and the ways to authenticate a checkpoint.
package protocol

import (
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Attestation is the claim that Quorum is KeySet's signatures of Digest. Protocols say which
// attestations they need; the verifier checks the epochs, thresholds and signatures.
type Attestation struct {
	KeySet *registry.KeySet
	Digest ir.Hash
	Quorum ir.Quorum
}

// Role is a kind of off-ledger signer. Its name is also the role of the members' processes.
type Role struct {
	Name                          string
	DefaultSize, DefaultThreshold int
}

// Protocol authenticates checkpoints. Its methods are deterministic and it has no state of its own.
type Protocol interface {
	// Name returns the protocol's name in the registry.
	Name() string
	// Roles returns the roles for which each direction of a link names a key set.
	Roles() []Role
	// DefaultWindow returns the default challenge window, or 0 if the protocol has none.
	DefaultWindow() ir.Duration

	// DecodeEvidence returns the attestations, at least one, that together authenticate the
	// checkpoint with checkpointDigest. It refuses every encoding but the canonical one.
	// An attestation's Digest must not depend on the link: evidence covers the earlier checkpoints of its ledger
	// on all links with the same protocol and key sets.
	DecodeEvidence(profile *registry.Profile, checkpointDigest ir.Hash, evidence []byte) ([]Attestation, *ir.Error)

	// CheckDelivery says whether the receiver may accept an authentic checkpoint now. It only reads.
	CheckDelivery(link *Link, checkpoint ir.Checkpoint) *ir.Error
	// AcceptDelivery records a checkpoint that passed CheckDelivery; one checkpoint may bring several
	// batches. If it returns an error the batch is refused, and its writes, such as a freeze, stay.
	AcceptDelivery(link *Link, checkpoint ir.Checkpoint) *ir.Error
	// DecodeTransaction decodes the body of an ir.ProtocolTransaction.
	DecodeTransaction(network ir.Hash, profile *registry.Profile, body []byte) (Transaction, *ir.Error)
	// Query answers an agent's read-only request about the link's state.
	Query(link *Link, request []byte) ([]byte, *ir.Error)
	// GetStatus describes the link's state for operators.
	GetStatus(link *Link) LinkStatus
}

// Transaction changes a link's state.
type Transaction interface {
	// Attestations returns what must be valid before Execute runs: at least one.
	Attestations() []Attestation
	// Execute applies the transaction. It must not write before it returns an error. The leader
	// first runs it on a speculative copy of the state and admits it only if it succeeds, so a
	// repeat that would change nothing should fail with ir.CodeDuplicateBatch, which is not logged.
	Execute(link *Link) *ir.Error
}

// Claim is a Transaction that may state checkpoints of the link's sender. The receiver retains the highest, so that
// a sender that has lost that block does not serve.
type Claim interface {
	Transaction
	// ListClaimedCheckpoints returns the checkpoints that the transaction's signers state to be final.
	ListClaimedCheckpoints() []ir.Checkpoint
}

// Link is the receiving ledger's side of one direction of a link.
type Link struct {
	Network ir.Hash
	Profile *registry.Profile
	// Now is the block time.
	Now ir.Time
	// ClockSteps lets a challenge window exclude the block time that the ledger has skipped.
	ClockSteps ClockSteps
	// Store is private to the link. On the leader, CheckDelivery and Query also see the
	// transactions that are admitted but not final, executed at a time slightly after their admission.
	Store Store
	// Report adds an entry to the refusal log, for example for a challenged claim or a freeze.
	Report func(err *ir.Error)
	// LogClaim logs that the challenge window of checkpoint starts at Now. A protocol with a window
	// must call it, because the audit measures the window from that event.
	LogClaim func(checkpoint ir.Checkpoint)
}

// Store is an ordered key-value map. Values are never empty, and must not be modified.
type Store interface {
	Get(key []byte) []byte
	Set(key, value []byte)
	Delete(key []byte)
	// Scan visits the keys in [start, end) in order until visit returns false; visit must not write.
	Scan(start, end []byte, visit func(key, value []byte) bool)
}

// PrefetchPairs lets store load the first count pairs in [start, end) in the background, if it is on
// a disk. It changes no result.
func PrefetchPairs(store Store, start, end []byte, count int) {
	if prefetcher, ok := store.(interface {
		Prefetch(start, end []byte, count int)
	}); ok {
		prefetcher.Prefetch(start, end, count)
	}
}

// LinkStatus is a protocol's view of a link.
type LinkStatus struct {
	// Blocked says why the link accepts nothing until an operator acts, or is empty.
	Blocked      string
	BlockedSince ir.Time
	// WindowEnd is when the challenge window of the oldest claimed and undelivered batch ends, or 0.
	WindowEnd ir.Time
	// FalseClaimAt is when a claim was last proved false, or 0.
	FalseClaimAt ir.Time
	// ClaimedHeight is the highest height among the delivered checkpoint and the latest valid claims.
	ClaimedHeight uint64
	// Counters are totals for metrics, such as "claims" or "challenges".
	Counters map[string]uint64
}

// Set maps names to protocols.
type Set map[string]Protocol

// NewSet returns the set of protocols.
func NewSet(protocols ...Protocol) Set {
	set := Set{}
	for _, protocol := range protocols {
		set[protocol.Name()] = protocol
	}
	return set
}

// NormalizeName returns a protocol's name in lower case, with underscores for hyphens and spaces.
func NormalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if character == '-' || character == ' ' {
			return '_'
		}
		return unicode.ToLower(character)
	}, strings.TrimSpace(name))
}

// Resolve returns the protocol that name means, in any spelling that NormalizeName accepts.
func (s Set) Resolve(name string) (Protocol, error) {
	if resolved := s[NormalizeName(name)]; resolved != nil {
		return resolved, nil
	}
	return nil, s.NewUnknownError(name)
}

// NewUnknownError returns the error for a name that the set lacks.
func (s Set) NewUnknownError(name string) *ir.Error {
	return ir.Errorf(ir.CodeInvalidArgument, "unknown protocol %.80q, expected one of %s",
		name, strings.Join(slices.Sorted(maps.Keys(s)), ", "))
}

// CheckRegistry fails unless every link has a protocol of the set, with its roles and window.
func (s Set) CheckRegistry(current *registry.Registry) *ir.Error {
	for _, link := range current.Records().Links {
		name := current.FormatLink(link.ID)
		protocol := s[link.Protocol]
		if protocol == nil {
			return ir.Errorf(ir.CodeInvalidArgument, "%s: this binary has no protocol %q", name, link.Protocol)
		}
		if (protocol.DefaultWindow() > 0) != (link.ChallengeWindow > 0) {
			return ir.Errorf(ir.CodeInvalidArgument, "%s: challenge_window_ms %d does not suit the protocol", name, link.ChallengeWindow)
		}
		for _, keySets := range link.KeySets {
			isComplete := len(keySets) == len(protocol.Roles())
			for _, role := range protocol.Roles() {
				isComplete = isComplete && keySets[role.Name] != ""
			}
			if !isComplete {
				return ir.Errorf(ir.CodeInvalidArgument, "%s: key_sets does not name exactly the protocol's roles", name)
			}
		}
	}
	return nil
}
