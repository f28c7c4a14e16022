// Package crosscheck has the tests that compare sdk/typescript with the Go implementation. They
// need Node.js, so they are skipped unless `npm test` in that directory runs them.
package crosscheck
