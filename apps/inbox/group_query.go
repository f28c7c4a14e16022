package inbox

import (
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// The first bytes of the queries other than EncodeRead.
const (
	queryAssignment = 2
	queryGroups     = 3
)

// Assignment maps the partitions of a lease to their committed cursors.
type Assignment map[int]uint64

// Includes reports whether entry is in a partition of the lease, and not committed.
func (a Assignment) Includes(entry *Entry) bool {
	committed, isAssigned := a[GetPartition(&entry.Message)]
	return isAssigned && entry.Cursor > committed
}

// EncodeAssignmentQuery returns the query for the Assignment of a lease. It fails for a fenced one.
func EncodeAssignmentQuery(groupName string, lease uint64) []byte {
	return wire.AppendUint(wire.AppendBytes([]byte{queryAssignment}, groupName), lease)
}

func encodeAssignment(view app.View, request []byte) ([]byte, error) {
	reader := wire.NewReader(request)
	reader.Version(queryAssignment)
	groupName, lease := ir.ReadName(reader), reader.Uint()
	if err := reader.Finish(); err != nil {
		return nil, newRequestError(err)
	}
	g := loadGroup(view, groupName)
	if g == nil || g.findLease(lease) < 0 {
		return nil, newFencedError(groupName, lease)
	}
	var response []byte
	for index, p := range g.partitions {
		if p.lease == lease {
			response = wire.AppendUint(wire.AppendUint(response, index), p.committed.getCursor(view))
		}
	}
	return response, nil
}

// DecodeAssignment decodes the response to EncodeAssignmentQuery.
func DecodeAssignment(response []byte) (Assignment, error) {
	assignment, reader := Assignment{}, wire.NewReader(response)
	for reader.Remaining() > 0 && reader.Err() == nil {
		index := int(reader.Bounded(PartitionCount - 1))
		assignment[index] = reader.Uint()
	}
	return assignment, reader.Finish()
}

// GroupStatus describes a consumer group.
type GroupStatus struct {
	Name string `json:"name"`
	// Committed is the cursor up to which the group has committed every entry. Lag entries follow it.
	Committed uint64 `json:"committed"`
	Lag       uint64 `json:"lag"`
	// WorkerCount omits the workers whose lease has expired.
	WorkerCount int `json:"worker_count"`
	// ProgressAt is the last time at which Committed rose, or a call found it at the newest entry.
	ProgressAt time.Time `json:"progress_at"`
}

// EncodeGroupsQuery returns the query whose response is a JSON array of GroupStatus. It counts the leases that are valid
// at now, because an idle ledger's last block can be old.
func EncodeGroupsQuery(now ir.Time) []byte { return wire.AppendUint([]byte{queryGroups}, now) }

func encodeGroups(view app.View, request []byte) ([]byte, error) {
	reader := wire.NewReader(request)
	reader.Version(queryGroups)
	now := max(ir.Time(reader.Uint()), getTime(view))
	if err := reader.Finish(); err != nil {
		return nil, newRequestError(err)
	}
	var statuses []GroupStatus
	for _, entry := range loadIndex(view) {
		g, committed := loadGroup(view, entry.name), entry.committed.getCursor(view)
		g.removeExpiredWorkers(now, 0)
		statuses = append(statuses, GroupStatus{
			Name: g.name, Committed: committed, Lag: view.Queue().Next() - 1 - committed,
			WorkerCount: len(g.workers), ProgressAt: g.progressAt.Std().UTC(),
		})
	}
	return app.EncodeJSON(statuses), nil
}
