package gateway

import (
	"github.com/fallowmere/hopgate/internal/gateway/apphost"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/destination"
	"github.com/fallowmere/hopgate/internal/gateway/history"
	"github.com/fallowmere/hopgate/internal/gateway/links"
	"github.com/fallowmere/hopgate/internal/gateway/producers"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/internal/gateway/restore"
	"github.com/fallowmere/hopgate/internal/gateway/revisions"
	"github.com/fallowmere/hopgate/internal/gateway/routegroup"
	"github.com/fallowmere/hopgate/internal/gateway/source"
	"github.com/fallowmere/hopgate/internal/gateway/witness"
	"github.com/fallowmere/hopgate/ir"
)

// state is the part of the replicated state that lives in memory. Its size depends on the number
// of links, streams and clients, not on the backlog. Save stores it as JSON, so the names of the exported
// fields, here and in the types that it holds, are a disk format. Lists are in order of creation.
type state struct {
	contextState
	linksState
	historyState
	producersState
	hostState
	destinationState
	routeGroupState
	sourceState
	witnessState
	revisionsState
	Restore  restore.State
	Restarts []restore.Restart `json:",omitzero"`
	Shares   shares            `json:",omitzero"`

	Network ir.Hash
	Ledger  ir.LedgerID
	// Digest is that of the last applied block.
	Digest   ir.Hash
	PrunedAt ir.Time
	// PublishedAt is the time of the last published checkpoint.
	PublishedAt ir.Time
}

// Each part has a pointer to its own State. These aliases embed them in state, so their fields are stored side by
// side, and no two may have the same name.
type (
	contextState     = block.State
	linksState       = links.State
	historyState     = history.State
	producersState   = producers.State
	hostState        = apphost.State
	destinationState = destination.State
	routeGroupState  = routegroup.State
	sourceState      = source.State
	witnessState     = witness.State
	revisionsState   = revisions.State
)

// shares is each owner's part of the ledger's limits.
type shares struct {
	source.SendShares
	routegroup.RetryShares
	producers.ClientShares
	// Refusals divides the rate of the refusal log.
	Refusals quota.SharedRate `json:",omitzero"`
}
