#!/usr/bin/env python3
"""Holds one reservation for a while, by renewing it, and then releases it."""
import argparse, contextlib, datetime, http.client, ipaddress, json, queue, ssl, sys, threading, time, urllib.error, urllib.parse, urllib.request

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("edge", help="the edge's URL, such as http://127.0.0.1:7101")
parser.add_argument("id")
parser.add_argument("path")
parser.add_argument("--kbps", type=int, default=8000)
parser.add_argument("--ttl", type=int, default=90, help="in seconds")
parser.add_argument("--seconds", type=float, default=300, help="how long to hold it")
parser.add_argument("--credential", help="a client.json, for an edge that is not on loopback")
args = parser.parse_args()


def is_loopback(host):
    try:
        return host == "localhost" or ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False


class NoRedirects(urllib.request.HTTPRedirectHandler):
    """The usual handler would take the token along to any address."""

    def redirect_request(self, *_):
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


def now():
    """Returns seconds on a clock that nothing slews, and that goes on while this machine is suspended, as the edge's does."""
    if sys.platform == "linux":
        raw, awake, always = map(time.clock_gettime, (time.CLOCK_MONOTONIC_RAW, time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME))
        return raw + always - awake if time.clock_gettime(time.CLOCK_MONOTONIC) - awake < 0.001 else now()  # A stop must not pass for a suspension.
    return time.clock_gettime(time.CLOCK_MONOTONIC_RAW) if sys.platform == "darwin" else time.monotonic()


def slices_until(end):
    """Yields short waits until the end, since a long one would not count a suspension."""
    while (left := end - now()) > 0:
        yield min(left, 0.1)


def sleep_until(end):
    for wait in slices_until(end):
        time.sleep(wait)


def post(method, fields):
    url = f"{args.edge}/headroom.v1.AdmissionService/{method}"
    request = urllib.request.Request(url, json.dumps({"id": args.id, **fields}).encode(), headers)
    try:
        try:
            return json.load(edge.open(request, timeout=timeout))
        except urllib.error.HTTPError as error:
            return json.load(error)
    except (OSError, ValueError, http.client.HTTPException) as error:
        return {"code": "unavailable", "message": str(error)}


def call(method, by=float("inf"), **fields):
    """Returns the answer, in which an error is a "code", no later than by. Every call here is safe to repeat."""
    answers = queue.Queue()  # A socket's time-out bounds each read, and not the whole call.
    threading.Thread(target=lambda: answers.put(post(method, fields)), daemon=True).start()
    for wait in slices_until(min(now() + timeout, by)):
        with contextlib.suppress(queue.Empty):
            return answers.get(timeout=wait)
    return {"code": "deadline_exceeded"}


def seconds(stated):
    """Reads a time. It is by the edge's clock, so it is never compared with this machine's."""
    whole, _, fraction = stated.rstrip("Z").partition(".")
    return datetime.datetime.fromisoformat(whole + "+00:00").timestamp() + float("0." + fraction)


def terms(reservation):
    """Returns what asks again for a reservation as it was last seen. An operator may have changed it."""
    route = ["path", "pathLinks"] if reservation.get("path") else ["links", "linksKey"]
    reservation = {**reservation, "pathLinks": reservation.get("links")}
    return {field: reservation[field] for field in route + ["kbps", "group", "class", "owner"] if reservation.get(field)}


class Holder:
    """Every ttl counts from before its request is sent, so that this clock runs out before the edge's does."""
    own, until = None, 0

    def reserve(self, **more):
        sent = now()
        answer = call("Reserve", ttl=f"{args.ttl}s", wait="0.2s", **more)
        if (told := answer.get("rejected", {}).get("edgeTime")) and "madeAt" not in more:  # The edge has just lost its disk.
            made = datetime.datetime.fromtimestamp(seconds(told) - (now() - sent), datetime.timezone.utc)
            return self.reserve(madeAt=made.isoformat(), **more)
        if "admitted" in answer:  # If the id was live already, Reserve has not renewed it.
            self.own, self.until = answer["admitted"], sent + float(answer["expiresIn"].rstrip("s"))
        return answer

    def renew(self):
        # The revision keeps these calls from another reservation that has come to have the id.
        sent, mine = now(), {"revision": self.own["revision"], "by": self.until}
        answer = call("Extend", ttl=f"{args.ttl}s", **mine)
        if answer.get("code") == "data_loss":  # The edge has lost its disk.
            answer = self.reserve(**terms(self.own), **mine)
            if answer.get("code") in ("data_loss", "not_found", "already_exists", "invalid_argument", "permission_denied"):
                self.until = 0
        elif answer.get("code") == "not_found":
            self.until = 0
        elif "admitted" in answer:
            # An edge that was frozen grants less than the ttl. Two clocks may also drift apart by a thousandth.
            gained = (seconds(answer["admitted"]["expiresAt"]) - seconds(self.own["expiresAt"])) * 1.001
            self.own, self.until = answer["admitted"], min(sent + args.ttl, self.until + gained) if gained > 0 else sent + args.ttl
        if int(self.own["revision"]) < int(mine["revision"]):  # The edge has lost a change, so the traffic may not fit what it holds.
            self.until = 0
        return answer

    def hold(self, end):
        answer = {"admitted": self.own}
        while (left := self.until - now()) > timeout / 10:
            pause = (left if "admitted" in answer else min(left, timeout)) / 3
            sleep_until(min(now() + pause, end))
            if now() >= self.until:  # This machine was suspended.
                break
            if now() >= end:
                return
            answer = self.renew()
        self.own = None  # A Release could hold up the exit.
        sys.exit(f"lost, so stop the traffic: {answer}")


holder, end = Holder(), now() + args.seconds
first = holder.reserve(path=args.path, kbps=args.kbps)
if not holder.own:  # The id may be somebody else's, so it is not released. If the call took effect unanswered, that expires.
    sys.exit(f"not admitted: {first}")
try:
    holder.hold(end)
finally:
    if holder.own:
        call("Release", revision=holder.own["revision"])  # If this fails, the reservation expires.
