package ir

import "strings"

// NotRunPrefix starts the detail of an operation that was refused only because of the operations before it.
const NotRunPrefix = "not run: "

// LinkSharePrefix starts the detail of a send that was refused for its client's share of a rate-limited link.
const LinkSharePrefix = "link share: "

// StoredPrefix starts the detail of a CodeRateLimited that is the stored result of a SendKey, and so final. From rules
// version 5 on, it also starts that of such a CodeBacklogFull.
const StoredPrefix = "stored for its key: "

// UnstoredPrefix starts the detail of a transient refusal that has left an idempotency key unused because of
// ClientTransaction.KeepsKeysUnused.
const UnstoredPrefix = "not stored for its key: "

// IsUnstoredRefusal reports whether e, which may be nil, is a refusal with UnstoredPrefix.
func (e *Error) IsUnstoredRefusal() bool {
	return e != nil && strings.HasPrefix(e.Detail, UnstoredPrefix)
}

// IsLinkShareRefusal reports whether e, which may be nil, is a refusal with LinkSharePrefix.
func (e *Error) IsLinkShareRefusal() bool {
	return e != nil && e.Code == CodeRateLimited && strings.HasPrefix(e.Detail, LinkSharePrefix)
}

// IsTransientRefusal reports whether a send that was refused with e, which may be nil, can succeed later unchanged.
func (e *Error) IsTransientRefusal() bool {
	if e == nil {
		return false
	}
	switch e.Code {
	case CodeRateLimited, CodeBacklogFull, CodePaused, CodeOverloaded, CodeUnavailable, CodeTransactionExpired:
		return true
	}
	return e.Code == CodeTooLarge && strings.HasPrefix(e.Detail, NotRunPrefix)
}

// StopsOrderedChannel reports whether the later messages of an ordered channel must not pass a send that was refused
// with e, which may be nil. After CodeRolledBack the send can succeed once its owner has reconciled the restore.
func (e *Error) StopsOrderedChannel() bool {
	return e.IsTransientRefusal() || e != nil && e.Code == CodeRolledBack
}
