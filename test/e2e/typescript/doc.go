// Package typescript compares sdk/typescript with the Go implementation. `npm test` in that directory runs the
// tests that need Node.js.
package typescript
