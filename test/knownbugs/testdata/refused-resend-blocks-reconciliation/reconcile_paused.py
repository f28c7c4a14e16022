from harness import *

def check_reconcile_paused():
    """Each client reconciles a restored, paused ledger after a send with an unknown fate. CONTROL=1 omits that send."""
    init_network("finality_delay_ms: 1000")
    create_backup()
    drivers = [Driver("go"), Driver("ts")]
    restore_backup()
    run_hopgate("ledger pause a")
    for driver in drivers: driver.send_request(driver.language, 3, expected="refused")
    if not is_control:
        drivers[0].send_request("go", 3, timeout_ms=400, expected="unknown")
        run_hopgate("chaos pause --ledger a")
        drivers[1].send_request("ts", 3, expected="unknown")
        run_hopgate("chaos kill --ledger a"); run_hopgate("up a"); time.sleep(4)
    results = [driver.send_request(method="reconcile")[0] for driver in drivers * 2][2:]
    run_hopgate("ledger resume a")
    for driver in drivers:
        driver.send_request(method="reconcile")
        driver.send_request(driver.language, 1, 2)
    read_inbox()
    return any(not result.startswith("saved") for result in results) and f"the reconciliations returned {results}"

run_scenario(check_reconcile_paused)
