# An agent's certificate could read every inbox, and a zero denominator would have accepted a signature

**Found by** model testers' and a model reviewer's reading.

**"Any agent may take a backup" is refuted.** The backup's handler refuses every process, and a test in `test/e2e/operator/backup_file_test.go` shows that on real processes.

**But** every process passed the API's role check, so a relayer's or attestor's certificate could read any ledger's inbox, logs and application state. Relayers need no trust, and no agent makes those requests.
They are now refused for agents. The first version refused replicas too, and `hopgate resolve` then hung, because its check reads the destination with a replica's certificate; three tests on real processes showed that. `TestAgentsCertificateReadsNoApplicationData` failed without the fix.

**The curve arithmetic.** One point with z = 0 made all 64 points of a chunk encode as zeros, which would accept R = 0 with any S. The complete formulas never give it, so it was the one way for an arithmetic error to fail open.
Such a chunk now satisfies no equation, and goes to the library. `TestZeroDenominatorSatisfiesNoEquation` accepted two forgeries without the guard. `go.mod` has circl at one version, and the tests compare with `crypto/ed25519`.

**Cost.** One comparison per 64 signatures.
