"""Starts a loopback network, and injects faults into its processes."""
import json, os, random, shutil, subprocess, tempfile, time

class Network:
    def __init__(self, binary, work_directory, base_port, topology):
        os.makedirs(work_directory, exist_ok=True)
        self.binary, self.base_port = os.path.realpath(binary), base_port
        self.root = tempfile.mkdtemp(prefix="case.", dir=os.path.realpath(work_directory))
        self.directory = self.root + "/net"
        with open(self.root + "/topology.yaml", "w") as file:
            file.write(topology)

    def __enter__(self):
        result = self.run_command("up", "--topology", self.root + "/topology.yaml", "--base-port", self.base_port)
        if result.returncode:
            self.__exit__()
            print("SET-UP FAILED:", result.stderr)
            raise SystemExit(2)
        return self

    def __exit__(self, *_):
        self.run_command("chaos", "resume", "--all")
        self.run_command("down")
        for path in (self.directory + "/data", self.root + "/backup"):
            shutil.rmtree(path, ignore_errors=True)

    def run_command(self, *arguments):
        return subprocess.run(["timeout", "400", self.binary, "--dir", self.directory, *map(str, arguments)], capture_output=True, text=True)

    def read_json(self, *arguments):
        return [json.loads(line) for line in self.run_command(*arguments, "--json").stdout.splitlines()]

