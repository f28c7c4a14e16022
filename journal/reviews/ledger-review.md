# Review of the fixes to time, recovery, directories and agents

This is a second reading of [clock-steps.md](../decisions/clock-steps.md), [agent-requests.md](../decisions/agent-requests.md),
[directory-identity.md](../decisions/directory-identity.md) and "One of four down" in [recovery-rule.md](../decisions/recovery-rule.md), by a model that wrote none of that code.
Each suspicion became a test. The tests in the first table failed before their fixes, except where it says otherwise.

## Faults

| Steps | Result | Fix | Test |
|---|---|---|---|
| Two or three of four disks are old, and the intact one starts a minute later | Final blocks were replaced, in 8 of 8 seeds. The release before waited | A partial poll needs two current peers | `TestRestartedMembersWaitForTheOnlyIntactDisk` |
| Copy a directory without a sync, open it, lose power | The directory was empty | `Open` syncs the generation, the manifest and the parent | `TestOpenMakesAnUnsyncedCopyDurable` |
| Pause the signers across a revocation, and keep new frames from them | Queued publications renewed the registry lease; proposers and watchers signed a forgery | The lease counts from the start of a query, on both clocks | `TestSignersRefuseCheckpointOfEndedValidatorEpoch` |
| Suspend a leader, elect another, resume it | It answered an agent from stale state, in 8 of 8 seeds | A query carries the agent's time | `TestSuspendedLeaderAnswersNoQueryFromStaleState` |
| Suspend a leader for 60 s while no other can be elected | It stamped a queued transaction with the old time, so a window was 60 s short | A block has the size of the steps before it | `TestStepAfterSuspensionShortensNoWindow` |
| `ledger accept-clock` of 2 minutes | A message crossed a 15 s window in 2.5 s | The same | `TestAcceptedClockStepShortensNoWindow` |
| Set the clocks 48 h ahead while the group is down | A message with a timeout of 1 h failed | Replicas save the time with the boot clock | `TestClocksSetWhileLedgerIsDownExpireNoMessage` |
| One member is suspended for an hour while the others are down | The ledger started an hour behind, in 16 of 16 seeds | The latest known time counts, and none from before the last block. That needs a saved time or a later block, which the test now has | `TestSuspendedMemberDoesNotSetTheTimeOfARestartedGroup` |
| Upgrade a log that has only refusal reports (by reading) | It was discarded | It is refused and left unchanged | `TestUnnamedDiskIsCheckedByItsContents` |
| docs/internals/ledger.md said that "one more member" ends a wait | It takes all members | The text | `TestGroupWithoutCurrentMajorityWaitsForAllMembers` shows the behaviour |

## Options

**The partial poll.** A longer delay only moves the loss, and one current peer is not enough, because it may be the one that lacks the last block.
Two current peers are safe whatever the other disks hold. The price is that three restarted members wait for the fourth, as groups of 5 to 7 do.
The Spin model still checks the wider rule, which includes every behaviour of this one.

**Accepted steps.** Closing no blocks for a while would also stop challenges. Refusing the command while claims are open would refuse it always under
load. Neither was built. A block now ends with the step, if the steps since its predecessor exceed 250 ms, and claims from before it mature that much later.
Recording only single steps above 250 ms left windows 2.2 to 4.4 s short: a resumed leader catches up through its queued frames, in many small steps.

**The saved time.** In `run/` it would outlive a wipe or a restore, so it is in the data directory. Saving it with each block would leave an idle ledger's
bounds 17 s wide after a day. It is compared twice a second and written when 20 ms off, which the allowance for drift causes every 100 s.

**Unnamed logs.** Keeping a log that proves nothing would let a foreign one win an election. Letting the recovery poll decide needs a durable "unproved" mark,
for ledgers that were killed within 30 s of their creation. That was not built. A log of only empty blocks is still discarded, so its heights are used again.

## Suspicions that were wrong

- Restarted followers with wrong clocks elect a leader before they hear the running leader's time: 0 of 40 seeds.
- The leader fails during a step, and a rolling restart follows: 0 of 40 seeds.
- A slew of the leader's clock by 8% or 0.3%, or two hours of drift at 150 ppm with leader changes, needs an operator: neither does.
- A log of the previous release with only revisions is refused as foreign: it opens.
- Small backward steps do accumulate: 19 of 200 ms left a ledger 3.8 s behind after their correction, which it reported. That shortens nothing,
  and a limit would let a leader whose clock runs fast shorten windows, so it stays.

## Real processes

Three ledgers with a committee link and an optimistic link of 5 s, once before and once after the fixes above.

| Steps | Result |
|---|---|
| 300 messages/s for 40 s; all clocks +4 s for 12 s; the correction; a kill of the hub's whole group | 11,938 executed, none failed, a clean audit |
| The same with +48 h | The same |
| 200 messages/s for 100 s; eight times: cut off one of the hub's five replicas, wipe the leader and another, heal, cut off the new leader | 19,905 executed, no challenge, a clean audit |
| A directory of another network, three times | Refused; all 15 entries and the balance remained |
| Both relayers cut from a leader | The message executed |

The third row did not make the replica that had been cut off lead first, because its log was behind.

## Replaced tests

| Change | Verdict |
|---|---|
| `TestTimeFollowsCorrectionOfAllClocks`, the simulator's distant clocks, `TestFaultFiles` | Only the set-up changed; every assertion and limit is the same |
| Tests of `internal/storage` and `runtime_test.go` | Only signatures changed. No existing test of deploy, transport or virtualnet changed |
| The submission counter of the agents' tests | Weaker: it no longer saw a standby relayer's checkpoints. It now omits only the primary's |
| The mutation `leader_clock_trusted` | Caught at seed 2, by the same check |
| `models/` | The seven earlier cases give their earlier verdicts and state counts |

## What remains

- If every machine of a group reboots with a wrong clock, the ledger follows it. Only neighbours could tell, and their times are not trusted.
  If one member was suspended and all others rebooted, with no block since the suspension, the ledger starts behind and reports it.
- A slew of most clocks changes the rate of the monotonic clocks too.
- A signer whose two clocks both stop keeps its lease for up to 10 s after it resumes.
- Not tried: a real suspension, reboot, power loss or failing block device. The costs of syncing a large directory at a start, and of the agents' additional
  query every 2 s, were not measured. No test stops a signer's monotonic clock.
- Of the libraries' documentation, only the parts on raft's `ReadIndex` and leases and on Pebble's `ReadOnly`, `DisableWAL` and locks were read.
  The code agrees with them. Pebble calls `DisableWAL` untested, so our crash tests are the evidence for it.
