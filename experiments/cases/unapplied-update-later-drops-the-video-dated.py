"""The shared case of this name, with a caller that dates a Reserve when asked."""
import dates, shared

shared.run("calls/unapplied-update-later-drops-the-video", dates.give_dates)
