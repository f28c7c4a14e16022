// Package e2e tests the hopgate binary on networks of real processes. It has only tests, which
// -short skips.
package e2e
