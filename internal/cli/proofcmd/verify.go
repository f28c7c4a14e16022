// Package proofcmd is the verify command.
package proofcmd

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/proofjson"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/verifier"
)

// maxManifestSize exceeds the size of a manifest with as many JSON values as verifiers accept.
const maxManifestSize = 64 << 20

// NewCommands returns the verify command.
func NewCommands(c *command.Context) []*cobra.Command {
	var manifestPath, expectedID string
	var expectedDigest *ir.Hash
	var allowsUnbound bool
	verify := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check a proof offline",
		Long: "Check a proof from `hopgate proof`, in the JSON or the binary form. FILE may be - for standard input.\n" +
			"The root of trust is --manifest, or else the network directory's manifest and revisions.\n" +
			"Only the revisions show that keys were revoked or replaced, and --manifest reads none.\n" +
			"For a status proof, --digest needs --id. A proof of id_conflict needs both, or --allow-unbound if it has no digest.",
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			expected := verifier.Expectation{ID: expectedID, Digest: *expectedDigest, AllowsUnbound: allowsUnbound}
			return runVerify(c, arguments[0], manifestPath, expected)
		},
	}
	verify.Flags().StringVar(&manifestPath, "manifest", "", "the network's manifest.json")
	verify.Flags().Func("id", "refuse a proof that is not of a message with this `ID`", func(text string) error {
		if expectedID = strings.TrimSpace(text); expectedID == "" {
			return errors.New("--id is empty, expected source/destination/application/sequence")
		}
		return nil
	})
	expectedDigest = command.AddDigestFlag(verify.Flags(), "refuse a proof that is not of the message with this `digest`")
	verify.Flags().BoolVar(&allowsUnbound, "allow-unbound", false,
		"accept a proof of id_conflict without a digest, although another message with its ID may have executed")
	return []*cobra.Command{verify}
}

type validResult struct {
	Valid    bool                 `json:"valid"`
	Kind     verifier.ProofKind   `json:"kind"`
	ID       string               `json:"id"`
	Digest   ir.Hash              `json:"digest,omitzero"`
	BySource bool                 `json:"by_source,omitzero"`
	Status   string               `json:"status"`
	Verdict  string               `json:"verdict"`
	Time     ir.Time              `json:"time,omitempty"`
	Hops     []verifier.HopReport `json:"hops"`
	Warnings []string             `json:"warnings,omitempty"`
}

type invalidResult struct {
	Valid bool      `json:"valid"`
	Error *ir.Error `json:"error"`
}

func runVerify(c *command.Context, proofPath, manifestPath string, expected verifier.Expectation) error {
	trusted, err := loadRegistry(c, manifestPath)
	if err != nil {
		return err
	}
	encoded, err := c.ReadInput(proofPath, proofjson.MaxSize)
	var proof *ir.Proof
	if err == nil {
		proof, err = proofjson.Parse(trusted, encoded)
	} else if ir.GetCode(err) != ir.CodeTooLarge { // an oversized proof is invalid, an unreadable one has no verdict
		return err
	}
	var report *verifier.Report
	if err == nil {
		report, err = verifier.VerifyMessageProof(trusted, standard.NewSet(), proof, expected)
	}
	if err == nil {
		return printReport(c, report)
	}
	if c.JSON {
		if err := c.PrintJSON(invalidResult{Error: ir.AsError(err, ir.CodeMalformed)}); err != nil {
			return err
		}
	}
	return fmt.Errorf("invalid proof: %s", command.EscapeText(err.Error()))
}

func loadRegistry(c *command.Context, manifestPath string) (*registry.Registry, error) {
	if manifestPath == "" {
		if !c.Directory.HasNetwork() {
			return nil, ir.Errorf(ir.CodeInvalidArgument, "%s has no manifest; pass the network's manifest.json with --manifest, or its directory with --dir", c.Directory)
		}
		return c.Directory.LoadCompleteRegistry()
	}
	encoded, err := c.ReadInput(manifestPath, maxManifestSize)
	if err != nil {
		return nil, err
	}
	manifest, err := registry.DecodeManifest(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", manifestPath, err)
	}
	return registry.New(manifest)
}

// describeDigest says which message under its ID a proof is about.
func describeDigest(report *verifier.Report) string {
	switch {
	case report.Kind == verifier.KindStatus && report.Digest != ir.Hash{}:
		return "it is of the message with both this ID and the digest " + report.Digest.String()
	case report.BySource:
		return "the proof binds no digest: it is of the message that the source saved under this ID"
	case report.Digest == ir.Hash{}:
		return "the proof binds no digest: it is of the message that the destination decided under this ID"
	}
	return "the message's digest is " + report.Digest.String()
}

func formatTime(value ir.Time) string { return value.Std().UTC().Format(time.RFC3339Nano) }

func printReport(c *command.Context, report *verifier.Report) error {
	verdict := report.Outcome.Verdict
	result := validResult{
		Valid:    true,
		Kind:     report.Kind,
		ID:       report.Registry.FormatMessageID(report.ID),
		Digest:   report.Digest,
		BySource: report.BySource,
		Status:   verdict.GetStatus(),
		Verdict:  verdict.String(),
		Time:     report.Checkpoint.Time,
		Hops:     append([]verifier.HopReport{}, report.Hops...),
		Warnings: report.Warnings,
	}
	var text strings.Builder
	fmt.Fprintf(&text, "valid %s proof: %s %s", result.Kind, command.EscapeText(result.ID), result.Status)
	if verdict != ir.VerdictExecuted {
		fmt.Fprintf(&text, " (%s)", verdict)
	}
	if report.Kind == verifier.KindStatus {
		signer := "destination"
		if report.BySource {
			signer = "source"
		}
		fmt.Fprintf(&text, "\n  the %s's validators certify the verdict; this kind of proof has no hops and no payload",
			signer)
	} else {
		fmt.Fprintf(&text, " at %s", formatTime(result.Time))
	}
	for index, hop := range report.Hops {
		fmt.Fprintf(&text, "\n  hop %d: %s -> %s, %s, threshold %d, received %s", index+1, hop.From, hop.To, hop.Protocol, hop.Threshold, formatTime(hop.ReceivedAt))
	}
	text.WriteString("\n  " + describeDigest(report))
	for _, warning := range report.Warnings {
		c.Logf("warning: %s", warning)
	}
	return c.Print(result, "%s", text.String())
}
