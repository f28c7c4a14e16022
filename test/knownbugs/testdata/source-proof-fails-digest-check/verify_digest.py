from harness import *

def check_proof_digest():
    """Runs proof --digest and verify --digest for a settled message while its destination is down. CONTROL=1 leaves it up."""
    init_network("finality_delay_ms: 300")
    sent = json.loads(run_hopgate("send --from a --to b --payload hello --json").stdout)
    deadline = time.monotonic() + 120
    while run_hopgate("messages --ledger a --json").stdout.strip():
        assert time.monotonic() < deadline, "the message is unsettled after 120 s"
        time.sleep(0.2)
    if not is_control: run_hopgate("down b")
    proof = run_hopgate(f"proof {sent['id']} --digest {sent['digest']}", False)
    if proof.returncode != 0 or "digest" in proof.stderr: return print(proof.stderr)
    with open("proof.json", "w") as file: file.write(proof.stdout)
    verification = run_hopgate(f"verify proof.json --digest {sent['digest']}", False)
    return verification.returncode != 0 and f"proof --digest exited 0 without a warning, and verify printed: {verification.stderr.strip()}"

run_scenario(check_proof_digest)
