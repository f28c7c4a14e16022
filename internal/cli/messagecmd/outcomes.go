package messagecmd

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/jsontree"
)

func newOutcomesCommand(c *command.Context) *cobra.Command {
	target := &cobra.Command{
		Use:   "outcomes --ledger A",
		Short: "List or follow the outcomes of a source's messages, in the order of their settlement",
		Args:  cobra.NoArgs,
	}
	ledger := addRequiredFlag(target, "ledger", "source ledger")
	var filter client.OutcomeFilter
	target.Flags().StringVar(&filter.Sender, "sender", "", "only the messages that this `client` sent or caused with a call")
	target.Flags().StringVar(&filter.Application, "app", "", "only the messages of this `application`")
	follow := target.Flags().Bool("follow", false, "keep printing new outcomes until interrupted")
	after := target.Flags().String("after", "", "start after this `cursor`")
	cursorPath := target.Flags().String("cursor-file", "", "start after the cursor in this `file`, and update it after each printed page")
	target.MarkFlagsMutuallyExclusive("after", "cursor-file")
	return runWithClient(c, target, func(ctx context.Context, network *client.Client, _ []string) error {
		output := &cursorOutput{writer: c.Stdout, fileType: fs.ModeIrregular}
		if *cursorPath != "" {
			stored, err := os.ReadFile(*cursorPath)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			*after = string(jsontree.TrimByteOrderMark(stored))
			if output, err = openCursorOutput(c.Stdout); err != nil {
				return err
			}
		}
		readOutcomes := network.ListOutcomes
		if *follow {
			readOutcomes = network.FollowOutcomes
		}
		err := readOutcomes(ctx, *ledger, filter, strings.TrimSpace(*after), func(page client.OutcomePage) error {
			if err := printOutcomes(ctx, output, page.Outcomes, c.JSON); err != nil || *cursorPath == "" {
				return err
			}
			return atomicfile.Write(*cursorPath, []byte(page.Cursor+"\n"), 0o644)
		})
		if *follow && errors.Is(err, context.Canceled) {
			return nil
		}
		return err
	})
}

// printOutcomes returns nil once a cursor may pass outcomes.
func printOutcomes(ctx context.Context, output *cursorOutput, outcomes []client.Outcome, isJSON bool) error {
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	for index := range outcomes {
		outcome := &outcomes[index]
		if !isJSON {
			fmt.Fprintf(&lines, "%s  %s  %s  %s\n", outcome.Cursor, outcome.ID, outcome.Verdict,
				command.EscapeText(cmp.Or(previewPayload(outcome.Result), "-")))
		} else if err := encoder.Encode(outcome); err != nil {
			return err
		}
	}
	if err := output.writeLines(ctx, lines.Bytes()); err != nil {
		return err
	}
	return output.sync()
}
