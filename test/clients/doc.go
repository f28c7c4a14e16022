// Package clients tests the message commands and the Go SDK on real processes: failed lists and rate limits.
package clients
