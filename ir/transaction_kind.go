package ir

import "slices"

// IsClientTransaction reports whether encoded has a kind of ClientTransaction. It reads only the version and the kind.
func IsClientTransaction(encoded []byte) bool {
	return hasKind(encoded, transactionClient, transactionKeyedClient, transactionScopedClient)
}

// IsDeliveryTransaction reports whether encoded has the kind of a Delivery. It reads only the version and the kind.
func IsDeliveryTransaction(encoded []byte) bool {
	return hasKind(encoded, transactionDelivery, transactionCertifiedDelivery)
}

func hasKind(encoded []byte, kinds ...transactionKind) bool {
	return len(encoded) >= 2 && encoded[0] == Version && slices.Contains(kinds, transactionKind(encoded[1]))
}
