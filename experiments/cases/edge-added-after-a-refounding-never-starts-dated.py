"""The shared case of this name, with a caller that dates a Reserve when asked."""
import dates, shared

shared.run("changes/edge-added-after-a-refounding-never-starts", dates.give_dates)
