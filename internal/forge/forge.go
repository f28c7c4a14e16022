// Package forge builds genuine and forged evidence without ledgers, for tests and demonstrations.
package forge

import (
	"fmt"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/committee"
	"github.com/fallowmere/hopgate/protocol/lightclient"
	"github.com/fallowmere/hopgate/protocol/optimistic"
	"github.com/fallowmere/hopgate/registry"
)

// Forge signs with whichever of a network's keys Keyring holds.
type Forge struct {
	Registry *registry.Registry
	Keyring  ir.Keyring
	// LinksCheckpoints makes Deliver link a checkpoint whose Position has no Chain, as the first of a new chain.
	// It always does so for a sender with rules version 4.
	LinksCheckpoints bool
}

// signFunc returns a quorum of keySet for digest.
type signFunc func(keySet *registry.KeySet, digest ir.Hash) (ir.Quorum, error)

// SignQuorum signs digest with a threshold of keySet's active epoch.
func (f Forge) SignQuorum(keySet *registry.KeySet, digest ir.Hash) (ir.Quorum, error) {
	return f.signEpoch(keySet, keySet.Active, digest)
}

func (f Forge) signEpoch(keySet *registry.KeySet, number uint32, digest ir.Hash) (ir.Quorum, error) {
	epoch := keySet.GetEpoch(number)
	quorum := ir.Quorum{Epoch: number}
	for index, key := range epoch.Keys {
		if signed, err := f.Keyring.Sign(key, digest); err == nil {
			quorum.Add(index, signed)
		}
		if len(quorum.Signatures) == epoch.Threshold {
			return quorum, nil
		}
	}
	return quorum, ir.Errorf(ir.CodeUnauthorized, "the keyring has %d keys of epoch %d of key set %s, the threshold is %d",
		len(quorum.Signatures), number, keySet.Name, epoch.Threshold)
}

// Certify returns the certificate of ledger's validators for statement.
func (f Forge) Certify(ledger ir.LedgerID, statement ir.Statement) (ir.Quorum, error) {
	validators := f.Registry.GetValidators(ledger)
	if validators == nil {
		return ir.Quorum{}, ir.Errorf(ir.CodeUnknownLedger, "ledger %d is unknown", ledger)
	}
	return f.SignQuorum(validators, ir.HashStatement(f.Registry.Network(), statement.Encode()))
}

func (f Forge) getProfile(link ir.LinkID) (*registry.Profile, error) {
	if profile := f.Registry.GetProfile(link); profile != nil {
		return profile, nil
	}
	return nil, ir.Errorf(ir.CodeUnknownLink, "link %d is unknown at registry revision %d", link, f.Registry.Revision())
}

// SignCheckpoint returns the evidence of checkpoint under the protocol of link.
func (f Forge) SignCheckpoint(link ir.LinkID, checkpoint ir.Checkpoint) ([]byte, error) {
	profile, err := f.getProfile(link)
	if err != nil {
		return nil, err
	}
	return buildEvidence(profile, checkpoint.Hash(f.Registry.Network()), f.SignQuorum)
}

func buildEvidence(profile *registry.Profile, digest ir.Hash, sign signFunc) ([]byte, error) {
	signAs := func(role string) (ir.Quorum, error) { return sign(profile.KeySets[role], ir.HashForRole(role, digest)) }
	switch profile.Link.Protocol {
	case lightclient.Name:
		certificate, err := sign(profile.Validators, digest)
		return lightclient.EncodeEvidence(certificate), err
	case committee.Name:
		attestors, err := signAs(committee.RoleAttestor)
		return committee.EncodeEvidence(attestors), err
	case optimistic.Name:
		proposer, err := signAs(optimistic.RoleProposer)
		if err != nil {
			return nil, err
		}
		watchers, err := signAs(optimistic.RoleWatcher)
		return optimistic.EncodeEvidence(proposer, watchers), err
	}
	return nil, fmt.Errorf("cannot build evidence of protocol %q", profile.Link.Protocol)
}
