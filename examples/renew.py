#!/usr/bin/env python3
"""Acts as a set-top box: watches each channel for a while, and then switches off. Its only calls are Ensure and Release."""
import argparse, contextlib, datetime, http.client, ipaddress, json, queue, ssl, sys, threading, time, urllib.error, urllib.parse, urllib.request
from collections.abc import Iterator
from typing import Any

Answer = dict[str, Any]

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("edge", help="the edge's URL, such as http://127.0.0.1:7101")
parser.add_argument("id")
parser.add_argument("path")
parser.add_argument("--channels", nargs="+", default=[""], help="the groups to watch in turn")
parser.add_argument("--kbps", type=int, default=8000)
parser.add_argument("--ttl", type=int, default=90, help="in seconds")
parser.add_argument("--seconds", type=float, default=300, help="how long to watch each channel")
parser.add_argument("--credential", help="a client.json, for an edge that is not on loopback")
args = parser.parse_args()


def is_loopback(host: str) -> bool:
    try:
        return host == "localhost" or ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False


class NoRedirects(urllib.request.HTTPRedirectHandler):
    """The usual handler would take the token along to any address."""

    def redirect_request(self, *_: object) -> None:
        return None


timeout = min(2, args.ttl / 6)
headers, tls = {"Content-Type": "application/json"}, None
if args.credential:
    address = urllib.parse.urlsplit(args.edge)
    if address.scheme != "https" and not is_loopback(address.hostname):
        parser.error(f"refusing to send a token to {args.edge} without TLS: use https")
    with open(args.credential, encoding="utf-8-sig") as file:
        credential = json.load(file)
    headers["Authorization"] = "Bearer " + credential["token"]
    tls = ssl.create_default_context(cadata=credential["ca"])
edge = urllib.request.build_opener(urllib.request.ProxyHandler({}), NoRedirects, urllib.request.HTTPSHandler(context=tls))


def now() -> float:
    """Returns seconds on a clock that nothing slews, and that goes on while this machine is suspended, as the edge's does."""
    if sys.platform == "linux":
        raw, awake, always = map(time.clock_gettime, (time.CLOCK_MONOTONIC_RAW, time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME))
        return raw + always - awake if time.clock_gettime(time.CLOCK_MONOTONIC) - awake < 0.001 else now()  # A stop must not pass for a suspension.
    return time.clock_gettime(time.CLOCK_MONOTONIC_RAW) if sys.platform == "darwin" else time.monotonic()


def slices_until(end: float) -> Iterator[float]:
    """Yields short waits until the end, since a long one would not count a suspension."""
    while (left := end - now()) > 0:
        yield min(left, 0.1)


def post(method: str, fields: Answer) -> Answer:
    request = urllib.request.Request(f"{args.edge}/headroom.v1.AdmissionService/{method}", json.dumps(fields).encode(), headers)
    try:
        try:
            return json.load(edge.open(request, timeout=timeout))
        except urllib.error.HTTPError as error:
            return json.load(error)
    except (OSError, ValueError, http.client.HTTPException) as error:
        return {"code": "unavailable", "message": str(error)}


def call(method: str, fields: Answer, by: float = float("inf")) -> Answer:
    """Returns the answer, in which an error is a "code", no later than by."""
    answers: queue.Queue[Answer] = queue.Queue()  # A socket's time-out bounds each read, and not the whole call.
    threading.Thread(target=lambda: answers.put(post(method, fields)), daemon=True).start()
    for wait in slices_until(min(now() + timeout, by)):
        with contextlib.suppress(queue.Empty):
            return answers.get(timeout=wait)
    return {"code": "deadline_exceeded"}


class Box:
    """Its traffic may flow only while now() is before until."""

    sequence, channel, until, expiry = 0, "", 0.0, 0.0

    def tune(self, channel: str) -> Answer:
        """Stop the old stream first, since the edge may give its room to the new one."""
        self.sequence, self.channel, self.until = max(self.sequence + 1, time.time_ns() // 1_000_000), channel, 0
        return self.ensure()

    def ensure(self, by: float = float("inf")) -> Answer:
        sent = now()
        wish = {"id": args.id, "sequence": str(self.sequence), "path": args.path, "kbps": args.kbps, "group": self.channel, "ttl": f"{args.ttl}s", "wait": "0.2s"}
        answer = call("Ensure", wish, by)
        held = answer.get("admitted") or answer.get("standing")
        if held and not answer.get("outdated") and (held["path"], held["group"]) == (args.path, self.channel) and held["kbps"] >= args.kbps:
            # An edge that was frozen grants less than it thinks. Two clocks may also drift apart by a thousandth.
            expiry = datetime.datetime.fromisoformat(held["expiresAt"]).timestamp()
            most = self.until + (expiry - self.expiry) * 1.001 if self.until and expiry >= self.expiry else float("inf")
            self.until, self.expiry = min(sent + float(answer["expiresIn"].rstrip("s")), most), expiry
        elif held or answer.get("outdated") or answer.get("code") in ("already_exists", "failed_precondition", "data_loss"):
            self.until = 0  # Somebody else has changed or ended it, or the edge has lost a change with its disk.
        return answer

    def watch(self, end: float) -> None:
        answer: Answer = {"admitted": True}
        while (left := self.until - now()) > timeout / 10:
            for wait in slices_until(min(now() + (left if "admitted" in answer else min(left, timeout)) / 3, end)):
                time.sleep(wait)
            if now() >= self.until:  # This machine was suspended.
                break
            if now() >= end:
                return
            answer = self.ensure(by=self.until)
        self.until = 0
        sys.exit(f"lost, so stop the traffic: {answer}")


box = Box()
try:
    for wanted in args.channels:
        last, answer = box.channel if box.until else None, box.tune(wanted)
        if answer.get("outdated") and last is None:  # The box has restarted, with a clock that is behind.
            box.sequence = int(answer["sequence"])
            answer = box.tune(wanted)
        if not box.until and last is not None and not answer.get("outdated"):
            print(f"staying on {last}: {answer}")
            answer = box.tune(last)
        if not box.until:
            sys.exit(f"not admitted: {answer}")
        box.watch(now() + args.seconds)
finally:
    if box.until:  # Otherwise a Release could hold up the exit, or end what is somebody else's.
        call("Release", {"id": args.id, "sequence": str(box.sequence)})  # If this fails, the reservation expires.
