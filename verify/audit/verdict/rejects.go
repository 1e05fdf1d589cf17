package verdict

import (
	"fmt"
	"maps"
	"slices"

	"headroom/verify/audit/history"
)

// allowedPerMillion is the target for false rejects in settled time, on links that are not thin.
const allowedPerMillion = 10

// settled reports whether a request met no fault or fence, and none in the 2 s before. A dead or
// paused edge stops counting against the others 2 s after its quota is due back.
func (j *judge) settled(op *history.Op) bool {
	for _, f := range j.Faults {
		if op.Done < f.Start {
			continue
		}
		if makesFence(f) && op.Sent < j.fenceEnds(f)+recovery {
			return false
		}
		reclaimed := len(f.Edges) == 1 && f.Silences() && !f.Hits(op.Edge) && op.Sent > f.Began+j.Network.ShortReach()+recovery && op.Done < f.Ending
		if op.Sent < f.Ended+recovery && !reclaimed {
			return false
		}
	}
	return op.Sent > recovery && !j.removed(op.Edge, op.Sent)
}

// failedBesideRoom reports whether a Reserve went without its best choice, though every link of its route had room for that and was under 95%.
func (j *judge) failedBesideRoom(op *history.Op, route []string, levels map[string]level) bool {
	fellBack := op.Outcome == history.Live && op.Got.Kbps < op.Asked.Kbps
	if op.Outcome != history.Rejected && !fellBack {
		return op.Outcome != history.Live
	}
	return !slices.ContainsFunc(route, func(id string) bool {
		used, capacity := levels[id].peak(span{op.Sent, op.Done}).kbps, j.Network.Limit(id, op.Tags.Class)
		return pastPromise(used, capacity) || used+op.Asked.Kbps > capacity || (fellBack || op.Reason == history.OverLimit) && j.atLimit(op, id)
	})
}

func pastPromise(used, capacity history.Kbps) bool { return used*100 >= capacity*95 }

func (j *judge) crossesThin(route []string) bool {
	return slices.ContainsFunc(route, func(id string) bool { return j.Network.Links[id].Thin })
}

// checkRejects counts first answers other than an admit of the best choice while every link of the path had room
// and was under 95%: by what was held, which decides, and by what was live, which is shown too.
func (j *judge) checkRejects() {
	live, held := map[string]level{}, map[string]level{}
	for id := range j.Network.Links {
		live[id], held[id] = sum(j.holds[id], whenLive), sum(j.holds[id], whenHeld)
	}
	var tries, wrong, byLive, thin, overdue int
	var examples story
	causes := map[string]int{}
	for i := range j.Ops {
		op := &j.Ops[i]
		if !op.First || op.Sent > j.Length || op.Outcome == history.Denied {
			continue
		}
		if j.owedAhead(op) {
			j.Evidence[KeptAhead]++
			continue
		}
		route := j.planAt(op.Sent).Route(op.Edge, op.Asked.Path)
		hadRoom := func(levels map[string]level) bool { return j.failedBesideRoom(op, route, levels) }
		isThin := j.crossesThin(route)
		if !isThin && j.Network.Protect[op.Asked.Path] == nil && hadRoom(held) {
			j.missed = append(j.missed, op)
		}
		if !j.settled(op) {
			continue
		}
		if isThin {
			if hadRoom(held) {
				thin++
			}
			continue
		}
		if slices.ContainsFunc(j.overdue[op.Link], func(s span) bool { return s.from < op.Sent && op.Sent < s.to }) && hadRoom(held) {
			overdue++
			continue
		}
		tries++
		if hadRoom(live) {
			byLive++
		}
		if hadRoom(held) {
			wrong++
			causes[fmt.Sprintf("%03.0fs %s %s %s", op.Sent.Seconds()-0.5, op.Outcome, op.Reason, op.Link)]++
			examples = append(examples, op)
		}
	}
	if overdue > 0 {
		j.violate(LimitLateQuota, "%d false rejects while quota was overdue", overdue)
	}
	j.Evidence[settledTries] = tries
	j.figure("settled false rejects: %d of %d (%d counting only what was live), and %d on the thin link", wrong, tries, byLive, thin)
	if wrong*1_000_000 <= tries*allowedPerMillion {
		return
	}
	text := fmt.Sprintf("%d of %d settled requests, first on %s, by second:", wrong, tries, examples[0].Edge)
	for _, cause := range slices.Sorted(maps.Keys(causes))[:min(12, len(causes))] {
		text += fmt.Sprintf("\n        %s: %d", cause, causes[cause])
	}
	j.violate(FalseRejects, "%s", text)
}
