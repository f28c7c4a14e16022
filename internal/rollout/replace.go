package rollout

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	maxPort         = 65535
	stateRecovering = string(ledger.RoleRecovering)
	// quorumTimeout lets an election or a probe's timeout pass before a replacement is refused.
	quorumTimeout      = 10 * time.Second
	quorumPollInterval = 250 * time.Millisecond
)

// Target is where a replica moves. Zero fields have defaults.
type Target struct {
	// Host names the machine; the default is the replica's.
	Host string
	// Address is the host's DNS name or IP address. The default is that of a known host, or else its name.
	Address string
	// Port is the port for other processes, and Port + 1 is the API's. The default follows the
	// highest port in use at Address, or is the replica's own on a new host.
	Port int
	// AllowsSharedHost accepts a host whose failure would then stop the ledger.
	AllowsSharedHost bool

	// vacatedHost names a host that loses all its processes, so that Host may take its address.
	vacatedHost string
}

// ReplaceReplica moves the replica called name to target, with a new validator key, a new TLS
// certificate and an empty disk, and revokes its earlier certificates. The other members keep their
// keys, so the new epoch is activated without waiting for the new host. The replica empties its disk
// itself, when it starts with the committed revision.
func (o *Operator) ReplaceReplica(ctx context.Context, name string, target Target, activation Activation) error {
	ledger := netdir.MapReplicasToLedgers(o.current)[name]
	if agent := o.current.GetProcess(name); ledger == nil && agent != nil && !isLocal(agent) {
		return o.moveAgent(ctx, agent, target, activation)
	}
	if ledger == nil {
		return ir.Errorf(ir.CodeInvalidArgument, "no replica is called %q; `hopgate ps` shows the names", name)
	}
	if ledger.Phase == registry.PhaseRetired {
		return ir.Errorf(ir.CodeInvalidArgument, "ledger %s is retired; `hopgate host replace` moves its replicas, and "+
			"`hopgate profile rotate --ledger %[1]s` replaces their signing keys", ledger.Name)
	}
	validators := o.current.GetValidators(ledger.ID)
	if int(validators.Active) < len(validators.Epochs) && !validators.Epochs[len(validators.Epochs)-1].Revoked {
		return ir.Errorf(ir.CodeInvalidArgument, "key set %s has an epoch that waits for activation; run `hopgate registry resume` first", validators.Name)
	}
	if _, err := activation.resolveGracePeriod(o.current); err != nil {
		return err
	}
	target, err := o.resolveTarget(o.current.GetProcess(name), target)
	if err != nil {
		return err
	}
	moved, err := moveProcess(o.current.GetAllRecords().Processes, *o.current.GetProcess(name), target)
	if err == nil && !target.AllowsSharedHost {
		err = checkMove(o.current, validators, &moved)
	}
	if err != nil {
		return err
	}
	if err := o.checkReplaceable(ctx, ledger, moved); err != nil {
		return err
	}
	previous := o.current.GetProcess(name)
	moved.Generation = o.getNextGeneration(previous)
	var change keyChange
	change.appendEpoch(o.current, change.addKeySet(validators), []string{name}, 0)
	changes := registry.Records{KeySets: change.keySets, Processes: []registry.Process{moved}}
	if err := o.saveRevision(ctx, fmt.Sprintf("replace %s at %s", name, moved.Address), changes, func() error {
		return o.saveReplacementSecrets(ctx, &change, moved)
	}); err != nil {
		return err
	}
	if isLocal(&moved) {
		if err := o.restartReplica(ctx, name); err != nil {
			return err
		}
	}
	if err := o.install(ctx); err != nil {
		return err
	}
	if err := o.activate(ctx, nil, change.keySets, activation); err != nil {
		return err
	}
	if isLocal(&moved) {
		return o.waitForProcesses(ctx, name)
	}
	o.Logf("Write the bundle with `hopgate bundle --host %s --output DIRECTORY`, install it on that host, and start %s there.", moved.Host, name)
	return nil
}

// saveReplacementSecrets saves the signing keys of change and the certificates of the new records moved.
func (o *Operator) saveReplacementSecrets(ctx context.Context, change *keyChange, moved ...registry.Process) error {
	authority, err := o.Directory.LoadAuthority()
	if err != nil {
		return err
	}
	for _, process := range moved {
		if err := o.prepareReplacement(ctx, o.current.GetProcess(process.Name), &process); err != nil {
			return err
		}
		if err := o.Directory.SaveProcess(authority, &process, nil); err != nil {
			return err
		}
	}
	return o.saveKeys(change)
}

// prepareReplacement records that a disk in the operator's directory is from before the replacement, and stops
// a replica that runs from there and will run elsewhere.
func (o *Operator) prepareReplacement(ctx context.Context, previous, moved *registry.Process) error {
	_, hasDiskGeneration, err := o.Directory.LoadDiskGeneration(previous.Name)
	if err == nil && !hasDiskGeneration && (isLocal(previous) || o.Directory.HasProcessRun(previous.Name)) {
		err = o.Directory.SaveDiskGeneration(previous.Name, previous.Generation)
	}
	if err != nil || isLocal(moved) {
		return err
	}
	state, err := o.Directory.GetProcessState(previous.Name)
	if state.PID != 0 {
		_, err = deploy.Down(ctx, o.Directory, deploy.Selection{Names: []string{previous.Name}})
	}
	return err
}

// retainDisk lets the local replica moved start on its present data, which may be the ledger's last log. It is for
// a replacement that has failed its check with cause, and may be committed nevertheless.
func (o *Operator) retainDisk(moved *registry.Process, cause error) error {
	if !isLocal(moved) || !o.Directory.HasProcessRun(moved.Name) {
		return nil
	}
	o.Logf("%s keeps its data if it is replaced: %v", moved.Name, cause)
	return o.Directory.SaveDiskGeneration(moved.Name, moved.Generation)
}

func (o *Operator) restartReplica(ctx context.Context, name string) error {
	o.Logf("Starting %s.", name)
	return o.addStartRemedy(deploy.RestartProcess(ctx, o.Directory, name))
}

// restartReplacedReplicas restarts the local replicas whose replacement is unfinished, and returns their names.
func (o *Operator) restartReplacedReplicas(ctx context.Context) (names []string, err error) {
	replacements := netdir.MapReplacementGenerations(o.current)
	for _, name := range slices.Sorted(maps.Keys(replacements)) {
		diskGeneration, exists, err := o.Directory.LoadDiskGeneration(name)
		isUnfinished := exists && diskGeneration < replacements[name] || isReplacementStaged(o.current, name)
		if err == nil && isUnfinished && isLocal(o.current.GetProcess(name)) {
			names, err = append(names, name), o.restartReplica(ctx, name)
		}
		if err != nil {
			return nil, err
		}
	}
	return names, nil
}

// isReplacementStaged reports whether an epoch waits for activation in which only the replica called name has a
// new key.
func isReplacementStaged(current *registry.Registry, name string) bool {
	return slices.ContainsFunc(listStagedKeySets(current), func(keySet registry.KeySet) bool {
		active, staged := keySet.GetEpoch(keySet.Active), keySet.Epochs[len(keySet.Epochs)-1]
		for index, member := range keySet.Members {
			if hasNewKey := active.Keys[index] != staged.Keys[index]; hasNewKey != (member == name) {
				return false
			}
		}
		return true
	})
}

// checkReplaceable repeats probeReplacement for up to quorumTimeout while too few members are current.
func (o *Operator) checkReplaceable(ctx context.Context, ledger *registry.Ledger, moved registry.Process) error {
	for start := time.Now(); ; {
		err := o.probeReplacement(ctx, ledger, moved)
		if ir.GetCode(err) != ir.CodeUnavailable || time.Since(start) > quorumTimeout ||
			!timeutil.Sleep(ctx, quorumPollInterval) {
			return err
		}
	}
}

// probeReplacement fails unless the other members can serve the ledger, and the old process is
// stopped or can be stopped from here: two processes in one slot could vote twice.
func (o *Operator) probeReplacement(ctx context.Context, ledger *registry.Ledger, moved registry.Process) error {
	local, err := o.Directory.GetProcessState(moved.Name)
	if err != nil {
		return err
	}
	currentCount, healthy := 0, deploy.ListHealthyReplicas(ctx, o.credentials, o.current, ledger.ID)
	validators := o.current.GetValidators(ledger.ID)
	for _, status := range deploy.ListReplicaStatuses(ctx, o.credentials, o.current, ledger.ID) {
		if status.Name == moved.Name && status.PID != local.PID {
			return ir.Errorf(ir.CodeInvalidArgument, "%s still runs on host %s; stop it there for good first",
				moved.Name, o.current.GetProcess(moved.Name).Host)
		}
		if status.Name != moved.Name && status.State != stateRecovering && slices.Contains(healthy, status.Name) {
			currentCount++
		}
	}
	if majority := len(validators.Members)/2 + 1; currentCount < majority {
		return ir.Errorf(ir.CodeUnavailable, "%d other replicas of %s are running and current, and a replacement "+
			"needs %d; `hopgate health` shows what the others lack",
			currentCount, ledger.Name, majority)
	}
	if isLocal(&moved) && moved.Address != o.current.GetProcess(moved.Name).Address {
		return deploy.CheckPorts([]registry.Process{moved})
	}
	return nil
}

// moveProcess returns the record of moved at target, beside processes.
func moveProcess(processes []registry.Process, moved registry.Process, target Target) (registry.Process, error) {
	target.Host = cmp.Or(target.Host, moved.Host)
	if err := registry.CheckName(target.Host); err != nil {
		return moved, ir.Errorf(ir.CodeInvalidArgument, "host %v", err)
	}
	if (target.Host == topology.LocalHost) != (moved.Host == topology.LocalHost) {
		return moved, ir.Errorf(ir.CodeInvalidArgument, "a process cannot move from host %s to %s: host %s is for networks without a hosts file, which listen on loopback only",
			moved.Host, target.Host, topology.LocalHost)
	}
	for _, process := range processes {
		if process.Host == target.Host {
			target.Address = cmp.Or(target.Address, netdir.GetHost(process.Address))
		}
	}
	target.Address = cmp.Or(target.Address, target.Host)
	if err := topology.CheckHostAddress(target.Address); err != nil {
		return moved, ir.Errorf(ir.CodeInvalidArgument, "%v", err)
	}
	if netdir.IsLoopback(net.JoinHostPort(target.Address, "1")) != netdir.IsLoopback(moved.Address) {
		return moved, ir.Errorf(ir.CodeInvalidArgument, "a process cannot move between %s and %s: only one is a loopback address",
			moved.Address, target.Address)
	}
	owners, nextPort := map[int]string{}, 0
	for _, process := range processes {
		for _, address := range []string{process.Address, process.APIAddress} {
			if hostAddress, port := splitAddress(address); hostAddress == target.Address {
				owners[port], nextPort = process.Name, max(nextPort, port+1)
			}
		}
	}
	_, ownPort := splitAddress(moved.Address)
	port := cmp.Or(target.Port, nextPort, ownPort)
	if port < 1 || port >= maxPort {
		return moved, ir.Errorf(ir.CodeInvalidArgument, "port is %d, expected 1 to %d", port, maxPort-1)
	}
	ports := []int{port, port + 1}
	if moved.Role != registry.RoleReplica {
		ports = ports[:1]
	}
	for _, used := range ports {
		if owner := owners[used]; owner != "" && owner != moved.Name {
			return moved, ir.Errorf(ir.CodeInvalidArgument, "port %d of %s belongs to %s; choose another with --port",
				used, target.Address, owner)
		}
	}
	moved.Host, moved.Address = target.Host, net.JoinHostPort(target.Address, strconv.Itoa(port))
	if moved.Role == registry.RoleReplica {
		moved.APIAddress = net.JoinHostPort(target.Address, strconv.Itoa(port+1))
	}
	return moved, nil
}

// splitAddress returns zero values for an address that is not host:port.
func splitAddress(address string) (host string, port int) {
	host, portText, _ := net.SplitHostPort(address)
	port, _ = strconv.Atoi(portText)
	return host, port
}
