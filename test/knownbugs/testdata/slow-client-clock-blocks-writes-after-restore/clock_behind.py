from harness import *

def check_clock_behind():
    """The clients' clock is 10 minutes behind the ledgers' at a restore. CONTROL=1 uses equal clocks."""
    init_network("finality_delay_ms: 200", 0 if is_control else 1 / 6)
    create_backup()
    drivers = [Driver("go"), Driver("ts")]
    for driver in drivers: driver.send_request(driver.language, 1, expected="saved")
    restore_backup()
    results = [driver.send_request(method="reconcile")[0] for driver in drivers * 3][4:]
    return any(not result.startswith("saved") for result in results) and f"the reconciliations returned {results}"

run_scenario(check_clock_behind)
