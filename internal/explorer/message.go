package explorer

import (
	"encoding/json"
	"io"
	"net/http"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/proofjson"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/verifier"
)

// maxPreviewBytes bounds the part of a payload that a page shows.
const maxPreviewBytes = 4096

type messageView struct {
	*client.Status
	Hops   []hopView      `json:"hops"`
	Advice *health.Advice `json:"advice,omitempty"`
	// Retired lists those of Unreachable that are retired, and so no problem of the network.
	Retired []string `json:"retired,omitempty"`
	// Now is the server's clock, against which the page counts down.
	Now time.Time `json:"now"`
}

type hopView struct {
	client.Hop
	WindowMs ir.Duration `json:"window_ms,omitempty"`
}

// parseMessage returns the parameters id and digest. The digest is optional.
func (s *server) parseMessage(r *http.Request) (id ir.MessageID, digest ir.Hash, err error) {
	if digest, err = parseDigest(r); err == nil {
		id, err = s.network.ParseMessageID(r.Context(), r.URL.Query().Get("id"))
	}
	return id, digest, err
}

// parseDigest returns the parameter digest, or zero if r has none.
func parseDigest(r *http.Request) (digest ir.Hash, err error) {
	text := r.URL.Query().Get("digest")
	if text != "" && (digest.UnmarshalText([]byte(text)) != nil || digest == ir.Hash{}) {
		err = ir.Errorf(ir.CodeInvalidArgument, "digest is %.80q, expected 64 hexadecimal digits that are not all 0", text)
	}
	return digest, err
}

func (s *server) getMessage(r *http.Request) (any, error) {
	id, digest, err := s.parseMessage(r)
	if err != nil {
		return nil, err
	}
	network := s.network
	if digest != (ir.Hash{}) {
		// A client remembers the digest as confirmed, which must not apply to the lookups of other viewers.
		network = network.Clone()
		defer network.Close()
	}
	status, err := network.GetStatusByDigest(r.Context(), id, digest)
	if err != nil {
		return nil, err
	}
	current := s.network.Registry()
	view := messageView{Status: status, Hops: describeHops(current, status), Advice: health.GetAdvice(status), Now: time.Now()}
	for _, name := range status.Unreachable {
		if ledger := current.GetLedgerByName(name); ledger != nil && ledger.Phase == registry.PhaseRetired {
			view.Retired = append(view.Retired, name)
		}
	}
	return view, nil
}

func describeHops(current *registry.Registry, status *client.Status) []hopView {
	views := []hopView{}
	for _, hop := range status.Hops {
		view := hopView{Hop: hop}
		if profile := current.GetProfile(hop.LinkID); profile != nil {
			view.WindowMs = profile.Link.ChallengeWindow
		}
		views = append(views, view)
	}
	return views
}

func (s *server) fetchProof(r *http.Request) (*ir.Proof, error) {
	id, digest, err := s.parseMessage(r)
	if err != nil {
		return nil, err
	}
	return s.network.GetProofByDigest(r.Context(), id, digest)
}

func (s *server) getProof(r *http.Request) (any, error) {
	proof, err := s.fetchProof(r)
	if err != nil {
		return nil, err
	}
	encoded, err := proofjson.Encode(s.network.Registry(), proof)
	return json.RawMessage(encoded), err
}

// verification is the result of checking a proof. Only Error is set for an invalid one.
type verification struct {
	Error        *ir.Error            `json:"error,omitempty"`
	Kind         verifier.ProofKind   `json:"kind,omitempty"`
	ID           string               `json:"id,omitempty"`
	Digest       ir.Hash              `json:"digest,omitzero"`
	Verdict      string               `json:"verdict,omitempty"`
	BySource     bool                 `json:"by_source,omitempty"`
	SentAt       ir.Time              `json:"sent_at,omitempty"`
	Time         ir.Time              `json:"time,omitempty"`
	Hops         []verifier.HopReport `json:"hops,omitempty"`
	Warnings     []string             `json:"warnings,omitempty"`
	Payload      []byte               `json:"payload,omitempty"`
	PayloadBytes int                  `json:"payload_bytes"`
}

func (s *server) getEvidence(r *http.Request) (any, error) {
	proof, err := s.fetchProof(r)
	if err != nil {
		return nil, err
	}
	id, digest, _ := s.parseMessage(r) // fetchProof has parsed it.
	switch claimed := proof.Status; {
	case claimed != nil && claimed.Digest == ir.Hash{}:
		digest = ir.Hash{} // The client has compared it with the source's.
	case claimed != nil && claimed.Verdict == ir.VerdictIDConflict && digest == ir.Hash{}:
		status, err := s.network.GetStatus(r.Context(), id)
		if err != nil {
			return nil, err
		}
		_ = digest.UnmarshalText([]byte(status.Digest)) // The verifier refuses the proof without a digest.
	}
	// An unbound proof is that of the source, which the client has just asked about this message.
	expected := verifier.Expectation{ID: s.network.FormatMessageID(id), Digest: digest, AllowsUnbound: true}
	return verifyProof(s.network.Registry(), proof, expected), nil
}

func (s *server) verifyUpload(r *http.Request) (any, error) {
	digest, err := parseDigest(r)
	if err != nil {
		return nil, err
	}
	encoded, err := io.ReadAll(io.LimitReader(r.Body, proofjson.MaxSize+1))
	if err != nil {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "reading the request body: %v", err)
	}
	// A later revision may have revoked the proof's keys.
	trusted := s.network.RefreshRegistry(r.Context())
	proof, failure := proofjson.Parse(trusted, encoded)
	if failure == nil {
		return verifyProof(trusted, proof, verifier.Expectation{ID: r.URL.Query().Get("id"), Digest: digest}), nil
	}
	return verification{Error: ir.AsError(failure, ir.CodeMalformed)}, nil
}

func verifyProof(trusted *registry.Registry, proof *ir.Proof, expected verifier.Expectation) verification {
	report, err := verifier.VerifyMessageProof(trusted, standard.NewSet(), proof, expected)
	if err != nil {
		return verification{Error: ir.AsError(err, ir.CodeMalformed)}
	}
	checked := verification{
		Kind: report.Kind, ID: report.Registry.FormatMessageID(report.ID), Verdict: report.Outcome.Verdict.String(),
		Time: report.Checkpoint.Time, Hops: report.Hops, Warnings: report.Warnings, BySource: report.BySource,
		Digest: report.Digest,
	}
	if report.Packet != nil {
		checked.SentAt = report.Packet.Hops()[0].Checkpoint.Time
		payload := report.Packet.Payload
		checked.Payload = payload[:min(len(payload), maxPreviewBytes)]
		checked.PayloadBytes = len(payload)
	}
	return checked
}
