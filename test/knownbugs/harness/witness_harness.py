from harness import *
case_directory = os.path.dirname(os.path.realpath(__file__))

def start_network(protocol, witnesses="b", finality_delay_ms=100):
    window = {"challenge_window_ms": 2000} if protocol == "optimistic" else {}
    with open("topology.json", "w") as file:
        json.dump({"ledgers": [{"name": name, "replicas": 4, "finality_delay_ms": finality_delay_ms} for name in witnesses + "a"],
                   "links": [{"between": ["a", name], "protocol": protocol, **window} for name in witnesses]}, file)
    run_hopgate(f"up --topology topology.json --base-port {sys.argv[3]}")

def build_forger():
    with open("overlay.json", "w") as file:
        json.dump({"Replace": {f"{source}/cmd/driver/main.go": f"{case_directory}/forger.go.txt"}}, file)
    subprocess.run(["go", "build", "-C", source, "-buildvcs=false", "-overlay", os.path.abspath("overlay.json"),
                    "-o", os.path.abspath("driver"), "./cmd/driver"], check=True)

def get_time_ms(): return int(time.time() * 1000)

def submit_forgery(kind, receiver, height, time_ms, sequence=1, check=True):
    return subprocess.run(["./driver", "net", kind, receiver, str(height), str(time_ms), str(sequence)], check=check, timeout=30).returncode == 0

def run_logged(arguments):
    result = run_hopgate(arguments, False)
    print(f"$ {arguments} -> exit {result.returncode}: {(result.stdout + result.stderr).strip()[-400:]}", flush=True)
    return result

def is_serving(destination="b"):
    return run_logged(f"send --from a --to {destination} --payload probe --request-timeout 6s").returncode == 0

def has_finding(text): return text in run_hopgate("health --json", False).stdout

def roll_back():
    run_hopgate("down a")
    subprocess.run("rm -rf net/data/a-r* && cp -a backup/* net/data/", shell=True, check=True)
    run_hopgate("up a --timeout 4s", False)

def signal_processes(names, signal_number):
    for name in names:
        with open(f"net/run/{name}.lock") as file:
            os.kill(json.load(file)["pid"], signal_number)

def send_to_all(destinations, payload):
    with open("batch.jsonl", "w") as file:
        for name in destinations:
            print(json.dumps({"source": "a", "destination": name, "payload": payload}), file=file)
    run_hopgate("send --batch batch.jsonl")

def deliver_without_checkpoint(*destination_lists):
    """Backs a up, and delivers one message per destination within the relayers' checkpoint interval of 1 s."""
    replicas = [f"a-r{index}" for index in range(1, 5)]
    time.sleep(4)
    run_hopgate("send --from a --to b --payload first")
    signal_processes(replicas, signal.SIGSTOP)
    try:
        subprocess.run("mkdir backup && cp -a net/data/a-r* backup/", shell=True, check=True)
    finally:
        signal_processes(replicas, signal.SIGCONT)
    for destinations in destination_lists:
        send_to_all(destinations, "lost")
    time.sleep(0.25)
    signal_processes(["relayer-1", "relayer-2"] + replicas, signal.SIGKILL)

def list_payloads(ledger):
    return [base64.b64decode(json.loads(line)["payload"]).decode() for line in run_hopgate(f"inbox --ledger {ledger} --json").stdout.splitlines()]
