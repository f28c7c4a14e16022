#!/usr/bin/env python3
"""Prints a running network's TCP segments per second by the roles of both ends, from the counters of its sockets.

Usage: count_segments.py NETWORK_DIRECTORY SECONDS [COUNTS_DIRECTORY]
COUNTS_DIRECTORY is the $HOPGATE_COUNTS of a build with write-counts.patch, and adds the writes by the kinds of their frames.
"""
import collections, json, os, re, subprocess, sys, time

directory, seconds = sys.argv[1], float(sys.argv[2])


def get_role(name):
    return "replica" if re.search(r"-r\d+$", name) else re.sub(r".*(relayer|attestor|watcher|proposer).*", r"\1", name)


def list_processes():
    roles = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            arguments = open(f"/proc/{pid}/cmdline").read().split("\0")
        except OSError:
            continue
        if directory in arguments and ("run" in arguments or "bench" in arguments):
            roles[pid] = "client" if "bench" in arguments else next(
                role for role in map(get_role, arguments) if role in ("replica", "relayer", "attestor", "watcher", "proposer"))
    return roles


def read_sockets(roles):
    sockets = {}
    for line in subprocess.run(["ss", "-tinpHO", "state", "established"], capture_output=True, text=True).stdout.splitlines():
        pid = re.search(r"pid=(\d+)", line)
        if pid and pid[1] in roles:
            values = dict(re.findall(r" (segs_out|data_segs_out):(\d+)", line))
            sockets[tuple(line.split()[2:4])] = roles[pid[1]], int(values.get("segs_out", 0)), int(values.get("data_segs_out", 0))
    return sockets


def read_cpu_seconds(roles):
    return sum(int(open(f"/proc/{pid}/task/{task}/schedstat").read().split()[0])
               for pid in roles if roles[pid] != "client" for task in os.listdir(f"/proc/{pid}/task")) / 1e9


roles = list_processes()
first, first_cpu, started_at = read_sockets(roles), read_cpu_seconds(roles), time.time()
time.sleep(seconds)
last, last_cpu, ended_at = read_sockets(roles), read_cpu_seconds(roles), time.time()
totals = collections.defaultdict(lambda: [0, 0])
for ends, (role, count, data_count) in last.items():
    _, first_count, first_data_count = first.get(ends, (role, 0, 0))
    for key in f"{role} {last.get(ends[::-1], '?')[0]}", "all":
        totals[key][0] += (data_count - first_data_count) / (ended_at - started_at)
        totals[key][1] += (count - first_count - data_count + first_data_count) / (ended_at - started_at)
print(f"cores {(last_cpu - first_cpu) / (ended_at - started_at):.3f}\n  data   bare")
for key, (data_count, bare_count) in sorted(totals.items(), key=lambda item: -sum(item[1])):
    if data_count + bare_count >= 10:
        print(f"{data_count:6.0f} {bare_count:6.0f} {key}")
if len(sys.argv) > 3:
    writes = collections.Counter()
    for name in os.listdir(sys.argv[3]):
        rows = [row for row in map(json.loads, open(os.path.join(sys.argv[3], name))) if started_at <= row["time"] / 1000 <= ended_at]
        for key, count in rows[-1]["counts"].items() if len(rows) > 1 else ():
            peer, kinds = key.split()
            writes[f"{get_role(name)} {get_role(peer)} {kinds}"] += (count - rows[0]["counts"].get(key, 0)) * 1000 / (rows[-1]["time"] - rows[0]["time"])
    for key, count in writes.most_common(32):
        print(f"{count:6.0f} {key}")
