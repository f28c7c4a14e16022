package keys

import (
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"path/filepath"
)

// ReadGeneration returns the generation of the certificate in directory, whoever issued it and also if it
// has expired. It returns false if the directory has no readable certificate.
func ReadGeneration(directory string) (generation uint32, ok bool) {
	path := filepath.Join(directory, CredentialsFile)
	pair, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return 0, false
	}
	identity, err := parseIdentity(pair.Leaf)
	return identity.Generation, err == nil
}

// IsListedIn reports whether authorityPEM, as in LoadCredentials, makes the authority trusted.
func (a *Authority) IsListedIn(authorityPEM []byte) bool {
	for block, rest := pem.Decode(authorityPEM); block != nil; block, rest = pem.Decode(rest) {
		if bytes.Equal(block.Bytes, a.pair.Leaf.Raw) {
			return true
		}
	}
	return false
}

// CheckFile fails if the credentials' file no longer holds the certificate in use, or a valid successor of it.
func (c *Credentials) CheckFile() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.reloadCertificate()
}
