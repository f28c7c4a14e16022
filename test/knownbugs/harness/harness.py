"""The network of a scenario. Arguments: BINARY WORKDIR BASE_PORT. It needs 80 ports."""
import base64, json, os, shutil, signal, subprocess, sys, tempfile, time, traceback
binary, source = os.path.realpath(sys.argv[1]), os.path.realpath(os.environ["HOPGATE_SOURCE"])
is_control = os.environ.get("CONTROL") == "1"
os.makedirs(sys.argv[2], exist_ok=True)
os.chdir(tempfile.mkdtemp(prefix="case.", dir=os.path.realpath(sys.argv[2])))

def run_hopgate(arguments, check=True):
    result = subprocess.run([binary, "--dir", os.path.abspath("net"), *arguments.split()], capture_output=True, text=True, timeout=120)
    assert not check or result.returncode == 0, f"{arguments}: {result.stderr}"
    return result

def init_network(options="finality_delay_ms: 1000", destination_options=""):
    with open("topology.yaml", "w") as file:
        file.write("ledgers: [{name: b, replicas: 4, %s}, {name: a, replicas: 4, %s}]\n"
                   "links: [{between: [a, b], protocol: light_client}]\nclients: [{name: shop}]\n" % (destination_options, options))
    run_hopgate(f"init --topology topology.yaml --base-port {sys.argv[3]}")
    run_hopgate("up")

def create_backup():
    run_hopgate("down a")
    subprocess.run("mkdir backup && cp -a net/data/a-r* backup/", shell=True, check=True)
    run_hopgate("up a")

def run_scenario(scenario):
    """scenario returns the description of a failure, or None."""
    try:
        failure = scenario()
        exit_code, verdict = (1, f"FAIL: {failure}") if failure else (0, "PASS")
    except Exception:
        traceback.print_exc()
        exit_code, verdict = 2, "SET-UP FAILED"
    finally:
        run_hopgate("down", False)
        for path in ("net/data", "backup"):
            shutil.rmtree(path, ignore_errors=True)
        if os.path.exists("driver"):
            os.remove("driver")
    print(verdict)
    sys.exit(exit_code)
