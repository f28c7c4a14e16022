package linkstate

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

const (
	signerRole = "link advertisement"
	// maxReportCount bounds the reports, and the hints, of one advertisement.
	maxReportCount = 4096
	maxSequence    = ir.MaxTime
)

// advertisement is all the faults that one ledger sees on its own links and its late queues, signed by one of its validators.
type advertisement struct {
	ledger ir.LedgerID
	// epoch and then sequence order a ledger's advertisements, so new keys supersede any that stolen keys have signed.
	epoch    uint32
	sequence uint64
	signer   int
	// body has the encoding of isBusy, hints and reports. It is decoded only if the advertisement is new.
	body      []byte
	signature ir.Signature
	isBusy    bool
	hints     []congestion.Hint
	reports   []ir.LinkReport
	// serial is the value of database.serial after its insertion.
	serial uint64
	// floodSerial is the serial of the ledger's last advertisement, up to this one, that every neighbour needs.
	floodSerial uint64
}

func (a *advertisement) appendSignedFields(buffer []byte) []byte {
	buffer = wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, a.ledger), a.epoch), a.sequence)
	return wire.AppendBytes(wire.AppendUint(buffer, a.signer), a.body)
}

func (a *advertisement) append(buffer []byte) []byte {
	return append(a.appendSignedFields(buffer), a.signature[:]...)
}

func readAdvertisement(reader *wire.Reader) *advertisement {
	read := &advertisement{
		ledger: ir.ReadLedgerID(reader), epoch: reader.Uint32(), sequence: reader.Bounded(maxSequence),
		signer: int(reader.Bounded(ir.MaxSigners)), body: reader.Blob(),
	}
	copy(read.signature[:], reader.Fixed(len(read.signature)))
	return read
}

func (a *advertisement) computeDigest(network ir.Hash) ir.Hash {
	return ir.HashForRole(signerRole, sha256.Sum256(a.appendSignedFields(network[:])))
}

// sign sets the body from the hints and reports, and the signature.
func (a *advertisement) sign(current *registry.Registry, keyring ir.Keyring) (err error) {
	a.body = wire.AppendUint(wire.AppendBool(a.body, a.isBusy), len(a.hints))
	for index := range a.hints {
		a.body = a.hints[index].Append(a.body)
	}
	for index := range a.reports {
		a.body = a.reports[index].Append(a.body)
	}
	key := current.GetValidators(a.ledger).GetEpoch(a.epoch).Keys[a.signer]
	a.signature, err = keyring.Sign(key, a.computeDigest(current.Network()))
	return err
}

// findEpoch returns the signer's epoch, or nil if current lacks it.
func (a *advertisement) findEpoch(current *registry.Registry) *registry.Epoch {
	if current.GetLedger(a.ledger) == nil {
		return nil
	}
	return current.GetValidators(a.ledger).GetEpoch(a.epoch)
}

// verify checks the signature under epoch, and sets the hints and reports from the body.
func (a *advertisement) verify(network ir.Hash, epoch *registry.Epoch, signatures *signature.Verifier, now ir.Time) error {
	if epoch.Revoked || now > cmp.Or(epoch.ValidUntil, ir.Never) || a.signer >= len(epoch.Keys) || !signatures.Verify(
		signature.Check{Key: epoch.Keys[a.signer], Digest: a.computeDigest(network), Signature: a.signature}) {
		return fmt.Errorf("the advertisement of ledger %d has no valid signature of member %d in epoch %d",
			a.ledger, a.signer, a.epoch)
	}
	a.body = slices.Clone(a.body) // The frame has other advertisements too.
	reader := wire.NewReader(a.body)
	a.isBusy = reader.Bool()
	for range reader.Bounded(maxReportCount) {
		a.hints = append(a.hints, congestion.ReadHint(reader, a.ledger))
	}
	for reader.Remaining() > 0 && reader.Err() == nil {
		report := *ir.ReadLinkReport(reader)
		if count := len(a.reports); report.Reporter != a.ledger || report.Fault == 0 || report.Fault == ir.LinkLimited ||
			count == maxReportCount ||
			count > 0 && report.Link <= a.reports[count-1].Link {
			reader.Fail("report %d is not a fault that ledger %d sees on a further link", count, a.ledger)
		}
		a.reports = append(a.reports, report)
	}
	return reader.Finish()
}

// findReport returns the report about link, or the zero value. a may be nil.
func (a *advertisement) findReport(link ir.LinkID) ir.LinkReport {
	if a != nil {
		compare := func(report ir.LinkReport, link ir.LinkID) int { return cmp.Compare(report.Link, link) }
		if index, isFound := slices.BinarySearchFunc(a.reports, link, compare); isFound {
			return a.reports[index]
		}
	}
	return ir.LinkReport{}
}

// database has the newest known advertisement of each ledger.
type database struct {
	// advertisements is ordered by serial.
	advertisements []*advertisement
	byLedger       map[ir.LedgerID]*advertisement
	serial         uint64
}

func (d *database) isNew(candidate *advertisement) bool {
	known := d.byLedger[candidate.ledger]
	return known == nil ||
		cmp.Or(cmp.Compare(candidate.epoch, known.epoch), cmp.Compare(candidate.sequence, known.sequence)) > 0
}

func (d *database) insert(added *advertisement) {
	replaced := d.byLedger[added.ledger]
	d.advertisements = slices.DeleteFunc(d.advertisements, func(a *advertisement) bool { return a == replaced })
	d.serial++
	added.serial, d.byLedger[added.ledger], d.advertisements = d.serial, added, append(d.advertisements, added)
}

// listAfter returns the advertisements with a serial above the given one.
func (d *database) listAfter(serial uint64) []*advertisement {
	index, _ := slices.BinarySearchFunc(d.advertisements, serial+1,
		func(a *advertisement, serial uint64) int { return cmp.Compare(a.serial, serial) })
	return d.advertisements[index:]
}
