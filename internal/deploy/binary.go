package deploy

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Binary is the output of `hopgate version --json`.
type Binary struct {
	Version string `json:"version"`
	Go      string `json:"go"`
	// The binary can run in a network whose active rules have a version from MinRulesVersion to RulesVersion.
	RulesVersion    uint32                      `json:"rules_version"`
	MinRulesVersion uint32                      `json:"min_rules_version"`
	Applications    map[string]app.VersionRange `json:"applications"`
}

// checkBinary fails if the executable cannot replace the running processes one by one.
func (l *launcher) checkBinary(ctx context.Context) error {
	var binary Binary
	output, err := exec.CommandContext(ctx, l.Executable, "version", "--json").Output()
	if err == nil {
		err = json.Unmarshal(output, &binary)
	}
	if err != nil {
		return fmt.Errorf("read the version of %s: %w", l.Executable, err)
	}
	if err := l.checkRules(ctx, &binary); err != nil {
		return err
	}
	return binary.checkApplications(l.current)
}

// minPeerRulesVersion is that of the oldest release whose processes can run beside this one's.
const minPeerRulesVersion = 3

// checkRules asks the replicas of every host, because this host may run only agents.
func (l *launcher) checkRules(ctx context.Context, binary *Binary) error {
	for _, ledger := range l.current.Records().Ledgers {
		if ledger.RulesVersion > binary.RulesVersion {
			return ir.Errorf(ir.CodeInvalidArgument, "ledger %s has activated rules version %d, and this binary has %d",
				ledger.Name, ledger.RulesVersion, binary.RulesVersion)
		}
	}
	return forEach(l.current.Records().Processes, func(process registry.Process) error {
		if process.Role != registry.RoleReplica {
			return nil
		}
		// A replica that is down or recovering reports no version. checkQuorumWithout deals with it.
		status, _ := l.probe.getStatus(ctx, &process)
		isCompatible := max(status.MinRulesVersion, binary.MinRulesVersion) <=
			min(status.RulesVersion, binary.RulesVersion) &&
			status.RulesVersion >= minPeerRulesVersion
		if status.RulesVersion == 0 || isCompatible {
			return nil
		}
		return ir.Errorf(ir.CodeInvalidArgument, "%s has rules version %d, which cannot run in one network with this "+
			"binary's %d; use `hopgate down` on every host, and then `hopgate up`",
			process.Name, status.RulesVersion, binary.RulesVersion)
	})
}

// checkApplications requires every version that was ever active, since a replica may replay its blocks.
func (b *Binary) checkApplications(current *registry.Registry) error {
	records := slices.Clone(current.Genesis().Records().Applications)
	for _, revision := range current.ListDecodedRevisions() {
		records = append(records, revision.Applications...)
	}
	for _, record := range slices.Backward(records) {
		linked, ok := b.Applications[record.Name]
		if !ok {
			return ir.Errorf(ir.CodeInvalidArgument,
				"this binary lacks the network's application %q; pass it to hopgate.Main",
				record.Name)
		}
		if !linked.Contains(record.GetVersion()) {
			return ir.Errorf(ir.CodeInvalidArgument,
				"this binary lacks version %d of application %q, which the network has "+
					"activated; link consecutive versions through app.Version.Previous",
				record.GetVersion(), record.Name)
		}
	}
	return nil
}
