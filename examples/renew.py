#!/usr/bin/env python3
"""Acts as a set-top box: watches each channel for a while, and then switches off."""

import argparse
import contextlib
import queue
import sys

import headroom

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("edge", help="the edge's URL, such as http://127.0.0.1:7101, and after a comma that of any standby")
parser.add_argument("id")
parser.add_argument("path")
parser.add_argument("--channels", nargs="+", default=[""], help="the groups to watch in turn")
parser.add_argument("--kbps", type=int, default=8000)
parser.add_argument("--ttl", type=int, default=90, help="in seconds")
parser.add_argument("--seconds", type=float, default=300, help="how long to watch each channel")
parser.add_argument("--credential", help="a client.json, for an edge that is not on loopback")
args = parser.parse_args()

failures: queue.Queue[Exception] = queue.Queue()


def show(status: headroom.Status) -> None:
    """A real box starts and stops its stream here, and nowhere else."""
    print(f"playing {status.playing['group']}" if status.playing else f"stopped {status.error or ''}", flush=True)
    if status.error and not status.trying:
        failures.put(status.error)


addresses = args.edge.split(",")
client = headroom.Client.from_credential(addresses, args.credential) if args.credential else headroom.Client(addresses)
session = headroom.Session(client, args.id, show, ttl=args.ttl)
with contextlib.suppress(KeyboardInterrupt):
    for channel in args.channels:
        session.tune({"path": args.path, "kbps": args.kbps, "group": channel})
        with contextlib.suppress(queue.Empty):
            # Whoever runs this may take its exit as the sign to stop, so it does not stay to release. What is left expires.
            sys.exit(f"no reservation: {failures.get(timeout=args.seconds)}")
session.release()
