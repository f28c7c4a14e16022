package command

import (
	"errors"
	"strings"

	"github.com/spf13/pflag"

	"github.com/fallowmere/hopgate/ir"
)

// AddDigestFlag adds --digest and returns its value, which is zero only without the flag.
func AddDigestFlag(flags *pflag.FlagSet, usage string) *ir.Hash {
	digest := new(ir.Hash)
	flags.Func("digest", usage, func(text string) error {
		if err := digest.UnmarshalText([]byte(strings.TrimSpace(text))); err != nil || *digest != (ir.Hash{}) {
			return err
		}
		return errors.New("--digest is zero, which is the digest of no message")
	})
	return digest
}

// AddInstallFlags adds the flags with the paths that a bundle's systemd units use.
func AddInstallFlags(flags *pflag.FlagSet, directory, executable *string) {
	flags.StringVar(directory, "install-directory", "/var/lib/hopgate", "path of the bundle on the host, for the units")
	flags.StringVar(executable, "install-executable", "/usr/local/bin/hopgate", "path of the binary on the host, for the units")
}
