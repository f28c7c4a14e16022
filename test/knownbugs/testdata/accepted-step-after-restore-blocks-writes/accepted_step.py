from harness import *

def check_new_producer():
    """A restored ledger accepts clocks that are 10 minutes ahead of the client's. CONTROL=1 omits the restore."""
    init_network("finality_delay_ms: 200")
    if not is_control:
        create_backup()
        restore_backup()
    run_hopgate("send --from a --to b --payload before")
    run_hopgate("chaos clock --ledger a --offset 10m")
    deadline = time.time() + 60
    while run_hopgate("ledger accept-clock a --offset 10m", False).returncode != 0:
        assert time.time() < deadline, "the leader did not report the offset within 60 s"
        time.sleep(0.2)
    result = run_hopgate("send --from a --to b --payload after", False)
    assert result.returncode == 0 or "rolled_back" in result.stderr, result.stderr
    return result.returncode != 0 and "a new send of a client with a correct clock failed with rolled_back"

run_scenario(check_new_producer)
