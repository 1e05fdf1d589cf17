# A dark box kept its old reservation alive

**Found by** a model tester, who restarted a box that played 8 Mbps, and had its viewer ask now and again for a film that did not fit.

**How it showed.** The screen stayed dark, and the old 8 Mbps stayed booked and billed for as long as the viewer tried.

**Cause.** A rejected change renews the old terms, since a box usually goes on playing those. A session that has just started has no wish to go back to, and gave up without releasing what its own call had renewed. All three clients did so.

**Fix.** A session that gives up with nothing playing sends one `Release`, if the last answer showed a reservation with other terms. The edge cannot mend this, since it cannot tell a dark box from one that plays on.
Releasing after every rejection would be simpler, but would double the calls of a crowd at a full link.

At first the `Release` followed the report of the error, unless a new wish had come. A model tester's box tuned again from its callback, and so stayed booked through 3,987 errors. A session with no stream to stop now releases first.

**Cost.** That one call, for which the error waits. A fallback that the callback asks for is then a new reservation. A reservation that an operator has changed to terms which the box cannot use now ends at once, and not at its expiry.

**Test.** `TestARestartedBoxThatIsRefusedLeavesNothingBooked`, for each of the three clients.
