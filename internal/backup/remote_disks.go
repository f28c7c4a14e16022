package backup

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/registry"
)

// A restored ledger's replicas are stopped when the operator signs. So a replica of another ledger that runs from the
// same directory reports whether their disks are intact.

// ServeDiskQuery serves netdir.DiskQueryPath for the replicas of directory. It does not authorize its callers.
func ServeDiskQuery(response http.ResponseWriter, request *http.Request, directory netdir.Directory, current *registry.Registry) {
	var query deploy.DiskQuery
	file := File{Header: Header{Network: current.Network()}}
	err := json.NewDecoder(http.MaxBytesReader(response, request.Body, maxHeaderSize)).Decode(&query)
	if err == nil {
		file.state, err = raftlog.DecodeStoredState(query.Position, query.EncodedSpans)
	}
	if err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
		return
	}
	record := netdir.MapReplicasToLedgers(current)[query.Replica]
	residency, err := directory.LoadResidency(current)
	if record == nil || err != nil || residency.CheckProcess(current.GetProcess(query.Replica)) != nil {
		http.Error(response, "that replica does not run from this directory", http.StatusNotFound)
		return
	}
	file.LedgerID = record.ID
	// The restore on this host reports a disk that it cannot replace.
	_, isOriginal, _ := file.inspectDisk(directory.GetDataDirectory(query.Replica), query.Replica, false)
	generation, _, _ := directory.LoadDiskGeneration(query.Replica) // It is 0 after an error.
	isOriginal = isOriginal && generation >= query.MinGenerations[query.Replica]
	_ = json.NewEncoder(response).Encode(isOriginal) // The caller has gone.
}

// countRemoteOriginals is the count of inspectDisks for the target's remote replicas, as far as their hosts answer.
func (r *restoreRun) countRemoteOriginals(ctx context.Context, target *Target) int {
	if r.DiscardsDisks {
		return 0
	}
	state := &target.Backup.state
	query := deploy.DiskQuery{Position: state.ToPosition(), EncodedSpans: state.Spans.Encode()}
	return deploy.CountOriginalDisks(ctx, r.credentials, r.current, target.Remote, query)
}
