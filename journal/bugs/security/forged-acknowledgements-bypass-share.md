# Forged transit acknowledgements filled a hub's outbox

**Found by.** A model tester (evidence and API).

**Symptom.** With one neighbour's keys the outbox passed its quota, and the hub's own clients got `backlog_full`.

**Cause.** A hub trusted the unverified kind of a packet, and charged an acknowledgement to nobody.

**Fix.** Under rules version 3 the room above the quota is divided among the neighbours, and does not count against attempts. Beyond its part, a
neighbour's acknowledgements count like its attempts, or are dropped on a ledger with `no_transit`. Such a ledger still needs that part for messages
that passed it before the flag was set.

**Test.** `TestForgedAcknowledgementsLeaveRoomInATransitOutbox`.

**Cost.** One counter per neighbour and outbox.
