//go:build long

package registry_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/internal/testnet/audited"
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
func copyActiveKeys(n *audited.Network) forge.Forge {
	n.T.Helper()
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
func findProfile(n *audited.Network, from, to string) *registry.Profile {
	n.T.Helper()
	current := n.LoadRegistry()
	for _, profile := range slices.Backward(current.GetOutbound(current.GetLedgerByName(from).ID)) {
		if profile.To.Name == to {
			return profile
		}
	}
	n.T.Fatalf("no link leads from %s to %s", from, to)
	return nil
}

// submitSignedAttempts signs, with signer's keys, the next batch of an idle link with one attempt
// of id per kind, and returns the receiver's refusal of the batch.
func submitSignedAttempts(n *audited.Network, signer forge.Forge, profile *registry.Profile, id ir.MessageID, kinds ...ir.AttemptKind) error {
	n.T.Helper()
	overview, err := n.Client.GetOverview(n.T.Context(), profile.To.Name)
	n.RequireNoError(err)
	position := forge.Position{Sequence: 1, Height: 1 << 30, Time: ir.Time(time.Now().Add(-time.Second).UnixMilli())}
	for _, inbound := range overview.Inbound {
		if ir.LinkID(inbound.Link.Id) == profile.ID {
			position.Sequence = inbound.Cursor + 1
		}
	}
	header := ir.Header{ID: id, Sender: n.Client.Name(), Deadline: position.Time.Add(ir.Hour)}
	var packets []*ir.Packet
	for index, kind := range kinds {
		attempt := ir.Attempt{Number: uint64(index + 1), Kind: kind, Path: ir.NewPath(profile.ID)}
		packets = append(packets, ir.NewPacket(signer.Registry.Network(), header.Append(nil), nil, attempt))
	}
	delivery, err := signer.Deliver(profile.ID, position, packets...)
	n.RequireNoError(err)
	_, err = n.Client.SubmitTransaction(n.T.Context(), profile.To.Name, delivery.Encode())
	return err
}

func TestRegistryKeyRotationAndRevocation(t *testing.T) {
	t.Parallel()
	n := audited.Start(t, registryWindowTopology)
	var keySets []string
	for _, keySet := range n.LoadRegistry().Records().KeySets {
		keySets = append(keySets, keySet.Name)
	}
	first := n.SendMessage("alpha", client.Message{Destination: "beta"})
	n.RequireVerdict(ir.VerdictExecuted, first)
	firstProof := n.SaveProof(first)

	n.RunStep(func(n *audited.Network) {
		// The window holds back the same batches. If the rotations outlast it, the halt keeps the delivery behind them.
		resumeLink := n.HaltLink("beta", "rollup", true)
		loads := []*audited.Load{n.StartLoad("alpha", "rollup"), n.StartLoad("rollup", "alpha"), n.StartLoad("alpha", "beta")}
		waiting := n.WaitForNextID(loads[0])
		n.WaitForBlocker(waiting, client.BlockedByChallengeWindow)
		for range 2 {
			n.MustRun(append([]string{"profile", "rotate"}, keySets...)...)
		}
		rotatedAt := time.Now()
		resumeLink()
		n.FinishLoads(loads...)
		if message := n.GetMessage(waiting); message.DecidedAt.Before(rotatedAt) || message.Attempt.Number != 1 {
			t.Errorf("attempt %d was decided %s after the rotations, expected attempt 1 and a positive time", message.Attempt.Number, message.DecidedAt.Sub(rotatedAt))
		}
		n.VerifyOffline(n.SaveProof(waiting), ir.VerdictExecuted)
	}, "rotate every key set twice inside a challenge window")

	n.RunStep(func(n *audited.Network) {
		load, stolen := n.StartLoad("alpha", "beta"), copyActiveKeys(n)
		n.WaitForNextID(load)
		n.MustRun(append([]string{"profile", "revoke"}, keySets...)...)
		revokedAt := time.Now()
		n.FinishLoads(load)
		t.Logf("all messages settled %s after the revocation", time.Since(revokedAt).Round(time.Millisecond))
		for _, profile := range []*registry.Profile{findProfile(n, "alpha", "hub"), findProfile(n, "hub", "beta")} {
			id := ir.MessageID{Stream: ir.Stream{Source: profile.From.ID, Destination: profile.To.ID, Application: client.DefaultApplication}, Sequence: 1}
			// A duplicate of an attempt that is still in flight may take the link's sequence first.
			var err error
			testnet.WaitUntil(t, "the batch has the link's next sequence", func() bool {
				err = submitSignedAttempts(n, stolen, profile, id, ir.KindDeliver)
				return ir.GetCode(err) != ir.CodeDuplicateBatch
			})
			if ir.GetCode(err) != ir.CodeInactiveProfile {
				t.Errorf("a batch under revoked keys on %s gave %v, expected %s", stolen.Registry.FormatLink(profile.ID), err, ir.CodeInactiveProfile)
			}
		}
		n.VerifyOffline(firstProof, ir.VerdictExecuted)
		n.VerifyOffline(n.SaveProof(first), ir.VerdictExecuted)
		n.VerifyOffline(n.SaveProof(load.ListIDs()[len(load.ListIDs())-1]), ir.VerdictExecuted)
	}, "revoke every key set")
	n.RequireCleanAudit()
}

// checkRegistryExcludedProtocol adds a committee link that the policy does not accept, and uses its keys.
func checkRegistryExcludedProtocol(n *audited.Network) {
	n.MustRun("policy", "set", "inbox", "--protocols", "Light-Client")
	n.MustRun("link", "add", "alpha", "beta", "--protocol", "committee")
	n.RequireFailure(1, "policy", "send", "--from", "alpha", "--to", "beta", "--payload", "x", "--path", "alpha,beta")
	n.MustRun("link", "pause", "bypass", "beta")
	id := n.SendMessage("alpha", client.Message{Destination: "beta"})
	n.RequireNoError(submitSignedAttempts(n, copyActiveKeys(n), findProfile(n, "alpha", "beta"), id,
		ir.KindDeliver, ir.KindCancel))
	refusals, err := n.Client.ListRefusals(n.T.Context(), "beta", 0)
	n.RequireNoError(err)
	if !slices.ContainsFunc(refusals, func(refusal client.Refusal) bool {
		return refusal.Code == ir.CodePolicyViolation && refusal.ID == n.Client.FormatMessageID(id)
	}) {
		n.T.Errorf("the refusals are %+v, expected %s for the message", refusals, ir.CodePolicyViolation)
	}
	n.WaitForBlocker(id, client.BlockedByLink)
	n.MustRun("link", "resume", "bypass", "beta")
	n.RequireVerdict(ir.VerdictExecuted, id)
	if transit := n.GetTransit(id); transit != "bypass" {
		n.T.Errorf("the path is through %s, expected bypass", transit)
	}
	n.MustRun("link", "remove", "alpha", "beta")
	n.MustRun("policy", "set", "inbox", "--protocols=")
}

func checkRegistryUnfreeze(n *audited.Network) {
	signer, profile := copyActiveKeys(n), findProfile(n, "hub", "beta")
	var certificates [2]ir.Quorum
	var checkpoints [2]ir.Checkpoint
	for index := range checkpoints {
		checkpoints[index] = ir.Checkpoint{Ledger: profile.From.ID, Height: 1, Time: 1, Root: ir.Hash{byte(index + 1)}}
		var err error
		certificates[index], err = signer.Certify(profile.From.ID, checkpoints[index])
		n.RequireNoError(err)
	}
	conflict := ir.ProtocolTransaction{Link: profile.ID, Body: lightclient.EncodeConflict(checkpoints[0], certificates[0], checkpoints[1], certificates[1])}
	_, err := n.Client.SubmitTransaction(n.T.Context(), "beta", conflict.Encode())
	n.RequireNoError(err)
	id := n.SendMessage("hub", client.Message{Destination: "beta", Path: []string{"hub", "beta"}})
	n.WaitForBlocker(id, client.BlockedByLink)
	n.RequireFailure(1, "hub->beta", "health")
	n.MustRun("profile", "revoke", "--ledger", "hub")
	n.MustRun("link", "unfreeze", "beta", "hub")
	n.RequireVerdict(ir.VerdictExecuted, id)
}
