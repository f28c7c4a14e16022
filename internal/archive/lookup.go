package archive

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/verifier"
)

// maxListedDefects bounds the gaps and damaged files that one error names.
const maxListedDefects = 5

// Reader builds proofs from an archive. It needs no lock, so an archiver may run meanwhile.
type Reader struct {
	directory string
	// Registry has the revisions that were archived when the reader was opened.
	Registry *registry.Registry
}

// OpenReader returns a reader of the archive in directory.
func OpenReader(directory string) (*Reader, error) {
	if !netdir.Directory(directory).HasNetwork() {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "%s is not an archive; name the --output directory of `hopgate archive`", directory)
	}
	current, err := netdir.Directory(directory).LoadRegistry()
	if err != nil {
		return nil, fmt.Errorf("%w; restore that file from a backup or, for a revision, run `hopgate archive` again", err)
	}
	return &Reader{directory: directory, Registry: current}, nil
}

// BuildProof returns the journey proof of id, which it has verified against the archive's manifest.
func (r *Reader) BuildProof(id ir.MessageID, protocols protocol.Set) (*ir.Proof, error) {
	name := r.Registry.FormatMessageID(id)
	destination := r.Registry.GetLedger(id.Destination)
	if destination == nil {
		return nil, ir.Errorf(ir.CodeUnknownLedger, "the archive's registry lacks the destination of %s", name)
	}
	found, defects, err := r.findFirstRecord(destination, id)
	if err != nil || len(defects) > 0 {
		if proof := r.salvageProof(destination, id, protocols); proof != nil {
			return proof, nil
		}
	}
	switch {
	case err != nil:
		return nil, err
	case found == nil && len(defects) > 0:
		return nil, ir.Errorf(ir.CodeUnknownMessage, "the archive has no outcome of %s, and its history of %s is incomplete or unverified: %s",
			name, destination.Name, strings.Join(defects[:min(len(defects), maxListedDefects)], "; "))
	case found == nil:
		return nil, ir.Errorf(ir.CodeUnknownMessage, "the archive has no outcome of %s; if the message has one, run `hopgate archive` for ledger %s",
			name, destination.Name)
	}
	return r.buildRecordProof(found, id, protocols)
}

// salvageProof returns a verified proof of id from a record that damage hides from a scan, or nil.
func (r *Reader) salvageProof(ledger *registry.Ledger, id ir.MessageID, protocols protocol.Set) *ir.Proof {
	for incarnation := range ledger.Incarnation + 1 {
		for _, candidate := range salvageRecords(getLedgerDirectory(r.directory, ledger, incarnation), id) {
			if proof, err := r.buildRecordProof(candidate, id, protocols); err == nil {
				return proof
			}
		}
	}
	return nil
}

// buildRecordProof returns the verified proof of id from found, which lists id. Its ledger may have decided it under a
// revision that a move of the sequencer has omitted.
func (r *Reader) buildRecordProof(found *record, id ir.MessageID, protocols protocol.Set) (*ir.Proof, error) {
	proof, err := r.buildProofUnderRegistry(r.Registry, found, id, protocols)
	if err == nil || r.Registry.GetTerm() == 0 {
		return proof, err
	}
	registries, loadErr := netdir.Directory(r.directory).LoadSupersededRegistries(r.Registry)
	for _, superseded := range registries {
		if proof, err := r.buildProofUnderRegistry(superseded, found, id, protocols); err == nil {
			return proof, nil
		}
	}
	return nil, errors.Join(err, loadErr)
}

func (r *Reader) buildProofUnderRegistry(
	current *registry.Registry, found *record, id ir.MessageID, protocols protocol.Set,
) (*ir.Proof, error) {
	name, destination := current.FormatMessageID(id), current.GetLedgerName(id.Destination)
	if found.revisionCount > current.Revision() {
		return nil, ir.Errorf(ir.CodeInvalidRevision, "the proof of %s needs revision %d, and the archive has %d; run `hopgate archive` again",
			name, found.revisionCount, current.Revision())
	}
	history, err := ir.DecodeHistory(current.Network(), found.history)
	if err != nil {
		return nil, fmt.Errorf("record %d of ledger %s: %w", found.index, destination, err)
	}
	position := history.Find(id)
	if position < 0 {
		return nil, ir.Errorf(ir.CodeMalformed, "record %d of ledger %s lists %s but does not hold it", found.index, destination, name)
	}
	proof := &ir.Proof{Certificate: found.certificate}
	if proof.Journey, err = history.BuildJourney(position); err == nil {
		covers := r.listCovers(r.Registry.GetLedger(id.Destination), history, found.index)
		if refusal := verifier.ReplaceInvalidEvidence(current, protocols, proof.Journey, covers); refusal != nil {
			return nil, fmt.Errorf("record %d of ledger %s: %w", found.index, destination, refusal)
		}
		err = verifier.AttachRegistry(current, protocols, proof)
	}
	if err == nil {
		_, err = verifier.VerifyProof(current.Genesis(), protocols, proof)
	}
	if err != nil {
		return nil, fmt.Errorf("record %d of ledger %s gives an invalid proof: %w", found.index, destination, err)
	}
	return proof, nil
}

// findFirstRecord returns the record that holds id, from the directories of the ledger's incarnations, oldest first. If
// there is none, it describes their gaps and damage.
func (r *Reader) findFirstRecord(ledger *registry.Ledger, id ir.MessageID) (_ *record, defects []string, firstErr error) {
	var directories []*incarnationDirectory
	addDefect := func(incarnation int, defect string) {
		if incarnation > 0 {
			defect += fmt.Sprint(" in the directory of incarnation ", incarnation)
		}
		defects = append(defects, defect)
	}
	for incarnation := range ledger.Incarnation + 1 {
		directory := getLedgerDirectory(r.directory, ledger, incarnation)
		// The archiver writes a checkpoint, a segment and a marker in that order, so they are read in reverse.
		hadSegments := hasSegmentMarker(r.directory, ledger.ID, incarnation)
		search, err := searchDirectory(directory, id)
		if search.found != nil {
			return search.found, nil, err
		}
		firstErr = cmp.Or(firstErr, err)
		if search.segmentCount == 0 && hadSegments {
			remedy := "restore it from a backup"
			if incarnation == ledger.Incarnation {
				remedy += ", or run `hopgate archive`"
			}
			defects = append(defects, fmt.Sprintf("%s has no segment (%s)", directory, remedy))
		}
		for _, damage := range search.damage {
			addDefect(int(incarnation), damage)
		}
		directories = append(directories, openIncarnationDirectory(directory, search.absent))
	}
	for incarnation, gaps := range findGaps(directories) {
		for _, gap := range gaps {
			addDefect(incarnation, gap.String())
		}
	}
	if segments, _ := listSegments(getLedgerDirectory(r.directory, ledger, ledger.Incarnation+1)); len(segments) > 0 {
		defects = append(defects, fmt.Sprintf("the records of incarnation %d need revision %d, which is missing",
			ledger.Incarnation+1, r.Registry.Revision()+1))
	}
	return nil, defects, firstErr
}
