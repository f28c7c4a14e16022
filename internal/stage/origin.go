package stage

import (
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Origin identifies the checkpoint of a delivered batch. It is zero for a client's transaction.
type Origin struct {
	Link ir.LinkID
	// EarliestAt is the checkpoint's time plus the sender's finality delay and the link's challenge window.
	EarliestAt ir.Time
}

// NewOrigin returns the origin of a batch on link whose checkpoint has checkpointTime.
func NewOrigin(link *registry.Profile, checkpointTime ir.Time) Origin {
	return Origin{Link: link.ID, EarliestAt: checkpointTime.Add(link.From.FinalityDelay + link.Link.ChallengeWindow)}
}

// FindOrigin returns the origin of an admitted transaction. hasMessages is false unless it is a client's or a batch.
func FindOrigin(current *registry.Registry, transaction []byte) (origin Origin, hasMessages bool) {
	if !ir.IsDeliveryTransaction(transaction) {
		return Origin{}, ir.IsClientTransaction(transaction)
	}
	delivery, err := ir.DecodeDelivery(transaction)
	if err != nil || current.GetProfile(delivery.Link) == nil {
		return Origin{}, false
	}
	return NewOrigin(current.GetProfile(delivery.Link), delivery.Checkpoint.Time), true
}
