"""The shared case of this name, with a caller that dates a Reserve when asked."""
import dates, shared

shared.run("operator/old-max-ttl-outlives", dates.give_dates)
