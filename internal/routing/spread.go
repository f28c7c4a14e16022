package routing

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// FindPreferred returns the path that the source uses while nothing fails. It spreads pairs of ledgers
// over the allowed, unpaused paths whose floor exceeds that of Find by at most the source's
// SpreadTolerance: of those with the fewest hops, it returns the one with the lowest hashLedgers.
// Spreading over longer paths as well would add load to the hubs (journal/decisions/path-spreading.md).
func FindPreferred(current *registry.Registry, request Request) (Route, *ir.Error) {
	fastest, err := Find(current, request)
	if err != nil {
		return Route{}, err
	}
	return SelectPreferred(current, request, fastest), nil
}

// SelectPreferred is FindPreferred for a caller that has fastest, the result of Find for request.
func SelectPreferred(current *registry.Registry, request Request, fastest Route) Route {
	preferred, lowestHash := fastest, hashLedgers(current, fastest.Path)
	search := newSearch(current, request, false, preferred.Floor+current.GetLedger(request.Source).SpreadTolerance)
	search.maxHops = preferred.Path.Len()
	search.run(func(route Route) {
		hash := hashLedgers(current, route.Path)
		if cmp.Or(route.Path.Len()-preferred.Path.Len(), cmp.Compare(hash, lowestHash), cmp.Compare(route.Floor, preferred.Floor)) < 0 {
			preferred, lowestHash = route, hash
		}
	})
	return preferred
}

// hashLedgers is a rendezvous hash of the ledgers on path: a registry change moves only the pairs
// that gain or lose their lowest path. Parallel links hash alike, since they load the same ledgers.
func hashLedgers(current *registry.Registry, path ir.Path) uint64 {
	ids := binary.BigEndian.AppendUint16(nil, uint16(current.GetProfile(path[0]).From.ID))
	for _, link := range path.Links() {
		ids = binary.BigEndian.AppendUint16(ids, uint16(current.GetProfile(link).To.ID))
	}
	digest := sha256.Sum256(ids)
	return binary.BigEndian.Uint64(digest[:])
}
