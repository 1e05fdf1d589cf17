"""The date of a new Reserve, which an edge wants for a minute after it has lost its disk."""
import datetime


def made_now():
    return datetime.datetime.now(datetime.timezone.utc).isoformat()


def give_dates(rig):
    """Has a rig's caller follow docs/coding/retries.md: a Reserve that is asked for its date is sent again with one."""
    undated = rig.call

    def call(edge, method, /, *more, **body):
        answer = undated(edge, method, *more, **body)
        asked = answer.get("rejected", {}).get("edgeTime")
        return undated(edge, method, *more, **body, madeAt=asked) if asked else answer

    rig.call = call
