package policy

import (
	"math"

	"headroom/internal/core/unit"
)

// This file is about hints: a caller's word that a request will soon come, for which the edge then fetches the slack.
//
// On a tight link that slack can only come out of other edges' bands. So a hint bids for it like any segment of a curve, with
// the false rejects that it would prevent in a second, for each kbps. One that is early, overdue, usually false or huge
// bids little, and gets only what is worth less elsewhere. Its slack is anybody's to use. See journal/hints.md.

// HintClass is what a hint's slack is worth, in steps of hintClassRatio. Higher is worth more, and no hint has zero.
type HintClass uint8

const hintClasses = 16

// unlikely hints come after all others, whatever their sizes.
const unlikely HintClass = 1

func hintClassOf(perSecond float64, rate unit.Kbps) HintClass {
	if perSecond < likelyHint {
		return unlikely
	}
	steps := math.Log(perSecond/float64(rate)/leastHintWorth) / math.Log(hintClassRatio)
	return HintClass(min(max(math.Round(steps), float64(unlikely+1)), hintClasses-1))
}

func (c HintClass) worth() float64 { return hintWorths[c] }

var hintWorths = func() (worths [hintClasses]float64) {
	for c := range worths {
		worths[c] = leastHintWorth * math.Pow(hintClassRatio, float64(c))
	}
	return worths
}()

// Hinted sums up an edge's hints of one class.
type Hinted struct {
	Class HintClass `pb:"1" since:"8"`
	Rate  unit.Kbps `pb:"2" since:"8"`
	Count uint16    `pb:"3" since:"8"`
}

// HintCut says which of an edge's hints are served: all above a class, and a part of that one. The zero value serves all.
type HintCut struct {
	Class HintClass `pb:"1" since:"8"`
	Part  unit.Kbps `pb:"2" since:"8"`
}

func (cut HintCut) serves(h Hinted) unit.Kbps {
	switch {
	case h.Class > cut.Class:
		return h.Rate
	case h.Class == cut.Class:
		return min(h.Rate, sane(cut.Part))
	}
	return 0
}

// Hint is a hint's part of one link.
type Hint struct {
	among *hints // It outlasts an Estimator that is thrown away.
	rate  unit.Kbps
	class HintClass
	fits  bool // The link had room for it when it came.
}

// hints are those that stand on one link of an edge.
type hints struct {
	byClass    [hintClasses]Hinted
	likely     unit.Kbps // This is the rate of all but the unlikely ones,
	ahead      unit.Kbps // and this of those among them that fit.
	told       []Hinted
	regraded   bool // One that has been told of is worth less by now.
	pleads     bool // One that is likely lies below the cut, and has not been told of.
	pleadAfter unit.Mono
}

// Hint notes that a rate is about to be asked for. It counts from its first Expect until its End.
func (e *Estimator) Hint(rate unit.Kbps) Hint {
	if e.hints == nil {
		e.hints = new(hints)
	}
	return Hint{among: e.hints, rate: rate, fits: rate <= e.Room(e.used)}
}

// Expect says how many requests a second the hint stands for at present. It reports whether its link needs a Review.
func (h *Hint) Expect(perSecond float64) (changed bool) {
	class, all := hintClassOf(perSecond, h.rate), h.among
	if class == h.class {
		return false
	}
	all.regraded = all.regraded || class < h.class
	all.pleads = all.pleads || class > max(h.class, unlikely)
	h.End()
	h.class = class
	sum := &all.byClass[class]
	sum.Class, sum.Rate, sum.Count = class, sum.Rate+h.rate, sum.Count+1
	h.count(h.rate)
	return true
}

// End withdraws the hint.
func (h *Hint) End() {
	if sum := &h.among.byClass[h.class]; h.class != 0 {
		h.count(-h.rate)
		sum.Rate, sum.Count, h.class = sum.Rate-h.rate, sum.Count-1, 0
	}
}

func (h *Hint) count(rate unit.Kbps) {
	if h.class == unlikely {
		return
	}
	if h.among.likely += rate; h.fits {
		h.among.ahead += rate
	}
}

// sums gives the rates of the likely ones, and of those among them that fit. The receiver may be nil.
func (h *hints) sums() (likely, ahead unit.Kbps) {
	if h == nil {
		return 0, 0
	}
	return h.likely, h.ahead
}

// leastHeeded is the lowest class of hints that counts. A link with little to spare has nothing for unlikely ones, and asking
// on their behalf would only cost messages, and keep slack that the edge should hand back.
func (e *Estimator) leastHeeded() HintClass {
	if e.advice.Scarce {
		return unlikely + 1
	}
	return unlikely
}

// tell lists the classes that have hints, from the best down to the least. The receiver may be nil.
func (h *hints) tell(least HintClass) []Hinted {
	if h == nil {
		return nil
	}
	h.told, h.regraded, h.pleads = nil, false, false
	for c := HintClass(hintClasses - 1); c >= least; c-- {
		if h.byClass[c].Count > 0 {
			h.told = append(h.told, h.byClass[c])
		}
	}
	return h.told
}

// hinted is the slack to have for hints, and how much of that the steward knows of. A link that rations its retries serves none.
func (e *Estimator) hinted() (served, told unit.Kbps) {
	if e.hints == nil || e.advice.Rationed {
		return 0, 0
	}
	for _, h := range e.hints.byClass[e.leastHeeded():] {
		served += e.advice.Hints.serves(h)
	}
	for _, h := range e.hints.told {
		told += e.advice.Hints.serves(h)
	}
	return served, told
}

// reviewHints says whether the steward should hear of the hints although slack is within its band, and when to look again.
func (e *Estimator) reviewHints(now unit.Mono, told unit.Kbps) (Urgency, unit.Mono) {
	h, a := e.hints, &e.advice
	if h == nil || a.Rationed {
		return Silent, unit.Never
	}
	cut := h.byClass[min(a.Hints.Class, hintClasses-1)]
	unserved := cut.Rate > a.Hints.serves(cut)
	for _, below := range h.byClass[:min(a.Hints.Class, hintClasses)] {
		unserved = unserved || below.Count > 0
	}
	send := Quiet
	switch h.pleads = h.pleads && unserved; {
	case h.pleads, h.regraded && !a.Scarce && told > a.High: // The answer may have it hand back more than its whole band.
		send = Urgent
	case !h.regraded || told == 0 || !a.Scarce:
		return Silent, unit.Never
	}
	if now < h.pleadAfter {
		return Silent, h.pleadAfter
	}
	h.pleadAfter, h.pleads, h.regraded = now.Add(e.refillTime()), false, false
	return send, unit.Never
}

// hintTally is what is being fetched or held for hints.
type hintTally struct {
	total   unit.Kbps
	byClass [hintClasses]unit.Kbps
}

// count adds an edge's, or with a sign of -1 takes them out.
func (t *hintTally) count(s *edgeState, sign unit.Kbps) {
	if s.hinted == 0 {
		return
	}
	t.total += sign * s.hinted
	for _, h := range s.signal.Hints {
		t.byClass[h.Class] += sign * s.hintCut.serves(h)
	}
}

// saneHints is as much of a message's list as is in order and in range.
func saneHints(list []Hinted) []Hinted {
	above := HintClass(hintClasses)
	for i, h := range list {
		if h.Class == 0 || h.Class >= above || h.Count == 0 || h.Rate < unit.Kbps(h.Count) || h.Rate > most {
			return list[:i]
		}
		above = h.Class
	}
	return list
}

// weighHints decides how much to fetch for an edge's hints. It serves only whole ones, since a part of a large one is of no use.
func (a *Allocator) weighHints(now unit.Mono, s *edgeState) {
	if len(s.signal.Hints) == 0 {
		return
	}
	a.hints.count(s, -1)
	was := s.hinted
	s.hinted, s.hintCut = 0, HintCut{}
	if now.Sub(s.heardAt) > HintLife || s.insolvent() {
		s.signal.Hints = nil
	}
	for _, h := range s.signal.Hints {
		each := (h.Rate + unit.Kbps(h.Count) - 1) / unit.Kbps(h.Count)
		room := a.roomForHints(s, h.Class, each)
		// One may take all of the room. The others share half of the rest, which leaves some to the next edge's.
		served := min(h.Rate, (room/each+1)/2*each)
		if s.hinted += served; served < h.Rate {
			s.hintCut = HintCut{h.Class, served}
			a.audit = a.audit || served == 0 && s.answer && each > a.link.free && each <= a.link.free+a.hopeFor(s) && h.Class != unlikely
			break
		}
	}
	a.hints.count(s, 1)
	a.stirred = a.stirred || s.hinted > was
}

// roomForHints is the free capacity that is worth less anywhere else than to an edge's hints of one class and size.
func (a *Allocator) roomForHints(s *edgeState, class HintClass, each unit.Kbps) unit.Kbps {
	l := &a.link
	if l.rationed { // Retries get nothing either, or they would take the slack of all who gave no hint.
		return 0
	}
	room := l.free - a.needs - max(a.loanable()-l.lendable, 0) - s.hinted
	worth := hintBias * class.worth()
	if class == unlikely {
		worth = unlikelyHint / float64(each)
	}
	g := gradeOf(worth)
	stock := a.market.above(g) - s.curve.stock(price{grade: g})
	if class == unlikely { // It gets no floor's slack, and nothing that a fault would strand or that a rush would miss.
		return max(kbps(float64(min(room, a.leanSlack())-stock)*unlikelyShare)-a.hints.total, 0)
	}
	for _, served := range a.hints.byClass[class:] {
		room -= served
	}
	// A floor bids any price, but no slack prevents more rejects than there are requests.
	if stock = min(stock, kbps((a.market.requests-s.curve.requests)/worth)); stock < a.common.Mean/2 || a.common.Samples == 0 {
		stock = 0 // So little would admit nobody.
	}
	ready := a.readyBeside(s)
	if each > l.free/2 { // It could never be served beside all of that, so it leaves each edge only its floor.
		ready = min(l.floor*unit.Kbps(a.live-1), kbps(promised/2*float64(l.capacity)))
	}
	return max(room-max(stock, ready), 0)
}
