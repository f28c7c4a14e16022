package messagecmd

import (
	"cmp"
	"context"
	"encoding/json"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/archive"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/proofjson"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

func newProofCommand(c *command.Context) *cobra.Command {
	target := &cobra.Command{Use: "proof ID", Short: "Print self-contained evidence of a message's outcome, for `hopgate verify`"}
	format := target.Flags().String("format", "json", "json or binary")
	digest := addDigestFlag(target.Flags())
	target.PreRunE = func(*cobra.Command, []string) error {
		if *format != "json" && *format != "binary" {
			return command.UsageErrorf("--format is %q, expected json or binary", *format)
		}
		return nil
	}
	runWithMessage(c, target, func(ctx context.Context, network *client.Client, id ir.MessageID) error {
		proof, err := network.GetProofByDigest(ctx, id, *digest)
		if err != nil {
			return err
		}
		return printProof(c, *format, network.Registry(), proof)
	})
	archiveDirectory := target.Flags().String("archive", "", "build the proof from this archive directory alone, without the network")
	runOnline := target.RunE
	target.RunE = func(running *cobra.Command, arguments []string) error {
		if !running.Flags().Changed("archive") {
			return runOnline(running, arguments)
		}
		return printArchivedProof(c, *format, *archiveDirectory, strings.TrimSpace(arguments[0]), *digest)
	}
	return target
}

func printArchivedProof(c *command.Context, format, directory, idText string, digest ir.Hash) error {
	reader, err := archive.OpenReader(directory)
	if err != nil {
		return err
	}
	id, err := reader.Registry.ParseMessageID(idText)
	if err != nil {
		return err
	}
	proof, err := reader.BuildProof(id, standard.NewSet())
	if err != nil {
		return err
	}
	packets, err := ir.DecodeBundle(reader.Registry.Network(), proof.Journey.Bundle)
	if err != nil {
		return err
	}
	if archived := packets[0].Digest; digest != (ir.Hash{}) && archived != digest {
		return ir.Errorf(ir.CodeUnknownMessage, "the archive's message %s has the digest %s, expected %s",
			idText, archived, digest)
	}
	return printProof(c, format, reader.Registry.Genesis(), proof) // A move may have omitted the proof's revision.
}

func printProof(c *command.Context, format string, current *registry.Registry, proof *ir.Proof) (err error) {
	encoded := proof.Encode()
	if format == "json" {
		if encoded, err = proofjson.Encode(current, proof); err != nil {
			return err
		}
		if c.JSON {
			return c.PrintJSON(json.RawMessage(encoded))
		}
	}
	_, err = c.Stdout.Write(encoded)
	return err
}

func newRefusalsCommand(c *command.Context) *cobra.Command {
	target := &cobra.Command{Use: "refusals --ledger B", Short: "List the evidence that a ledger refused", Args: cobra.NoArgs}
	ledger := addRequiredFlag(target, "ledger", "ledger")
	after := target.Flags().Uint64("after", 0, "start after this index")
	return runWithClient(c, target, func(ctx context.Context, network *client.Client, _ []string) error {
		overview, err := network.GetOverview(ctx, *ledger) // The later list has all that this counts, unless it is incomplete.
		if err != nil {
			return err
		}
		refusals, err := network.ListRefusals(ctx, *ledger, *after)
		if err != nil {
			return err
		}
		if warning := health.DescribeUnlistedRefusals(overview, refusals); *after == 0 && warning != "" {
			c.Logf("warning: %s", warning)
		}
		return command.PrintList(c, refusals, []string{"INDEX", "TIME", "CODE", "LINK", "CLAIMED ID", "HOP", "COUNT", "DETAIL"}, func(refusal client.Refusal) []any {
			link, hop := "-", any("-")
			if refusal.Link != nil {
				link = formatLink(refusal.Link.From, refusal.Link.To, refusal.Link.Protocol)
			}
			if refusal.Hop > 0 {
				hop = refusal.Hop
			}
			return []any{refusal.Index, formatTime(refusal.Time), refusal.Code, link, cmp.Or(refusal.ID, "-"), hop, refusal.Count, refusal.Detail}
		})
	})
}
