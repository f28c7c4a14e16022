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
