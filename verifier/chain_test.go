package verifier_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/forge/forgetest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
	"github.com/fallowmere/hopgate/verifier"
)

// checkDelivery applies the stateless checks of a destination to the bytes of a delivery.
func checkDelivery(checker verifier.Verifier, sent *ir.Delivery, destination ir.LedgerID, now ir.Time) *ir.Error {
	delivery, err := ir.DecodeDelivery(sent.Encode())
	if err != nil {
		return ir.AsError(err, ir.CodeMalformed)
	}
	arrival, err := delivery.Open(checker.Registry.Network(), now)
	if err != nil {
		return ir.AsError(err, ir.CodeMalformed)
	}
	batch := checker.NewBatch(now)
	last := batch.AddHop(arrival.Hop)
	for _, packet := range arrival.Packets {
		batch.AddPacket(packet)
	}
	batch.Verify()
	if last.Err != nil {
		return last.Err
	}
	for _, packet := range arrival.Packets {
		if _, err := batch.CheckChain(packet, destination); err != nil {
			return err
		}
	}
	return arrival.BodyErr
}

func newChecker(current *registry.Registry) verifier.Verifier {
	return verifier.Verifier{Registry: current, Protocols: protocols, Signatures: signature.NewVerifier(signature.DefaultCacheSize)}
}

// selectSenderKeys returns the keys of a link and of its sender's validators, in all epochs.
func selectSenderKeys(n *forgetest.Network, link ir.LinkID) signature.Keyring {
	profile, keyring := n.Registry.GetProfile(link), signature.Keyring{}
	keySets := []*registry.KeySet{profile.Validators}
	for _, keySet := range profile.KeySets {
		keySets = append(keySets, keySet)
	}
	for _, keySet := range keySets {
		for _, epoch := range keySet.Epochs {
			for _, key := range epoch.Keys {
				keyring.Add(n.Keys[key])
			}
		}
	}
	return keyring
}

// FULL-CHAIN and NO-PARTIAL. The signature cache is shared, so genuine material is cached already.
func TestEveryAttackIsRefused(t *testing.T) {
	t.Run("unlinked", func(t *testing.T) {
		needsLinks := func(attack forge.Attack) bool { return attack.NeedsLinks }
		checkAttacks(t, forgetest.New(t), slices.DeleteFunc(forge.ListAttacks(), needsLinks))
	})
	t.Run("linked", func(t *testing.T) { checkAttacks(t, forgetest.NewLinked(t), forge.ListAttacks()) })
}

func checkAttacks(t *testing.T, n *forgetest.Network, attacks []forge.Attack) {
	n.Rotate(0, "a-attestor", "b-validator", "c-proposer", "c-watcher", "d-attestor")
	checker, runCounts := newChecker(n.Registry), map[string]int{}
	for hopCount := 1; hopCount <= ir.MaxHops; hopCount++ {
		material, destination := n.NewMaterial(forgetest.NewMessage(hopCount)), ir.LedgerID(hopCount+1)
		now := material.Genuine.Checkpoint.Time.Add(forgetest.Window + ir.Second)
		for _, position := range []forge.Position{{}, {Sequence: 2, Height: 400, Time: material.Genuine.Checkpoint.Time + 5}} {
			material.Position = position
			for _, attack := range attacks {
				if err := checkDelivery(checker, material.Genuine, destination, now); err != nil {
					t.Fatalf("the genuine delivery over %d hops is refused before %s: %v", hopCount, attack.Name, err)
				}
				attacker := forge.Forge{Registry: n.Registry, Keyring: signature.Keyring{}}
				if attack.NeedsKeys {
					attacker.Keyring = selectSenderKeys(n, material.Genuine.Link)
				}
				forged, err := attacker.BuildAttack(attack, material)
				if errors.Is(err, forge.ErrNotApplicable) {
					continue
				}
				n.Check(err)
				runCounts[attack.Name]++
				// A replay is valid evidence: the receiver's state has to refuse it.
				if refusal := checkDelivery(checker, forged, destination, now); (refusal == nil) != attack.IsReplay || refusal != nil && refusal.Code != attack.Code {
					t.Errorf("%s over %d hops: got %v, expected %s", attack.Name, hopCount, refusal, attack.Code)
				}
			}
		}
	}
	for _, attack := range attacks {
		if runCounts[attack.Name] == 0 {
			t.Errorf("%s never applied", attack.Name)
		}
	}
}

func TestWindowIsCheckedAtTheCheckersTime(t *testing.T) {
	n := forgetest.New(t)
	traversal := n.Send(forgetest.NewMessage(4))
	earliest := traversal.Deliveries[2].Checkpoint.Time.Add(forgetest.Window - verifier.ClockTolerance)
	if err := checkDelivery(newChecker(n.Registry), traversal.Deliveries[3], 5, earliest-1); err == nil ||
		err.Code != ir.CodeWindowOpen || err.Hop != 3 {
		t.Errorf("before the window's end: got %v", err)
	}
	if err := checkDelivery(newChecker(n.Registry), traversal.Deliveries[3], 5, earliest); err != nil {
		t.Errorf("at the window's end: got %v", err)
	}
}

func TestOtherLedgersAndUnknownLinksAreRefused(t *testing.T) {
	n := forgetest.New(t)
	checker, delivery := newChecker(n.Registry), n.Send(forgetest.NewMessage(1)).Deliveries[0]
	if err := checkDelivery(checker, delivery, 3, forgetest.Start); err == nil || err.Code != ir.CodeWrongEndpoint {
		t.Errorf("at another ledger: got %v", err)
	}
	for _, delivery.Link = range []ir.LinkID{10, ir.GetSettlementLink(1, 9), ir.GetSettlementLink(1, 1)} {
		if err := checkDelivery(checker, delivery, 2, forgetest.Start); err == nil || err.Code != ir.CodeUnknownLink {
			t.Errorf("on link %d: got %v", delivery.Link, err)
		}
	}
	if err := checker.CheckAttestations(forgetest.Start); err == nil {
		t.Error("no attestation is accepted as valid")
	}
}
