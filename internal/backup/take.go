package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// stallTimeout ends the transfer from a replica that has sent nothing for that long.
	stallTimeout = 15 * time.Second
	// sourceTimeout covers an election, and replicas that answer late.
	sourceTimeout = 5 * time.Second
	reportTimeout = 10 * time.Second
	maxErrorSize  = 1024
	// maxUnsyncedBytes bounds each sync of the output, behind which the logs of replicas on the same disk wait.
	maxUnsyncedBytes = 2 << 20
)

// Request is the parameters of Take.
type Request struct {
	Registry *registry.Registry
	// Client has the role of an administrator.
	Client *netdir.Client
	Ledger string
	// Replica, unless empty, is the only source.
	Replica    string
	OutputPath string
	Logf       func(format string, arguments ...any)
	OnProgress ProgressFunc
}

// Plan runs the checks of Take, and returns the replicas in the order in which it tries them: the followers, and then
// the leader.
func (r *Request) Plan(ctx context.Context) (sources []string, err error) {
	id, err := r.Registry.ResolveLedger(r.Ledger)
	if err != nil {
		return nil, err
	}
	if record := r.Registry.GetClient(r.getCredentials().Identity().Name); record != nil {
		if refusal := record.CheckRole(registry.ClientAdministrator); refusal != nil {
			return nil, refusal
		}
	}
	if members := r.Registry.GetValidators(id).Members; r.Replica != "" && !slices.Contains(members, r.Replica) {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "the replica is %q, expected one of %q", r.Replica, members)
	}
	if err := checkOutput(r.OutputPath, r.Registry.Network(), id); err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(sourceTimeout); time.Now().Before(deadline); {
		if sources = r.listSources(ctx, id); len(sources) > 0 {
			return sources, nil
		}
		if !timeutil.Sleep(ctx, servicePollInterval) {
			return nil, ctx.Err()
		}
	}
	return nil, ir.Errorf(ir.CodeUnavailable, "%s does not serve this client; check `hopgate health`", cmp.Or(r.Replica, r.Ledger))
}

func (r *Request) listSources(ctx context.Context, id ir.LedgerID) (sources []string) {
	statuses := deploy.ListReplicaStatuses(ctx, r.getCredentials(), r.Registry, id)
	slices.SortFunc(statuses, func(a, b netdir.ReplicaStatus) int { return cmp.Compare(b.Name, a.Name) })
	for _, role := range []ledger.Role{ledger.RoleFollower, ledger.RoleLeader} {
		for _, status := range statuses {
			if status.State == string(role) && cmp.Or(r.Replica, status.Name) == status.Name {
				sources = append(sources, status.Name)
			}
		}
	}
	return sources
}

func (r *Request) getCredentials() *keys.Credentials { return r.Client.Credentials }

// checkOutput fails if path has anything but a backup of the ledger id in network.
func checkOutput(path string, network ir.Hash, id ir.LedgerID) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if info.Mode().IsRegular() {
		existing, err := os.Open(path)
		if err != nil {
			return err
		}
		defer existing.Close()
		if header, err := readHeader(existing); info.Size() == 0 || err == nil && header.Network == network && header.LedgerID == id {
			return nil
		}
	}
	return ir.Errorf(ir.CodeInvalidArgument, "%s exists and is no backup of this ledger; choose another output file", path)
}

// Take saves a backup at OutputPath, which it replaces only with a complete and verified one. It then reports the
// backup's time to the ledger's replicas.
func (r *Request) Take(ctx context.Context) (file *File, err error) {
	sources, err := r.Plan(ctx)
	if err != nil {
		return nil, err
	}
	partial, err := lockPartialFile(r.OutputPath + ".partial")
	if err != nil {
		return nil, err
	}
	defer partial.Close()
	for _, source := range sources {
		r.Logf("Reading the state of %s.", source)
		file, err = r.download(ctx, source, partial)
		if _, isLocal := errors.AsType[*fs.PathError](err); err == nil || isLocal || ctx.Err() != nil {
			break
		}
		r.Logf("%s has failed: %v.", source, err)
	}
	if err == nil {
		_, err = partial.Write(file.Checksum[:])
	}
	if err == nil {
		err = atomicfile.Commit(partial, r.OutputPath)
	}
	if err != nil {
		_ = os.Remove(partial.Name()) // The next backup reuses a remaining file.
		return nil, fmt.Errorf("no backup is saved: %w", err)
	}
	file.Path = r.OutputPath
	r.reportBackup(ctx, file)
	return file, nil
}

// lockPartialFile opens the temporary file at path, which an interrupted command may have left.
func lockPartialFile(path string) (*os.File, error) {
	if err := atomicfile.CreateDirectory(filepath.Dir(path)); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	// The lock's previous holder may have renamed the file to the output since it was opened.
	opened, _ := file.Stat()
	named, _ := os.Stat(path)
	if errors.Is(err, unix.EWOULDBLOCK) || err == nil && !os.SameFile(opened, named) {
		err = ir.Errorf(ir.CodeUnavailable, "another backup is writing %s", path)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// download replaces the contents of output with a backup from the replica called source, without its checksum.
func (r *Request) download(ctx context.Context, source string, output *os.File) (*File, error) {
	_, err := output.Seek(0, io.SeekStart)
	if err := errors.Join(err, output.Truncate(0)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(openTimeout+stallTimeout, func() { cancel(errors.New("the transfer has stalled")) })
	defer timer.Stop()
	body, err := r.sendRequest(ctx, http.MethodGet, source, netdir.BackupPath)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	defer body.Close()
	file, err := readContents(ctx, io.TeeReader(stallReader{body, timer}, &syncingWriter{file: output}), newStreamChecker, r.OnProgress)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return file, nil
}

// syncingWriter syncs file after every maxUnsyncedBytes.
type syncingWriter struct {
	file          *os.File
	unsyncedBytes int
}

func (w *syncingWriter) Write(data []byte) (int, error) {
	count, err := w.file.Write(data)
	if w.unsyncedBytes += count; err == nil && w.unsyncedBytes >= maxUnsyncedBytes {
		w.unsyncedBytes, err = 0, w.file.Sync()
	}
	return count, err
}

// stallReader lets timer expire if a read blocks for stallTimeout.
type stallReader struct {
	io.Reader
	timer *time.Timer
}

func (r stallReader) Read(buffer []byte) (int, error) {
	r.timer.Reset(stallTimeout)
	defer r.timer.Stop()
	return r.Reader.Read(buffer)
}

func (r *Request) sendRequest(ctx context.Context, method, replica, path string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+r.Registry.GetProcess(replica).APIAddress+path, http.NoBody)
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{
		TLSClientConfig: r.getCredentials().ClientConfig(replica), TLSHandshakeTimeout: stallTimeout, DisableKeepAlives: true,
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorSize))
		return nil, fmt.Errorf("%s: %q", response.Status, bytes.TrimSpace(text))
	}
	return response.Body, nil
}

// reportBackup lets the replicas export the age of file. One that misses it keeps the age of an earlier backup.
func (r *Request) reportBackup(ctx context.Context, file *File) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	path := netdir.BackupPath + "?time=" + url.QueryEscape(file.TakenAt.Format(time.RFC3339Nano))
	var group sync.WaitGroup
	for _, name := range r.Registry.GetValidators(file.LedgerID).Members {
		group.Go(func() {
			if body, err := r.sendRequest(ctx, http.MethodPost, name, path); err == nil {
				body.Close()
			}
		})
	}
	group.Wait()
}
