package registrycmd

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/rollout"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	validatorRole = "validator"
	selectorUsage = "(KEY_SET... | --ledger NAME | --link A,B)"
)

// keySetSelector is the flags that choose key sets.
type keySetSelector struct {
	ledger, role string
	link         []string
}

func (s *keySetSelector) addFlags(target *cobra.Command) {
	target.Flags().StringVar(&s.ledger, "ledger", "", "the validators of this ledger")
	target.Flags().StringSliceVar(&s.link, "link", nil, "the key sets that sign for this link in either direction, as `A,B` or its ID")
	target.Flags().StringVar(&s.role, "role", "", "only key sets of this role: validator, attestor, proposer or watcher")
}

func getRole(current *registry.Registry, keySet *registry.KeySet) string {
	if role := current.GetProcess(keySet.Members[0]).Role; role != registry.RoleReplica {
		return role
	}
	return validatorRole
}

// listSigners returns the names of the key sets whose signatures are the evidence of link.
func listSigners(current *registry.Registry, link *registry.Link) (names []string) {
	for _, profile := range []*registry.Profile{current.GetProfile(link.ID), current.GetProfile(link.ID.Reverse())} {
		if len(profile.KeySets) == 0 {
			names = append(names, profile.Validators.Name)
		}
		for _, keySet := range profile.KeySets {
			names = append(names, keySet.Name)
		}
	}
	return names
}

// resolve returns the key sets that names and the flags choose, in the registry's order. Without
// names, a ledger and a link, it chooses all that have the role.
func (s *keySetSelector) resolve(current *registry.Registry, names []string) (keySets []*registry.KeySet, err error) {
	for _, name := range names {
		if current.GetKeySet(name) == nil {
			return nil, ir.Errorf(ir.CodeInvalidArgument, "no key set is called %q; `hopgate profile list` shows the names", name)
		}
	}
	if s.ledger != "" {
		id, err := current.ResolveLedger(s.ledger)
		if err != nil {
			return nil, err
		}
		names = append(names, current.GetValidators(id).Name)
	}
	if len(s.link) > 0 {
		link, err := resolveLink(current, s.link, "")
		if err != nil {
			return nil, err
		}
		names = append(names, listSigners(current, link)...)
	}
	for _, keySet := range current.GetAllRecords().KeySets {
		if (len(names) == 0 || slices.Contains(names, keySet.Name)) && (s.role == "" || strings.EqualFold(s.role, getRole(current, &keySet))) {
			keySets = append(keySets, current.GetKeySet(keySet.Name))
		}
	}
	if len(keySets) == 0 {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "no selected key set has the role %q; `hopgate profile list` shows the roles", s.role)
	}
	return keySets, nil
}

type epochRow struct {
	KeySet    string   `json:"key_set"`
	Role      string   `json:"role"`
	Epoch     int      `json:"epoch"`
	Threshold int      `json:"threshold"`
	Members   []string `json:"members"`
	// State is "active", "staged", "grace", "ended" or "revoked".
	State      string         `json:"state"`
	ValidUntil time.Time      `json:"valid_until,omitzero"`
	Keys       []ir.PublicKey `json:"keys"`
	// Links has the IDs of the links that the key set signs for.
	Links []ir.LinkID `json:"links"`
}

func (s *keySetSelector) listEpochs(current *registry.Registry) (rows []epochRow, err error) {
	keySets, err := s.resolve(current, nil)
	links := map[string][]ir.LinkID{}
	for _, link := range current.Records().Links {
		for _, name := range listSigners(current, &link) {
			if !link.Removed && !slices.Contains(links[name], link.ID) {
				links[name] = append(links[name], link.ID)
			}
		}
	}
	for _, keySet := range keySets {
		for index, epoch := range keySet.Epochs {
			row := epochRow{
				KeySet: keySet.Name, Role: getRole(current, keySet), Epoch: index + 1, Threshold: epoch.Threshold,
				Members: keySet.Members, State: "grace", Keys: epoch.Keys, Links: append([]ir.LinkID{}, links[keySet.Name]...),
			}
			if epoch.ValidUntil != 0 {
				row.ValidUntil = epoch.ValidUntil.Std().UTC()
			}
			switch {
			case epoch.Revoked:
				row.State = "revoked"
			case epoch.ValidUntil != 0 && time.Now().After(row.ValidUntil):
				row.State = "ended"
			case row.Epoch == int(keySet.Active):
				row.State = "active"
			case row.Epoch > int(keySet.Active):
				row.State = "staged"
			}
			rows = append(rows, row)
		}
	}
	return rows, err
}

func getEpochCells(row epochRow) []any {
	validUntil := "-"
	if !row.ValidUntil.IsZero() {
		validUntil = row.ValidUntil.Format(time.RFC3339)
	}
	return []any{row.KeySet, row.Role, row.Epoch, fmt.Sprintf("%d of %d", row.Threshold, len(row.Members)), len(row.Links), row.State, validUntil}
}

// newKeyCommand returns a command that calls change with the selected key sets and the value of --threshold.
func newKeyCommand(c *command.Context, verb, summary string, change func(context.Context, *rollout.Operator, []*registry.KeySet, int) error) *cobra.Command {
	var selector keySetSelector
	var threshold uint8
	checkSelection := func(_ *cobra.Command, names []string) error {
		if len(names)+len(selector.ledger)+len(selector.link) == 0 {
			return command.UsageErrorf("name the key sets: %s", selectorUsage)
		}
		return nil
	}
	keyCommand := newChangeCommand(c, verb+" "+selectorUsage, summary, checkSelection, func(ctx context.Context, operator *rollout.Operator, names []string) error {
		keySets, err := selector.resolve(operator.Registry(), names)
		if err != nil {
			return err
		}
		return change(ctx, operator, keySets, int(threshold))
	})
	selector.addFlags(keyCommand)
	keyCommand.Flags().Uint8Var(&threshold, "threshold", 0, "signatures that the new epoch needs (default the active epoch's)")
	return keyCommand
}

func newProfileCommand(c *command.Context) *cobra.Command {
	var selector keySetSelector
	list := newListCommand(c, "List the key sets' epochs", selector.listEpochs, []string{"KEY SET", "ROLE", "EPOCH", "THRESHOLD", "LINKS", "STATE", "VALID UNTIL"}, getEpochCells)
	selector.addFlags(list)

	var activation rollout.Activation
	rotate := newKeyCommand(c, "rotate", "Switch key sets to new keys; the old ones keep a grace period",
		func(ctx context.Context, operator *rollout.Operator, keySets []*registry.KeySet, threshold int) error {
			return operator.Rotate(ctx, keySets, threshold, activation)
		})
	addDeferFlag(rotate, &activation)
	addGraceFlag(rotate, &activation)

	var revocation rollout.Revocation
	revoke := newKeyCommand(c, "revoke", "Invalidate key sets' epochs at once, and replace the active one",
		func(ctx context.Context, operator *rollout.Operator, keySets []*registry.KeySet, threshold int) error {
			revocation.Threshold = threshold
			return operator.Revoke(ctx, keySets, revocation)
		})
	revoke.Flags().BoolVar(&revocation.SkipsRollbackCheck, "no-rollback", false,
		"confirm that a stopped or unreachable ledger, whose validators are revoked, needs no restore")
	revoke.Flags().Uint32Var(&revocation.Epoch, "epoch", 0,
		"revoke only this epoch (default every epoch that has not ended)")
	return newGroup("profile", "List, rotate and revoke the keys that sign evidence", list, rotate, revoke)
}
