"""A box that does what each line of its input says, and prints each status. box_test.go has the forms."""

import json
import sys
import time

import headroom

settings = json.loads(sys.argv[1])


def say(**fields: object) -> None:
    sys.stdout.write(json.dumps({"at": time.time() * 1000, **fields}) + "\n")
    sys.stdout.flush()


def show(s: headroom.Status) -> None:
    say(
        playing=s.playing and s.playing["group"],
        kbps=s.reservation and s.reservation["kbps"],
        advice=s.advice and s.advice["reason"],
        error=s.error and s.error.reason,
        trying=s.trying,
    )


options = {"subscriber": settings["subscriber"]}
client = (
    headroom.Client.from_credential(settings["addresses"], settings["credential"], **options)
    if settings["credential"]
    else headroom.Client(settings["addresses"], **options)
)
session = headroom.Session(client, settings["id"], show, ttl=settings["ttlMs"] / 1000)
for line in sys.stdin:
    order = json.loads(line)
    request = order["request"]
    try:
        match order["do"]:
            case "tune":
                session.tune(request)
            case "off":
                say(answer=session.release() or {})
            case "get" | "release" | "extend" | "modify" as method:
                say(answer=getattr(client, method)(**request) or {})
            case method:
                say(answer=getattr(client, method)(request) or {})
    except headroom.CallError as error:
        say(answer={"failed": error.reason})
