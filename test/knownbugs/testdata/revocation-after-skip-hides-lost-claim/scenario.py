from witness_harness import *

def check_lost_claim():
    """A rolled-back ledger skips its silent witness, and restarts after a revocation. CONTROL=1 omits the revocation."""
    start_network("optimistic")
    run_hopgate("down relayer-1 relayer-2")
    create_backup()
    lost_ids = [run_hopgate("send --from a --to b --payload lost").stdout.strip() for _ in range(40)]
    print(f"-- saved {lost_ids[0]} to {lost_ids[-1]}")
    time.sleep(2)
    run_hopgate("down b")
    roll_back()
    run_hopgate("ledger skip-witness b")
    run_hopgate("up")
    time.sleep(3)
    if not is_control:
        run_hopgate("profile revoke --link a,b --role proposer")
    time.sleep(6)
    run_hopgate("down a")
    run_hopgate("up a --timeout 4s", False)
    if is_serving():
        return "the rolled-back ledger passed the rollback check of b, which has a true claim of a lost block"
    assert has_finding("contradicts it") or has_finding("rolled_back")

run_scenario(check_lost_claim)
