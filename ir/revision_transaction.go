package ir

// IsRevisionTransaction reports whether encoded has the kind of a revision. It reads only the version and the kind.
func IsRevisionTransaction(encoded []byte) bool {
	return len(encoded) >= 2 && encoded[0] == Version && transactionKind(encoded[1]) == transactionRevision
}
