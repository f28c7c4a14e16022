from harness import *
import threading

def check_buffered_reconcile():
    """A producer buffers unordered messages and the ordered 3 during the outage. CONTROL=1 calls Flush before ReconcileRestore."""
    os.environ.update(STALL_TIMEOUT="2m", REQUEST_TIMEOUT="20s")  # The SDK's defaults.
    rate_limit = int(os.environ.get("RATE_LIMIT", 2000))
    init_network("finality_delay_ms: 200" + (f", rate_limit: {rate_limit}" if rate_limit else ""))
    create_backup()
    go = Driver("go")
    go.send_request("warmup", 1, producer="p", expected="saved")
    run_hopgate("down b")
    go.send_request("orders", 1, 2, producer="p", expected="saved")
    run_hopgate("down"); run_hopgate("up b", False)
    subprocess.run("rm -rf net/data/a-r* && cp -a backup/* net/data/", shell=True, check=True)
    go.send_request(method="enqueue_unordered", producer="p", count=int(os.environ.get("MESSAGE_COUNT", 15000)))
    go.send_request("orders", 3, method="enqueue", producer="p", expected="<nil>")
    run_hopgate("ledger restore a")
    starter = threading.Thread(target=run_hopgate, args=("up",)); starter.start()
    go.send_request(method="await_rolled_back")
    if is_control: go.send_request(method="flush", producer="p")
    go.send_request(method="reconcile", expected="saved")
    starter.join()
    go.send_request(method="flush", producer="p")
    go.send_request("orders", 1, 2, producer="p", expected="saved")
    time.sleep(3)
    executed = read_inbox()["orders"]
    assert len(executed) >= 2, f"executed {executed}, expected at least 2 messages"
    return executed != sorted(executed) and f"executed {executed}"

run_scenario(check_buffered_reconcile)
