package agent

import (
	"time"

	"github.com/fallowmere/hopgate/internal/balance"
	"github.com/fallowmere/hopgate/internal/ledger/ledgerclient"
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// revisionRetryDelay follows a revision that a ledger announced but did not supply.
const revisionRetryDelay = time.Second

// newLeaderPeriod is how long an agent may need to read what a ledger has not published during a change of its leader.
const newLeaderPeriod = 700 * time.Millisecond

// Ledger is an agent's connection to one ledger. It is silent until it is used.
type Ledger struct {
	linkquery.Client
	ID ir.LedgerID
	// Revision is the registry revision in the ledger's last response.
	Revision uint64

	host       *Host
	connection *ledgerclient.Client
	confirmed  confirmation
	roundTrip  balance.RoundTrip
	isFetching bool
	// newLeaderUntil is the monotonic time at which newLeaderPeriod ends.
	newLeaderUntil time.Duration
	// isInUse is set once the ledger is in Host.ledgers. Until then it is only a fallback source of revisions.
	isInUse bool
}

// Connect returns the connection to the ledger with id, which must be in the registry.
func (h *Host) Connect(id ir.LedgerID) *Ledger {
	ledger := h.openLedger(id)
	if !ledger.isInUse {
		ledger.isInUse, h.ledgers = true, append(h.ledgers, ledger)
	}
	return ledger
}

func (h *Host) openLedger(id ir.LedgerID) *Ledger {
	if ledger := h.ledgersByID[id]; ledger != nil {
		return ledger
	}
	replicas := h.Registry().GetValidators(id).Members
	ledger := &Ledger{ID: id, host: h, connection: ledgerclient.New(h.Env, id, replicas)}
	ledger.Client = linkquery.Client{Querier: confirmingQuerier{ledger}, OnRevision: ledger.observeRevision}
	ledger.WatchLeader(func() { ledger.newLeaderUntil = h.Env.Elapsed() + newLeaderPeriod })
	h.ledgersByID[id] = ledger
	for _, replica := range replicas {
		h.ledgersByReplica[replica] = ledger
	}
	return ledger
}

// Submit offers transaction to the leader, whose refusal goes to refused, which may be nil.
func (l *Ledger) Submit(transaction ir.Transaction, refused func(*ir.Error)) {
	l.connection.Submit(transaction.Encode(), refused)
}

// GetTime returns the ledger's current time. Unlike the wall clock, it is the time by which the ledger decides.
func (l *Ledger) GetTime() time.Time { return l.connection.GetTime() }

// GetBlockTime is GetTime at the resolution of block times.
func (l *Ledger) GetBlockTime() ir.Time { return ir.Time(l.GetTime().UnixMilli()) }

// WatchLeader calls changed for each new leader or term.
func (l *Ledger) WatchLeader(changed func()) { l.connection.WatchLeader(changed) }

// HasNewLeader reports whether the leader changed so recently that every agent may be late with the ledger's batches.
func (l *Ledger) HasNewLeader() bool { return l.host.Env.Elapsed() < l.newLeaderUntil }

// Subscribe delivers the publications on topic until cancel is called, and caches their certificates.
func (l *Ledger) Subscribe(topic statemachine.Topic, receive func(linkquery.Publication)) (cancel func()) {
	return l.connection.Subscribe(topic, func(encoded ledgerclient.Publication) {
		publication, err := l.DecodePublication(encoded.Statement, encoded.Certificate, encoded.Data)
		if err != nil || publication.Checkpoint.Ledger != l.ID {
			l.host.Env.Logger().Warn("dropped an invalid publication", "ledger", l.ID, "height", publication.Checkpoint.Height)
			return
		}
		publication.Certificate = l.trimCertificate(publication.Certificate)
		l.host.certificates.store(publication.Checkpoint, publication.Certificate)
		receive(publication)
	})
}

// Certify returns the validators' signatures of statement, exactly as many as their threshold. It
// does not verify them.
func (l *Ledger) Certify(statement ir.Statement, done func(ir.Quorum, *ir.Error)) {
	l.connection.Certify(statement.Encode(), func(certificate ir.Quorum, err *ir.Error) { done(l.trimCertificate(certificate), err) })
}

// GetCertificate is Certify for a checkpoint, with a cache. It may call done before it returns.
func (h *Host) GetCertificate(checkpoint ir.Checkpoint, done func(ir.Quorum, *ir.Error)) {
	h.certificates.get(checkpoint, done, func(finish func(ir.Quorum, *ir.Error)) {
		h.Connect(checkpoint.Ledger).Certify(checkpoint, finish)
	})
}

// DiscardCertificate removes the certificate of checkpoint from the cache.
func (h *Host) DiscardCertificate(checkpoint ir.Checkpoint) { h.certificates.delete(checkpoint) }

// trimCertificate keeps the signatures of the lowest members, because evidence has no spare signature.
func (l *Ledger) trimCertificate(certificate ir.Quorum) ir.Quorum {
	epoch := l.host.Registry().GetValidators(l.ID).GetEpoch(certificate.Epoch)
	if epoch == nil || len(certificate.Signatures) <= epoch.Threshold {
		return certificate
	}
	spare := certificate.Signers
	for range epoch.Threshold {
		spare &= spare - 1
	}
	return ir.Quorum{Epoch: certificate.Epoch, Signers: certificate.Signers &^ spare, Signatures: certificate.Signatures[:epoch.Threshold]}
}

func (l *Ledger) observeRevision(revision uint64) {
	l.Revision = revision
	if revision > l.host.Registry().Revision() {
		l.FetchRevision()
	}
}

// FetchRevision installs the revisions that the ledger has and the agent lacks.
func (l *Ledger) FetchRevision() {
	if l.isFetching {
		return
	}
	l.isFetching = true
	number := l.host.Registry().Revision() + 1
	l.GetRevision(number, func(signed []byte, _ *ir.Error) {
		current := l.host.Registry()
		if len(signed) > 0 && current.Revision() < number {
			next, err := current.Apply(signed)
			if err != nil {
				l.host.Env.Logger().Warn("refused a registry revision", "ledger", l.ID, "revision", number, "error", err)
			} else {
				l.host.installRegistry(next)
			}
		}
		switch known := l.host.Registry().Revision(); {
		case l.Revision <= known:
			l.isFetching = false
		case known >= number:
			l.isFetching = false
			l.FetchRevision()
		default:
			l.host.Env.After(revisionRetryDelay, func() { l.isFetching = false })
		}
	})
}
