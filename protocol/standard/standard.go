// Package standard lists the protocols that are built into Hopgate.
package standard

import (
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/protocol/committee"
	"github.com/fallowmere/hopgate/protocol/lightclient"
	"github.com/fallowmere/hopgate/protocol/optimistic"
)

// NewSet returns the committee, light client and optimistic protocols.
func NewSet() protocol.Set {
	return protocol.NewSet(committee.Protocol{}, lightclient.Protocol{}, optimistic.Protocol{})
}
