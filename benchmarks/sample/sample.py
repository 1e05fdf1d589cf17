#!/usr/bin/env python3
"""Runs a sample of a large fleet as real processes, changes its topology, and says what each change cost.

    unshare -rn benchmarks/sample/sample.py ./headroom --edges 10000

The sample is the five machines that order changes, every member of the stewards that they lead, and one edge with its home.
Those dial thousands of nodes that do not run, so it needs a network namespace of its own. Elections are counted
only for the stewards whose members all run. One caller asks the edge every 5 ms, and is rejected for lack of its other stewards.
"""
import argparse, http.client, itertools, json, math, os, pathlib, re, subprocess, sys, tempfile, threading, time, urllib.request
from typing import NamedTuple

flags = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
flags.add_argument("binary", type=os.path.abspath)
flags.add_argument("--edges", type=int, default=10000)
flags.add_argument("--machines", type=int, help="steward machines (default: one for every 25 edges)")
flags.add_argument("--services", type=int, default=30, help="paths of each edge")
flags.add_argument("--settle", type=float, default=6, help="seconds to watch after each command")
flags.add_argument("--dir", help="put the nodes' folders here (default: the temporary folder)")
flags.add_argument("--logs", type=pathlib.Path, help="keep the nodes' logs in this folder")
args = flags.parse_args()

CITIES, EDGES_IN_METRO = 8, 25
MACHINES = args.machines or max(5, args.edges // EDGES_IN_METRO)


def address(net: int, i: int) -> str:
    host = f"127.{net}.{i // 250}.{i % 250 + 1}"
    return f"peer: '{host}:7100', api: '{host}:7101'"


def inventory(core_gbps: int = 4000, edges: int = args.edges) -> str:
    """Edges have two or three circuits to their metro nodes, and those hang on a ring of cities. That makes five links an edge."""
    nodes, circuits = [], []

    def circuit(name: str, a: str, b: str, metric: int, gbps: int = 100) -> None:
        circuits.append(f"{{id: {name}, ends: [{a}, {b}], capacity: {gbps}Gbps, metric: {metric}}}")

    for i in range(CITIES):
        nodes.append(f"{{id: c{i}}}")
        circuit(f"K{i}", f"c{i}", f"c{(i + 1) % CITIES}", 100 + 2**i, core_gbps)
    for i in range(edges):
        metro = i // EDGES_IN_METRO
        if i % EDGES_IN_METRO == 0:
            nodes.append(f"{{id: m{metro}}}")
            circuit(f"M{metro}", f"m{metro}", f"c{metro % CITIES}", 1)
        nodes.append(f"{{id: e{i}, edge: true, region: r{metro % CITIES}, {address(1, i)}}}")
        for spare in range(2 + i % 2):
            circuit(f"A{i}-{spare}", f"e{i}", f"m{metro}", 1 + spare)
    lists = {
        "stewards": [f"{{id: s{i}, region: r{i % CITIES}, {address(2, i)}}}" for i in range(MACHINES)],
        "nodes": nodes,
        "circuits": circuits,
        "services": [f"{{id: service-{i}, from: [c{i % CITIES}]}}" for i in range(args.services)],
    }
    return "max_ttl: 1h\ntrust_disk: true\n" + "".join(f"{key}:\n" + "".join(f"  - {e}\n" for e in entries) for key, entries in lists.items())


class Sample(NamedTuple):
    apis: dict[str, str]  # By node.
    orderers: list[str]  # The members of the steward that orders changes.
    stewards: list[str]  # All of their members run.
    size: str


def choose(folder: pathlib.Path) -> Sample:
    return Sample(**json.loads(subprocess.check_output(["go", "run", ".", folder], cwd=pathlib.Path(__file__).parent)))


def command(*words: str | pathlib.Path) -> str:
    """Runs a command, and says what it took."""
    began = time.monotonic()
    child = subprocess.Popen([args.binary, *words], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    complaint = child.stderr.read()
    _, status, used = os.wait4(child.pid, 0)
    failure = f" FAILED: {complaint[-200:]!r}" if status else ""
    return f"{time.monotonic() - began:.1f} s, {used.ru_utime + used.ru_stime:.1f} CPU s, {used.ru_maxrss >> 10} MiB{failure}"


def metrics(api: str) -> dict[str, float]:
    with urllib.request.urlopen(f"http://{api}/metrics", timeout=30) as page:
        return {name: float(value) for name, value in re.findall(r"^([^#].*) (\S+)$", page.read().decode(), re.M)}


def longest_turn(before: dict[str, float], after: dict[str, float]) -> float:
    """Returns the bound, in ms, of the bucket that holds the longest turn between two readings."""
    counts = {float(m[1]): after[name] - before[name] for name in after if (m := re.fullmatch(r'headroom_turn_seconds_bucket\{.*le="(.*?)".*', name))}
    return 1000 * min(bound for bound, count in counts.items() if count == counts[math.inf])


def memory(process: subprocess.Popen, field: str) -> int:
    return int(re.search(rf"{field}:\s*(\d+)", pathlib.Path(f"/proc/{process.pid}/status").read_text())[1]) >> 10


def call(api: str, answers: list[float], over: threading.Event) -> None:
    """Notes how long each Reserve took."""
    edge = http.client.HTTPConnection(api, timeout=10)
    for n in itertools.takewhile(lambda _: not over.wait(0.005), itertools.count()):
        began = time.monotonic()
        body = json.dumps({"id": str(n), "path": f"service-{n % args.services}", "kbps": 2000, "ttl": "20s"})
        try:
            edge.request("POST", "/headroom.v1.AdmissionService/Reserve", body, {"Content-Type": "application/json"})
            edge.getresponse().read()
        except OSError:
            edge.close()
            continue
        answers.append(time.monotonic() - began)


def run(work: pathlib.Path, marks: str, logs: pathlib.Path) -> None:
    cluster, first, wider, larger = work / "c", work / "first.yaml", work / "wider.yaml", work / "larger.yaml"
    first.write_text(inventory(edges=args.edges - EDGES_IN_METRO))
    wider.write_text(inventory(5000, args.edges - EDGES_IN_METRO))
    larger.write_text(inventory(5000))
    print("check:", command("check", first))
    print("init:", command("init", "--topology", first, "--dir", cluster), flush=True)
    sample = choose(cluster / "nodes/e0")
    print(f"{args.edges} edges, {MACHINES} machines, {sample.size}. {len(sample.apis)} nodes and {len(sample.stewards)} whole stewards run.")
    running, answers, over = {}, [], threading.Event()
    watched, at = ["e0", *sample.orderers], ("--dir", cluster, "--edge", sample.orderers[0])

    def elections() -> list[int]:
        return [sum(s in sample.stewards for s in re.findall(r"msg=leading .*steward=(\S+)", (logs / f"{node}.log").read_text())) for node in running]

    def watch(title: str, *words: str | pathlib.Path) -> None:
        before, elected, answered = [metrics(sample.apis[n]) for n in watched], sum(elections()), len(answers)
        for node in watched:
            pathlib.Path(f"/proc/{running[node].pid}/clear_refs").write_text("5")  # This resets its peak.
        took = command(*words, *at) if words else "-"
        time.sleep(args.settle)
        after, calls = [metrics(sample.apis[n]) for n in watched], answers[answered:]
        turns, peaks = list(map(longest_turn, before, after)), [memory(running[n], "VmHWM") for n in watched]
        print(f"{title}: {took}; {sum(elections()) - elected} elections; orderers {max(turns[1:]):g} ms, {max(peaks[1:])} MiB; "
              f"e0 {turns[0]:g} ms, {peaks[0]} MiB, slowest {1000 * max(calls):.0f} ms", flush=True)

    try:
        for node in sorted(sample.apis, reverse=True):
            with open(logs / f"{node}.log", "w") as log:
                env = os.environ | {"HEADROOM_RUN_DIR": marks, "GOMAXPROCS": "4" if node[0] == "s" else "1"}
                running[node] = subprocess.Popen([args.binary, "edge", "--dir", cluster / "nodes" / node], env=env, stderr=log)
        threading.Thread(target=call, args=(sample.apis["e0"], answers, over)).start()
        began = time.monotonic()
        while len(answers) < 200:
            if time.monotonic() - began > 120:
                sys.exit("the edge does not answer")
            time.sleep(0.2)
        time.sleep(10)  # The first seats take the lead.
        print(f"e0 began with {memory(running['e0'], 'VmHWM')} MiB at most")
        watch("calm")
        watch("status", "status")
        watch("token", "token", "add", "t", "--role", "read")
        watch("capacities", "apply", wider, "--yes")
        watch("25 edges", "apply", larger, "--yes")
        watch("access out", "outage", "add", "A1-0")
        watch("core out", "outage", "add", "K0")
        watch("core back", "outage", "end", "K0")
        watch("calm")
        print(f"e0 ends with {memory(running['e0'], 'VmRSS')} MiB")
    finally:
        over.set()
        for process in running.values():
            process.kill()
            process.wait()


subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
with tempfile.TemporaryDirectory(dir=args.dir) as folder, tempfile.TemporaryDirectory(dir="/dev/shm") as shared:
    run(pathlib.Path(folder), shared, args.logs or pathlib.Path(folder))
