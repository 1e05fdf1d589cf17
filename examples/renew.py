#!/usr/bin/env python3
"""Holds one reservation for a while, by renewing it, and then releases it."""
import argparse, http.client, json, ssl, sys, time, urllib.error, urllib.request

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("edge", help="the edge's URL, such as http://127.0.0.1:7101")
parser.add_argument("id")
parser.add_argument("path")
parser.add_argument("--kbps", type=int, default=8000)
parser.add_argument("--ttl", type=int, default=90, help="in seconds")
parser.add_argument("--seconds", type=float, default=300, help="how long to hold it")
parser.add_argument("--credential", help="a client.json, for an edge that is not on loopback")
args = parser.parse_args()

timeout = min(2, args.ttl / 6)
headers, tls = {"Content-Type": "application/json"}, None
if args.credential:
    with open(args.credential, encoding="utf-8-sig") as file:
        credential = json.load(file)
    headers["Authorization"] = "Bearer " + credential["token"]
    tls = ssl.create_default_context(cadata=credential["ca"])
edge = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))


def call(method, **fields):
    """Returns the answer, in which an error is a "code". Every call here is safe to repeat."""
    url = f"{args.edge}/headroom.v1.AdmissionService/{method}"
    request = urllib.request.Request(url, json.dumps({"id": args.id, **fields}).encode(), headers)
    try:
        try:
            return json.load(edge.open(request, timeout=timeout))
        except urllib.error.HTTPError as error:
            return json.load(error)
    except (OSError, ValueError, http.client.HTTPException) as error:
        return {"code": "unavailable", "message": str(error)}


def reserve():
    return call("Reserve", path=args.path, kbps=args.kbps, ttl=f"{args.ttl}s", wait="0.2s")


def renew():
    answer = call("Extend", ttl=f"{args.ttl}s")
    return reserve() if answer.get("code") == "data_loss" else answer  # The edge has lost its disk.


def hold():
    # The ttl counts from before the request is sent, so that this clock runs out before the edge's does.
    sent = time.monotonic()
    answer = reserve()
    if "admitted" not in answer:
        sys.exit(f"not admitted: {answer}")
    end, held_until = sent + args.seconds, sent + args.ttl
    pause = 0  # If the id was live already, Reserve has not renewed it.
    while time.monotonic() + pause < end:
        time.sleep(pause)
        sent = time.monotonic()
        answer = renew()
        if "admitted" in answer:
            held_until, pause = sent + args.ttl, args.ttl / 3
        # Another attempt must end before the reservation does.
        elif answer.get("code") == "not_found" or held_until - time.monotonic() < 3 * timeout:
            sys.exit(f"lost, so stop the traffic: {answer}")
        else:
            pause = timeout / 2
    time.sleep(max(0, end - time.monotonic()))


try:
    hold()
finally:
    call("Release")  # This also stops a Reserve that is still on its way. If it fails, the reservation expires.
