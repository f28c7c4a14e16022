package archive

import (
	"bytes"
	"context"
	"fmt"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/verifier"
)

// certifyRecord fetches the certificate of the history record at index, checks both, and saves
// the revisions that they need. It runs concurrently.
func (c *copier) certifyRecord(ctx context.Context, index uint64, encoded []byte) (*record, error) {
	certificate, revisions, err := c.Client.CertifyHistory(ctx, c.ledger.Name, index)
	if err != nil {
		return nil, err
	}
	current, err := c.loadRegistry(revisions)
	if err != nil {
		return nil, err
	}
	ranges, err := c.checkHistory(current, encoded, certificate)
	if err != nil {
		return nil, fmt.Errorf("history record %d is invalid: %w", index, err)
	}
	return &record{
		contents:      contents{index: index, ranges: ranges},
		revisionCount: current.Revision(),
		certificate:   certificate,
		history:       encoded,
	}, c.archive.saveRevisions(current)
}

// loadRegistry returns the registry after revisions. Consecutive records nearly always share it.
func (c *copier) loadRegistry(revisions [][]byte) (*registry.Registry, error) {
	c.registryMutex.Lock()
	defer c.registryMutex.Unlock()
	current := c.registry
	if count := current.Revision(); count > uint64(len(revisions)) ||
		count > 0 && !bytes.Equal(current.Revisions()[count-1], revisions[count-1]) {
		current = current.Genesis()
	}
	current, err := current.ApplyAll(revisions[current.Revision():])
	if err == nil {
		c.registry = current
	}
	return current, err
}

// checkHistory checks that certificate covers every decision of a record, and returns their IDs.
func (c *copier) checkHistory(current *registry.Registry, encoded []byte, certificate ir.Quorum) ([]idRange, error) {
	history, err := ir.DecodeHistory(current.Network(), encoded)
	if err != nil {
		return nil, err
	}
	if _, err := history.BuildJourney(0); err != nil {
		return nil, err
	}
	checker := verifier.Verifier{Registry: current, Signatures: c.signatures}
	if err := checker.CheckAttestations(history.Checkpoint.Time, verifier.NewCertificate(current, c.ledger.ID, history.Checkpoint, certificate)); err != nil {
		return nil, err
	}
	ranges := make([]idRange, len(history.Decisions))
	for index, decision := range history.Decisions {
		id := ir.ReadMessageID(wire.NewReader(decision.Packet.Header))
		ranges[index] = idRange{first: id, lastSequence: id.Sequence}
	}
	return mergeRanges(ranges, 1), nil
}
