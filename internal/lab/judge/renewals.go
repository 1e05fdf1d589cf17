package judge

import "headroom/internal/lab/record"

// Renewals counts the Extend calls of reservations that their clients keep renewed.
type Renewals struct {
	Granted int64 `json:"granted"`
	Failed  int64 `json:"failed"` // refusals, errors and silence, each of which the client repeats
	Lapsed  int64 `json:"lapsed"` // reservations that expired while their clients still wanted them
}

func (t *trial) countRenewals() {
	n := &t.res.Renewals
	for _, p := range t.Parts {
		n.Granted += p.Renewals
	}
	n.Failed = int64(len(t.Refusals))
	for i := 0; len(t.Terms) > 0 && i < len(t.Requests); i++ {
		if r := &t.Requests[i]; t.Terms.At(r.Terms).Renew > 0 && r.Admitted != record.Never && r.Owed() < min(r.ReleaseSent, r.HoldEnds(), t.Duration) {
			n.Lapsed++
			t.res.Timeline[t.second(r.Owed())].Lapsed++
		}
	}
}
