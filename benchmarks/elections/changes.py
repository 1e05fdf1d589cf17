#!/usr/bin/env python3
"""Counts the elections that changes to a large plan cause, on real processes.

    unshare -rn benchmarks/elections/changes.py ./headroom

The plan is as large as that of 10,000 edges, by the long names of a few edges' paths.
It needs a network namespace of its own, since it takes fixed ports, and limits the rate of the loopback interface.
"""
import argparse, itertools, json, os, pathlib, subprocess, tempfile, time

flags = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
flags.add_argument("binary", type=os.path.abspath)
flags.add_argument("--megabytes", type=int, default=22)
flags.add_argument("--changes", type=int, default=8)
flags.add_argument("--change-megabytes", type=int, default=0, help="each change gives so many edges a new path, which restates a megabyte each; with 0 it adds a token")
flags.add_argument("--gbps", type=int, default=0, help="what all nodes may send together; 0 is no limit")
args = flags.parse_args()

MACHINES, REGIONS, PATHS_A_MEGABYTE = 5, 5, 7800
ports = itertools.count(10000)


def node(name, i, **more):
    return {"id": f"{name}{i}", "region": f"r{i % REGIONS}", "peer": f"127.0.0.1:{next(ports)}", "api": f"127.0.0.1:{next(ports)}"} | more


def run(work, marks):
    def headroom(*words):
        return subprocess.run([args.binary, *words, "--dir", work / "c"], stdout=subprocess.DEVNULL)

    def change(i):
        if not args.change_megabytes:
            return headroom("token", "add", f"t{i}", "--role", "read")
        for edge in network["edges"][: args.change_megabytes]:
            edge["paths"][f"new{i}"] = next(iter(edge["paths"].values()))
        (work / "topology.json").write_text(json.dumps(network))
        return headroom("apply", work / "topology.json")

    def elections():
        return sum((work / f"s{i}.log").read_text().count("msg=leading ") for i in range(MACHINES))

    network = {
        "trust_disk": True,
        "max_ttl": "1h",
        "links": [{"id": f"l{i}", "capacity": "1Gbps"} for i in range(REGIONS)],
        "stewards": [node("s", i) for i in range(MACHINES)],
        "edges": [node("e", i, paths={f"{p:0120}": [f"l{i % REGIONS}"] for p in range(PATHS_A_MEGABYTE)}) for i in range(args.megabytes)],
    }
    (work / "topology.json").write_text(json.dumps(network))
    headroom("init", "--topology", work / "topology.json").check_returncode()
    running = []
    try:
        for each in network["stewards"] + network["edges"]:
            with open(work / f"{each['id']}.log", "w") as log:
                command = [args.binary, "edge", "--dir", work / "c/nodes" / each["id"]]
                running.append(subprocess.Popen(command, env=os.environ | {"HEADROOM_RUN_DIR": marks, "GOMAXPROCS": "4"}, stderr=log))
        time.sleep(15)
        if args.gbps:
            subprocess.run(["tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", f"{args.gbps}gbit", "burst", "1mb", "latency", "20ms"], check=True)
        before, began = elections(), time.time()
        failed = sum(change(i).returncode != 0 for i in range(args.changes))
        took = time.time() - began
        time.sleep(1)
        print(f"{args.changes} changes took {took / args.changes:.1f} s each, and caused {elections() - before} elections. {failed} failed.")
    finally:
        for process in running:
            process.kill()
            process.wait()


subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
    run(pathlib.Path(folder), memory)
