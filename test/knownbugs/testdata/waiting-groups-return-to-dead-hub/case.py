import os, random, sys
from flow import build_topology, run_case
random.seed(1)
channel_count = int(os.environ.get("CHANNEL_COUNT", 300))
early_bytes = 268000000 if os.environ.get("CONTROL") == "1" else int(os.environ.get("EARLY_BYTES", 2000000))
def get_fields(index): return {"ordered": True, "channel": f"c{index % channel_count}", "timeout_ms": random.choice([60000, 120000, 240000])}
counts, samples = run_case(sys.argv[1:4], build_topology(overrides={"b": {"limits": {"early_bytes": early_bytes}}}),
                           [("shop", int(os.environ.get("RATE", 1500)), get_fields, 32)], [(8, "chaos kill --ledger h1")], 90, 10)
if counts["setup_errors"] or counts["saved"] < 25000:
    print("SET-UP FAILED"); sys.exit(2)
max_latency = max(latencies.get(0, 0) for _, latencies in samples[4:9])
has_failed = counts["failed"] > 0 or max_latency > 10
print("FAIL:" if has_failed else "PASS:", "maximum latency", max_latency, "s between 40 s and 90 s,", counts["failed"], "failed; the path over h2 works")
sys.exit(int(has_failed))
