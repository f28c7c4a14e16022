package ir

import "github.com/fallowmere/hopgate/internal/wire"

// Status states a message's verdict without its journey. It outlives the message's history.
type Status struct {
	ID      MessageID
	Verdict Verdict
	// Digest is the digest of the message that has Verdict. It is zero for a decision under rules
	// version 1, and with BySource before rules version 5 or once the source has pruned the digest.
	Digest Hash
	// BySource marks the source's statement that the message which it saved as ID settled with
	// Verdict. It outlives the digest that the destination retains.
	BySource bool
}

// GetSigner returns the ledger whose validators certify the statement.
func (s Status) GetSigner() LedgerID {
	if s.BySource {
		return s.ID.Source
	}
	return s.ID.Destination
}

// Encode implements Statement.
func (s Status) Encode() []byte {
	kind, digest := statementBoundStatus, s.Digest[:]
	switch isBound := s.Digest != (Hash{}); {
	case s.BySource && isBound:
		kind = statementBoundSourceStatus
	case s.BySource:
		kind, digest = statementSourceStatus, nil
	case !isBound:
		kind, digest = statementStatus, nil
	}
	return append(append(s.ID.Append([]byte{byte(kind)}), byte(s.Verdict)), digest...)
}

// readStatus reads what Status.Encode wrote after kind.
func readStatus(reader *wire.Reader, kind statementKind) Status {
	status := Status{ID: ReadMessageID(reader), BySource: kind == statementSourceStatus || kind == statementBoundSourceStatus}
	if kind == statementStatus {
		status.Verdict = ReadVerdict(reader)
	} else {
		status.Verdict = readEnum(reader, VerdictIDConflict)
	}
	if kind == statementBoundStatus || kind == statementBoundSourceStatus {
		status.Digest = readDigest(reader)
	}
	return status
}
