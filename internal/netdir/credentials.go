package netdir

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

// Client is a client's secrets.
type Client struct {
	Name string
	// Key signs transactions.
	Key signature.PrivateKey
	// Credentials authenticate the client to the replicas' API.
	Credentials *keys.Credentials
}

// GetOperatorKeyring returns the keys that sign revisions.
func (d Directory) GetOperatorKeyring() *keys.Directory {
	return keys.NewDirectory(filepath.Join(d.GetOperatorDirectory(), "keys"))
}

// ListOperatorKeys returns the public halves of the keys in GetOperatorKeyring.
func (d Directory) ListOperatorKeys() []ir.PublicKey {
	publicKeys, _ := listKeys(filepath.Join(d.GetOperatorDirectory(), "keys"))
	return publicKeys
}

// HasOperatorKey reports whether the directory has a key of the current or of earlier operators.
func (d Directory) HasOperatorKey() bool { return len(d.ListOperatorKeys()) > 0 }

// GetProcessKeyring returns a process's signing keys.
func (d Directory) GetProcessKeyring(name string) *keys.Directory {
	return keys.NewDirectory(filepath.Join(d.GetProcessDirectory(name), "keys"))
}

// LoadAuthority reads the certificate authority, which only the operator's directory has. It fails for an
// authority that is not the manifest's, since no process would accept its certificates.
func (d Directory) LoadAuthority() (*keys.Authority, error) {
	manifest, err := d.LoadManifest()
	if err != nil {
		return nil, err
	}
	authority, err := keys.LoadAuthority(d.GetOperatorDirectory())
	if err != nil {
		return nil, err
	}
	if !authority.IsListedIn([]byte(manifest.Authority)) {
		return nil, ir.Errorf(ir.CodeUnauthorized, "the TLS authority in %s is not that of %s; restore both from a "+
			"backup made after the last `hopgate certificate rotate-authority`, or run that command again",
			d.GetOperatorDirectory(), d.GetManifestPath())
	}
	return authority, nil
}

// IssueCertificate replaces the TLS certificate and key in directory. The new certificate has the generation of
// the old one if that is higher than identity's, because a revision that the caller lacks may require it.
func IssueCertificate(
	authority *keys.Authority, directory string, identity keys.Identity, validity time.Duration, host string,
) error {
	storedGeneration, _ := keys.ReadGeneration(directory)
	identity.Generation = max(identity.Generation, storedGeneration)
	certificate, err := authority.Issue(identity, validity, host)
	if err == nil {
		err = certificate.Save(directory)
	}
	if err != nil {
		return fmt.Errorf("issue the credentials of %s: %w", identity.Name, err)
	}
	return nil
}

// LoadProcessCredentials reads the TLS credentials of a process, or of OperatorTool.
func (d Directory) LoadProcessCredentials(name string) (*keys.Credentials, error) {
	return d.loadCredentials(d.GetProcessDirectory(name))
}

func (d Directory) loadCredentials(directory string) (*keys.Credentials, error) {
	manifest, err := d.LoadManifest()
	if err != nil {
		return nil, err
	}
	return keys.LoadCredentials(directory, []byte(manifest.Authority))
}

// LoadClient reads the secrets of the client called name; an empty name is the directory's only client, or else
// DefaultClient.
func (d Directory) LoadClient(name string) (*Client, error) {
	if name == "" {
		var err error
		if name, err = d.selectDefaultClient(); err != nil {
			return nil, err
		}
	}
	if err := registry.CheckName(name); err != nil {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "client %v", err)
	}
	directory := d.GetClientDirectory(name)
	if _, err := os.Stat(directory); err != nil && d.HasNetwork() {
		return nil, ir.Errorf(ir.CodeUnauthorized, "%s has no keys of client %q; get them with `hopgate bundle --client %s`", d, name, name)
	}
	credentials, err := d.loadCredentials(directory)
	if err != nil {
		return nil, err
	}
	publicKeys, err := listKeys(directory)
	if err != nil {
		return nil, err
	}
	if len(publicKeys) != 1 {
		return nil, ir.Errorf(ir.CodeMalformed, "%s has %d signing keys, expected 1", directory, len(publicKeys))
	}
	key, err := keys.NewDirectory(directory).Load(publicKeys[0])
	if err != nil {
		return nil, err
	}
	return &Client{Name: name, Key: key, Credentials: credentials}, nil
}

func (d Directory) selectDefaultClient() (string, error) {
	entries, _ := os.ReadDir(filepath.Dir(d.GetClientDirectory(DefaultClient))) // LoadClient reports a missing client.
	var names []string
	for _, entry := range entries {
		if !entry.Type().IsRegular() && registry.CheckName(entry.Name()) == nil {
			names = append(names, entry.Name())
		}
	}
	switch {
	case len(names) == 0 || slices.Contains(names, DefaultClient):
		return DefaultClient, nil
	case len(names) > 1:
		return "", ir.Errorf(ir.CodeInvalidArgument, "%s has the keys of the clients %s; select one with --client or Options.Name",
			d, strings.Join(names, ", "))
	}
	return names[0], nil
}

func listKeys(directory string) (publicKeys []ir.PublicKey, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		var key ir.PublicKey
		if text, isKey := strings.CutSuffix(entry.Name(), ".key"); isKey && key.UnmarshalText([]byte(text)) == nil {
			publicKeys = append(publicKeys, key)
		}
	}
	return publicKeys, err
}

// SaveClient writes a new client's signing key and issues its TLS credentials.
func (d Directory) SaveClient(authority *keys.Authority, name string, key signature.PrivateKey) error {
	directory := d.GetClientDirectory(name)
	if publicKeys, _ := listKeys(directory); len(publicKeys) > 0 {
		return ir.Errorf(ir.CodeInvalidArgument, "%s already has a signing key; choose another client name", directory)
	}
	if err := keys.NewDirectory(directory).Save(key); err != nil {
		return err
	}
	identity := keys.Identity{Name: name, Kind: keys.KindClient}
	return IssueCertificate(authority, directory, identity, keys.DefaultValidity, "")
}

// ReplaceClient makes key the only signing key of the client with record, and issues its TLS credentials.
func (d Directory) ReplaceClient(record *registry.Client, key signature.PrivateKey) error {
	authority, err := d.LoadAuthority()
	if err != nil {
		return err
	}
	directory := d.GetClientDirectory(record.Name)
	keyring := keys.NewDirectory(directory)
	if err := keyring.Save(key); err != nil {
		return err
	}
	publicKeys, err := listKeys(directory)
	if err == nil {
		isCurrent := func(public ir.PublicKey) bool { return public == record.Key }
		err = keyring.Delete(slices.DeleteFunc(publicKeys, isCurrent)...)
	}
	if err == nil {
		err = IssueCertificate(authority, directory, GetClientIdentity(record), keys.DefaultValidity, "")
	}
	return err
}

// GetClientIdentity returns the subject of a new certificate for the client with record.
func GetClientIdentity(record *registry.Client) keys.Identity {
	return keys.Identity{Name: record.Name, Kind: keys.KindClient, Generation: record.Generation}
}

// SaveProcess adds signingKeys to a process's keyring and issues its TLS credentials, for the
// host and the generation in its record.
func (d Directory) SaveProcess(authority *keys.Authority, process *registry.Process, signingKeys signature.Keyring) error {
	keyring := d.GetProcessKeyring(process.Name)
	for _, key := range signingKeys {
		if err := keyring.Save(key); err != nil {
			return err
		}
	}
	return IssueCertificate(authority, d.GetProcessDirectory(process.Name), GetProcessIdentity(process),
		keys.DefaultValidity, GetHost(process.Address))
}

// GetProcessIdentity returns the subject of a new certificate for process.
func GetProcessIdentity(process *registry.Process) keys.Identity {
	return keys.Identity{Name: process.Name, Kind: keys.KindProcess, Generation: process.Generation}
}
