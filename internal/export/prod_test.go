package export

import (
	"context"
	"slices"
	"testing"
	"time"
)

const wrongSequence = `{"error":{"code":400,"err_code":10071,"description":"wrong last sequence: 7"},"stream":"S","seq":0}`

func TestAStreamThatIgnoresMessagesIsProddedUntilItAnswers(t *testing.T) {
	const ignored = 20
	attempt, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	target, sent := roomyTarget(newTrial(t), func(n int32) []string {
		if n <= ignored {
			return nil
		}
		giveUp()
		return []string{wrongSequence}
	})
	target.current.pace.most = 0 // It is a new line.
	if taken, err := target.Deliver(attempt, backlog()); taken > 0 || err == nil || sent() <= ignored || sent() > 2*ignored {
		t.Errorf("in one attempt it has sent %d and taken %d, with %v", sent(), taken, err)
	}
}

func TestTheAnswerToAProdEndsThemAndIsNotTheEvents(t *testing.T) {
	f := &flight{first: 1, answers: make([]answer, 1), open: 1}
	l, sent := scriptedLine(newTrial(t), "", wrongSequence, storedAt(8)[0])
	l.mu.Lock()
	l.awaited[1] = f
	l.mu.Unlock()
	attempt, giveUp := context.WithTimeout(t.Context(), targetTimeout)
	defer giveUp()
	l.prod(attempt, DefaultSubject, nil)
	l.mu.Lock()
	defer l.mu.Unlock()
	if attempt.Err() != nil || sent.Load() == 0 || f.open != 1 || l.usable.Err() != nil {
		t.Errorf("after %d prods the flight is %+v, and the line has %v", sent.Load(), f, context.Cause(l.usable))
	}
}

func TestAThinLinkGetsNoMoreProdsThanItCarries(t *testing.T) {
	for each, want := range map[time.Duration]int{time.Microsecond: mostProds, flightSpan / 20: 16, flightSpan: 1} {
		rounds := []int{0}
		for i := range 20 {
			rounds = append(rounds, nextRound(rounds[i], time.Duration(rounds[i])*each))
		}
		if slices.Max(rounds) != want {
			t.Errorf("at %v for each, the rounds are %v", each, rounds)
		}
	}
}

// The line's own stream is silent here. A refusal names no domain, so the other's passes for its answer.
func TestKnownIssueASecondStreamOfTheSameNameEndsTheProds(t *testing.T) {
	l, sent := scriptedLine(newTrial(t), "site", wrongSequence)
	attempt, giveUp := context.WithTimeout(t.Context(), targetTimeout)
	defer giveUp()
	if l.prod(attempt, DefaultSubject, nil); attempt.Err() != nil || sent.Load() == 0 {
		t.Errorf("it has sent %d prods, and ended with %v", sent.Load(), attempt.Err())
	}
}
