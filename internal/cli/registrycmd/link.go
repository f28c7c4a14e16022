package registrycmd

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/rollout"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	protocols "github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
)

func newLinkCommand(c *command.Context) *cobra.Command {
	var rateLimit uint32
	set := newLinkEditCommand(c, "set", "Change a link's rate limit", func(link *registry.Link) { link.RateLimit = rateLimit })
	addRateLimitFlag(set, &rateLimit)
	set.MarkFlagsOneRequired("rate-limit")
	return newGroup("link", "List and change the links",
		newListCommand(c, "List the links", listLinks, []string{"ID", "BETWEEN", "PROTOCOL", "WINDOW", "RATE LIMIT", "STATE"}, func(row linkRow) []any {
			return []any{row.ID, formatList(row.Between[:], ""), row.Protocol, row.ChallengeWindow.Std(), formatLimit(row.RateLimit), row.State}
		}),
		newLinkAddCommand(c), set,
		newLinkEditCommand(c, "pause", "Make a link's batches wait in their outboxes", func(link *registry.Link) { link.Paused = true }),
		newLinkEditCommand(c, "resume", "Lift a link's pause", func(link *registry.Link) { link.Paused = false }),
		newLinkEditCommand(c, "remove", "Remove a link for good; sources retry its messages over other paths", func(link *registry.Link) { link.Removed = true }),
		newLinkEditCommand(c, "unfreeze", "Lift a link's freeze and reinstate its removed proposers", func(link *registry.Link) { link.UnfreezeCount++ }),
	)
}

func addRateLimitFlag(target *cobra.Command, rateLimit *uint32) {
	target.Flags().Uint32Var(rateLimit, "rate-limit", 0, "packets per second in each direction; 0 is no limit")
}

type linkRow struct {
	registry.Link
	// Between replaces the record's ledger IDs with names.
	Between [2]string `json:"between"`
	// State is "active", "pending", "paused" or "removed".
	State string `json:"state"`
}

func listLinks(current *registry.Registry) (rows []linkRow, err error) {
	for _, link := range current.Records().Links {
		row := linkRow{Link: link, Between: [2]string(getLedgerNames(current, link.Between[:])), State: "active"}
		switch {
		case link.Removed:
			row.State = "removed"
		case link.Paused:
			row.State = "paused"
		case link.Pending:
			row.State = "pending"
		}
		rows = append(rows, row)
	}
	return rows, nil
}

func getLedgerNames(current *registry.Registry, ids []ir.LedgerID) []string {
	names := make([]string, len(ids))
	for index, id := range ids {
		names[index] = current.GetLedgerName(id)
	}
	return names
}

// resolveLink returns the link, not removed, that selector names: its ID, or the names of its two
// ledgers. Unless it is empty, protocol chooses among several links of one pair.
func resolveLink(current *registry.Registry, selector []string, protocol string) (*registry.Link, error) {
	var isSelected func(link *registry.Link) bool
	if id, err := strconv.ParseUint(selector[0], 10, 32); len(selector) == 1 && err == nil {
		isSelected = func(link *registry.Link) bool { return link.ID == ir.LinkID(id)&^1 }
	} else if len(selector) != 2 {
		return nil, command.UsageErrorf("link %q is neither a link ID nor two ledger names", selector)
	} else if ends, err := current.ResolveLedgers(selector); err != nil {
		return nil, err
	} else {
		isSelected = func(link *registry.Link) bool {
			return slices.Contains(ends, link.Between[0]) && slices.Contains(ends, link.Between[1])
		}
	}
	links := slices.DeleteFunc(slices.Clone(current.Records().Links), func(link registry.Link) bool {
		return link.Removed || !isSelected(&link) || protocol != "" && link.Protocol != protocols.NormalizeName(protocol)
	})
	switch len(links) {
	case 0:
		return nil, ir.Errorf(ir.CodeUnknownLink, "no link matches %q, or it is removed; `hopgate link list` shows the links", selector)
	case 1:
		return &links[0], nil
	}
	return nil, ir.Errorf(ir.CodeInvalidArgument, "%d links join %q; name one by its ID from `hopgate link list`", len(links), selector)
}

func newLinkEditCommand(c *command.Context, verb, summary string, edit func(*registry.Link)) *cobra.Command {
	var protocol string
	editCommand := newChangeCommand(c, verb+" (LEDGER LEDGER | ID)", summary, cobra.RangeArgs(1, 2), func(ctx context.Context, operator *rollout.Operator, selector []string) error {
		before, err := resolveLink(operator.Registry(), selector, protocol)
		if err != nil {
			return err
		}
		after := *before
		edit(&after)
		if reflect.DeepEqual(after, *before) {
			c.Logf("Link %d is unchanged.", after.ID)
			return nil
		}
		description := fmt.Sprintf("%s link %d, %s", verb, after.ID, operator.Registry().FormatLink(after.ID))
		return operator.Revise(ctx, description, registry.Records{Links: []registry.Link{after}})
	})
	editCommand.Flags().StringVar(&protocol, "protocol", "", "choose among several links between the two ledgers")
	return editCommand
}

func newLinkAddCommand(c *command.Context) *cobra.Command {
	var link topology.Link
	var activation rollout.Activation
	var signers map[string]string
	add := newChangeCommand(c, "add LEDGER LEDGER --protocol NAME", "Add a link", cobra.ExactArgs(2), func(ctx context.Context, operator *rollout.Operator, ends []string) error {
		link.Between = ends
		link.Signers = map[string]topology.Signers{}
		for role, text := range signers {
			var group topology.Signers
			if _, err := fmt.Sscanf(text+"\n", "%d/%d\n", &group.Threshold, &group.Size); err != nil {
				return command.UsageErrorf("--signers has %q for role %q, expected THRESHOLD/SIZE", text, role)
			}
			link.Signers[role] = group
		}
		return operator.Extend(ctx, nil, []topology.Link{link}, activation)
	})
	add.Flags().StringVar(&link.Protocol, "protocol", "", "committee, light_client or optimistic")
	add.Flags().Var((*durationValue)(&link.ChallengeWindow), "challenge-window", "window of an optimistic link; 0 is the protocol's default")
	add.Flags().StringToStringVar(&signers, "signers", nil, "signer group of a role, as `ROLE=THRESHOLD/SIZE`")
	addRateLimitFlag(add, &link.RateLimit)
	addDeferFlag(add, &activation)
	add.MarkFlagsOneRequired("protocol")
	return add
}
