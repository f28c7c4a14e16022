# A refused transaction that a failed leader may have saved delays a producer's other destinations

**Found by** reading, when a refusal began to delay only the destinations that it names.

**Cause.** The producer divides a refused transaction and uses its sequence again. It cannot while a transmission has no answer, and every later sequence waits behind that one.

**Options**, argued and not built.
- An empty transaction takes the sequence. A delayed transmission of the next sequence could then be applied, and skip the ordered messages of this one.
- A transaction that ends the producer ID excludes all of them, and the producer continues under a new ID. That is a new rule, and a second way out of an unknown fate in the code that keeps the order.
- A second producer ID for the other destinations, as `Client.Send` uses. Their channels can have messages in the refused transaction too, which must go first.

**Open.** The delay ends when the link admits the transactions that were in flight at the failure. Nothing is lost or reordered. Test: `TestKnownIssueRefusalAfterALeadersFailureDelaysAProducersOtherDestinations`.
