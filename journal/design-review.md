# Design review

A model that wrote none of the code read the tree, and reread each warning for a loss or a leak under default settings.

## Revoking a process's certificate

After `replica replace`, the old `tls.pem` still authenticated as that member: two processes could vote under one name, and any
stolen process certificate could read payloads through the API for two years.

| Option | Verdict |
|---|---|
| The process record holds its certificate's fingerprint | Every renewal needs a revision, and on several hosts an overlap of two fingerprints |
| A revocation list signed by the authority | A second thing to distribute, beside revisions that already reach every process |
| A new name for the replacement | A key set's members never change |
| A generation in the record and in the certificate | Chosen. Renewal keeps the generation, and a process whose registry lags still accepts the new certificate |

A check at the handshake alone leaves open connections, so the transport repeats it, one map lookup, before each read and write of
a peer. Its cost was not measured. A process that lacks the revision still accepts the old certificate. `operator-tool` has no
record and cannot be revoked; it is stored beside the authority's key.

## The explorer's port

Any local user could read payloads from the loopback port. A token in the URL would also work on macOS, but breaks typed and shared
links. The explorer looks up the owner of each connection's socket in `/proc/net/tcp` instead.

## Other findings

- The archive cursor could not be removed, so a ledger whose archiver was retired grew to 64 times its quota. `archive detach` removes it.
- The atomic write did not sync the directories that it created, so a power loss could take a new process's key directory with it.
- The import rules were deny lists that predated half of the packages. Rows 1 to 5 are now allow lists. One planted import for each of
  six rules, and one `time.Now`, were all reported.
- `deadcode -test ./...` found nothing. Without `-test` it lists only code that tests use.

## Left as they are

- A ledger prunes unarchived history at 64 times its quota. The alternative is a full disk, and those messages keep their status proofs.
- Two copies of the operator's directory can sign two revisions with one number, if each reaches a different part of the network.

Both were fixed later; see [open-weaknesses.md](open-weaknesses.md).
