package node

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
)

// offsetEnvironment adds an offset to the wall clock.
type offsetEnvironment struct {
	actor.Environment
	offset *atomic.Int64
}

func (e offsetEnvironment) Now() time.Time {
	return e.Environment.Now().Add(time.Duration(e.offset.Load()))
}

// linkFilter refuses the batches that agents submit on a halted link.
type linkFilter struct {
	actor.Actor
	env         actor.Environment
	haltedLinks *atomic.Pointer[[]ir.LinkID]
}

func (f linkFilter) Receive(from string, frame []byte) {
	if halted := *f.haltedLinks.Load(); len(halted) > 0 {
		if request, err := decodeRequest(frame); err == nil && request.Kind == clientwire.KindSubmit {
			if delivery, err := ir.DecodeDelivery(request.Payload); err == nil && slices.Contains(halted, delivery.Link) {
				refusal := ir.Errorf(ir.CodeUnavailable, "link %d is halted by fault injection; `hopgate chaos heal` resumes it", delivery.Link)
				f.env.Send(from, clientwire.Reply{ID: request.ID, Err: refusal}.Encode())
				return
			}
		}
	}
	f.Actor.Receive(from, frame)
}

// decodeRequest decodes a request, which may be in an envelope for another replica.
func decodeRequest(frame []byte) (clientwire.Request, error) {
	if envelope, err := clientwire.DecodeEnvelope(frame); err == nil && envelope.Kind == clientwire.KindForward {
		frame = envelope.Frame
	}
	return clientwire.DecodeRequest(frame)
}

func parseJSON[T any](contents []byte) (value T, err error) {
	err = json.Unmarshal(contents, &value)
	return value, err
}

// loadFaults sets the clock offset, the halted links, the degradation and the disk rate, and returns the blocked peers.
// A missing or invalid file injects no fault, nor does any file on a production network.
func (n *node) loadFaults() netdir.BlockedPeers {
	offset := loadFaultFile(n, n.Directory.GetClockPath(n.Name), func(contents []byte) (time.Duration, error) {
		return time.ParseDuration(strings.TrimSpace(string(contents)))
	})
	n.clockOffset.Store(int64(offset))
	halted := loadFaultFile(n, n.Directory.GetHaltedPath(n.Name), parseJSON[[]ir.LinkID])
	n.haltedLinks.Store(&halted)
	n.degradation.Store(new(loadFaultFile(n, n.Directory.GetDegradationPath(n.Name), parseJSON[netdir.Degradation])))
	n.diskThrottle.SetRate(loadFaultFile(n, n.Directory.GetDiskRatePath(n.Name), parseJSON[int]))
	return loadFaultFile(n, n.Directory.GetBlockedPath(n.Name), parseJSON[netdir.BlockedPeers])
}

func loadFaultFile[T any](n *node, path string, parse func([]byte) (T, error)) (none T) {
	contents, err := os.ReadFile(path)
	if err == nil && !n.Directory.HasFaultHooks() && netdir.FindRemoteProcess(n.newest.Load()) != nil {
		err = errors.New("the network is not on loopback, and was created without --fault-hooks")
	}
	if err == nil {
		var fault T
		if fault, err = parse(contents); err == nil {
			n.logger.Warn("fault injected", "file", path, "fault", fault)
			return fault
		}
	}
	if !errors.Is(err, fs.ErrNotExist) {
		n.logger.Error("ignoring a fault file", "file", path, "error", err)
	}
	return none
}
