package forge

import (
	"fmt"
	"slices"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

// Node kinds of a Merkle proof.
const merkleLeaf, merklePruned, merkleInner = 1, 2, 3

func newRelayerAttack(name string, minHops int, code ir.Code, mutate func(*draft) error) Attack {
	return Attack{Name: name, MinHops: minHops, Code: code, mutate: mutate}
}

func newSenderAttack(name string, minHops int, code ir.Code, mutate func(*draft) error) Attack {
	return Attack{Name: name, MinHops: minHops, NeedsKeys: true, Code: code, mutate: mutate}
}

func markReplay(attack Attack) Attack {
	attack.IsReplay = true
	return attack
}

func markCoverable(attack Attack) Attack {
	attack.IsCoverable = true
	return attack
}

// edit adapts a change that cannot fail.
func edit(change func(*draft)) func(*draft) error {
	return func(d *draft) error {
		change(d)
		return nil
	}
}

// editQuorums changes each quorum of the last link after it is signed.
func editQuorums(change func(*ir.Quorum, *registry.KeySet)) func(*draft) error {
	return edit(func(d *draft) {
		d.sign = func(keySet *registry.KeySet, digest ir.Hash) (ir.Quorum, error) {
			quorum, err := d.SignQuorum(keySet, digest)
			if err == nil {
				change(&quorum, keySet)
			}
			return quorum, err
		}
	})
}

// ListAttacks returns the 13 adversarial classes of XIR (arXiv:2609.20010), then attacks modelled
// on bridge incidents, then those on linked checkpoints. Every forged history has its hash links recomputed.
func ListAttacks() []Attack {
	return slices.Concat(listAdversarialClasses(), listIncidents(), listLinkAttacks())
}

func listAdversarialClasses() []Attack {
	return []Attack{
		newSenderAttack("altered_payload", 2, ir.CodeInvalidSignature, edit(alterPayload)),
		newSenderAttack("altered_context", 2, ir.CodeInvalidSignature, edit(func(d *draft) { d.header.Deadline++ })),
		markCoverable(newSenderAttack("altered_evidence", 2, ir.CodeInvalidSignature, edit(func(d *draft) {
			d.bundle.Hops[0].Evidence[len(d.bundle.Hops[0].Evidence)-8] ^= 1
		}))),
		newSenderAttack("deleted_receipt", 2, ir.CodeIncompleteChain, edit(func(d *draft) {
			d.bundle.Hops = d.bundle.Hops[1:]
			d.getPacket().HopIndices = d.getPacket().HopIndices[:len(d.bundle.Hops)]
		})),
		newSenderAttack("reordered_receipts", 3, ir.CodeBrokenChain, edit(func(d *draft) { slices.Reverse(d.bundle.Hops[:2]) })),
		newSenderAttack("cross_execution_splice", 2, ir.CodeInvalidSignature, spliceAttempts),
		newSenderAttack("substituted_profile", 2, ir.CodeBrokenChain, edit(func(d *draft) {
			// The settlement link has the same ends and another profile.
			profile := d.Registry.GetProfile(d.bundle.Hops[0].Link)
			d.bundle.Hops[0].Link = ir.GetSettlementLink(profile.From.ID, profile.To.ID)
		})),
		newSenderAttack("inactive_profile", 1, ir.CodeInactiveProfile, edit(func(d *draft) { d.sign = d.signWithInactiveEpoch })),
		newSenderAttack("wrong_registry_version", 1, ir.CodeUnknownEpoch, editQuorums(func(q *ir.Quorum, keySet *registry.KeySet) {
			q.Epoch = uint32(len(keySet.Epochs) + 1)
		})),
		newRelayerAttack("fake_verifier", 1, ir.CodeInvalidSignature, func(d *draft) error {
			d.sign = signWithOwnKey
			return d.signDelivery()
		}),
		newSenderAttack("wrong_endpoint", 1, ir.CodeWrongEndpoint, edit(func(d *draft) { d.delivery.Checkpoint.Ledger = d.profile.To.ID })),
		markReplay(newRelayerAttack("sequential_replay", 1, ir.CodeDuplicateBatch, edit(func(*draft) {}))),
		markReplay(newSenderAttack("concurrent_replay", 1, ir.CodeDuplicateMessage, repeatPacket)),
	}
}

func listIncidents() []Attack {
	return []Attack{
		// A relayer alters a batch and recomputes what it can.
		newRelayerAttack("relayer_altered_payload", 1, ir.CodeInvalidSignature, edit(func(d *draft) {
			alterPayload(d)
			d.rebuildBody()
		})),
		newRelayerAttack("relayer_splice", 2, ir.CodeInvalidSignature, func(d *draft) error {
			err := spliceAttempts(d)
			d.rebuildBody()
			return err
		}),
		newRelayerAttack("truncated_body", 1, ir.CodeInvalidSignature, edit(func(d *draft) {
			d.delivery.Body = d.delivery.Body[:len(d.delivery.Body)-1]
		})),
		// Nomad 2022: zero values were trusted.
		newSenderAttack("zero_epoch", 1, ir.CodeUnknownEpoch, editQuorums(func(q *ir.Quorum, _ *registry.KeySet) { q.Epoch = 0 })),
		newSenderAttack("zero_height", 1, ir.CodeMalformed, edit(func(d *draft) { d.delivery.Checkpoint.Height = 0 })),
		newSenderAttack("zero_sequence", 1, ir.CodeMalformed, edit(func(d *draft) { d.header.ID.Sequence = 0 })),
		newSenderAttack("zero_signatures", 1, ir.CodeInvalidSignature, editQuorums(func(q *ir.Quorum, _ *registry.KeySet) { clear(q.Signatures) })),
		// Wormhole 2022: the caller chose the verifier.
		newRelayerAttack("evidence_with_own_key", 1, ir.CodeMalformed, edit(func(d *draft) {
			key := newAttackerKey().Public()
			d.delivery.Evidence = append(d.delivery.Evidence, key[:]...)
		})),
		// BNB 2022, Dragonberry 2022 and Hyperbridge 2026: loose Merkle proofs.
		newRelayerAttack("spare_proof_node", 1, ir.CodeInvalidSignature, edit(func(d *draft) {
			hashLinks, proof := splitHashLinks(d.delivery.Proof)
			d.delivery.Proof = slices.Concat(hashLinks, []byte{merkleInner, merklePruned}, make([]byte, hashSize), proof)
		})),
		newSenderAttack("spare_proof_leaf", 2, ir.CodeMalformed, editFirstProof(func(proof []byte) []byte {
			return slices.Concat([]byte{merkleInner, merkleLeaf}, proof)
		})),
		newSenderAttack("leftover_proof_hash", 2, ir.CodeMalformed, editFirstProof(func(proof []byte) []byte {
			return append(proof, make([]byte, len(ir.Hash{}))...)
		})),
		newSenderAttack("empty_proof", 2, ir.CodeMalformed, editFirstProof(func([]byte) []byte { return nil })),
		newSenderAttack("leaf_as_root", 2, ir.CodeInvalidSignature, editFirstProof(func([]byte) []byte { return []byte{merkleLeaf} })),
		newSenderAttack("dropped_leaf", 2, ir.CodeMalformed, dropLeaf),
		// Ronin 2022 and Harmony 2022: stolen keys.
		newSenderAttack("below_threshold", 1, ir.CodeBelowThreshold, editQuorums(func(q *ir.Quorum, _ *registry.KeySet) {
			q.Signers = q.Signers & (q.Signers - 1)
			q.Signatures = q.Signatures[1:]
		})),
		newSenderAttack("repeated_signer", 1, ir.CodeInvalidSignature, editQuorums(func(q *ir.Quorum, _ *registry.KeySet) {
			q.Signatures = slices.Repeat(q.Signatures[:1], len(q.Signatures))
		})),
		newSenderAttack("forged_history", 2, ir.CodeInvalidSignature, forgeHistory),
		newSenderAttack("omitted_history", 2, ir.CodeWrongEndpoint, edit(func(d *draft) {
			d.bundle.Hops, d.getPacket().HopIndices, d.getPacket().Attempt.Path = nil, nil, ir.NewPath(d.delivery.Link)
		})),
		newSenderAttack("forged_cancellation", 2, ir.CodeInvalidSignature, edit(func(d *draft) {
			d.getPacket().Attempt.Kind = ir.KindCancel
		})),
		newSenderAttack("forged_expiry", 2, ir.CodePolicyViolation, edit(func(d *draft) { d.getPacket().Attempt.Kind = ir.KindExpire })),
		// Wintermute 2022: signed data lacked its context.
		newSenderAttack("foreign_network", 1, ir.CodeInvalidSignature, edit(func(d *draft) {
			d.sign = func(keySet *registry.KeySet, _ ir.Hash) (ir.Quorum, error) {
				digest := d.delivery.Checkpoint.Hash(ir.Hash{1})
				for role, member := range d.profile.KeySets {
					if member == keySet {
						return d.SignQuorum(keySet, ir.HashForRole(role, digest))
					}
				}
				return d.SignQuorum(keySet, digest)
			}
		})),
		newSenderAttack("foreign_role", 1, ir.CodeInvalidSignature, edit(func(d *draft) {
			d.sign = func(keySet *registry.KeySet, _ ir.Hash) (ir.Quorum, error) {
				return d.SignQuorum(keySet, ir.HashForRole("operator", d.delivery.Checkpoint.Hash(d.Registry.Network())))
			}
		})),
		newRelayerAttack("foreign_link", 1, ir.CodeWrongEndpoint, edit(func(d *draft) { d.delivery.Link = d.delivery.Link.Reverse() })),
		// An intermediate ledger does not wait for a challenge window.
		newSenderAttack("skipped_window", 2, ir.CodeWindowOpen, skipWindow),
	}
}

func alterPayload(d *draft) { d.getPacket().Payload = append(d.getPacket().Payload, '!') }

func editFirstProof(change func([]byte) []byte) func(*draft) error {
	return edit(func(d *draft) {
		hashLinks, proof := splitHashLinks(d.bundle.Hops[0].Proof)
		d.bundle.Hops[0].Proof = slices.Concat(hashLinks, change(proof))
	})
}

// spliceAttempts takes the attempt and the first hop from Other, and the later hops from Genuine.
// With one upstream hop it takes the hop alone.
func spliceAttempts(d *draft) error {
	if d.material.Other == nil {
		return fmt.Errorf("%w: it needs another attempt", ErrNotApplicable)
	}
	other, err := d.extractPacket(d.material.Other)
	if err != nil {
		return err
	}
	if len(other.Hops) == 0 {
		return fmt.Errorf("%w: the other attempt has no upstream hop", ErrNotApplicable)
	}
	other.Hops[0].ReceivedAt = d.bundle.Hops[0].ReceivedAt
	d.bundle.Hops[0] = other.Hops[0]
	if len(d.bundle.Hops) > 1 {
		d.getPacket().Attempt = other.Packets[0].Attempt
	}
	return nil
}

func repeatPacket(d *draft) error {
	packets, err := ir.DecodeBundle(d.Registry.Network(), d.bundle.Encode())
	if err == nil {
		d.bundle = ir.NewRawBundle(append(packets, packets[0]))
	}
	return err
}

// dropLeaf alters the payload and proves the first hop's genuine root without any leaf.
func dropLeaf(d *draft) error {
	packets, err := ir.DecodeBundle(d.Registry.Network(), d.bundle.Encode())
	if err == nil {
		d.bundle.Hops[0].Proof = append([]byte{merklePruned}, packets[0].Hops()[0].Checkpoint.Root[:]...)
		alterPayload(d)
	}
	return err
}

// forgeHistory alters the payload and signs every upstream hop with the last sender's validator keys.
func forgeHistory(d *draft) error {
	alterPayload(d)
	keys := d.profile.Validators.GetEpoch(d.profile.Validators.Active).Keys
	signWithSenderKeys := func(keySet *registry.KeySet, digest ir.Hash) (quorum ir.Quorum, err error) {
		quorum.Epoch = keySet.Active
		for index := range keySet.GetEpoch(keySet.Active).Threshold {
			signed, err := d.Keyring.Sign(keys[index%len(keys)], digest)
			if err != nil {
				return quorum, err
			}
			quorum.Add(index, signed)
		}
		return quorum, nil
	}
	for index := range d.bundle.Hops {
		packets, err := ir.DecodeBundle(d.Registry.Network(), d.bundle.Encode())
		if err != nil {
			return err
		}
		hop := packets[0].Hops()[index]
		if d.bundle.Hops[index].Evidence, err = buildEvidence(d.Registry.GetProfile(hop.Link), hop.SignedDigest, signWithSenderKeys); err != nil {
			return err
		}
	}
	return nil
}

func skipWindow(d *draft) error {
	previous := &d.bundle.Hops[len(d.bundle.Hops)-1]
	if d.Registry.GetProfile(previous.Link).Link.ChallengeWindow == 0 {
		return fmt.Errorf("%w: the hop before the last has no challenge window", ErrNotApplicable)
	}
	previous.ReceivedAt = previous.Checkpoint.Time
	d.delivery.Checkpoint.Time = previous.Checkpoint.Time
	return nil
}

// signWithInactiveEpoch signs with an epoch that is revoked or has ended at the delivery's time.
func (d *draft) signWithInactiveEpoch(keySet *registry.KeySet, digest ir.Hash) (ir.Quorum, error) {
	index := slices.IndexFunc(keySet.Epochs, func(epoch registry.Epoch) bool {
		return epoch.Revoked || epoch.ValidUntil != 0 && epoch.ValidUntil < d.delivery.Checkpoint.Time
	})
	if index < 0 {
		return ir.Quorum{}, fmt.Errorf("%w: key set %s has no revoked or ended epoch", ErrNotApplicable, keySet.Name)
	}
	return d.signEpoch(keySet, uint32(index+1), digest)
}

func newAttackerKey() signature.PrivateKey { return signature.NewPrivateKey(signature.Seed{0xff}) }

// signWithOwnKey returns a well-formed quorum whose signer is not in the registry.
func signWithOwnKey(keySet *registry.KeySet, digest ir.Hash) (ir.Quorum, error) {
	quorum := ir.Quorum{Epoch: keySet.Active}
	for index := range keySet.GetEpoch(keySet.Active).Threshold {
		quorum.Add(index, newAttackerKey().Sign(digest))
	}
	return quorum, nil
}
