from witness_harness import *

def check_shared_block():
    """b and c accept batches of one lost block, and only b's evidence is dismissed. CONTROL=1 uses two blocks."""
    start_network("light_client", "bc", 0)
    deliver_without_checkpoint(*(["b", "c"] if is_control else ["bc"]))
    assert list_payloads("c") == ["lost"]
    run_hopgate("down c")
    roll_back()
    run_hopgate("ledger skip-witness c")
    assert has_finding("contradicts it")
    run_hopgate("ledger skip-witness b --ledger a")
    time.sleep(2)
    run_hopgate("up c")
    time.sleep(10)
    if is_serving("c"):
        return "a serves and reuses an ID although c, whose evidence was not dismissed, accepted a batch of a lost block"
    assert has_finding("whose batch c accepted")

run_scenario(check_shared_block)
