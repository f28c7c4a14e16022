from witness_harness import *

def check_low_claim():
    """A forged claim of a certified height follows the true claim of a lost block. CONTROL=1 omits the forgery."""
    build_forger()
    start_network("optimistic")
    run_hopgate("send --from a --to b --payload first --wait")
    time.sleep(7)
    run_hopgate("profile revoke --link a,b --role watcher")  # b gets a certified checkpoint above the last delivered height.
    time.sleep(5)
    run_hopgate("down relayer-1 relayer-2")
    create_backup()
    run_logged("send --from a --to b --payload lost")
    time.sleep(7)
    assert is_control or any(submit_forgery("claim", "b", height, get_time_ms(), check=False) for height in range(1, 10))
    roll_back()
    if is_serving():
        return "the rolled-back ledger serves and reuses an ID, although b had accepted the claim of a lost block"
    assert has_finding("contradicts it")

run_scenario(check_low_claim)
