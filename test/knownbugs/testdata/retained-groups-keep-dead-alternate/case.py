import functools, json, os, sys, time
from flow import build_topology, run_case
CHANNEL_COUNT, SHORT_TIMEOUT_MS = int(os.environ.get("CHANNEL_COUNT", 20)), int(os.environ.get("SHORT_TIMEOUT_MS", 4000))
expired_counts = {}
def send_batch(second, network):
    """Sends three messages (short, long, short timeout) on each channel, and counts the expired ordered messages 9 s later."""
    path = network.root + "/batch.jsonl"
    with open(path, "w") as file:
        for index in range(3 * CHANNEL_COUNT):
            print(json.dumps({"source": "a", "destination": "b", "ordered": True, "channel": f"c{index // 3}",
                "timeout_ms": 200000 if index % 3 == 1 else SHORT_TIMEOUT_MS, "payload": f"9 {1000 * second + index} {second} ".ljust(32, "x")}), file=file)
    result = network.run_command("--client", "shop", "send", "--batch", path, "--json")
    time.sleep(9)
    expired_counts[second] = sum(bool(entry.get("channel")) for entry in network.read_json("messages", "--failed", "--ledger", "a", "--to", "b"))
    return result
faults = [(4, "chaos kill --ledger h1"), (22, functools.partial(send_batch, 22)), (33, "chaos kill --ledger h2"), (65, functools.partial(send_batch, 65))]
if os.environ.get("CONTROL") == "1": del faults[1]
counts, _ = run_case(sys.argv[1:4], build_topology(hubs=("h1", "h2", "h3")),
    [("shop", 10, lambda index: {"timeout_ms": SHORT_TIMEOUT_MS if index % 2 else 200000}, 32)], faults, 76, 3)
if counts["setup_errors"] or 65 not in expired_counts or expired_counts.get(22):
    print("SET-UP FAILED", expired_counts); sys.exit(2)
print("FAIL:" if expired_counts[65] else "PASS:", expired_counts[65], "of", CHANNEL_COUNT, "channels had an expiry 32 s after the last fault; the path over h3 works")
sys.exit(int(expired_counts[65] > 0))
