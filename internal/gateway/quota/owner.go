// Package quota has the accounts and rates by which the gateway divides a limit among owners. Each part holds the
// accounts that it charges. The names of their exported fields are a disk format.
//
// The owner of a message is the client that sent it, or whose call made an application send it. A
// message from an outcome callback has the owner of the settled message, and one from any other handler
// belongs to its application. What was stored under rules version 1 has the owner "".
package quota

// LedgerOwnerPrefix precedes the name of a ledger that is an owner. No client's name has a slash.
const LedgerOwnerPrefix = "ledger/"

// FormatApplicationOwner returns the name under which an application owns shares and channels.
func FormatApplicationOwner(name string) string { return "application/" + name }
