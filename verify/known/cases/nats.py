"""A NATS server of the case's own, and the least client for it."""
import sys; sys.path.insert(0, "../shared/bugs/gateway")
from rig import *
import base64

def nats_server():
    spawn("nats", "nats-server", "--jetstream", "--addr", "127.0.0.1", "--store_dir", DIR + "/nats")
    need(within(20, lambda: listening("127.0.0.1", 4222)), "no NATS")

class Nats:
    def __init__(self):
        self.s = socket.create_connection(("127.0.0.1", 4222), 10)
        self.f = self.s.makefile("rb")
        self.s.sendall(b'CONNECT {"verbose":false}\r\nSUB _INBOX.c 1\r\n')

    def api(self, what, body=None):
        b = json.dumps(body).encode() if body else b""
        self.s.sendall(b"PUB $JS.API.STREAM.%s _INBOX.c %d\r\n%s\r\n" % (what.encode(), len(b), b))
        while not (l := self.f.readline()).startswith(b"MSG"):
            need(l, "NATS hung up")
            if l.startswith(b"PING"): self.s.sendall(b"PONG\r\n")
        return json.loads(self.f.read(int(l.split()[-1]) + 2))

    def events(self, stream):
        state = self.api("INFO." + stream)["state"]
        got = (self.api("MSG.GET." + stream, {"seq": n}).get("message") for n in range(max(1, state["first_seq"]), state["last_seq"] + 1))
        return [json.loads(base64.b64decode(m["data"])) for m in got if m]

EXPORT = ["export", "--to", "nats://127.0.0.1:4222", "--state", "x.json", "--credential", "b.json", "--dir", PROD]

def cluster_with_nats():
    edges = "e1", "e2", "e3"
    found(topology("max_ttl: 1h", "[{id: l, capacity: 10Gbps}]", {e: "{p: [l]}" for e in edges}), *edges)
    nats_server()
    must("token", "add", "b", "--role", "read", "--out", "b.json")
    for i in range(100): need("admitted" in call("e1", "Reserve", id="r%d" % i, path="p", kbps=1, ttl="3000s", wait="2s"), "no admit")

def remake(name):
    n = Nats()
    need(n.api("DELETE.HEADROOM_EVENTS").get("success"), "not deleted")
    need("error" not in n.api("CREATE." + name, dict(name=name, subjects=["headroom.events"], max_age=86400 * 10**9)), "not made")

def sequences(stream): return [int(e["data"]["sequence"]) for e in Nats().events(stream)]
