package health

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	maxApplyLag    = 3 * time.Second
	maxDiskJobAge  = 10 * time.Second
	maxClockOffset = time.Second
	// apiStartDelay is the uptime at the start of an observation below which a replica's API may not listen yet.
	apiStartDelay = 2 * time.Second
	// expiryWarningPeriod is how long before its expiry a certificate gives a finding.
	expiryWarningPeriod = 14 * 24 * time.Hour

	// reloadErrorText is in an answer of a replica's API that has the same code as a failed connection.
	reloadErrorText = "is stopping or reloading its state"

	installationRemedy = "run `hopgate bundle --host HOST --output DIRECTORY`, " +
		"and copy processes/ and revisions/ to that host"
	// containerRemedy follows a remedy with up. Only a container's own volume shows that the process runs in one.
	containerRemedy = "; if a process runs in a container, restart that container instead of `down` and `up`"
	renewalRemedy   = "run %s in the operator's directory; for a host with a bundle, also " + installationRemedy
)

// processSymptom is a process's problem without its name, so that processes with equal symptoms share a finding.
type processSymptom struct {
	cause  Cause
	detail string
	// isOutage is set if the process does no work, and isPast if it has recovered.
	isOutage, isPast bool
	// hasEmptyMajority is set if the process is a replica with an empty disk, like most of its ledger's.
	hasEmptyMajority bool
	// isUnstarted is set if that is because the ledger awaits its first start.
	isUnstarted bool
	// isStarved is set if a lack of CPU can explain the symptom, and replaces the remedy of its cause.
	isStarved bool
}

// describe returns the problem of the processes called names.
func (s processSymptom) describe(names []string) *Problem {
	problem, arguments := newProblem(s.cause, "%s %s", formatNames(names), s.detail), strings.Join(names, " ")
	if len(names) > 1 {
		problem.Reason = "each of " + problem.Reason
	}
	if s.isStarved {
		problem.Reason += "; it waits for a core most of the time, which can explain that"
		problem.Remedy = fmt.Sprintf(starvationRemedy, "its host")
		return problem
	}
	switch s.cause {
	case CauseStopped:
		problem.setRemedy("run %s", "up "+arguments)
	case CauseFailed:
		problem.setRemedy("correct that error, then run %s", "up "+arguments)
	case CauseUnresponsive:
		problem.setRemedy("send it SIGCONT if it was paused, and give its host more CPU or lower the load if that is busy; "+
			"otherwise run %s and %s", "down "+arguments, "up "+arguments)
	case CauseUnreachable:
		problem.setRemedy("check its host, and the network and firewall between this machine and its address")
	case CauseUnauthorized:
		problem.setRemedy("run %s, or select another client with --client", "registry resume")
	case CauseOverloaded:
		problem.setRemedy(overloadRemedy)
	case CauseCertificateExpired:
		problem.setRemedy(renewalRemedy+"; then run %s", "certificate renew "+arguments, "up "+arguments)
	case CauseCertificateRevoked, CauseKeyMissing:
		problem.setRemedy(installationRemedy + "; no restart is needed")
	case CauseMixedReleases:
		problem.setRemedy("install this release, then run %s and %s", "down "+arguments, "up "+arguments)
	case CauseDiskFull:
		problem.setRemedy("free space on that disk, then run %s", "up "+arguments)
	case CauseDiskStalled:
		problem.setRemedy("repair its disk or storage service; it continues once the write ends")
	case CauseCertificateExpiring, CauseCertificateInvalid:
		problem.setRemedy(renewalRemedy, "certificate renew "+arguments)
	case CauseClockOffset:
		problem.setRemedy("synchronize the wrong one of the two clocks; no restart is needed")
	case CauseApplyLag:
		problem.setRemedy("give its host more CPU or a faster disk, or lower the load")
	case CauseSaturated:
		problem.setRemedy("give its host more or faster cores, stop other work there, or lower the load")
	case CauseDiskEmpty, CauseDiskOld, CauseDiskCorrupt, CauseRecovering:
		if s.isUnstarted {
			problem.setRemedy("its ledger is new; run %s unless it runs, and follow the ledger's remedy", "up "+arguments)
		} else if s.hasEmptyMajority {
			problem.setRemedy("most disks of its ledger are empty, so it cannot recover; put them back if they exist, and run %s. "+
				"Otherwise follow the ledger's remedy once its replicas run", "up "+arguments)
		} else if !s.isPast {
			problem.setRemedy("run %s, which returns once it has recovered from the other replicas", "up "+arguments)
		}
	}
	return problem
}

// diagnoseProcesses fills outages. It groups the processes of one ledger, or of one agent role, by symptom.
func (d *diagnosis) diagnoseProcesses() (findings []Finding) {
	type groupKey struct {
		processSymptom
		ledger *registry.Ledger
		role   string
	}
	var order []groupKey
	groups := map[groupKey][]string{}
	canProbe := d.canProbeProcesses()
	if !canProbe {
		problem := newProblem(CauseUnreachable,
			"this machine reaches no transport port, so agents, clocks and partitions are not checked")
		findings = append(findings, Finding{Kind: KindProcess, Name: "all", Condition: OK, Problem: *problem})
	}
	downHosts := d.listDownHosts(canProbe)
	if len(downHosts) > 0 {
		findings = append(findings, d.diagnoseHosts(downHosts))
	}
	for _, process := range d.Registry.Records().Processes {
		for _, symptom := range d.listSymptoms(process.Name, canProbe) {
			if slices.Contains(downHosts, process.Host) || d.isRecoveryWaitingForHost(process.Name, symptom) {
				continue
			}
			symptom.hasEmptyMajority = symptom.isEmptyDisk() && d.hasMostlyEmptyDisks(d.ledgersByReplica[process.Name], canProbe)
			symptom.isUnstarted = symptom.hasEmptyMajority && slices.Contains(d.UnstartedLedgers, d.ledgersByReplica[process.Name].Name)
			key := groupKey{processSymptom: symptom, ledger: d.ledgersByReplica[process.Name], role: process.Role}
			if groups[key] == nil {
				order = append(order, key)
			}
			groups[key] = append(groups[key], process.Name)
		}
	}
	for _, key := range order {
		names := groups[key]
		finding := Finding{Kind: KindProcess, Name: names[0], Condition: Degraded, Problem: *key.describe(names)}
		if key.ledger != nil {
			finding.Ledgers = []string{key.ledger.Name}
		}
		if len(names) > 1 {
			finding.Name = strings.Join(append(slices.Clone(finding.Ledgers), key.role+"s"), " ")
		}
		if key.isPast {
			finding.Condition = OK
		} else {
			d.addHostsToRemedy(&finding.Problem, key.processSymptom, names)
		}
		if key.cause == CauseStateDiverged {
			d.setDivergenceRemedy(&finding.Problem, key.ledger, names)
		}
		for _, name := range names {
			if key.isOutage {
				d.outages[name] = cmp.Or(d.outages[name], &finding.Problem)
			}
		}
		findings = append(findings, finding)
	}
	return findings
}

func (s processSymptom) isEmptyDisk() bool { return s.cause == CauseDiskEmpty && !s.isPast }

// hasMostlyEmptyDisks is hasEmptyMajority that also counts stopped replicas.
func (d *diagnosis) hasMostlyEmptyDisks(record *registry.Ledger, canProbe bool) bool {
	members, emptyCount := d.listMembers(record), 0
	for _, name := range members {
		if slices.ContainsFunc(d.listSymptoms(name, canProbe), processSymptom.isEmptyDisk) {
			emptyCount++
		}
	}
	return emptyCount > len(members)/2
}

// addHostsToRemedy names the hosts of the processes called names in problem, which describes their symptom. A host
// starts only its own processes, so a remedy with up is repeated for each.
func (d *diagnosis) addHostsToRemedy(problem *Problem, symptom processSymptom, names []string) {
	namesByHost := map[string][]string{}
	for _, name := range names {
		host := d.Registry.GetProcess(name).Host
		namesByHost[host] = append(namesByHost[host], name)
	}
	hasStart := slices.ContainsFunc(problem.Commands, func(arguments []string) bool { return arguments[0] == "up" })
	if len(namesByHost) > 1 && hasStart {
		var remedies []string
		problem.Commands = nil
		for _, host := range slices.Sorted(maps.Keys(namesByHost)) {
			part := symptom.describe(namesByHost[host])
			remedies = append(remedies, part.Remedy+" (host "+host+")")
			problem.Commands = append(problem.Commands, part.Commands...)
		}
		problem.Remedy = strings.Join(remedies, "; ")
	} else if hosts := d.listRemoteHosts(names); len(hosts) > 0 {
		problem.Remedy += " (host " + formatNames(hosts) + ")"
	}
	if hasStart && slices.ContainsFunc(names, func(name string) bool { return d.Processes[name].IsExternal }) {
		problem.Remedy += containerRemedy
	}
}

func (d *diagnosis) listRemoteHosts(names []string) (hosts []string) {
	for _, name := range names {
		process := d.Registry.GetProcess(name)
		isRemote := d.Processes[name].IsExternal || !netdir.IsLoopback(process.Address)
		if isRemote && !slices.Contains(hosts, process.Host) {
			hosts = append(hosts, process.Host)
		}
	}
	return hosts
}

// canProbeProcesses is false if APIs answer and no transport port does, as behind a firewall. Failed probes
// then say nothing about the processes.
func (d *diagnosis) canProbeProcesses() bool {
	hasAPIAnswer := false
	for name, observed := range d.Processes {
		if observed.Err == nil {
			return true
		}
		replica := d.findReplica(name)
		hasAPIAnswer = hasAPIAnswer ||
			replica != nil && (replica.Err == nil || isClientRefusal(replica.Err))
	}
	return !hasAPIAnswer
}

// findReplica returns the answer of the API of the process called name, or nil.
func (d *diagnosis) findReplica(name string) *client.ReplicaStatus {
	if ledger := d.ledgersByReplica[name]; ledger != nil {
		replicas := d.Ledgers[ledger.Name].Replicas
		hasName := func(r client.ReplicaStatus) bool { return r.Name == name }
		if index := slices.IndexFunc(replicas, hasName); index >= 0 {
			return &replicas[index]
		}
	}
	return nil
}

func (d *diagnosis) listSymptoms(name string, canProbe bool) (symptoms []processSymptom) {
	observed, isObserved := d.Processes[name]
	replica := d.findReplica(name)
	isServing := replica != nil && replica.Err == nil
	if observed.Identity.CheckGeneration(d.Registry.GetGeneration(name)) != nil {
		detail := "cannot open or accept connections: its TLS certificate is revoked"
		return []processSymptom{{cause: CauseCertificateRevoked, detail: detail, isOutage: true}}
	}
	switch expiry := cmp.Or(observed.CertificateExpiry, observed.Local.CertificateExpiry); {
	case expiry.IsZero():
	case expiry.Before(observed.EndedAt):
		detail := "cannot open or accept connections: its TLS certificate expired on " + formatDate(expiry)
		return []processSymptom{{cause: CauseCertificateExpired, detail: detail, isOutage: true}}
	case expiry.Sub(d.Time) < expiryWarningPeriod:
		detail := "has a TLS certificate that expires on " + formatDate(expiry)
		symptoms = append(symptoms, processSymptom{cause: CauseCertificateExpiring, detail: detail})
	}
	switch {
	case d.isDiverged(name):
		symptoms = slices.Insert(symptoms, 0, divergenceSymptom)
	case (canProbe || replica != nil && isUnresponsive(&observed)) && observed.Err != nil && !isServing:
		symptoms = slices.Insert(symptoms, 0, classifyProbeFailure(&observed))
	case replica == nil || ir.GetCode(replica.Err) == ir.CodeUnauthorized:
	case ir.GetCode(replica.Err) == ir.CodeOverloaded:
		detail := "runs, but gives this client no status: " + replica.Err.Error()
		symptoms = append(symptoms, processSymptom{cause: CauseOverloaded, detail: detail})
	case replica.Err != nil && observed.Version > 0 && observed.Uptime < observed.EndedAt.Sub(d.Time)+apiStartDelay:
		symptoms = append(symptoms, processSymptom{cause: CauseRecovering, detail: "has just started, and its API did not answer yet", isOutage: true})
	case replica.Err != nil && strings.Contains(replica.Err.Error(), reloadErrorText):
		symptoms = append(symptoms, processSymptom{cause: CauseRecovering, detail: reloadErrorText, isOutage: true})
	case replica.Err != nil:
		detail := "does not answer on its API port: " + replica.Err.Error()
		symptoms = append(symptoms, processSymptom{cause: CauseUnreachable, detail: detail, isOutage: true, isStarved: isStarved(observed.Load)})
	case observed.Replica.OldestDiskJobAge > maxDiskJobAge:
		detail := "has waited over " + maxDiskJobAge.String() + " for its disk"
		symptoms = append(symptoms, processSymptom{cause: CauseDiskStalled, detail: detail, isOutage: true, isStarved: isStarved(observed.Load)})
	case replica.ApplyLag > maxApplyLag && !replica.Recovering && !d.isWaitingForFollowers(replica):
		symptoms = append(symptoms, newLagSymptom(replica))
	case d.isDelayingLedger(name):
		symptom := slowDiskSymptom
		symptom.isStarved = isStarved(observed.Load)
		symptoms = append(symptoms, symptom)
	default:
		symptoms = append(symptoms, d.listDiskSymptoms(replica, &observed)...)
	}
	if offset := observed.GetClockOffset(); isObserved && observed.Err == nil && offset.Abs() > maxClockOffset {
		detail := "has a wall clock " + formatOffset(offset) + " this machine's"
		symptoms = append(symptoms, processSymptom{cause: CauseClockOffset, detail: detail})
	}
	return slices.Concat(symptoms, d.listFileSymptoms(name, &observed), d.listRulesSymptoms(&observed), listLoadSymptoms(&observed.Report))
}

func newLagSymptom(replica *client.ReplicaStatus) processSymptom {
	detail := "applies blocks " + replica.ApplyLag.Round(time.Second).String() + " late"
	return processSymptom{cause: CauseApplyLag, detail: detail}
}

// listFileSymptoms reports what a running process says about its directory.
func (d *diagnosis) listFileSymptoms(name string, observed *ProcessObservation) (symptoms []processSymptom) {
	if observed.IsDiskFull {
		detail := "runs on a full disk, on which replicas stop"
		symptoms = append(symptoms, processSymptom{cause: CauseDiskFull, detail: detail})
	}
	if observed.CertificateError != "" {
		detail := "could not start again with its certificate file: " + observed.CertificateError
		symptoms = append(symptoms, processSymptom{cause: CauseCertificateInvalid, detail: detail})
	}
	if observed.SigningKeys == nil {
		return symptoms
	}
	for _, missing := range netdir.ListMissingKeys(d.Registry.Records().KeySets, name, observed.SigningKeys) {
		symptoms = append(symptoms, processSymptom{
			cause: CauseKeyMissing, detail: "lacks " + missing.String(),
			isOutage: !missing.IsStaged && d.ledgersByReplica[name] == nil, // A replica still votes.
		})
	}
	return symptoms
}

// isUnresponsive reports whether the process's port accepted the probe, which then timed out.
func isUnresponsive(observed *ProcessObservation) bool {
	return observed.IsConnected && errors.Is(observed.Err, os.ErrDeadlineExceeded)
}

func classifyProbeFailure(observed *ProcessObservation) processSymptom {
	newOutage := func(cause Cause, detail string) processSymptom {
		return processSymptom{cause: cause, detail: "does not answer: " + detail, isOutage: true}
	}
	switch local := observed.Local; {
	case isUnresponsive(observed):
		return newOutage(CauseUnresponsive,
			"it is running and its port is open, but it is paused, blocked or starved of CPU")
	case errors.Is(observed.Err, errProbeLimit):
		return processSymptom{cause: CauseOverloaded, detail: "runs, but gives this client no report: " + errProbeLimit.Error()}
	case !observed.CertificateExpiry.IsZero() && errors.Is(observed.Err, io.EOF):
		detail := "runs, but gives no report: this client is revoked, replaced or unknown to it"
		return processSymptom{cause: CauseUnauthorized, detail: detail}
	case !errors.Is(observed.Err, syscall.ECONNREFUSED):
		return newOutage(CauseUnreachable, observed.Err.Error())
	case local.PID != 0:
		return newOutage(CauseRecovering, "it is starting or stopping, and its ports are closed")
	case local.IsDiskFull:
		return newOutage(CauseDiskFull, "it is not running, and its disk has no space left")
	case local.IsDataMissing:
		return newOutage(CauseDiskEmpty, "it is not running, and its data directory is empty")
	case local.ExitError != "":
		return newOutage(CauseFailed, "it exited with the error: "+local.ExitError)
	case local.WasKilled:
		return newOutage(CauseStopped, "it was killed or has crashed")
	}
	return newOutage(CauseStopped, "it is not running")
}

// listDiskSymptoms reports a recovery, and for Window after a start what was wrong with the disk.
func (d *diagnosis) listDiskSymptoms(replica *client.ReplicaStatus, observed *ProcessObservation) []processSymptom {
	isOld := observed.Version > 0 &&
		slices.ContainsFunc(d.listMembers(d.ledgersByReplica[replica.Name]), func(peer string) bool {
			return d.Processes[peer].Replica.AcknowledgedIndices[replica.Name] > observed.Replica.StartIndex
		})
	cause, event := CauseRecovering, "has restarted"
	switch {
	case observed.Replica.WasDiskCorrupt:
		cause, event = CauseDiskCorrupt, "set its corrupt data directory aside"
	case observed.Replica.WasDiskEmpty:
		cause, event = CauseDiskEmpty, "started on an empty data directory"
	case isOld:
		cause = CauseDiskOld
		event = "started without log entries that it had acknowledged (an old copy or a corrupt log)"
	}
	switch {
	case replica.Recovering:
		return []processSymptom{{cause: cause, detail: event + ", and is recovering", isOutage: true}}
	case cause != CauseRecovering && observed.Uptime < d.Window:
		return []processSymptom{
			{cause: cause, detail: event + ", and has recovered from the other replicas", isPast: true},
		}
	}
	return nil
}

func formatDate(at time.Time) string { return at.UTC().Format("2006-01-02 at 15:04 UTC") }

func formatOffset(offset time.Duration) string {
	precision := time.Second
	if offset.Abs() < time.Second {
		precision = time.Millisecond
	}
	if offset < 0 {
		return offset.Abs().Round(precision).String() + " behind"
	}
	return offset.Round(precision).String() + " ahead of"
}
