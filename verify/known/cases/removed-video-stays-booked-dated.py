"""The shared case of this name, with a caller that dates a Reserve when asked."""
import dates, shared

shared.run("calls/removed-video-stays-booked", dates.give_dates)
