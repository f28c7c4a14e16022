package archive

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fallowmere/hopgate/internal/atomicfile"
)

const (
	seedFileName = "archive.seed"
	idByteCount  = 8
)

// loadID returns the ID of the archive in directory, whose lock the caller holds. It hashes a random seed, so that
// equal paths on two machines differ, and the path, so that a copy cannot move the original's cursors.
func loadID(directory string) (string, error) {
	path, err := filepath.Abs(filepath.Join(directory, seedFileName))
	if err != nil {
		return "", err
	}
	seed, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		seed = []byte(rand.Text())
		err = atomicfile.Write(path, seed, fileMode)
	}
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	hash := sha256.Sum256(append(seed, path...))
	return hex.EncodeToString(hash[:idByteCount]), err
}
