package topology

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
)

// maxLedgerNameSize leaves space for the suffixes of process and key set names.
const maxLedgerNameSize = 48

func (b *builder) checkLedger(ledger *Ledger) error {
	if err := registry.CheckName(ledger.Name); err != nil {
		return err
	}
	switch {
	case len(ledger.Name) > maxLedgerNameSize:
		return fmt.Errorf("name has %d characters, expected at most %d", len(ledger.Name), maxLedgerNameSize)
	case b.foldedLedgerNames[strings.ToLower(ledger.Name)]:
		return fmt.Errorf("duplicate name; names must differ in more than letter case")
	case b.lastLedgerID == ir.MaxLedgerID:
		return fmt.Errorf("a network has at most %d ledgers", ir.MaxLedgerID)
	case ledger.Replicas < registry.MinReplicas || ledger.Replicas > registry.MaxReplicas:
		return fmt.Errorf("replicas is %d, expected %d to %d", ledger.Replicas, registry.MinReplicas, registry.MaxReplicas)
	case ledger.FinalityDelay < 0 || ledger.FinalityDelay > registry.MaxFinalityDelay:
		return fmt.Errorf("finality_delay_ms is %d, expected 0 to %d", ledger.FinalityDelay, registry.MaxFinalityDelay)
	case ledger.BlockInterval < 0 || ledger.BlockInterval > registry.MaxBlockInterval:
		return fmt.Errorf("block_interval_ms is %d, expected 0 to %d", ledger.BlockInterval, registry.MaxBlockInterval)
	case ledger.SpreadTolerance < 0 || ledger.SpreadTolerance > registry.MaxSpreadTolerance:
		return fmt.Errorf("spread_tolerance_ms is %d, expected 0 to %d", ledger.SpreadTolerance, registry.MaxSpreadTolerance)
	case ledger.Limits.PayloadBytes > ir.MaxPayloadSize:
		return fmt.Errorf("payload_bytes is %d, expected at most %d", ledger.Limits.PayloadBytes, ir.MaxPayloadSize)
	}
	return nil
}

func (b *builder) resolveLedgers(names []string) (ids []ir.LedgerID, err error) {
	for _, name := range names {
		if b.ledgerIDs[name] == 0 {
			return nil, fmt.Errorf("unknown ledger %q", name)
		}
		ids = append(ids, b.ledgerIDs[name])
	}
	return ids, nil
}

// checkSigners fails unless every key of signers is one of roles and has a possible threshold.
func checkSigners(signers map[string]Signers, roles []protocol.Role) error {
	var names []string
	for _, role := range roles {
		names = append(names, role.Name)
	}
	slices.Sort(names)
	for _, name := range slices.Sorted(maps.Keys(signers)) {
		switch group := signers[name]; {
		case !slices.Contains(names, name):
			return fmt.Errorf("signers: unknown role %q, expected one of [%s]", name, strings.Join(names, ", "))
		case group.Size < 1 || group.Size > ir.MaxSigners:
			return fmt.Errorf("signers: %s size is %d, expected 1 to %d", name, group.Size, ir.MaxSigners)
		case group.Threshold < 1 || group.Threshold > group.Size:
			return fmt.Errorf("signers: %s threshold is %d, expected 1 to %d", name, group.Threshold, group.Size)
		}
	}
	return nil
}

// resolveLink checks link and returns its record without an ID or key sets.
func (b *builder) resolveLink(link *Link) (record registry.Link, err error) {
	if len(link.Between) != 2 || link.Between[0] == link.Between[1] {
		return record, fmt.Errorf("between must name two different ledgers")
	}
	ends, err := b.resolveLedgers(link.Between)
	if err != nil {
		return record, err
	}
	resolved, err := b.options.Protocols.Resolve(link.Protocol)
	if err != nil {
		return record, err
	}
	window := link.ChallengeWindow
	switch {
	case window == 0:
		window = resolved.DefaultWindow()
	case resolved.DefaultWindow() == 0:
		return record, fmt.Errorf("protocol %s has no challenge window; remove challenge_window_ms", resolved.Name())
	case window < 0 || window > registry.MaxWindow:
		return record, fmt.Errorf("challenge_window_ms is %d, expected 1 to %d", window, registry.MaxWindow)
	}
	if window > 0 && b.options.ChallengeWindow > 0 {
		window = b.options.ChallengeWindow
	}
	record = registry.Link{Between: [2]ir.LedgerID(ends), Protocol: resolved.Name(), ChallengeWindow: window, RateLimit: link.RateLimit}
	return record, checkSigners(link.Signers, resolved.Roles())
}

// getLinkKey returns a text that is equal for two links only if one is a duplicate of the other.
func getLinkKey(link *Link) string {
	return fmt.Sprint(slices.Sorted(slices.Values(link.Between)), protocol.NormalizeName(link.Protocol), link.ChallengeWindow, link.Signers)
}

func (b *builder) resolveApplication(application *Application) (record registry.Application, err error) {
	policy := &application.Policy
	switch {
	case !slices.Contains(b.options.Applications, application.Name):
		return record, fmt.Errorf("this binary has only the applications [%s]", strings.Join(b.options.Applications, ", "))
	case len(application.AllowedSenders) > 0 && slices.Contains(b.options.HandlerOnlyApplications, application.Name):
		return record, fmt.Errorf("allowed_senders is [%s], but would restrict nobody: only the application's handlers "+
			"send its messages, and those have no sender; leave it empty",
			strings.Join(application.AllowedSenders, ", "))
	case policy.MaxHops > ir.MaxHops:
		return record, fmt.Errorf("max_hops is %d, expected at most %d", policy.MaxHops, ir.MaxHops)
	case policy.MinThreshold > ir.MaxSigners:
		return record, fmt.Errorf("min_threshold is %d, expected at most %d", policy.MinThreshold, ir.MaxSigners)
	case max(len(policy.Protocols), len(policy.ExcludedLedgers)) > ir.MaxPolicyListLength:
		return record, fmt.Errorf("a list of the policy has more than %d items", ir.MaxPolicyListLength)
	}
	record = registry.Application{
		Name: application.Name, AllowedSenders: application.AllowedSenders,
		Policy: ir.Policy{MinThreshold: policy.MinThreshold, MaxHops: policy.MaxHops},
	}
	for _, name := range policy.Protocols {
		resolved, err := b.options.Protocols.Resolve(name)
		if err != nil {
			return record, err
		}
		record.Policy.Protocols = append(record.Policy.Protocols, resolved.Name())
	}
	for _, name := range application.AllowedSenders {
		if !slices.ContainsFunc(b.added.Clients, func(client registry.Client) bool { return client.Name == name }) {
			return record, fmt.Errorf("unknown client %q", name)
		}
	}
	if record.Policy.ExcludedLedgers, err = b.resolveLedgers(policy.ExcludedLedgers); err != nil {
		return record, err
	}
	record.AllowedSources, err = b.resolveLedgers(application.AllowedSources)
	return record, err
}
