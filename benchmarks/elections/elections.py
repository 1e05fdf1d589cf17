#!/usr/bin/env python3
"""Counts the elections that one steward machine's crash causes, on real processes under a moving hot spot.

    unshare -rn benchmarks/elections/elections.py ./headroom --links 50000 --busy

It needs a network namespace of its own, since it takes fixed ports.
"""
import argparse, datetime, http.client, itertools, json, os, pathlib, random, re, subprocess, tempfile, threading, time

flags = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
flags.add_argument("binary", type=os.path.abspath)
flags.add_argument("--links", type=int, default=20000)
flags.add_argument("--cores", default="0,1,2,3,4", help="the five steward machines take one of these each, in turn")
flags.add_argument("--busy", action="store_true", help="a spinning process takes half of each of those cores")
flags.add_argument("--rate", type=int, default=50, help="reserves a second at an edge, and four times that in the hot spot")
flags.add_argument("--seconds", type=int, default=20, help="of load before the crash, and again after it")
flags.add_argument("--logs", type=pathlib.Path, help="keep the nodes' logs in this folder")
args = flags.parse_args()

EDGES, MACHINES, REGIONS = 40, 5, 5
PATHS = max(500, args.links // EDGES)


def topology():
    draw, ports, links = random.Random(1), itertools.count(10000), [f"l{i}" for i in range(args.links)]

    def node(name, i):
        return {"id": f"{name}{i}", "region": f"r{i % REGIONS}", "peer": f"127.0.0.1:{next(ports)}", "api": f"127.0.0.1:{next(ports)}"}

    return {
        "max_ttl": "1h",
        "trust_disk": True,
        "links": [{"id": link, "capacity": "1Gbps"} for link in links],
        "stewards": [node("s", i) for i in range(MACHINES)],
        "edges": [node("e", i) | {"paths": {f"p{p}": draw.sample(links, 4) for p in range(PATHS)}} for i in range(EDGES)],
    }


def load(index, edge, answers, over):
    """Sends a batch every 100 ms, and notes when it was answered, how many it admitted, and its size."""
    draw, ids, api = random.Random(index), itertools.count(), http.client.HTTPConnection(edge["api"], timeout=5)
    while not over.wait(0.1):
        hot = int(time.time() / 2) % REGIONS == index % REGIONS
        size = args.rate // 10 * (4 if hot else 1)
        batch = [{"reserve": {"id": str(next(ids)), "path": f"p{draw.randrange(PATHS)}", "kbps": 20000, "ttl": "5s"}} for _ in range(size)]
        try:
            api.request("POST", "/headroom.v1.AdmissionService/Batch", json.dumps({"operations": batch}), {"Content-Type": "application/json"})
            answers.append((time.time(), api.getresponse().read().count(b'"admitted"'), size))
        except OSError:
            api.close()
            answers.append((time.time(), 0, size))


def elections(logs):
    """Lists when a machine began to lead a steward, oldest first."""
    found = []
    for machine in range(MACHINES):
        for at, steward in re.findall(r"time=(\S+) .*msg=leading .*steward=(\S+)", (logs / f"s{machine}.log").read_text()):
            found.append((datetime.datetime.fromisoformat(at).timestamp(), steward, machine))
    return sorted(found)


def admitted(answers, start, end):
    within = [a for a in answers if start <= a[0] < end]
    return 100 * sum(a[1] for a in within) / sum(a[2] for a in within)


def run(work, marks, logs):
    network, cores, running, answers, over = topology(), itertools.cycle(args.cores.split(",")), [], [], threading.Event()
    (work / "topology.json").write_text(json.dumps(network))
    subprocess.run([args.binary, "init", "--topology", work / "topology.json", "--dir", work / "c"], check=True, stdout=subprocess.DEVNULL)
    try:
        for node in network["stewards"] + network["edges"]:
            pin = [] if "paths" in node else ["taskset", "-c", next(cores)]
            with open(logs / f"{node['id']}.log", "w") as log:
                command = [*pin, args.binary, "edge", "--dir", work / "c/nodes" / node["id"]]
                running.append(subprocess.Popen(command, env=os.environ | {"HEADROOM_RUN_DIR": marks, "GOMAXPROCS": "1"}, stderr=log))
        for core in args.cores.split(",") if args.busy else []:
            running.append(subprocess.Popen(["taskset", "-c", core, "sh", "-c", "while :; do :; done"]))
        for i, edge in enumerate(network["edges"]):
            threading.Thread(target=load, args=(i, edge, answers, over)).start()
        time.sleep(args.seconds)
        crash = time.time()
        running[0].kill()
        time.sleep(args.seconds)
        end, held = time.time(), elections(logs)
    finally:
        over.set()
        for process in running:
            process.kill()
            process.wait()
    leaders = {steward: machine for at, steward, machine in held if at < crash}
    after = [at - crash for at, _, _ in held if at >= crash]
    print(f"{args.links} links: {len(held) - len(after)} elections for {len(leaders)} stewards before the crash. "
          f"The machine led {list(leaders.values()).count(0)}, and {len(after)} followed, the last after {max(after, default=0):.1f} s. "
          f"Admitted {admitted(answers, crash - 5, crash):.1f}% in the 5 s before, and {admitted(answers, crash, end):.1f}% after.")


subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
    run(pathlib.Path(folder), memory, args.logs or pathlib.Path(folder))
