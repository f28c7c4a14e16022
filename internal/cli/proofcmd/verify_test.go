package proofcmd_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/cli/proofcmd"
	"github.com/fallowmere/hopgate/internal/forge/forgetest"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/proofjson"
)

func TestVerify(t *testing.T) {
	n, directory := forgetest.New(t), netdir.Directory(t.TempDir())
	journey := n.Prove(n.Send(forgetest.NewMessage(4)), ir.VerdictExecuted, 0)
	status, err := n.ProveStatus(ir.Status{ID: forgetest.NewMessage(1).Header.ID, Verdict: ir.VerdictExpired})
	n.Check(err)
	text, err := proofjson.Encode(n.Registry, journey)
	n.Check(err)
	edited, path := bytes.Replace(text, []byte(`"optimistic"`), []byte(`"committee"`), 1), filepath.Join(t.TempDir(), "proof")
	n.Rotate(0, "a-attestor")
	n.Check(os.WriteFile(path, journey.Encode(), 0o600))
	n.Check(directory.SaveManifest(n.Manifest))
	n.Check(directory.SaveRevisions(n.Registry))
	empty := netdir.Directory(t.TempDir())

	for name, test := range map[string]struct {
		context               command.Context
		input                 []byte
		arguments             []string
		stdout, stderr, error string
	}{
		"binary file":    {context: command.Context{Directory: directory}, arguments: []string{path}, stdout: "hop 3: c -> d, optimistic", stderr: "warning: hop 1: epoch 1"},
		"manifest only":  {context: command.Context{Directory: empty, JSON: true}, input: text, arguments: []string{"-", "--manifest", directory.GetManifestPath()}, stdout: `{"valid":true,"kind":"journey","id":"a/e/inbox/7"`},
		"status":         {context: command.Context{Directory: directory}, input: status.Encode(), arguments: []string{"-"}, stdout: "valid status proof: a/b/inbox/7 failed (expired)"},
		"edited":         {context: command.Context{Directory: directory, JSON: true}, input: edited, arguments: []string{"-"}, stdout: `"code":"broken_chain","hop":3`, error: "hop 3: broken_chain"},
		"empty input":    {context: command.Context{Directory: directory}, arguments: []string{"-"}, error: "malformed"},
		"no manifest":    {context: command.Context{Directory: empty}, arguments: []string{path}, error: "--manifest"},
		"missing file":   {context: command.Context{Directory: directory}, arguments: []string{path + ".absent"}, error: "proof.absent"},
		"not a manifest": {context: command.Context{Directory: directory}, arguments: []string{path, "--manifest", path}, error: "manifest: JSON is not valid UTF-8"},
	} {
		var stdout, stderr strings.Builder
		test.context.Stdin, test.context.Stdout, test.context.Stderr = bytes.NewReader(test.input), &stdout, &stderr
		verify, errorText := proofcmd.NewCommands(&test.context)[0], ""
		verify.SilenceErrors, verify.SilenceUsage = true, true
		verify.SetArgs(test.arguments)
		if err := verify.Execute(); err != nil {
			errorText = err.Error()
		}
		for _, stream := range [][2]string{{stdout.String(), test.stdout}, {stderr.String(), test.stderr}, {errorText, test.error}} {
			if actual, expected := stream[0], stream[1]; !strings.Contains(actual, expected) || expected == "" && actual != "" {
				t.Errorf("%s: got %q, expected %q", name, actual, expected)
			}
		}
	}
}

func TestVerifyRequiresTheExpectedDigest(t *testing.T) {
	n, directory := forgetest.New(t), netdir.Directory(t.TempDir())
	n.Check(directory.SaveManifest(n.Manifest))
	traversal := n.Send(forgetest.NewMessage(1))
	journey, digest := n.Prove(traversal, ir.VerdictExecuted, 0), traversal.Packets[0].Digest
	proveStatus := func(digest ir.Hash) *ir.Proof {
		status := ir.Status{ID: forgetest.NewMessage(1).Header.ID, Verdict: ir.VerdictExecuted, Digest: digest}
		proof, err := n.ProveStatus(status)
		n.Check(err)
		return proof
	}
	id := n.Registry.FormatMessageID(forgetest.NewMessage(1).Header.ID)
	for name, test := range map[string]struct {
		proof    *ir.Proof
		id       string
		digest   ir.Hash
		expected string
	}{
		"journey":              {journey, "", digest, "valid journey proof"},
		"other journey":        {journey, "", ir.Hash{1}, "invalid_outcome"},
		"status":               {proveStatus(digest), id, digest, "valid status proof"},
		"status without an ID": {proveStatus(digest), "", digest, "also give the ID"},
		"status of another ID": {proveStatus(digest), id + "0", digest, "wrong_endpoint"},
		"blank ID":             {journey, " ", digest, "--id is empty"},
		"other status":         {proveStatus(ir.Hash{1}), id, digest, "invalid_outcome"},
		"unbound status":       {proveStatus(ir.Hash{}), id, digest, "invalid_outcome: the proof binds no digest"},
		"zero digest":          {journey, "", ir.Hash{}, "--digest is zero"},
	} {
		var output strings.Builder
		context := command.Context{Directory: directory, Stdin: bytes.NewReader(test.proof.Encode()), Stdout: &output}
		verify := proofcmd.NewCommands(&context)[0]
		verify.SilenceErrors, verify.SilenceUsage = true, true
		arguments := []string{"-", "--digest", test.digest.String()}
		if test.id != "" {
			arguments = append(arguments, "--id", test.id)
		}
		verify.SetArgs(arguments)
		if err := verify.Execute(); err != nil {
			output.WriteString(err.Error())
		}
		if !strings.Contains(output.String(), test.expected) {
			t.Errorf("%s: got %q, expected %q", name, &output, test.expected)
		}
	}
}

func TestVerifyRefusesADirectoryWithAMissingRevision(t *testing.T) {
	n, fork, directory := forgetest.New(t), forgetest.New(t), netdir.Directory(t.TempDir())
	n.Revise(n.NewClient("shop"))
	n.Revise(n.NewHandover())
	n.Check(directory.SaveManifest(n.Manifest))
	n.Check(directory.SaveRevisions(n.Registry))
	n.Check(os.Remove(filepath.Join(directory.GetRevisionsDirectory(), "000001.revision")))
	fork.Rotate(0, "b-validator")
	forged := fork.Prove(fork.Send(forgetest.NewMessage(1)), ir.VerdictExecuted, 0)

	var output strings.Builder
	context := command.Context{Directory: directory, Stdin: bytes.NewReader(forged.Encode()), Stdout: &output}
	verify := proofcmd.NewCommands(&context)[0]
	verify.SilenceErrors, verify.SilenceUsage = true, true
	verify.SetArgs([]string{"-"})
	if err := verify.Execute(); err == nil || !strings.Contains(err.Error(), "000001.revision is missing") {
		t.Errorf("got the output %q and the error %v, expected the missing file's name", &output, err)
	}
}
