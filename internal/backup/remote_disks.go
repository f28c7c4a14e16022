package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/registry"
)

// A restored ledger's replicas are stopped when the operator signs. So a replica of another ledger that runs from the
// same directory reports whether their disks are intact.

// diskQueryTimeout covers reading a log of several GB.
const diskQueryTimeout = 15 * time.Second

// diskQuery is the body of a request to netdir.DiskQueryPath. The answer is true if the disk of Replica is an original
// with every block of the backup that Position and EncodedSpans describe.
type diskQuery struct {
	Replica      string           `json:"replica"`
	Position     storage.Position `json:"position"`
	EncodedSpans []byte           `json:"encoded_spans"`
}

// ServeDiskQuery serves netdir.DiskQueryPath for the replicas of directory. It does not authorize its callers.
func ServeDiskQuery(response http.ResponseWriter, request *http.Request, directory netdir.Directory, current *registry.Registry) {
	var query diskQuery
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
	_ = json.NewEncoder(response).Encode(isOriginal) // The caller has gone.
}

// countRemoteOriginals is the count of inspectDisks for the target's remote replicas, as far as their hosts answer.
func (r *restoreRun) countRemoteOriginals(ctx context.Context, target *Target) int {
	if r.DiscardsDisks {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, diskQueryTimeout)
	defer cancel()
	var originalCount atomic.Int32
	var group sync.WaitGroup
	for _, name := range target.Remote {
		group.Go(func() {
			if r.isRemoteOriginal(ctx, target.Backup, name) {
				originalCount.Add(1)
			}
		})
	}
	group.Wait()
	return int(originalCount.Load())
}

// isRemoteOriginal sends a diskQuery to the replicas on the host of the one called name, until one answers.
func (r *restoreRun) isRemoteOriginal(ctx context.Context, file *File, name string) (isOriginal bool) {
	body, _ := json.Marshal(diskQuery{name, file.state.ToPosition(), file.state.Spans.Encode()}) // Its types cannot fail.
	host := r.current.GetProcess(name).Host
	for _, process := range r.current.Records().Processes {
		if process.Host != host || process.APIAddress == "" {
			continue
		}
		if response, err := sendRequest(ctx, r.credentials, &process, http.MethodPost, netdir.DiskQueryPath, bytes.NewReader(body)); err == nil {
			err = json.NewDecoder(response.Body).Decode(&isOriginal)
			if response.Body.Close(); err == nil {
				return isOriginal
			}
		}
	}
	return false
}
