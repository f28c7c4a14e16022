package faults_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// networkKeyring signs with the key of whichever process holds it.
type networkKeyring struct {
	network   *testnet.Network
	processes []registry.Process
}

func (k networkKeyring) Sign(public ir.PublicKey, digest ir.Hash) (ir.Signature, error) {
	for _, process := range k.processes {
		if signed, err := k.network.Directory.GetProcessKeyring(process.Name).Sign(public, digest); err == nil {
			return signed, nil
		}
	}
	return ir.Signature{}, errors.New("no process holds the key")
}

// advanceCursor makes the receiver of an unused link consume batchCount batches that its sender never
// made, at heights that the sender has not reached.
func advanceCursor(t *testing.T, network *testnet.Network, from, to string, batchCount uint64) {
	t.Helper()
	current := network.LoadRegistry()
	outbound := current.GetOutbound(current.GetLedgerByName(from).ID)
	link := outbound[slices.IndexFunc(outbound, func(profile *registry.Profile) bool { return profile.To.Name == to })].ID
	signer := forge.Forge{Registry: current, Keyring: networkKeyring{network, current.Records().Processes}}
	submitter, err := client.Open(string(network.Directory), client.Options{})
	requireNoError(t, err)
	defer submitter.Close()
	packet := ir.NewPacket(current.Network(), []byte("not a header"), nil, ir.Attempt{Number: 1, Kind: ir.KindDeliver, Path: ir.NewPath(link)})
	for sequence := uint64(1); sequence <= batchCount; sequence++ {
		forged, err := signer.Deliver(link, forge.Position{Sequence: sequence, Height: 1_000_000 + sequence, Time: ir.Time(time.Now().UnixMilli())}, packet)
		requireNoError(t, err)
		if _, err := submitter.SubmitTransaction(t.Context(), to, forged.Encode()); ir.GetCode(err) != ir.CodeDuplicateBatch {
			requireNoError(t, err)
		}
	}
}

func waitForRefusal(t *testing.T, network *testnet.Network, ledger string, code ir.Code) {
	t.Helper()
	testnet.WaitUntil(t, ledger+" logs "+string(code), func() bool {
		return slices.ContainsFunc(testnet.RunJSON[client.Refusal](network, "refusals", "--ledger", ledger), func(entry client.Refusal) bool { return entry.Code == code })
	})
}

// expectLinksRecoverFromStolenKeys needs the links d->c and c->b unused. Without the sender's skip,
// each forged batch would cost one retry with a backoff of up to 30 s.
func expectLinksRecoverFromStolenKeys(t *testing.T, network *testnet.Network) {
	const batchCount = 20
	var ids []string
	for _, ends := range [][2]string{{"d", "c"}, {"c", "b"}} {
		advanceCursor(t, network, ends[0], ends[1], batchCount)
		ids = append(ids, testnet.RunJSON[client.Status](network, "send", "--from", ends[0], "--to", ends[1], "--payload", "genuine")[0].ID)
	}
	waitForRefusal(t, network, "d", ir.CodeSequenceGap)
	// The first honest header contradicts the forged ones, which freezes the light client link.
	waitForRefusal(t, network, "b", ir.CodeLinkFrozen)
	network.MustRun("link", "unfreeze", "b", "c")
	for _, id := range ids {
		testnet.WaitUntil(t, id+" has executed", func() bool {
			return testnet.RunJSON[client.Status](network, "status", id)[0].State == client.StateExecuted
		})
	}
}
