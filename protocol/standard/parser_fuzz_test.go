package standard_test

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
	"github.com/fallowmere/hopgate/protocol/protocoltest"
	"github.com/fallowmere/hopgate/protocol/standard"
)

func FuzzDecodeProtocolInput(f *testing.F) {
	quorum := ir.Quorum{Epoch: 1, Signers: 1, Signatures: make([]ir.Signature, 1)}
	f.Add(quorum.Append(nil))
	f.Add(quorum.Append(quorum.Append(nil)))
	var links []*protocoltest.Link
	for _, tested := range standard.NewSet() {
		links = append(links, protocoltest.NewLink(tested))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, link := range links {
			attestations, err := link.Protocol.DecodeEvidence(link.Profile, ir.Hash{7}, input)
			if err == nil && len(attestations) == 0 {
				t.Errorf("%s accepts evidence without an attestation", link.Protocol.Name())
			}
			_, _ = link.Protocol.DecodeTransaction(ir.Hash{1}, link.Profile, input) // from here on only a panic matters
		}
		_, _ = optimistic.DecodeLogPage(input)
		_, _ = optimistic.DecodeWatchPage(input)
		_, _ = optimistic.DecodeStatusResponse(input, 2, 2)
	})
}
