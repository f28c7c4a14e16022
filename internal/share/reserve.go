package share

// Reserve divides the last quarter of a limit whose releases do not name an owner, such as the size
// of a queue. Below that quarter it records nothing. Within it, additions are charged to their
// owners, and a release relieves all of them in proportion.
//
// In every method, size is the amount of limit that is in use, which the caller counts.
type Reserve struct {
	Charges Quota `json:",omitzero"`
	// Members divides the charges of an owner that acts for others.
	Members map[string]Quota `json:",omitempty"`
}

// getExcess returns the part of size that lies in the last quarter of limit, or beyond it.
func getExcess(size, limit uint64) uint64 { return size - min(size, limit-limit/4) }

// Allows reports whether owner may add amount.
func (r *Reserve) Allows(owner string, amount, size, limit uint64) bool {
	before, after := getExcess(size, limit), getExcess(size+amount, limit)
	return after == 0 || Allows(limit/4, before, min(r.Charges.Used.Get(owner), before), after-before)
}

// Add charges amount, which size does not include yet, to owner.
func (r *Reserve) Add(owner string, amount, size, limit uint64) {
	r.Charges.Add(owner, getExcess(size+amount, limit)-getExcess(size, limit))
}

// AllowsMember is Allows for a member of owner. The members divide the owner's share as the owners divide limit.
// A member of several owners gets one share of limit in total, and beyond that 1/16 of the free part at each.
func (r *Reserve) AllowsMember(owner, member string, amount, size, limit uint64) bool {
	before, after := getExcess(size, limit), getExcess(size+amount, limit)
	if after == 0 {
		return true
	}
	usedByOwner := min(r.Charges.Used.Get(owner), before)
	used := min(r.Members[owner].Used.Get(member), usedByOwner)
	// The owner's share shrinks as other owners add, and another owner can name the member falsely. Neither may
	// exclude a member that holds little.
	free, usedInTotal := limit/4-min(after, limit/4), min(r.sumMemberCharges(member), before)
	isLight := 2*(usedInTotal+after-before) <= free || 16*(used+after-before) <= free
	if isLight && r.Members[owner].Total > 0 && usedByOwner+after-before <= 15*free {
		return true
	}
	return r.Allows(owner, amount, size, limit) &&
		(used == 0 || Allows(Get(limit/4, before-usedByOwner), usedByOwner, used, after-before) &&
			Allows(limit/4, before, usedInTotal, after-before))
}

func (r *Reserve) sumMemberCharges(member string) (sum uint64) {
	for _, members := range r.Members {
		sum += members.Used.Get(member)
	}
	return sum
}

// AddMember attributes to member what Add charges to owner for the same arguments.
func (r *Reserve) AddMember(owner, member string, amount, size, limit uint64) {
	added := getExcess(size+amount, limit) - getExcess(size, limit)
	if added == 0 {
		return
	}
	if r.Members == nil {
		r.Members = map[string]Quota{}
	}
	members := r.Members[owner]
	members.Add(member, added)
	r.Members[owner] = members
}

// Resize scales the charges after size has changed other than by the amounts of Add.
func (r *Reserve) Resize(size, limit uint64) {
	r.Charges.Scale(getExcess(size, limit), r.Charges.Total)
	for owner, members := range r.Members {
		members.Scale(r.Charges.Used.Get(owner), members.Total)
		if r.Members[owner] = members; members.Total == 0 {
			delete(r.Members, owner)
		}
	}
}
