# One client filled a hub's outbox through several neighbours

**Found by** a model tester (the core under load).

**Symptom.** One client sent through six neighbours towards a halted link. Another client's only message needed 8 to 11 attempts.

**Cause.** [The shares of transit](k4-inbox-and-transit-have-no-client-share.md) gave a client 9/16 of the free part at each neighbour.

**Fix.** Once its charges at all neighbours make one share, a client may hold only 1/16 of the free part at each. Even if its neighbour's share is used, a client gets that much, or half of the free part in total.

**Failed attempt.** The first rule alone did not pass the script: the heavy client's other neighbours shrank the share of the light client's neighbour below what that held.

**Rejected by argument.** Nothing beyond that share: a hub cannot verify the name, so one neighbour could lock a client out of all others.

**Tests.** `TestMemberOfManyOwnersLeavesRoomForAnother`. `TestOwnerThatNamesAMemberFalselyLeavesItRoom` guards the rejected case.

**Cost.** A false name now reduces a client's share at other neighbours. Each further neighbour still takes 1/17 of what is free. A neighbour that names many clients can take 15/16 of what the others leave of the reserve, instead of 3/4.
