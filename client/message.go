package client

import (
	"bytes"
	"cmp"
	"time"
	"unicode/utf8"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

// DefaultApplication is the application of a Message that names none.
const DefaultApplication = "inbox"

// Policy restricts the paths of one message. The zero value allows every path.
type Policy = app.Policy

// Message describes a message to send.
type Message struct {
	Destination string
	// Application defaults to DefaultApplication.
	Application string
	Channel     string
	// Ordered messages of one channel execute in the order of their sends.
	Ordered bool
	// Timeout is the time until the deadline; 0 means 24 hours.
	Timeout time.Duration
	// Path pins the path to these ledgers, both ends included. Empty lets the source route.
	Path   []string
	Policy Policy
	// Payload is copied, so the caller may reuse it once Client.Send or Producer.Send has returned.
	Payload []byte
	// IdempotencyKey makes the ledger save the message only once, however often it is repeated. Take it from
	// Client.NewIdempotencyKey: a ledger forgets any other key after 24 hours.
	IdempotencyKey string
	// KeyCreatedAt is optional: a result of Client.GetKeyTime from before the first use of a free-text IdempotencyKey.
	// A restored ledger needs it to tell a new key from one of its lost blocks.
	KeyCreatedAt time.Time
}

// checkText fails unless the transaction's encoding can hold text.
func checkText(field, text string) error {
	if len(text) > ir.MaxNameSize || !utf8.ValidString(text) {
		return ir.Errorf(ir.CodeInvalidArgument, "%s %.80q must be UTF-8 of at most %d bytes", field, text, ir.MaxNameSize)
	}
	return nil
}

// ResolvePath returns the IDs of a path's ledgers, or nil for an empty path.
func ResolvePath(current *registry.Registry, path []string) ([]ir.LedgerID, error) {
	if len(path) == 1 || len(path) > ir.MaxHops+1 {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "path has %d ledgers, expected 2 to %d with both ends included",
			len(path), ir.MaxHops+1)
	}
	return current.ResolveLedgers(path)
}

var knownProtocols = standard.NewSet()

// ResolvePolicy returns policy with ledger IDs instead of names, and the protocols' own names.
func ResolvePolicy(current *registry.Registry, policy Policy) (ir.Policy, error) {
	if count := max(len(policy.Protocols), len(policy.ExcludedLedgers)); count > ir.MaxPolicyListLength {
		return ir.Policy{}, ir.Errorf(ir.CodeInvalidArgument, "a list of the policy has %d elements, the limit is %d",
			count, ir.MaxPolicyListLength)
	}
	var protocols []string
	for _, name := range policy.Protocols {
		resolved, err := knownProtocols.Resolve(name)
		if err != nil {
			return ir.Policy{}, err
		}
		protocols = append(protocols, resolved.Name())
	}
	excluded, err := current.ResolveLedgers(policy.ExcludedLedgers)
	return ir.Policy{Protocols: protocols, MinThreshold: policy.MinThreshold, MaxHops: policy.MaxHops, ExcludedLedgers: excluded}, err
}

// buildOperation checks everything that could make the ledger refuse a whole transaction.
func (m *Message) buildOperation(current *registry.Registry, source ir.LedgerID) (*ir.Send, error) {
	ledger := current.GetLedger(source)
	limit := uint64(ir.MaxPayloadSize)
	if m.IdempotencyKey == "" { // A repeat gets its first result, also under a limit that was lowered since.
		limit = min(ledger.Limits.WithDefaults().PayloadBytes, limit)
	}
	if uint64(len(m.Payload)) > limit {
		return nil, ir.Errorf(ir.CodeTooLarge, "payload has %d bytes, the limit of ledger %s is %d", len(m.Payload), ledger.Name, limit)
	}
	if m.Timeout < 0 || m.Timeout > ir.MaxTimeout.Std() {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "timeout is %v, expected a positive duration of at most %v",
			m.Timeout, ir.MaxTimeout.Std())
	}
	send := &ir.Send{
		Application: cmp.Or(m.Application, DefaultApplication), Channel: m.Channel, Ordered: m.Ordered,
		Timeout: ir.Duration((m.Timeout + time.Millisecond - 1).Milliseconds()), Payload: bytes.Clone(m.Payload),
	}
	var destinationErr, pathErr, policyErr error
	send.Destination, destinationErr = current.ResolveLedger(m.Destination)
	send.Via, pathErr = ResolvePath(current, m.Path)
	send.Policy, policyErr = ResolvePolicy(current, m.Policy)
	return send, cmp.Or(destinationErr, pathErr, policyErr, checkText("application", send.Application), checkText("channel", send.Channel))
}

// getSizeBound returns an upper bound of the size of operation's encoding.
func getSizeBound(operation ir.Operation) int {
	const fixedSize = 3 * ir.MaxNameSize
	switch operation := operation.(type) {
	case *ir.Send:
		return fixedSize + len(operation.Payload) + (ir.MaxNameSize+1)*len(operation.Policy.Protocols) + 3*len(operation.Policy.ExcludedLedgers)
	case *ir.Call:
		// The calls of a transaction share its budget of work, so a batch has at most a few hundred.
		return max(fixedSize+len(operation.Input), maxBatchBytes/256)
	}
	return fixedSize
}
