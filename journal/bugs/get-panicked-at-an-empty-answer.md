# `get` panicked at an empty answer

**Found by** a model tester.

**How it showed.** A program with a stolen key answered `Get` with no reservation.

**Cause.** The Go client returned neither a reservation nor an error.

**Fix.** It gives `Internal`.

**Cost.** None.

**Tests.** `TestAnAnswerToGetThatHasNoReservationIsAnError`.
