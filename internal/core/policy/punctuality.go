package policy

import (
	"math/bits"
	"time"

	"headroom/internal/core/unit"
)

// HintLife is how long a hint lasts if its request does not come.
const HintLife = time.Second

const hintAges = int(HintLife / hintStep)

// Punctualities has a caller's table for each order of size, so that small hints which come true earn large ones no credit.
type Punctualities [hintSizes]Punctuality

// Of returns the table for hints of about a rate.
func (all *Punctualities) Of(rate unit.Kbps) *Punctuality {
	return &all[min(bits.Len64(uint64(rate))/hintSizeBits, hintSizes-1)]
}

// Punctuality is a life table of one caller's hints at an edge: at each age, how long they have stood, and how many
// requests have come. It tells when the next one's request is likely. The zero value expects that soon.
type Punctuality struct {
	stood [hintAges]float32 // seconds
	came  [hintAges]float32
	ended int // since both were last halved
}

func ageStep(age time.Duration) int { return min(max(int(age/hintStep), 0), hintAges-1) }

// Stood notes that a hint has stood from one age to another.
func (p *Punctuality) Stood(from, to time.Duration) {
	for to = min(to, HintLife); from < to; {
		i := ageStep(from)
		end := min(to, time.Duration(i+1)*hintStep)
		p.stood[i] += float32((end - from).Seconds())
		from = end
	}
}

// Ended notes that a hint has ended at some age, and whether its request came.
func (p *Punctuality) Ended(age time.Duration, came bool) {
	if came {
		p.came[ageStep(age)]++
	}
	if p.ended++; p.ended == hintMemory {
		p.ended = 0
		for i := range hintAges {
			p.stood[i], p.came[i] = p.stood[i]/2, p.came[i]/2
		}
	}
}

// Outlook says how many requests a second a hint of some age stands for, if its slack takes so long to fetch.
// It also gives the age at which to ask again.
func (p *Punctuality) Outlook(age, fetch time.Duration) (perSecond float64, until time.Duration) {
	from, ahead := ageStep(age), int((fetch+hintStep-1)/hintStep)
	perSecond = p.hazard(from, ahead)
	next := from + 1
	// The hints that stand meanwhile add to the table, so it is read again when the age has doubled.
	for next < min(2*from+2+ahead, hintAges) && !differs(p.hazard(next, ahead), perSecond, hintClassRatio) {
		next++
	}
	if perSecond < likelyHint { // However many of these there are for one stream, it is no likelier.
		perSecond = 0
	}
	return perSecond, time.Duration(next) * hintStep
}

// hazard is the highest rate at which requests have come near a step. Where few hints have stood, it leans toward a wait
// that lasts as long again.
func (p *Punctuality) hazard(step, ahead int) (highest float64) {
	for i := max(step-1, 0); i <= min(step+ahead, hintAges-1); i++ {
		prior := hintPrior * hintStep.Seconds()
		highest = max(highest, (hintProof*float64(p.came[i])+hintPrior/float64(i+1))/(float64(p.stood[i])+prior))
	}
	return highest
}
