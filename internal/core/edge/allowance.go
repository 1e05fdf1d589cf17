package edge

// A copy cannot wait for a compaction, and copies that stop together stay stopped. So where every backup's disk is
// tight, the edge compacts early enough for the roomiest of them, and its oldest events give way if they must.
// It refuses no call for a backup's sake, and keeps the same reserve.

// twoBases is how much of a copy the tables take while they are restated.
func (e *Edge) twoBases() int { return 2 * padded(e.worth()) }

// allowance is how long a copy may get. It is zero if no backup sets a limit, or nothing that the edge may give up would help.
func (e *Edge) allowance() int { return e.shipper.Allowance(e.twoBases()) }

// copyLimit is how long the log may get for the sake of its copies, and how many bytes of events it may then restate.
func (e *Edge) copyLimit() (length, events int) {
	allowance, tables := e.allowance(), e.twoBases()
	if allowance == 0 {
		return noLimit, noLimit
	}
	// A copy that has missed frames is longer than the log. But under the tables, a log with nothing to free would be compacted.
	length = max(allowance*3/4, tables)
	return length, min(max(eventsIn(length-tables), e.undisplacedEvents()), e.eventsToFill(allowance))
}

// eventsToFill is how many bytes of events a compaction that has got as far as them can restate before it stops the copies.
// It may have begun for any reason, such as an upgrade. An eighth is left for what a copy takes beyond its log.
func (e *Edge) eventsToFill(allowance int) int {
	s := &e.compaction
	rest := s.logBytes + e.log.Pending() - s.eventBytes
	if s.phase != restatingEvents || rest > allowance {
		return noLimit
	}
	return max(allowance*7/8-rest, 0)
}

// displacement is how many old events may give way to each new one.
const displacement = 8

// countDisplacing counts the latest events. Those that a roomy backup takes count the other way, so that its next absence is like a start.
func (e *Edge) countDisplacing() {
	added := e.records.newEvents
	if e.shipper.Roomy() {
		added = -added
	}
	e.records.newEvents, e.records.displacing = 0, max(e.records.displacing+added, 0)
}

// undisplacedEvents is how many bytes of events stay unless to restate them would stop the copies. So a start drops none by itself.
func (e *Edge) undisplacedEvents() int {
	kept := int(e.history.next - e.history.first)
	return e.history.records * max(kept-displacement*e.records.displacing, 0) / max(kept, 1)
}

// spareInCopies is how much longer the log may get for their sake.
func (e *Edge) spareInCopies() int {
	length, _ := e.copyLimit()
	return length - e.compaction.logBytes - e.log.Pending()
}

// pressedByCopies reports whether the log must be compacted at once for their sake.
// No such compaction begins if it would leave the log no shorter, or would itself stop the copies.
func (e *Edge) pressedByCopies() bool {
	s, base := &e.compaction, e.worth()+e.eventRoom()
	left := e.allowance() - s.logBytes
	stops := left >= 0 && left < base
	return e.spareInCopies() < padded(base)-e.restated() && (s.phase != resting || base < s.logBytes && !stops)
}
