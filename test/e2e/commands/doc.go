// Package commands tests the flags and the output of the message commands.
package commands
