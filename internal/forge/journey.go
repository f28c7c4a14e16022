package forge

import (
	"fmt"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/verifier"
)

// transitTime is the time between a checkpoint and its receipt, besides any challenge window.
const transitTime ir.Duration = 100

// Position is where a batch is in its sender's history.
type Position struct {
	// Sequence is the batch's sequence on its link.
	Sequence uint64
	Height   uint64
	Time     ir.Time
	// Chain, unless nil, has the sender's earlier checkpoints, and gets that of the batch.
	Chain *ir.Chain
}

// Deliver returns the authentic delivery of packets, which must fit one batch, on link.
func (f Forge) Deliver(link ir.LinkID, position Position, packets ...*ir.Packet) (*ir.Delivery, error) {
	profile, err := f.getProfile(link)
	if err != nil {
		return nil, err
	}
	encoder := ir.Encoder{Chain: position.Chain}
	if encoder.Chain == nil && (f.LinksCheckpoints || profile.From.HasRulesV4()) {
		encoder.Chain = new(ir.Chain)
	}
	deliveries := encoder.AppendDeliveries(nil, link, position.Sequence, packets)
	if len(deliveries) != 1 {
		return nil, fmt.Errorf("%d packets make %d batches, expected 1", len(packets), len(deliveries))
	}
	checkpoint := ir.Checkpoint{Ledger: profile.From.ID, Height: position.Height, Time: position.Time}
	encoder.Chain.Seal(&checkpoint, deliveries, nil)
	deliveries[0].Evidence, err = f.SignCheckpoint(link, checkpoint)
	return deliveries[0], err
}

// Traversal is a batch's traversal of its whole path.
type Traversal struct {
	// Deliveries has one element per link.
	Deliveries []*ir.Delivery
	// Packets are as the destination holds them.
	Packets []*ir.Packet
	// ReceivedAt is the time of the destination's block that accepted the last delivery.
	ReceivedAt ir.Time
}

// Carry passes packets, which have the same remaining path, to the end of that path. Every batch
// has the sequence and height of start, and every challenge window is observed.
func (f Forge) Carry(start Position, packets ...*ir.Packet) (*Traversal, error) {
	traversal := &Traversal{Packets: packets, ReceivedAt: start.Time}
	for link := packets[0].GetNextLink(); link != 0; link = traversal.Packets[0].GetNextLink() {
		delivery, err := f.Deliver(link, Position{
			Sequence: start.Sequence,
			Height:   start.Height,
			Time:     traversal.ReceivedAt,
		}, traversal.Packets...)
		if err != nil {
			return nil, err
		}
		traversal.ReceivedAt = traversal.ReceivedAt.Add(transitTime + f.Registry.GetProfile(link).Link.ChallengeWindow)
		arrival, err := delivery.Open(f.Registry.Network(), traversal.ReceivedAt)
		if err != nil {
			return nil, err
		}
		if arrival.BodyErr != nil {
			return nil, arrival.BodyErr
		}
		traversal.Deliveries = append(traversal.Deliveries, delivery)
		traversal.Packets = arrival.Packets
	}
	return traversal, nil
}

// ProveJourney returns the proof of the first of decisions, which are the decisions of the block
// at checkpoint under the forge's registry. It ignores the checkpoint's root.
func (f Forge) ProveJourney(checkpoint ir.Checkpoint, decisions ...ir.Decision) (*ir.Proof, error) {
	history := ir.History{
		Checkpoint: checkpoint, Decisions: decisions,
		Revision: f.Registry.Revision(), RevisionDigest: f.Registry.GetRevisionDigest(),
	}
	history.OutcomesProof = ir.SealCheckpoint(&history.Checkpoint, nil, history.ComputeLeaves())
	journey, err := history.BuildJourney(0)
	if err != nil {
		return nil, err
	}
	return f.CompleteProof(checkpoint.Ledger, &ir.Proof{Journey: journey})
}

// ProveStatus returns the proof of status.
func (f Forge) ProveStatus(status ir.Status) (*ir.Proof, error) {
	return f.CompleteProof(status.GetSigner(), &ir.Proof{Status: &status})
}

// CompleteProof adds the certificate of signer and the revisions to proof, and returns it.
func (f Forge) CompleteProof(signer ir.LedgerID, proof *ir.Proof) (_ *ir.Proof, err error) {
	if proof.Certificate, err = f.Certify(signer, proof.GetStatement()); err != nil {
		return nil, err
	}
	return proof, verifier.AttachRegistry(f.Registry, standard.NewSet(), proof)
}
