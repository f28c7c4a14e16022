package registry

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/signature"
)

// Limits of the records.
const (
	MinReplicas        = 4
	MaxReplicas        = 7
	MaxFinalityDelay   = 10 * ir.Minute
	MaxBlockInterval   = 10 * ir.Second
	MaxSpreadTolerance = 10 * ir.Second
	MaxWindow          = 7 * 24 * ir.Hour
)

// indexByName validates the names of records and maps each name to its record.
func indexByName[T any](kind string, records []T, getName func(*T) string) (map[string]*T, error) {
	index := make(map[string]*T, len(records))
	for position := range records {
		name := getName(&records[position])
		if err := CheckName(name); err != nil {
			return nil, fmt.Errorf("%s %w", kind, err)
		}
		if index[name] != nil {
			return nil, fmt.Errorf("%s %q is defined twice", kind, name)
		}
		index[name] = &records[position]
	}
	return index, nil
}

// build indexes and validates records. It does not check the keys again that it shares with checked, which may be empty.
func build(network ir.Hash, records Records, checked *Registry) (*Registry, error) {
	if network == (ir.Hash{}) || records.Operators == nil {
		return nil, errors.New("network and operators are required")
	}
	r := &Registry{
		network: network, records: records,
	}
	var errs [6]error
	r.ledgersByName, errs[0] = indexByName("ledger", records.Ledgers, func(l *Ledger) string { return l.Name })
	r.keySets, errs[1] = indexByName("key set", records.KeySets, func(k *KeySet) string { return k.Name })
	r.applications, errs[2] = indexByName("application", records.Applications, func(a *Application) string { return a.Name })
	r.clients, errs[3] = indexByName("client", records.Clients, func(c *Client) string { return c.Name })
	r.processes, errs[4] = indexByName("process", records.Processes, func(p *Process) string { return p.Name })
	if err := checkEpoch(records.Operators); err != nil {
		errs[5] = fmt.Errorf("operators: %w", err)
	}
	if err := errors.Join(errs[:]...); err != nil {
		return nil, err
	}
	for index := range records.KeySets {
		if err := r.checkKeySet(&records.KeySets[index], checked.keySets[records.KeySets[index].Name]); err != nil {
			return nil, fmt.Errorf("key set %q: %w", records.KeySets[index].Name, err)
		}
	}
	for index := range records.Ledgers {
		if err := r.addLedger(&records.Ledgers[index]); err != nil {
			return nil, fmt.Errorf("ledger %q: %w", records.Ledgers[index].Name, err)
		}
	}
	for index := range records.Links {
		if err := r.addLink(&records.Links[index]); err != nil {
			return nil, fmt.Errorf("link %d: %w", records.Links[index].ID, err)
		}
	}
	for _, client := range records.Clients {
		if known := checked.clients[client.Name]; (known == nil || known.Key != client.Key) && !signature.IsStrongKey(client.Key) {
			return nil, fmt.Errorf("client %q: key %s is not a usable Ed25519 key", client.Name, client.Key)
		}
		if err := client.validateRole(); err != nil {
			return nil, err
		}
	}
	if err := r.omitRetired(); err != nil {
		return nil, err
	}
	return r, nil
}

func checkEpoch(epoch *Epoch) error {
	if len(epoch.Keys) > ir.MaxSigners || epoch.Threshold < 1 || epoch.Threshold > len(epoch.Keys) {
		return fmt.Errorf("threshold %d of %d keys is invalid: expected 1 <= threshold <= keys <= %d",
			epoch.Threshold, len(epoch.Keys), ir.MaxSigners)
	}
	for index, key := range epoch.Keys {
		if slices.Index(epoch.Keys, key) != index || !signature.IsStrongKey(key) {
			return fmt.Errorf("key %s is repeated or not a usable Ed25519 key", key)
		}
	}
	return nil
}

func (r *Registry) checkProcesses(names []string) error {
	for index, name := range names {
		if r.processes[name] == nil || slices.Index(names, name) != index {
			return fmt.Errorf("process %q is unknown or repeated", name)
		}
	}
	return nil
}

// checkKeySet skips the epochs of checked, an earlier record or nil, because their keys and thresholds never change.
func (r *Registry) checkKeySet(keySet, checked *KeySet) error {
	if keySet.GetEpoch(keySet.Active) == nil {
		return fmt.Errorf("active epoch %d does not exist", keySet.Active)
	}
	for index := range keySet.Epochs {
		epoch := &keySet.Epochs[index]
		if checked != nil && index < len(checked.Epochs) {
			continue
		}
		if len(epoch.Keys) != len(keySet.Members) {
			return fmt.Errorf("epoch %d has %d keys for %d members", index+1, len(epoch.Keys), len(keySet.Members))
		}
		if err := checkEpoch(epoch); err != nil {
			return fmt.Errorf("epoch %d: %w", index+1, err)
		}
	}
	return r.checkProcesses(keySet.Members)
}

func (r *Registry) addLedger(ledger *Ledger) error {
	validators := r.keySets[ledger.Validators]
	switch {
	case ledger.ID == 0 || ledger.ID > ir.MaxLedgerID || r.ledgers.get(ledger.ID) != nil:
		return fmt.Errorf("ID %d is repeated or outside 1 to %d", ledger.ID, ir.MaxLedgerID)
	case ledger.FinalityDelay < 0 || ledger.FinalityDelay > MaxFinalityDelay:
		return fmt.Errorf("finality_delay_ms %d is outside 0 to %d", ledger.FinalityDelay, MaxFinalityDelay)
	case ledger.BlockInterval < 0 || ledger.BlockInterval > MaxBlockInterval:
		return fmt.Errorf("block_interval_ms %d is outside 0 to %d", ledger.BlockInterval, MaxBlockInterval)
	case ledger.SpreadTolerance < 0 || ledger.SpreadTolerance > MaxSpreadTolerance:
		return fmt.Errorf("spread_tolerance_ms %d is outside 0 to %d", ledger.SpreadTolerance, MaxSpreadTolerance)
	case ledger.Limits.PayloadBytes > ir.MaxPayloadSize:
		return fmt.Errorf("payload_bytes %d exceeds %d", ledger.Limits.PayloadBytes, ir.MaxPayloadSize)
	case ledger.Incarnation > ir.MaxIncarnation:
		return fmt.Errorf("incarnation %d exceeds %d", ledger.Incarnation, ir.MaxIncarnation)
	case validators == nil:
		return fmt.Errorf("key set %q is unknown", ledger.Validators)
	case len(validators.Members) < MinReplicas || len(validators.Members) > MaxReplicas:
		return fmt.Errorf("%d replicas are outside %d to %d", len(validators.Members), MinReplicas, MaxReplicas)
	case len(ledger.Relayers) == 0:
		return errors.New("at least one relayer is required")
	}
	for index, epoch := range validators.Epochs {
		if 2*epoch.Threshold <= len(epoch.Keys) {
			return fmt.Errorf("validator epoch %d: threshold %d is not a majority of %d", index+1, epoch.Threshold, len(epoch.Keys))
		}
	}
	r.ledgers.set(ledger.ID, ledger)
	return r.checkProcesses(ledger.Relayers)
}

func (r *Registry) addLink(link *Link) error {
	switch {
	case link.ID < 2 || link.ID&1 == 1 || link.ID.IsSettlement() || r.profiles.get(link.ID) != nil:
		return errors.New("ID is repeated, odd or out of range")
	case r.ledgers.get(link.Between[0]) == nil || r.ledgers.get(link.Between[1]) == nil || link.Between[0] == link.Between[1]:
		return fmt.Errorf("between %v does not name two different known ledgers", link.Between)
	case link.ChallengeWindow < 0 || link.ChallengeWindow > MaxWindow:
		return fmt.Errorf("challenge_window_ms %d is outside 0 to %d", link.ChallengeWindow, MaxWindow)
	}
	for direction, names := range link.KeySets {
		for _, name := range names {
			if r.keySets[name] == nil {
				return fmt.Errorf("a key set of direction %d is unknown", direction)
			}
		}
		profile := r.addProfile(link, direction)
		profile.outboundIndex = len(r.GetOutbound(profile.From.ID))
		r.outbound.set(profile.From.ID, append(r.GetOutbound(profile.From.ID), profile))
	}
	return CheckName(link.Protocol)
}

// addProfile indexes one direction of a link whose ledgers and key sets are known.
func (r *Registry) addProfile(link *Link, direction int) *Profile {
	from := r.ledgers.get(link.Between[direction])
	profile := &Profile{
		ID: link.ID + ir.LinkID(direction), From: from, To: r.ledgers.get(link.Between[1-direction]), Link: link,
		Validators: r.keySets[from.Validators], KeySets: make(map[string]*KeySet, len(link.KeySets[direction])),
	}
	for role, name := range link.KeySets[direction] {
		profile.KeySets[role] = r.keySets[name]
	}
	r.profiles.set(profile.ID, profile)
	return profile
}
