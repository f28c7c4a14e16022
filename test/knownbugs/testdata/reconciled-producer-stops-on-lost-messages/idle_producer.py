from harness import *

def check_idle_producer():
    """A producer is idle during the restore, and sends the lost messages after ReconcileRestore. CONTROL=1 uses a new producer."""
    init_network("finality_delay_ms: 200")
    create_backup()
    go = Driver("go")
    go.send_request("warmup", 1, producer="p", expected="saved")
    restore_backup()
    go.send_request(method="reconcile", expected="saved")
    unsaved = [1, 2, 3]
    for _ in range(4):
        if unsaved:
            results = go.send_request("orders", *unsaved, producer="new" if is_control else "p", interval_ms=400)
            unsaved = [number for number, result in zip(unsaved, results) if result.startswith("refused")]
    executed = read_inbox()["orders"]
    return executed != ["1", "2", "3"] and f"executed {executed}, expected 1, 2, 3"

run_scenario(check_idle_producer)
