from harness import *

def check_refused_step():
    """The clocks are 1 h ahead at a restore, are corrected, and later step 5 min. CONTROL=1 restores with correct clocks."""
    init_network("finality_delay_ms: 200")
    run_hopgate("send --from a --to b --payload first --wait")
    time.sleep(2)
    run_hopgate("down a")
    run_hopgate("ledger restore a")
    if not is_control:
        run_hopgate("chaos clock --ledger a --offset 1h")
    run_hopgate("up a")
    time.sleep(4)
    run_hopgate("chaos heal")
    time.sleep(3)
    run_hopgate("send --from a --to b --payload before --wait")
    run_hopgate("chaos clock --ledger a --offset 5m")
    time.sleep(3)
    result = run_hopgate("send --from a --to b --payload after --request-timeout 5s", False)
    print(result.stdout + result.stderr)
    assert result.returncode == 0 or "rate_limited" in result.stderr, result.stderr
    return result.returncode != 0 and "a refused clock step made a serving ledger refuse new producers"

run_scenario(check_refused_step)
