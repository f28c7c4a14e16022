package optimistic

import (
	"crypto/sha256"
	"math/bits"
	"slices"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
)

// The second byte of a transaction's body.
const (
	kindClaim = 1 + iota
	kindChallenge
	kindCertificate
	kindHeartbeat
)

// minCheckpointSize is the shortest encoding of a checkpoint.
const minCheckpointSize = 35

// Unsigned is the body of a claim, a challenge or a heartbeat before one member signs it.
type Unsigned []byte

// NewClaim returns a proposer's claim of checkpoints. generation is the proposer's Generation on
// the link, which keeps a claim from being replayed after a removal or an unfreeze.
func NewClaim(generation uint64, checkpoints []ir.Checkpoint) Unsigned {
	return appendCheckpoints(wire.AppendUint([]byte{version, kindClaim}, generation), checkpoints)
}

// NewChallenge returns a watcher's challenge of the claims of checkpoints.
func NewChallenge(checkpoints []ir.Checkpoint) Unsigned {
	return appendCheckpoints([]byte{version, kindChallenge}, checkpoints)
}

// NewHeartbeat returns a watcher's heartbeat, which shows that the receiver would accept a challenge. It
// needs rules version 3. A replayed heartbeat shows the same, so it has no content.
func NewHeartbeat() Unsigned { return appendCheckpoints([]byte{version, kindHeartbeat}, nil) }

// Hash returns the digest that the member signs.
func (u Unsigned) Hash(network ir.Hash, link ir.LinkID) ir.Hash {
	return ir.HashForRole("optimistic transaction", sha256.Sum256(append(wire.AppendUint(network[:], link), u...)))
}

// Encode returns the transaction's body with signer, the one member's signature of Hash.
func (u Unsigned) Encode(signer ir.Quorum) []byte { return signer.Append(slices.Clip(u)) }

// EncodeCertificate returns the body of the transaction that shows the sender's certified
// checkpoint. It answers a challenge of that checkpoint and proves every other claim of its height false.
func EncodeCertificate(checkpoint ir.Checkpoint, certificate ir.Quorum) []byte {
	return certificate.Append(checkpoint.Append([]byte{version, kindCertificate}))
}

func appendCheckpoints(buffer []byte, checkpoints []ir.Checkpoint) []byte {
	buffer = wire.AppendUint(buffer, len(checkpoints))
	for _, checkpoint := range checkpoints {
		buffer = checkpoint.Append(buffer)
	}
	return buffer
}

func readCheckpoints(reader *wire.Reader) []ir.Checkpoint {
	count := reader.Count(minCheckpointSize)
	if count > MaxCheckpoints {
		reader.Fail("%d checkpoints exceed the limit of %d", count, MaxCheckpoints)
		return nil
	}
	checkpoints := make([]ir.Checkpoint, count)
	for index := range checkpoints {
		checkpoints[index] = ir.ReadCheckpoint(reader)
	}
	return checkpoints
}

type transaction struct {
	kind        byte
	generation  uint64
	checkpoints []ir.Checkpoint
	attestation protocol.Attestation
}

// DecodeTransaction implements protocol.Protocol.
func (Protocol) DecodeTransaction(network ir.Hash, profile *registry.Profile, body []byte) (protocol.Transaction, *ir.Error) {
	reader := wire.NewReader(body)
	reader.Version(version)
	decoded := &transaction{kind: reader.Byte()}
	readSigned := func(role string) {
		decoded.checkpoints = readCheckpoints(reader)
		digest := Unsigned(reader.Since(0)).Hash(network, profile.ID)
		decoded.attestation = protocol.Attestation{
			KeySet: withThresholdOne(profile.KeySets[role]),
			Digest: digest,
			Quorum: ir.ReadQuorum(reader),
		}
	}
	switch decoded.kind {
	case kindClaim:
		decoded.generation = reader.Uint()
		readSigned(RoleProposer)
	case kindChallenge:
		readSigned(RoleWatcher)
	case kindCertificate:
		checkpoint := ir.ReadCheckpoint(reader)
		decoded.checkpoints = []ir.Checkpoint{checkpoint}
		decoded.attestation = protocol.Attestation{
			KeySet: profile.Validators,
			Digest: checkpoint.Hash(network),
			Quorum: ir.ReadQuorum(reader),
		}
	case kindHeartbeat:
		if profile.To.HasRulesV3() {
			readSigned(RoleWatcher)
			break
		}
		fallthrough
	default:
		reader.Fail("unknown kind %d", decoded.kind)
	}
	if err := reader.Finish(); err != nil {
		return nil, ir.Errorf(ir.CodeMalformed, "optimistic transaction: %v", err)
	}
	for index, checkpoint := range decoded.checkpoints {
		if checkpoint.Ledger != profile.From.ID {
			return nil, ir.Errorf(ir.CodeWrongEndpoint, "checkpoint %d is not of the link's sender %s", index, profile.From.Name)
		}
	}
	return decoded, nil
}

// withThresholdOne returns a copy of keySet for which any one member signs.
func withThresholdOne(keySet *registry.KeySet) *registry.KeySet {
	single := *keySet
	single.Epochs = slices.Clone(keySet.Epochs)
	for index := range single.Epochs {
		single.Epochs[index].Threshold = 1
	}
	return &single
}

func (t *transaction) Attestations() []protocol.Attestation {
	return []protocol.Attestation{t.attestation}
}

func (t *transaction) ListClaimedCheckpoints() []ir.Checkpoint {
	if t.kind != kindClaim && t.kind != kindCertificate {
		return nil
	}
	return t.checkpoints
}

func (t *transaction) Execute(link *protocol.Link) (err *ir.Error) {
	current := loadState(link)
	signerIndex := bits.TrailingZeros32(t.attestation.Quorum.Signers)
	if t.kind == kindHeartbeat {
		err = current.checkHeartbeat()
	}
	current.recordActivity()
	switch t.kind {
	case kindClaim:
		err = current.postClaims(signerIndex, t.generation, t.checkpoints)
	case kindChallenge:
		err = current.challengeClaims(signerIndex, t.checkpoints)
	case kindCertificate:
		err = current.resolveHeight(t.checkpoints[0])
	}
	if err == nil {
		current.save()
	}
	return err
}
