"""The shared case of this name, with a caller that dates a Reserve when asked."""
from dates import run_with_dates

run_with_dates("calls/removed-video-stays-booked")
