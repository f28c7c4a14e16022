package ir

// IsLinkTransaction reports whether encoded has a kind that agents submit: any defined one except a client's
// transaction and a revision. It reads only the version and the kind.
func IsLinkTransaction(encoded []byte) bool {
	if len(encoded) < 2 || encoded[0] != Version {
		return false
	}
	kind := transactionKind(encoded[1])
	return kind > transactionClient && kind <= transactionStreamEnds && kind != transactionRevision
}
