package standard_test

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/committee"
	"github.com/fallowmere/hopgate/protocol/lightclient"
	"github.com/fallowmere/hopgate/protocol/optimistic"
	"github.com/fallowmere/hopgate/protocol/protocoltest"
	"github.com/fallowmere/hopgate/protocol/standard"
)

func TestEvidenceIsCanonicalAndBindsItsRoles(t *testing.T) {
	digest, quorum := ir.Hash{7}, ir.Quorum{Epoch: 1, Signers: 0b101, Signatures: make([]ir.Signature, 2)}
	for name, test := range map[string]struct {
		evidence []byte
		keySets  []string
	}{
		committee.Name:   {committee.EncodeEvidence(quorum), []string{"attestor"}},
		lightclient.Name: {lightclient.EncodeEvidence(quorum), []string{"validators"}},
		optimistic.Name:  {optimistic.EncodeEvidence(quorum, quorum), []string{"proposer", "watcher"}},
	} {
		link := protocoltest.NewLink(standard.NewSet()[name])
		attestations, err := link.Protocol.DecodeEvidence(link.Profile, digest, test.evidence)
		if err != nil || len(attestations) != len(test.keySets) {
			t.Fatalf("%s: %d attestations, error %v", name, len(attestations), err)
		}
		for index, keySet := range test.keySets {
			expected := ir.HashForRole(keySet, digest)
			if name == lightclient.Name {
				expected = digest
			}
			if actual := attestations[index]; actual.KeySet.Name != keySet || actual.Digest != expected || actual.Quorum.Signers != quorum.Signers {
				t.Errorf("%s: attestation %d is %+v", name, index, actual)
			}
		}
		for _, malformed := range [][]byte{nil, test.evidence[:len(test.evidence)-1], append(slices.Clone(test.evidence), 0), append([]byte{0x81, 0}, test.evidence[1:]...)} {
			if _, err := link.Protocol.DecodeEvidence(link.Profile, digest, malformed); err == nil || err.Code != ir.CodeMalformed {
				t.Errorf("%s: %d malformed bytes returned %v", name, len(malformed), err)
			}
		}
	}
}
