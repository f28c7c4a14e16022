"""The network of a scenario. Arguments: BINARY WORKDIR BASE_PORT. It needs 80 ports."""
import collections, base64, json, os, shutil, signal, subprocess, sys, tempfile, time, traceback
binary, source = os.path.realpath(sys.argv[1]), os.path.realpath(os.environ["HOPGATE_SOURCE"])
script_directory, is_control = os.path.dirname(os.path.realpath(__file__)), os.environ.get("CONTROL") == "1"
os.makedirs(sys.argv[2], exist_ok=True)
os.chdir(tempfile.mkdtemp(prefix="case.", dir=os.path.realpath(sys.argv[2])))
processes = []

def run_hopgate(arguments, check=True):
    result = subprocess.run([binary, "--dir", os.path.abspath("net"), *arguments.split()], capture_output=True, text=True, timeout=120)
    assert not check or result.returncode == 0, f"{arguments}: {result.stderr}"
    return result

def init_network(options="finality_delay_ms: 1000", clock_offset_hours=0, destination_options=""):
    with open("topology.yaml", "w") as file:
        file.write("ledgers: [{name: b, replicas: 4, %s}, {name: a, replicas: 4, %s}]\n"
                   "links: [{between: [a, b], protocol: light_client}]\nclients: [{name: shop}]\n" % (destination_options, options))
    run_hopgate(f"init --topology topology.yaml --base-port {sys.argv[3]}")
    if clock_offset_hours:
        run_hopgate(f"chaos clock --all --offset {clock_offset_hours}h")
    run_hopgate("up")

def advance_time(old_offset_hours, new_offset_hours):
    run_hopgate(f"chaos clock --all --offset {new_offset_hours}h")
    for ledger in "ba":
        for attempt in range(30):
            time.sleep(1)
            if run_hopgate(f"ledger accept-clock {ledger} --offset {new_offset_hours - old_offset_hours}h", attempt == 29).returncode == 0:
                break
    print(f"-- the ledgers' time advanced by {new_offset_hours - old_offset_hours} h", flush=True)
    time.sleep(2)

def create_backup():
    run_hopgate("down a")
    subprocess.run("mkdir backup && cp -a net/data/a-r* backup/", shell=True, check=True)
    run_hopgate("up a")

def restore_backup():
    run_hopgate("down a")
    subprocess.run("rm -rf net/data/a-r* && cp -a backup/* net/data/", shell=True, check=True)
    run_hopgate("ledger restore a")
    run_hopgate("up a")
    time.sleep(6)
    print("-- a is restored", flush=True)

def read_inbox():
    time.sleep(4)
    channels = collections.defaultdict(list)
    for line in run_hopgate("inbox --ledger b --json").stdout.splitlines():
        channel, _, payload = base64.b64decode(json.loads(line)["payload"]).decode().partition(" ")
        channels[channel].append(payload[:20])
    print("executed:", str({name: payloads[:20] for name, payloads in channels.items() if name != "unordered"})[:1500], flush=True)
    return channels

def run_scenario(scenario):
    """scenario returns the description of a failure, or None."""
    try:
        failure = scenario()
        exit_code, verdict = (1, f"FAIL: {failure}") if failure else (0, "PASS")
    except Exception:
        traceback.print_exc()
        exit_code, verdict = 2, "SET-UP FAILED"
    finally:
        for process in processes:
            process.kill()
        run_hopgate("down", False)
        for path in ("net/data", "backup"):
            shutil.rmtree(path, ignore_errors=True)
        if os.path.exists("driver"):
            os.remove("driver")
    print(verdict)
    sys.exit(exit_code)
