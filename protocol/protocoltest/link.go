// Package protocoltest provides a link on which a protocol's state can be tested without a ledger.
package protocoltest

import (
	"maps"
	"slices"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
)

// Sender is the ID of a Link's sending ledger.
const Sender ir.LedgerID = 1

// Store is an in-memory protocol.Store.
type Store map[string][]byte

// Get implements protocol.Store.
func (s Store) Get(key []byte) []byte { return s[string(key)] }

// Set implements protocol.Store.
func (s Store) Set(key, value []byte) { s[string(key)] = value }

// Delete implements protocol.Store.
func (s Store) Delete(key []byte) { delete(s, string(key)) }

// Scan implements protocol.Store.
func (s Store) Scan(start, end []byte, visit func(key, value []byte) bool) {
	for _, key := range slices.Sorted(maps.Keys(s)) {
		if key >= string(start) && key < string(end) && !visit([]byte(key), s[key]) {
			return
		}
	}
}

// Link drives a protocol as a gateway does, except that it verifies no signature.
type Link struct {
	protocol.Link
	Protocol protocol.Protocol
	// Entries is the link's Store, and Reports holds what the protocol has reported.
	Entries Store
	Reports []*ir.Error
}

// NewLink returns an empty link with tested's default window and key set sizes.
func NewLink(tested protocol.Protocol) *Link {
	profile := &registry.Profile{
		ID: 2, From: &registry.Ledger{ID: Sender, Name: "sender"}, To: &registry.Ledger{ID: Sender + 1, Name: "receiver"},
		Link:       &registry.Link{ID: 2, Protocol: tested.Name(), ChallengeWindow: tested.DefaultWindow()},
		Validators: &registry.KeySet{Name: "validators"}, KeySets: map[string]*registry.KeySet{},
	}
	for _, role := range tested.Roles() {
		profile.KeySets[role.Name] = &registry.KeySet{
			Name:    role.Name,
			Members: make([]string, role.DefaultSize),
			Active:  1,
			Epochs:  []registry.Epoch{{Threshold: role.DefaultThreshold}},
		}
	}
	link := &Link{Protocol: tested, Entries: Store{}}
	link.Link = protocol.Link{
		Network:  ir.Hash{1},
		Profile:  profile,
		Now:      1,
		Store:    link.Entries,
		Report:   func(err *ir.Error) { link.Reports = append(link.Reports, err) },
		LogClaim: func(ir.Checkpoint) {},
	}
	return link
}

// Deliver checks and accepts checkpoint.
func (l *Link) Deliver(checkpoint ir.Checkpoint) *ir.Error {
	if err := l.Protocol.CheckDelivery(&l.Link, checkpoint); err != nil {
		return err
	}
	return l.Protocol.AcceptDelivery(&l.Link, checkpoint)
}

// Execute decodes and executes the body of a protocol transaction.
func (l *Link) Execute(body []byte) *ir.Error {
	transaction, err := l.Protocol.DecodeTransaction(l.Network, l.Profile, body)
	if err != nil {
		return err
	}
	return transaction.Execute(&l.Link)
}

// Step is an action on a link with the code of its expected refusal, or "" for success.
type Step struct {
	Run      func(*Link) *ir.Error
	Expected ir.Code
}

// Deliver returns the step that delivers checkpoint.
func Deliver(checkpoint ir.Checkpoint, expected ir.Code) Step {
	return Step{Run: func(link *Link) *ir.Error { return link.Deliver(checkpoint) }, Expected: expected}
}

// Execute returns the step that executes body.
func Execute(body []byte, expected ir.Code) Step {
	return Step{Run: func(link *Link) *ir.Error { return link.Execute(body) }, Expected: expected}
}

// Advance returns the step that advances the block time.
func Advance(duration ir.Duration) Step {
	return Step{Run: func(link *Link) *ir.Error { link.Now = link.Now.Add(duration); return nil }}
}

// Unfreeze returns the step that increases the link's UnfreezeCount.
func Unfreeze() Step {
	return Step{Run: func(link *Link) *ir.Error { link.Profile.Link.UnfreezeCount++; return nil }}
}

// Run runs steps and returns an error for the first whose result is not the expected one.
func (l *Link) Run(steps ...Step) *ir.Error {
	for index, step := range steps {
		if err := step.Run(l); (err == nil) != (step.Expected == "") || err != nil && err.Code != step.Expected {
			return ir.Errorf(ir.CodeInternal, "step %d returned %v, expected code %q", index, err, step.Expected)
		}
	}
	return nil
}
