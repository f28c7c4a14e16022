# The TypeScript SDK kept an expired certificate after its renewal

**Found by** a model tester, on ea271bc.

**Symptom.** After `certificate renew`, new connections of an open client failed once the old certificate had expired.

**Cause.** `Client.open` read `tls.pem` once.

**Fix.** Each connection reads it. As in Go, the last valid certificate stays in use if the file is invalid or names another identity.

**Tests.** In TypeScript, "a new connection uses the renewed certificate". The test of invalid files passes without the fix.

**Cost.** One synchronous file read per connection.
