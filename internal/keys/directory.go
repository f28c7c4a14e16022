package keys

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/signature"
)

// keyFileHeader is the first line of a signing key file. The second is the seed in hexadecimal.
const keyFileHeader = "hopgate-ed25519-seed-v1"

// Directory is an ir.Keyring over files named "<public key in hexadecimal>.key". It reads a key on
// first use, so a key added while the process runs needs no restart. It is safe for concurrent use.
type Directory struct {
	path  string
	cache sync.Map // ir.PublicKey to signature.PrivateKey
}

// NewDirectory returns the keyring at path, which need not exist yet.
func NewDirectory(path string) *Directory { return &Directory{path: path} }

// GetKeyPath returns the path of the file for public.
func (d *Directory) GetKeyPath(public ir.PublicKey) string {
	return filepath.Join(d.path, public.String()+".key")
}

// Save writes key to its file, readable only by the owner.
func (d *Directory) Save(key signature.PrivateKey) error {
	return atomicfile.Write(d.GetKeyPath(key.Public()), fmt.Appendf(nil, "%s\n%x\n", keyFileHeader, key.Seed()), secretFileMode)
}

// Load returns the private half of public. The error wraps fs.ErrNotExist if there is no such file.
func (d *Directory) Load(public ir.PublicKey) (signature.PrivateKey, error) {
	if cached, ok := d.cache.Load(public); ok {
		return cached.(signature.PrivateKey), nil
	}
	path := d.GetKeyPath(public)
	contents, err := os.ReadFile(path)
	if err != nil {
		return signature.PrivateKey{}, fmt.Errorf("load signing key: %w", err)
	}
	encodedSeed, hasHeader := strings.CutPrefix(strings.TrimLeft(string(contents), "\ufeff \r\n"), keyFileHeader)
	seed, err := hex.DecodeString(strings.TrimSpace(encodedSeed))
	if !hasHeader || err != nil || len(seed) != len(signature.Seed{}) {
		return signature.PrivateKey{}, ir.Errorf(ir.CodeMalformed, "key file %s must hold the line %q and 64 hexadecimal digits; restore it or rotate the key",
			path, keyFileHeader)
	}
	key := signature.NewPrivateKey(signature.Seed(seed))
	if key.Public() != public {
		return signature.PrivateKey{}, ir.Errorf(ir.CodeMalformed, "key file %s holds the key %s; restore it or rotate the key",
			path, key.Public())
	}
	d.cache.Store(public, key)
	return key, nil
}

// Delete deletes the files of publicKeys that exist.
func (d *Directory) Delete(publicKeys ...ir.PublicKey) error {
	for _, public := range publicKeys {
		d.cache.Delete(public)
		if err := os.RemoveAll(d.GetKeyPath(public)); err != nil {
			return err
		}
	}
	return nil
}

// Sign implements ir.Keyring.
func (d *Directory) Sign(public ir.PublicKey, digest ir.Hash) (ir.Signature, error) {
	key, err := d.Load(public)
	if err != nil {
		return ir.Signature{}, err
	}
	return key.Sign(digest), nil
}
