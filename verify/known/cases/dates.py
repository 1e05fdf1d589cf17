"""The date of a new Reserve, which an edge wants for a minute after it has lost its disk."""
import datetime


def made_now():
    return datetime.datetime.now(datetime.timezone.utc).isoformat()
