"""The shared case of this name, with a caller that dates a Reserve when asked."""
import dates, shared

shared.run("access/released-reservation-returns-after-a-break", dates.give_dates)
