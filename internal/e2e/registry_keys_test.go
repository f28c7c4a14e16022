package e2e_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/lightclient"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

const registryWindowTopology = `
signers: {attestor: {size: 3, threshold: 2}}
ledgers:
  - {name: alpha, replicas: 4, finality_delay_ms: 100}
  - {name: hub, replicas: 4, finality_delay_ms: 100}
  - {name: beta, replicas: 4, finality_delay_ms: 100}
  - {name: rollup, replicas: 4, finality_delay_ms: 100}
links:
  - {between: [alpha, hub], protocol: committee}
  - {between: [hub, beta], protocol: light_client}
  - {between: [beta, rollup], protocol: optimistic, challenge_window_ms: 12000}
`

// copyActiveKeys returns a forge with the private keys that the processes sign with now.
func (n *auditedNetwork) copyActiveKeys() forge.Forge {
	n.t.Helper()
	current, keyring := n.LoadRegistry(), signature.Keyring{}
	for _, keySet := range current.Records().KeySets {
		for index, public := range keySet.GetEpoch(keySet.Active).Keys {
			key, err := n.Directory.GetProcessKeyring(keySet.Members[index]).Load(public)
			n.RequireNoError(err)
			keyring.Add(key)
		}
	}
	return forge.Forge{Registry: current, Keyring: keyring}
}

// findProfile returns the newest link's direction from the ledger called from to the one called to.
func (n *auditedNetwork) findProfile(from, to string) *registry.Profile {
	n.t.Helper()
	current := n.LoadRegistry()
	for _, profile := range slices.Backward(current.GetOutbound(current.GetLedgerByName(from).ID)) {
		if profile.To.Name == to {
			return profile
		}
	}
	n.t.Fatalf("no link leads from %s to %s", from, to)
	return nil
}

// submitSignedAttempts signs, with signer's keys, the next batch of an idle link with one attempt
// of id per kind, and returns the receiver's refusal of the batch.
func (n *auditedNetwork) submitSignedAttempts(signer forge.Forge, profile *registry.Profile, id ir.MessageID, kinds ...ir.AttemptKind) error {
	n.t.Helper()
	overview, err := n.client.GetOverview(n.t.Context(), profile.To.Name)
	n.RequireNoError(err)
	position := forge.Position{Sequence: 1, Height: 1 << 30, Time: ir.Time(time.Now().Add(-time.Second).UnixMilli())}
	for _, inbound := range overview.Inbound {
		if ir.LinkID(inbound.Link.Id) == profile.ID {
			position.Sequence = inbound.Cursor + 1
		}
	}
	header := ir.Header{ID: id, Sender: n.client.Name(), Deadline: position.Time.Add(ir.Hour)}
	var packets []*ir.Packet
	for index, kind := range kinds {
		attempt := ir.Attempt{Number: uint64(index + 1), Kind: kind, Path: ir.NewPath(profile.ID)}
		packets = append(packets, ir.NewPacket(signer.Registry.Network(), header.Append(nil), nil, attempt))
	}
	delivery, err := signer.Deliver(profile.ID, position, packets...)
	n.RequireNoError(err)
	_, err = n.client.SubmitTransaction(n.t.Context(), profile.To.Name, delivery.Encode())
	return err
}

func TestRegistryKeyRotationAndRevocation(t *testing.T) {
	t.Parallel()
	n := startAuditedNetwork(t, registryWindowTopology)
	var keySets []string
	for _, keySet := range n.LoadRegistry().Records().KeySets {
		keySets = append(keySets, keySet.Name)
	}
	first := n.sendMessage("alpha", client.Message{Destination: "beta"})
	n.requireVerdict(ir.VerdictExecuted, first)
	firstProof := n.saveProof(first)

	n.runStep(func(n *auditedNetwork) {
		loads := []*auditedLoad{n.startLoad("alpha", "rollup"), n.startLoad("rollup", "alpha"), n.startLoad("alpha", "beta")}
		waiting := n.waitForNextID(loads[0])
		n.waitForBlocker(waiting, client.BlockedByChallengeWindow)
		for range 2 {
			n.MustRun(append([]string{"profile", "rotate"}, keySets...)...)
		}
		rotatedAt := time.Now()
		n.finishLoads(loads...)
		if message := n.getMessage(waiting); message.decidedAt.Before(rotatedAt) || message.attempt.Number != 1 {
			t.Errorf("attempt %d was decided %s after the rotations, expected attempt 1 and a positive time", message.attempt.Number, message.decidedAt.Sub(rotatedAt))
		}
		n.verifyOffline(n.saveProof(waiting), ir.VerdictExecuted)
	}, "rotate every key set twice inside a challenge window")

	n.runStep(func(n *auditedNetwork) {
		load, stolen := n.startLoad("alpha", "beta"), n.copyActiveKeys()
		n.waitForNextID(load)
		n.MustRun(append([]string{"profile", "revoke"}, keySets...)...)
		revokedAt := time.Now()
		n.finishLoads(load)
		t.Logf("all messages settled %s after the revocation", time.Since(revokedAt).Round(time.Millisecond))
		for _, profile := range []*registry.Profile{n.findProfile("alpha", "hub"), n.findProfile("hub", "beta")} {
			id := ir.MessageID{Stream: ir.Stream{Source: profile.From.ID, Destination: profile.To.ID, Application: client.DefaultApplication}, Sequence: 1}
			// A duplicate of an attempt that is still in flight may take the link's sequence first.
			var err error
			testnet.WaitUntil(t, "the batch has the link's next sequence", func() bool {
				err = n.submitSignedAttempts(stolen, profile, id, ir.KindDeliver)
				return ir.GetCode(err) != ir.CodeDuplicateBatch
			})
			if ir.GetCode(err) != ir.CodeInactiveProfile {
				t.Errorf("a batch under revoked keys on %s gave %v, expected %s", stolen.Registry.FormatLink(profile.ID), err, ir.CodeInactiveProfile)
			}
		}
		n.verifyOffline(firstProof, ir.VerdictExecuted)
		n.verifyOffline(n.saveProof(first), ir.VerdictExecuted)
		n.verifyOffline(n.saveProof(load.listIDs()[len(load.listIDs())-1]), ir.VerdictExecuted)
	}, "revoke every key set")
	n.requireCleanAudit()
}

// checkRegistryExcludedProtocol adds a committee link that the policy does not accept, and uses its keys.
func checkRegistryExcludedProtocol(n *auditedNetwork) {
	n.MustRun("policy", "set", "inbox", "--protocols", "Light-Client")
	n.MustRun("link", "add", "alpha", "beta", "--protocol", "committee")
	n.requireFailure(1, "policy", "send", "--from", "alpha", "--to", "beta", "--payload", "x", "--path", "alpha,beta")
	n.MustRun("link", "pause", "bypass", "beta")
	id := n.sendMessage("alpha", client.Message{Destination: "beta"})
	n.RequireNoError(n.submitSignedAttempts(n.copyActiveKeys(), n.findProfile("alpha", "beta"), id,
		ir.KindDeliver, ir.KindCancel))
	refusals, err := n.client.ListRefusals(n.t.Context(), "beta", 0)
	n.RequireNoError(err)
	if !slices.ContainsFunc(refusals, func(refusal client.Refusal) bool {
		return refusal.Code == ir.CodePolicyViolation && refusal.ID == n.client.FormatMessageID(id)
	}) {
		n.t.Errorf("the refusals are %+v, expected %s for the message", refusals, ir.CodePolicyViolation)
	}
	n.waitForBlocker(id, client.BlockedByLink)
	n.MustRun("link", "resume", "bypass", "beta")
	n.requireVerdict(ir.VerdictExecuted, id)
	if transit := n.getTransit(id); transit != "bypass" {
		n.t.Errorf("the path is through %s, expected bypass", transit)
	}
	n.MustRun("link", "remove", "alpha", "beta")
	n.MustRun("policy", "set", "inbox", "--protocols=")
}

func checkRegistryUnfreeze(n *auditedNetwork) {
	signer, profile := n.copyActiveKeys(), n.findProfile("hub", "beta")
	var certificates [2]ir.Quorum
	var checkpoints [2]ir.Checkpoint
	for index := range checkpoints {
		checkpoints[index] = ir.Checkpoint{Ledger: profile.From.ID, Height: 1, Time: 1, Root: ir.Hash{byte(index + 1)}}
		var err error
		certificates[index], err = signer.Certify(profile.From.ID, checkpoints[index])
		n.RequireNoError(err)
	}
	conflict := ir.ProtocolTransaction{Link: profile.ID, Body: lightclient.EncodeConflict(checkpoints[0], certificates[0], checkpoints[1], certificates[1])}
	_, err := n.client.SubmitTransaction(n.t.Context(), "beta", conflict.Encode())
	n.RequireNoError(err)
	id := n.sendMessage("hub", client.Message{Destination: "beta", Path: []string{"hub", "beta"}})
	n.waitForBlocker(id, client.BlockedByLink)
	n.requireFailure(1, "hub->beta", "health")
	n.MustRun("profile", "revoke", "--ledger", "hub")
	n.MustRun("link", "unfreeze", "beta", "hub")
	n.requireVerdict(ir.VerdictExecuted, id)
}
