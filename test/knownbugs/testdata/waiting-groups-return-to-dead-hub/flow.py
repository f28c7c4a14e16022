"""Runs timed loads and faults on real processes, and checks order, uniqueness and outcomes."""
import base64, collections, glob, json, re, subprocess, threading, time
from network import Network

def build_topology(common=None, overrides=None, hubs=("h1", "h2"), links=None):
    ledgers = [{"name": name, "replicas": 4, "finality_delay_ms": 200 + 100 * max(index - 2, 0), **(common or {}), **(overrides or {}).get(name, {})}
               for index, name in enumerate(("a", "b") + tuple(hubs))]
    return json.dumps({"ledgers": ledgers, "clients": [{"name": "shop"}], "links": [
        {"between": [end, hub], "protocol": "light_client", **(links or {}).get(end + hub, {})} for hub in hubs for end in "ab"]})

def run_case(arguments, topology, loads, faults, duration, drain_timeout=60):
    """loads: (client, rate, get_fields(index), payload_bytes). faults: (second, command string or function of the network)."""
    with Network(*arguments, topology) as network:
        command, start = [network.binary, "--dir", network.directory], time.time()
        samples = []
        counts, latencies, last_index, executed = collections.Counter(), collections.defaultdict(float), {}, set()
        def read_results(process):
            for line in process.stdout:
                result = json.loads(line)
                counts["error:" + str(result.get("code")) if "error" in result else "saved"] += 1
        def send_load(load_index, client, rate, get_fields, payload_bytes):
            process = subprocess.Popen(command + ["--client", client, "send", "--batch", "-", "--json"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(network.root + "/send.log", "a"), text=True)
            reader = threading.Thread(target=read_results, args=(process,)); reader.start()
            index = 0
            while (elapsed := time.time() - start) < duration:
                while index < elapsed * rate:
                    process.stdin.write(json.dumps({"source": "a", "destination": "b", **get_fields(index),
                        "payload": f"{load_index} {index} {time.time() - start:.2f} ".ljust(payload_bytes, "x")}) + "\n")
                    index += 1
                process.stdin.flush(); time.sleep(0.02)
            process.stdin.close(); reader.join(); process.wait()
        follower = subprocess.Popen(command + ["inbox", "--ledger", "b", "--follow", "--json"], stdout=subprocess.PIPE, text=True)
        def read_inbox():
            for line in follower.stdout:
                entry = json.loads(line)
                load_index, index, sent_at = map(float, base64.b64decode(entry["payload"][:32]).split()[:3])
                if (load_index, index) in executed: counts["DUPLICATE"] += 1
                executed.add((load_index, index))
                if channel := entry.get("channel"):
                    if last_index.get((load_index, channel), -1) > index: counts["OUT_OF_ORDER"] += 1
                    last_index[load_index, channel] = index
                latencies[int(load_index)] = max(latencies[int(load_index)], round(time.time() - start - sent_at, 1))
        def inject_faults():
            for second, fault in faults:
                time.sleep(max(0, start + second - time.time()))
                result = fault(network) if callable(fault) else network.run_command(*fault.split())
                print(f"  {time.time() - start:.0f} s: {fault}", "FAILED " + result.stderr[-300:] if result and result.returncode else "", flush=True)
                if result and result.returncode: counts["setup_errors"] += 1
        threading.Thread(target=read_inbox, daemon=True).start()
        threads = [threading.Thread(target=inject_faults)] + [threading.Thread(target=send_load, args=(i, *load)) for i, load in enumerate(loads)]
        for thread in threads: thread.start()
        try:
            while time.time() - start < duration + drain_timeout:
                time.sleep(10)
                print(f"{time.time() - start:.0f} s: saved {counts['saved']}, unexecuted {counts['saved'] - len(executed)}, max latency {dict(latencies)}, retried {get_metric(network, 'a', 'messages_retried_total')}", flush=True)
                samples.append((counts["saved"] - len(executed), dict(latencies)))
                latencies.clear()
                if not any(thread.is_alive() for thread in threads) and get_metric(network, "a", "messages_settled_total") >= counts["saved"]: break
        finally:
            follower.terminate()
        counts["executed"], counts["failed"] = len(executed), get_metric(network, "b", "messages_failed_total")
        counts["settled"] = get_metric(network, "a", "messages_settled_total")
        if counts["failed"]: print(network.run_command("messages", "--failed", "--ledger", "a", "--to", "b").stdout[:400])
        print(dict(counts), flush=True)
        return counts, samples

def get_metric(network, ledger, name):
    try:
        address = next(p["api_address"] for p in network.read_json("ps") if p.get("ledger") == ledger and p.get("state") == "leader")
        files = network.directory + "/clients/admin/"
        text = subprocess.run(["curl", "-sk", "--noproxy", "*", "-m", "3", "--cert", files + "tls.pem", f"https://{address}/metrics"], capture_output=True, text=True).stdout
        return int(sum(map(float, re.findall(rf"^hopgate_{name}\S* (\S+)$", text, re.M))))
    except StopIteration:
        return -1
