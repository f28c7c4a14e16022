package registry

import (
	"maps"
	"slices"
	"sort"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// FindRevision returns the first revision from minNumber on that has the entries of all of keys, or
// else the last revision. If that has format version 1, it prefers the first revision of version 2,
// provided that those entries have not changed in between, and that the proof needs no other revision of
// version 1: it would then carry all revisions up to the returned one.
func (r *Registry) FindRevision(minNumber uint64, keys []EntryKey) uint64 {
	searchFrom := func(start uint64, isFound func(*revisionHeader) bool) *revisionHeader {
		offset := sort.Search(int(r.Revision()-start), func(offset int) bool {
			return isFound(r.getHeader(start + uint64(offset)))
		})
		return r.getHeader(start + uint64(offset))
	}
	first := searchFrom(minNumber, func(header *revisionHeader) bool {
		return !slices.ContainsFunc(keys, func(key EntryKey) bool {
			return r.Genesis().encodeEntry(key) == nil && header.tree.findNode(key) == nil
		})
	})
	signed := searchFrom(first.number, (*revisionHeader).isRootSigned)
	isChanged := slices.ContainsFunc(keys, func(key EntryKey) bool {
		return first.tree.findNode(key) != signed.tree.findNode(key)
	})
	needsVersion1 := slices.ContainsFunc(r.headers[:signed.number], func(header *revisionHeader) bool {
		return !header.isRootSigned() && (header == signed || header.number == minNumber || header.operators != nil)
	})
	if first.number == 0 || isChanged || needsVersion1 {
		return first.number
	}
	return signed.number
}

// BuildExcerpts returns the excerpts that prove the entries with keysByRevision's keys at those
// revisions, with every earlier handover. It fails if one of them has format version 1.
func (r *Registry) BuildExcerpts(keysByRevision map[uint64][]EntryKey) (excerpts [][]byte, ok bool) {
	for _, header := range r.headers[:slices.Max(slices.Collect(maps.Keys(keysByRevision)))] {
		keys, isNeeded := keysByRevision[header.number]
		if !isNeeded && header.operators == nil {
			continue
		}
		if !header.isRootSigned() {
			return nil, false
		}
		var paths []ir.Hash
		for _, key := range keys {
			// A ledger's entry never changes, so the manifest's needs no proof.
			if key.kind != entryLedger || r.Genesis().encodeEntry(key) == nil {
				paths = append(paths, key.computePath())
			}
		}
		excerpts = append(excerpts, header.tree.appendPaths(header.quorum.Append(header.appendFields(nil)), paths, 0))
	}
	return excerpts, true
}

func decodeExcerpt(network ir.Hash, encoded []byte) (*revisionHeader, *entries, error) {
	reader, revealed := wire.NewReader(encoded), newEntries()
	header := &revisionHeader{
		number:    reader.Bounded(ir.MaxTime),
		bodyHash:  reader.Hash(),
		operators: readSigners(reader),
		quorum:    ir.ReadQuorum(reader),
		tree:      readTree(reader, revealed, 0),
	}
	header.digest = header.computeDigest(network, header.tree.getHash())
	if err := reader.Finish(); err != nil {
		return nil, nil, ir.Errorf(ir.CodeInvalidRevision, "excerpt of a revision: %v", err)
	}
	return header, revealed, nil
}

// OpenExcerpts verifies a proof's excerpts against the manifest and the revisions of r. It returns
// the partial registries at decidingNumber, or nil if there is no such excerpt, and at the last one.
//
// A partial registry has only the ledgers, links, key epochs and applications that the manifest and
// the excerpts prove, and of those only the fields of their entries are current. It serves lookups only.
func (r *Registry) OpenExcerpts(excerpts [][]byte, decidingNumber uint64) (deciding, last *Registry, err error) {
	last = r.Genesis()
	if decidingNumber == 0 {
		deciding = last
	}
	operators, previousNumber := last.records.Operators, uint64(0)
	for index, encoded := range excerpts {
		header, revealed, err := decodeExcerpt(r.network, encoded)
		if err != nil {
			return nil, nil, err
		}
		if header.number <= previousNumber {
			return nil, nil, ir.Errorf(ir.CodeInvalidRevision, "the excerpt of revision %d follows revision %d",
				header.number, previousNumber)
		}
		if err := header.checkSignatures(operators); err != nil {
			return nil, nil, err
		}
		if err := r.checkConsistency(header, previousNumber); err != nil {
			return nil, nil, err
		}
		if header.number == decidingNumber || index == len(excerpts)-1 {
			last = last.buildPartial(header, revealed)
		}
		if header.number == decidingNumber {
			deciding = last
		}
		if previousNumber = header.number; header.operators != nil {
			operators = header.operators
		}
	}
	return deciding, last, nil
}

// checkConsistency fails if r's revisions contradict an excerpt that follows the one of previousNumber.
func (r *Registry) checkConsistency(header *revisionHeader, previousNumber uint64) error {
	knownCount := uint64(len(r.headers))
	if header.number <= knownCount && header.digest != r.getHeader(header.number).digest {
		return ir.Errorf(ir.CodeInvalidRevision, "the proof's revision %d differs from the verifier's revision %[1]d",
			header.number)
	}
	for _, skipped := range r.headers[min(previousNumber, knownCount):min(header.number-1, knownCount)] {
		if skipped.operators != nil {
			return ir.Errorf(ir.CodeInvalidRevision,
				"the proof's revision %d is signed with operator keys that revision %d replaced",
				header.number, skipped.number)
		}
	}
	return nil
}
