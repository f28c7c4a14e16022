// Package proofjson converts proofs to and from their JSON form, which docs/reference/specification.md defines.
//
// The JSON form holds every field of the binary form, and derived fields for readers: names, digests
// and receipts. Parse recomputes the derived fields, so none of them can mislead a reader of a proof
// that verifies. 64-bit counters are decimal strings, hashes are hexadecimal, other bytes are base64.
package proofjson

import (
	"strconv"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/verifier"
)

// MaxSize bounds a proof in either form, in bytes.
const MaxSize = 64 << 20

// counter is a 64-bit integer as a decimal string. Like hash, it decodes invalid text without an
// error, which would stop encoding/json with no location; Parse finds that the text changed.
type counter uint64

func (c counter) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, uint64(c), 10), nil }

func (c *counter) UnmarshalText(text []byte) error {
	value, _ := strconv.ParseUint(string(text), 10, 64)
	*c = counter(value)
	return nil
}

type hash ir.Hash

func (h hash) MarshalText() ([]byte, error) { return ir.Hash(h).MarshalText() }

func (h *hash) UnmarshalText(text []byte) error {
	_ = (*ir.Hash)(h).UnmarshalText(text)
	return nil
}

type envelope struct {
	Version byte               `json:"version"`
	Kind    verifier.ProofKind `json:"kind"`
	Network hash               `json:"network"`
}

type journeyDocument struct {
	envelope
	Message   message  `json:"message"`
	Attempt   attempt  `json:"attempt"`
	Hops      []hop    `json:"hops"`
	Outcome   outcome  `json:"outcome"`
	Revisions [][]byte `json:"revisions"`
}

type statusDocument struct {
	envelope
	Message   statusMessage `json:"message"`
	Hops      []hop         `json:"hops"`
	Outcome   statusOutcome `json:"outcome"`
	Revisions [][]byte      `json:"revisions"`
}

type identity struct {
	ID          string  `json:"id"`
	Source      string  `json:"source"`
	Destination string  `json:"destination"`
	Application string  `json:"application"`
	Sequence    counter `json:"sequence"`
}

type statusMessage struct {
	identity
	Digest hash `json:"digest,omitzero"`
}

type message struct {
	identity
	Sender          string          `json:"sender"`
	Channel         string          `json:"channel"`
	ChannelSequence counter         `json:"channel_sequence"`
	Deadline        ir.Time         `json:"deadline"`
	Policy          policy          `json:"policy"`
	Extension       headerExtension `json:"extension,omitzero"`
	Payload         []byte          `json:"payload"`
	PayloadHash     hash            `json:"payload_hash"`
	Digest          hash            `json:"digest"`
}

type headerExtension struct {
	ApplicationVersion uint32  `json:"application_version"`
	Predecessor        counter `json:"predecessor"`
	PredecessorDigest  hash    `json:"predecessor_digest"`
}

// policy is ir.Policy with every key present.
type policy struct {
	Protocols       []string      `json:"protocols"`
	MinThreshold    uint8         `json:"min_threshold"`
	MaxHops         uint8         `json:"max_hops"`
	ExcludedLedgers []ir.LedgerID `json:"excluded_ledgers"`
}

type attempt struct {
	Number  counter     `json:"number"`
	Kind    string      `json:"kind"`
	Path    []ir.LinkID `json:"path"`
	Settled counter     `json:"settled"`
	Hash    hash        `json:"hash"`
}

type hop struct {
	From          string     `json:"from"`
	To            string     `json:"to"`
	Protocol      string     `json:"protocol"`
	Link          ir.LinkID  `json:"link"`
	BatchSequence counter    `json:"batch_sequence"`
	Profile       profile    `json:"profile"`
	Checkpoint    checkpoint `json:"checkpoint"`
	MerkleProof   []byte     `json:"merkle_proof"`
	Evidence      []byte     `json:"evidence"`
	ReceivedAt    ir.Time    `json:"received_at"`
	Receipt       hash       `json:"receipt"`
}

type profile struct {
	Settlement      bool              `json:"settlement"`
	ChallengeWindow ir.Duration       `json:"challenge_window_ms"`
	Validators      string            `json:"validators"`
	KeySets         map[string]string `json:"key_sets"`
}

type checkpoint struct {
	Ledger string  `json:"ledger"`
	Height counter `json:"height"`
	Time   ir.Time `json:"time"`
	Root   hash    `json:"root"`
	Digest hash    `json:"digest"`
}

type decision struct {
	Status  string `json:"status"`
	Verdict string `json:"verdict"`
}

type statusOutcome struct {
	decision
	BySource    bool        `json:"by_source,omitzero"`
	Certificate certificate `json:"certificate"`
}

type outcome struct {
	decision
	Result      []byte      `json:"result"`
	Revision    counter     `json:"revision"`
	Checkpoint  checkpoint  `json:"checkpoint"`
	MerkleProof []byte      `json:"merkle_proof"`
	Certificate certificate `json:"certificate"`
}

type certificate struct {
	Epoch      uint32   `json:"epoch"`
	Signers    uint32   `json:"signers"`
	Signatures [][]byte `json:"signatures"`
}
