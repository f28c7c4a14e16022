package registry

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/fallowmere/hopgate/ir"
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// CheckName fails unless name is usable in a message ID, a file name and a certificate.
func CheckName(name string) error {
	if len(name) > ir.MaxNameSize || !namePattern.MatchString(name) {
		return fmt.Errorf("name %q must have 1 to %d letters, digits, dots, underscores or hyphens, and start with a letter or digit",
			name, ir.MaxNameSize)
	}
	return nil
}

// GetLedgerName returns the name of the ledger with id, or "#id" if it is unknown.
func (r *Registry) GetLedgerName(id ir.LedgerID) string {
	if ledger := r.ledgers.get(id); ledger != nil {
		return ledger.Name
	}
	return "#" + strconv.Itoa(int(id))
}

// ResolveLedger returns the ID of the ledger called name, or CodeUnknownLedger.
func (r *Registry) ResolveLedger(name string) (ir.LedgerID, error) {
	if ledger := r.ledgersByName[name]; ledger != nil {
		return ledger.ID, nil
	}
	return 0, ir.Errorf(ir.CodeUnknownLedger, "no ledger is called %q; `hopgate ledger list` shows the names", name)
}

// ResolveLedgers returns the IDs of the ledgers called names.
func (r *Registry) ResolveLedgers(names []string) (ids []ir.LedgerID, err error) {
	for _, name := range names {
		id, err := r.ResolveLedger(name)
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}

// FormatLink returns "from->to (protocol)", or "link id" if the link is unknown.
func (r *Registry) FormatLink(link ir.LinkID) string {
	profile := r.GetProfile(link)
	if profile == nil {
		return fmt.Sprintf("link %d", link)
	}
	protocol := profile.Link.Protocol
	if link.IsSettlement() {
		protocol = "settlement"
	}
	return fmt.Sprintf("%s->%s (%s)", profile.From.Name, profile.To.Name, protocol)
}

// FormatMessageID returns "source/destination/application/sequence".
func (r *Registry) FormatMessageID(id ir.MessageID) string {
	return r.GetLedgerName(id.Source) + "/" + r.GetLedgerName(id.Destination) + "/" + id.Application + "/" + strconv.FormatUint(id.Sequence, 10)
}

// ParseMessageID is the inverse of FormatMessageID.
func (r *Registry) ParseMessageID(text string) (ir.MessageID, error) {
	parts := strings.Split(text, "/")
	sequence, err := strconv.ParseUint(parts[len(parts)-1], 10, 64)
	if len(parts) != 4 || err != nil || sequence == 0 || CheckName(parts[2]) != nil {
		return ir.MessageID{}, ir.Errorf(ir.CodeInvalidArgument, "message ID %q is not source/destination/application/sequence", text)
	}
	ends, err := r.ResolveLedgers(parts[:2])
	if err != nil {
		return ir.MessageID{}, err
	}
	return ir.MessageID{Stream: ir.Stream{Source: ends[0], Destination: ends[1], Application: parts[2]}, Sequence: sequence}, nil
}
