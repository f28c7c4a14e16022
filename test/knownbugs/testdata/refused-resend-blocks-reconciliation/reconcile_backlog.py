from harness import *

def check_reconcile_backlog():
    """The backlog to the stopped ledger c is full, and an ordered message to c times out. CONTROL=1 waits for its refusal."""
    with open("topology.yaml", "w") as file:
        file.write("ledgers: [{name: b, replicas: 4}, {name: c, replicas: 4}, {name: a, replicas: 4, finality_delay_ms: 1000, limits: {backlog_bytes: 1048576}}]\n"
                   "links: [{between: [a, b], protocol: light_client}, {between: [b, c], protocol: light_client}]\n")
    run_hopgate(f"init --topology topology.yaml --base-port {sys.argv[3]}")
    run_hopgate("up")
    create_backup()
    restore_backup()
    run_hopgate("down c")
    go = Driver("go")
    go.send_request(method="enqueue_unordered", producer="p", destination="c", count=20000)
    go.send_request(method="flush", producer="p")
    go.send_request("reports", 1, destination="c", expected="refused backlog_full")
    if not is_control: go.send_request("reports", 1, destination="c", timeout_ms=400, expected="unknown")
    for _ in range(4):
        result = go.send_request(method="reconcile")[0]
        time.sleep(2)
    go.send_request("orders", 1)
    return not result.startswith("saved") and f"the channels to the healthy b stay refused, because ReconcileRestore returns: {result}"

run_scenario(check_reconcile_backlog)
