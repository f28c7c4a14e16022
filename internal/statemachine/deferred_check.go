package statemachine

import (
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/signature"
)

// DeferringMachine is a Machine that can admit a transaction before its signatures are verified.
type DeferringMachine interface {
	// AdmitUnverified is Admit, except that it may set Admission.Deferred. The leader must finish those checks in the
	// order of their admission, each before its transaction enters the log.
	AdmitUnverified(transaction []byte, now ir.Time) Admission
}

// DeferredCheck is the rest of an admission.
type DeferredCheck struct {
	// Signatures is what Finish will verify. Any goroutine may put it into the machine's signature.Verifier before.
	Signatures []signature.Check
	// Finish returns nil if the transaction may enter the log. Otherwise it has undone the admission, the leader must
	// drop the transaction, and Machine.FlushReports has the record of the refusal.
	Finish func() *ir.Error
}
