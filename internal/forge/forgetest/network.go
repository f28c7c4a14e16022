// Package forgetest is a fixed network with all of its keys. The published test vectors come from
// it, so it does not depend on the defaults of topologies.
package forgetest

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/committee"
	"github.com/fallowmere/hopgate/protocol/lightclient"
	"github.com/fallowmere/hopgate/protocol/optimistic"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

// Times of the network's messages.
const (
	Start    ir.Time     = 1_800_000_000_000
	Deadline             = Start + ir.Time(ir.Hour)
	Window   ir.Duration = 10 * ir.Minute
)

// Network is a line of the ledgers a to e, with IDs 1 to 5. Links 2, 4, 6 and 8 join them with the
// protocols committee, light_client, optimistic and committee. Key sets are called "a-validator",
// "a-attestor" and so on.
type Network struct {
	forge.Forge
	Manifest *registry.Manifest
	Keys     signature.Keyring
	tb       testing.TB
}

// New returns the network at revision 0. Its methods report errors to tb.
func New(tb testing.TB) *Network {
	n := &Network{
		Keys:     signature.Keyring{},
		tb:       tb,
		Manifest: &registry.Manifest{Version: registry.Version, Network: sha256.Sum256([]byte("hopgate test vectors"))},
	}
	records := &n.Manifest.Records
	operators := n.NewEpoch("operator", 3, 2)
	records.Operators = &operators
	records.Applications = []registry.Application{{Name: "inbox"}}
	records.Clients = []registry.Client{{Name: "admin", Key: n.NewEpoch("admin", 1, 1).Keys[0]}}
	records.Processes = []registry.Process{{Name: "relayer", Role: registry.RoleRelayer}}
	for index, name := range []string{"a", "b", "c", "d", "e"} {
		validators := n.addKeySet(name+"-validator", registry.RoleReplica, 5, 3)
		records.Ledgers = append(records.Ledgers, registry.Ledger{
			ID:         ir.LedgerID(index + 1),
			Name:       name,
			Validators: validators,
			Relayers:   []string{"relayer"},
		})
	}
	for index, name := range []string{committee.Name, lightclient.Name, optimistic.Name, committee.Name} {
		link := registry.Link{
			ID:       ir.LinkID(2 + 2*index),
			Between:  [2]ir.LedgerID{ir.LedgerID(index + 1), ir.LedgerID(index + 2)},
			Protocol: name,
		}
		if name == optimistic.Name {
			link.ChallengeWindow = Window
		}
		for direction := range link.KeySets {
			for _, role := range standard.NewSet()[name].Roles() {
				if link.KeySets[direction] == nil {
					link.KeySets[direction] = map[string]string{}
				}
				link.KeySets[direction][role.Name] = n.addKeySet(records.Ledgers[index+direction].Name+"-"+role.Name, role.Name, role.DefaultSize, role.DefaultThreshold)
			}
		}
		records.Links = append(records.Links, link)
	}
	var err error
	n.Registry, err = registry.New(n.Manifest)
	n.Keyring = n.Keys
	n.Check(err)
	return n
}

// Check ends the test if err is not nil.
func (n *Network) Check(err error) {
	n.tb.Helper()
	if err != nil {
		n.tb.Fatal(err)
	}
}

// NewEpoch adds keys with the seeds SHA-256("label/index") to the keyring.
func (n *Network) NewEpoch(label string, size, threshold int) registry.Epoch {
	epoch := registry.Epoch{Threshold: threshold}
	for index := range size {
		epoch.Keys = append(epoch.Keys, n.Keys.Add(signature.NewPrivateKey(sha256.Sum256(fmt.Appendf(nil, "%s/%d", label, index)))))
	}
	return epoch
}

func (n *Network) addKeySet(name, role string, size, threshold int) string {
	keySet := registry.KeySet{Name: name, Active: 1, Epochs: []registry.Epoch{n.NewEpoch(name+"/1", size, threshold)}}
	for index := range size {
		keySet.Members = append(keySet.Members, fmt.Sprintf("%s-%d", name, index))
		n.Manifest.Processes = append(n.Manifest.Processes, registry.Process{Name: keySet.Members[index], Role: role})
	}
	n.Manifest.KeySets = append(n.Manifest.KeySets, keySet)
	return name
}

// Revise applies a signed revision with changes.
func (n *Network) Revise(changes registry.Records) {
	n.tb.Helper()
	signed, err := n.Registry.SignRevision("test", changes, n.Keys)
	n.Check(err)
	n.Registry, err = n.Registry.Apply(signed)
	n.Check(err)
}

// Rotate activates a new epoch of each named key set in one revision. The old epoch is revoked if
// validUntil is 0, and otherwise ends at validUntil.
func (n *Network) Rotate(validUntil ir.Time, names ...string) {
	var changes registry.Records
	for _, name := range names {
		keySet := *n.Registry.GetKeySet(name)
		keySet.Epochs = slices.Clone(keySet.Epochs)
		old := keySet.GetEpoch(keySet.Active)
		old.ValidUntil, old.Revoked = validUntil, validUntil == 0
		keySet.Active++
		keySet.Epochs = append(keySet.Epochs, n.NewEpoch(fmt.Sprintf("%s/%d", name, keySet.Active), len(old.Keys), old.Threshold))
		changes.KeySets = append(changes.KeySets, keySet)
	}
	n.Revise(changes)
}

// Message is a message with one of its attempts.
type Message struct {
	Header  ir.Header
	Attempt ir.Attempt
}

// NewMessage returns the first attempt of a message from ledger a over hopCount hops.
func NewMessage(hopCount int) Message {
	id := ir.MessageID{Stream: ir.Stream{Source: 1, Destination: ir.LedgerID(1 + hopCount), Application: "inbox"}, Sequence: 7}
	return Message{
		Header:  ir.Header{ID: id, Sender: "admin", Channel: "orders", Deadline: Deadline},
		Attempt: ir.Attempt{Number: 1, Kind: ir.KindDeliver, Path: ir.NewPath([]ir.LinkID{2, 4, 6, 8}[:hopCount]...), Settled: 5},
	}
}

// Send carries message over its path from Start on, in batches that also hold its next two sequences.
func (n *Network) Send(message Message) *forge.Traversal {
	n.tb.Helper()
	var packets []*ir.Packet
	for range 3 {
		packets = append(packets, ir.NewPacket(n.Registry.Network(), message.Header.Append(nil), []byte("hello"), message.Attempt))
		message.Header.ID.Sequence++
	}
	start := forge.Position{Sequence: message.Attempt.Number, Height: 300 + message.Attempt.Number, Time: Start}
	traversal, err := n.Carry(start, packets...)
	n.Check(err)
	return traversal
}

// Prove returns the proof that the destination gave the traversal's first packet verdict, delay after
// it arrived.
func (n *Network) Prove(traversal *forge.Traversal, verdict ir.Verdict, delay ir.Duration) *ir.Proof {
	n.tb.Helper()
	outcome := ir.Outcome{Verdict: verdict}
	if verdict.IsExecuted() {
		outcome.Result = []byte("result")
	}
	var decisions []ir.Decision
	for _, packet := range traversal.Packets {
		decisions = append(decisions, ir.Decision{Packet: packet, Outcome: outcome})
	}
	destination := n.Registry.GetProfile(traversal.Deliveries[len(traversal.Deliveries)-1].Link).To.ID
	checkpoint := ir.Checkpoint{Ledger: destination, Height: 900, Time: traversal.ReceivedAt.Add(delay)}
	proof, err := n.ProveJourney(checkpoint, decisions...)
	n.Check(err)
	return proof
}

// NewMaterial returns two attempts of message as material for attacks.
func (n *Network) NewMaterial(message Message) forge.Material {
	last := message.Attempt.Path.Len() - 1
	genuine := n.Send(message)
	message.Attempt.Number++
	return forge.Material{Genuine: genuine.Deliveries[last], Other: n.Send(message).Deliveries[last]}
}
