package registry

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/ir"
)

// ClientRole says what a client may do. Each role includes the roles before it.
type ClientRole string

// Client roles.
const (
	// ClientMonitor sees health, metrics and the registry, and no message or application state.
	ClientMonitor ClientRole = "monitor"
	// ClientReader reads all final state.
	ClientReader ClientRole = "reader"
	// ClientWriter signs and submits transactions.
	ClientWriter ClientRole = "writer"
	// ClientAdministrator has the rights of Client.Administrator.
	ClientAdministrator ClientRole = "administrator"
)

var clientRoles = []ClientRole{ClientMonitor, ClientReader, ClientWriter, ClientAdministrator}

// ParseClientRole returns the role called name, in any letter case.
func ParseClientRole(name string) (ClientRole, error) {
	if role := ClientRole(strings.ToLower(name)); slices.Contains(clientRoles, role) {
		return role, nil
	}
	return "", ir.Errorf(ir.CodeInvalidArgument, "role is %.64q, expected one of %q", name, clientRoles)
}

// GetRole returns the client's role.
func (c *Client) GetRole() ClientRole {
	switch {
	case c.Role != "":
		return c.Role
	case c.Administrator:
		return ClientAdministrator
	}
	return ClientWriter
}

// SetRole sets Role and Administrator so that GetRole returns role.
func (c *Client) SetRole(role ClientRole) {
	c.Role, c.Administrator = "", role == ClientAdministrator
	if role == ClientMonitor || role == ClientReader {
		c.Role = role
	}
}

// CheckRole fails with ir.CodeUnauthorized unless the client's role includes required.
func (c *Client) CheckRole(required ClientRole) *ir.Error {
	role := c.GetRole()
	if slices.Contains(clientRoles[:slices.Index(clientRoles, role)+1], required) {
		return nil
	}
	return ir.Errorf(ir.CodeUnauthorized,
		"client %q has the role %s, and the request needs the role %s; `hopgate client role` changes it",
		c.Name, role, required)
}

// validateRole accepts exactly the records that SetRole makes, so each role has one encoding.
func (c *Client) validateRole() error {
	if c.Role != "" && (c.Administrator || c.Role != ClientMonitor && c.Role != ClientReader) {
		return fmt.Errorf("client %q: role is %.64q, expected none, or %q or %q without administrator",
			c.Name, c.Role, ClientMonitor, ClientReader)
	}
	return nil
}
