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
	sourceTimeout   = 5 * time.Second
	recoveryTimeout = 2 * time.Minute
	reportTimeout   = 10 * time.Second
	maxErrorSize    = 1024
	// maxUnsyncedBytes bounds each sync of the output, behind which the logs of replicas on the same disk wait.
	maxUnsyncedBytes = 2 << 20
)

var (
	// errTooSlow ends a backup, because every other replica would end the transfer too.
	errTooSlow       = errors.New("write the backup to a faster disk or over a faster link, or give the replicas more free space")
	errCorruptSource = errors.New("the replica has found corrupt data, and recovers from its peers")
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

	// targetPath is the result of resolveOutput.
	targetPath string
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
	if r.targetPath, err = resolveOutput(r.OutputPath); err != nil {
		return nil, err
	}
	if err := checkOutput(r.targetPath, r.Registry.Network(), id); err != nil {
		return nil, err
	}
	if r.Registry.GetPhase(id) == registry.PhaseRetired {
		r.Logf("Ledger %s is retired, so no backup of it can be restored.", r.Ledger)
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

// resolveOutput returns the file to which path leads if it is a symbolic link, which a rename would replace, and otherwise
// path. It refuses a link without a target, which may be on a volume that is not mounted.
func resolveOutput(path string) (string, error) {
	if _, err := os.Readlink(path); err != nil {
		return path, nil //nolint:nilerr // checkOutput reports a path that is unusable.
	}
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return "", ir.Errorf(ir.CodeInvalidArgument, "%s is a symbolic link without a target (%v); mount or create that file, "+
			"which may be empty, or choose another output file", path, err)
	}
	return target, nil
}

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
	partial, err := lockPartialFile(r.targetPath + ".partial")
	if err != nil {
		return nil, err
	}
	defer partial.Close()
	for _, source := range sources {
		r.Logf("Reading the state of %s.", source)
		file, err = r.download(ctx, source, partial)
		if _, isLocal := errors.AsType[*fs.PathError](err); err == nil || isLocal || errors.Is(err, errTooSlow) || ctx.Err() != nil {
			break
		}
		r.Logf("%s has failed: %v.", source, err)
		// If the next source had corrupt data too, the ledger could lose its quorum.
		if errors.Is(err, errCorruptSource) && r.Replica == "" && !r.waitForRecovery(ctx, source) {
			err = fmt.Errorf("%s has not recovered yet; repeat the command once `hopgate health` reports no problem", source)
			break
		}
	}
	if err == nil {
		_, err = partial.Write(file.Checksum[:])
	}
	if err == nil {
		err = atomicfile.Commit(partial, r.targetPath)
	}
	if err != nil {
		_ = os.Remove(partial.Name()) // The next backup reuses a remaining file.
		return nil, fmt.Errorf("no backup is saved: %w", err)
	}
	file.Path = r.OutputPath
	r.reportBackup(ctx, file)
	return file, nil
}

// waitForRecovery reports whether the replica called name serves within recoveryTimeout.
func (r *Request) waitForRecovery(ctx context.Context, name string) bool {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for id, _ := r.Registry.ResolveLedger(r.Ledger); !slices.Contains(r.listSources(ctx, id), name); {
		if !timeutil.Sleep(ctx, servicePollInterval) {
			return false
		}
	}
	return true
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
	response, err := r.sendRequest(ctx, http.MethodGet, source, netdir.BackupPath)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	defer response.Body.Close()
	input := io.TeeReader(stallReader{response.Body, timer}, &syncingWriter{file: output})
	file, err := readContents(ctx, input, newStreamChecker, r.OnProgress)
	switch cause, kind := response.Trailer.Get(errorTrailer), response.Trailer.Get(errorKindTrailer); {
	case err == nil:
		return file, nil
	case kind == kindRevoked:
		return nil, fmt.Errorf("%s has ended the transfer: %q; %w", source, cause, errTooSlow)
	case kind == kindCorrupt:
		return nil, fmt.Errorf("%w: %q", errCorruptSource, cause)
	case cause != "":
		return nil, fmt.Errorf("it cannot read its state: %q", cause)
	}
	return nil, cmp.Or(context.Cause(ctx), err)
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

func (r *Request) sendRequest(ctx context.Context, method, replica, path string) (*http.Response, error) {
	return sendRequest(ctx, r.getCredentials(), r.Registry.GetProcess(replica), method, path, http.NoBody)
}

// sendRequest fails unless the response of replica has the status 200.
func sendRequest(
	ctx context.Context, credentials *keys.Credentials, replica *registry.Process, method, path string, body io.Reader,
) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+replica.APIAddress+path, body)
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{
		TLSClientConfig: credentials.ClientConfig(replica.Name), TLSHandshakeTimeout: stallTimeout, DisableKeepAlives: true,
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
	return response, nil
}

// reportBackup lets the replicas export the age of file. One that misses it keeps the age of an earlier backup.
func (r *Request) reportBackup(ctx context.Context, file *File) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	path := netdir.BackupPath + "?time=" + url.QueryEscape(file.TakenAt.Format(time.RFC3339Nano))
	var group sync.WaitGroup
	for _, name := range r.Registry.GetValidators(file.LedgerID).Members {
		group.Go(func() {
			if response, err := r.sendRequest(ctx, http.MethodPost, name, path); err == nil {
				response.Body.Close()
			}
		})
	}
	group.Wait()
}
