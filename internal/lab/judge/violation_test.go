package judge

import (
	"slices"
	"testing"

	"headroom/internal/core/call"
	"headroom/internal/lab/record"
)

// Each wrong record stands beside the nearest right one.
func TestViolations(t *testing.T) {
	checkVerdicts(t, []verdictCase{
		{"nothing more", pass, func(*story) {}},

		{"a link exactly full", pass, func(s *story) { s.admit(sec, fromA, 600); s.admit(2*sec, fromB, 400) }},
		{"one kbps over", Overbooked, func(s *story) { s.admit(sec, fromA, 600); s.admit(2*sec, fromB, 401) }},
		{"over among standing reservations", Overbooked, func(s *story) {
			s.release(s.admit(-2*sec, fromA, 600), 0)
			s.release(s.admit(-sec, fromB, 600), 0)
		}},
		{"a standing reservation expired before the next was placed", pass, func(s *story) {
			s.release(s.admit(-sec, fromB, 600), 0)
			s.expire(s.admit(-5*sec, fromA, 600), -2*sec)
		}},
		{"handed over at one instant", pass, func(s *story) { s.release(s.admit(sec, fromA, 600), 2*sec+ms); s.admit(2*sec, fromB, 600) }},
		{"handed over a nanosecond early", Overbooked, func(s *story) { s.release(s.admit(sec, fromA, 600), 2*sec+ms+1); s.admit(2*sec, fromB, 600) }},
		{"reused after expiry", pass, func(s *story) { s.expire(s.admit(sec, fromA, 600), 2*sec); s.admit(2*sec, fromB, 600) }},
		{"reclaimed before expiry", Overbooked, func(s *story) { s.expire(s.admit(sec, fromA, 600), 3*sec); s.admit(2*sec, fromB, 600) }},
		{"over by an answer that came after the end", Overbooked, func(s *story) {
			s.admit(sec, fromA, 600)
			s.at(s.admit(19*sec, fromB, 600)).Admitted = 25 * sec
		}},
		{"over by a retry's admit", Overbooked, func(s *story) {
			s.admit(sec, fromA, 600)
			r := s.at(s.reject(2*sec, fromB, 600))
			r.Send(3 * sec)
			r.Answer(3*sec+ms, record.Reply{Outcome: call.OK, Expires: 63 * sec})
		}},

		{"an overlap that clock error explains", pass, func(s *story) {
			s.split(2 * ms)
			s.release(s.admit(sec, fromA, 600), 2*sec+5*ms)
			s.admit(2*sec, fromB, 600)
		}},
		{"an overlap longer than both clocks' error", Overbooked, func(s *story) {
			s.split(2 * ms)
			s.release(s.admit(sec, fromA, 600), 2*sec+6*ms)
			s.admit(2*sec, fromB, 600)
		}},
		{"a short overlap on a link timed by one clock", Overbooked, func(s *story) {
			s.split(2 * ms)
			s.release(s.admit(sec, thinFromB, 60), 2*sec+2*ms)
			s.admit(2*sec, thinFromB, 60)
		}},
		{"clocks so bad that they could hide one", ClockUnsure, func(s *story) { s.split(sec) }},

		{"live and read", pass, func(s *story) { s.read(s.admit(sec, fromA, 5), 5*sec, call.OK) }},
		{"live and not found", Lost, func(s *story) { s.read(s.admit(sec, fromA, 5), 5*sec, call.NotFound) }},
		{"live and read with another rate", Lost, func(s *story) { s.read(s.admit(sec, fromA, 5), 5*sec, call.OK).Altered = true }},
		{"live and unreadable", Lost, func(s *story) { s.read(s.admit(sec, fromA, 5), 5*sec, call.Unavailable) }},
		{"unreadable while killed", pass, func(s *story) { s.event(4*sec, record.Kill, 0); s.read(s.admit(sec, fromA, 5), 5*sec, record.Silent) }},
		{"unreadable while another edge is killed", Lost, func(s *story) { s.event(4*sec, record.Kill, 1); s.read(s.admit(sec, fromA, 5), 5*sec, record.Silent) }},
		{"not found while cut off", Lost, func(s *story) { s.event(4*sec, record.Cut, 0); s.read(s.admit(sec, fromA, 5), 5*sec, call.NotFound) }},
		{"not found as it expires", pass, func(s *story) { s.read(s.expire(s.admit(sec, fromA, 5), 5*sec), 4900*ms, call.NotFound) }},
		{"gone well before it expires", Lost, func(s *story) { s.read(s.expire(s.admit(sec, fromA, 5), 5*sec), 4*sec, call.NotFound) }},

		{"released and not found", pass, func(s *story) { s.read(s.release(s.admit(sec, fromA, 5), 2*sec), 5*sec, call.NotFound) }},
		{"released and live", Revived, func(s *story) { s.read(s.release(s.admit(sec, fromA, 5), 2*sec), 5*sec, call.OK) }},
		{"expired and live", Revived, func(s *story) { s.read(s.expire(s.admit(sec, fromA, 5), 2*sec), 5*sec, call.OK) }},
		{"a release without an answer, either way", pass, func(s *story) {
			i := s.release(s.admit(sec, fromA, 5), 2*sec)
			s.at(i).ReleaseAcked = record.Never
			s.read(i, 5*sec, call.OK)
			s.read(i, 6*sec, call.NotFound)
		}},
		{"a reserve without an answer, either way", pass, func(s *story) {
			i := s.ask(sec, fromA, 5, record.Reply{})
			s.read(i, 5*sec, call.OK)
			s.read(i, 6*sec, call.NotFound)
		}},
		{"a delayed reserve after its release", Revived, func(s *story) {
			s.read(s.release(s.ask(sec, fromA, 5, record.Reply{}), 2*sec), 5*sec, call.OK)
		}},
		{"rejected and live", Phantom, func(s *story) { s.read(s.reject(sec, fromA, 5), 5*sec, call.OK) }},

		{"wiped just after its admit", pass, func(s *story) { s.wipeA(); s.read(s.admit(9950*ms, fromA, 5), 15*sec, call.MaybeLost) }},
		{"wiped and denied", Lost, func(s *story) { s.wipeA(); s.read(s.admit(9950*ms, fromA, 5), 15*sec, call.NotFound) }},
		{"wiped long after its admit", Lost, func(s *story) { s.wipeA(); s.read(s.admit(sec, fromA, 5), 15*sec, call.MaybeLost) }},
		{"wiped 100 ms after its admit", pass, func(s *story) { s.wipeA(); s.read(s.admit(9899*ms, fromA, 5), 15*sec, call.MaybeLost) }},
		{"wiped 101 ms after its admit", LateBackup, func(s *story) { s.wipeA(); s.read(s.admit(9898*ms, fromA, 5), 15*sec, call.MaybeLost) }},
		{"wiped 101 ms after it by an unsure clock", pass, func(s *story) {
			s.split(ms)
			s.wipeA()
			s.read(s.admit(9898*ms, fromA, 5), 15*sec, call.MaybeLost)
		}},
		{"wiped 101 ms after it by its own part, whose clock timed both", LateBackup, func(s *story) {
			s.split(10 * ms)
			s.wipeA()
			for i := range s.Events {
				s.Events[i].Own = true
			}
			s.read(s.admit(9898*ms, fromA, 5), 15*sec, call.MaybeLost)
		}},
		{"wiped long after a cut healed", Lost, func(s *story) {
			s.event(500*ms, record.Cut, 0)
			s.event(4*sec, record.Heal, 0)
			s.wipeA()
			s.read(s.admit(sec, fromA, 5), 15*sec, call.MaybeLost)
		}},
		{"wiped soon after a restart", pass, func(s *story) {
			s.event(1010*ms, record.Kill, 0)
			s.event(9*sec, record.Restart, 0)
			s.wipeA()
			s.read(s.admit(sec, fromA, 5), 15*sec, call.MaybeLost)
		}},
		{"wiped while one of two backups may be down", Lost, func(s *story) {
			s.addEdges(2)
			s.event(0, record.Kill, 1)
			s.wipeA()
			s.read(s.admit(sec, fromA, 5), 15*sec, call.MaybeLost)
		}},
		{"wiped while both may be down", pass, func(s *story) {
			s.addEdges(2)
			s.event(0, record.Kill, 1)
			s.event(11*sec, record.Kill, 2)
			s.wipeA()
			s.read(s.admit(sec, fromA, 5), 15*sec, call.MaybeLost)
		}},
		{"wiped while cut off from its backups", pass, func(s *story) {
			s.event(500*ms, record.Cut, 0)
			s.wipeA()
			s.read(s.admit(sec, fromA, 5), 15*sec, call.MaybeLost)
		}},
		{"said to be wiped with no wipe", Lost, func(s *story) { s.read(s.admit(9950*ms, fromA, 5), 15*sec, call.MaybeLost) }},
		{"wiped, and its bandwidth given away", Overbooked, func(s *story) {
			s.wipeA()
			s.read(s.admit(9950*ms, fromA, 600), 15*sec, call.MaybeLost)
			s.admit(16*sec, fromB, 600)
		}},
		{"a wiped release, unconfirmed", pass, func(s *story) {
			s.wipeA()
			s.read(s.release(s.admit(sec, fromA, 5), 9950*ms), 15*sec, call.OK).Unconfirmed = true
		}},
		{"a release wiped 200 ms after it", LateBackup, func(s *story) {
			s.wipeA()
			s.read(s.release(s.admit(sec, fromA, 5), 9800*ms), 15*sec, call.OK).Unconfirmed = true
		}},
		{"a wiped release, confirmed", pass, func(s *story) { s.wipeA(); s.read(s.release(s.admit(sec, fromA, 5), 9950*ms), 15*sec, call.OK) }},
		{"a wiped release, with other terms", Revived, func(s *story) {
			s.wipeA()
			s.read(s.release(s.admit(sec, fromA, 5), 9950*ms), 15*sec, call.OK).Altered = true
		}},
		{"a wiped release, past its expiry", Revived, func(s *story) {
			s.wipeA()
			i := s.release(s.admit(sec, fromA, 5), 9950*ms)
			s.read(i, s.at(i).Expires+5*sec, call.OK)
		}},
		{"released after the wipe and still live", Revived, func(s *story) {
			s.wipeA()
			s.read(s.release(s.admit(sec, fromA, 5), 14*sec), 15*sec, call.OK).Unconfirmed = true
		}},

		{"an edge's clock a little behind", pass, func(s *story) { s.at(s.admit(sec, fromA, 5)).Expires -= 200 * ms }},
		{"a second short", TTLShortened, func(s *story) { s.at(s.admit(sec, fromA, 5)).Expires -= sec }},

		{"a row missing", ShortRun, func(s *story) { s.Parts[0].Planned = 3 }},
		{"a row not sent", ShortRun, func(s *story) { s.Requests = append(s.Requests, record.NewRequest(sec, fromA, 5, sec, sec)) }},
		{"a part missing", ShortRun, func(s *story) { s.split(0); s.Parts = s.Parts[:1] }},
		{"a standing reservation that fits but was not placed", ShortRun, func(s *story) { s.reject(-sec, thinFromB, 5) }},
		{"one that does not fit", pass, func(s *story) { s.reject(-sec, thinFromB, 500) }},
		{"read back at the end", pass, func(s *story) { s.ReadBack = true; s.read(s.admit(sec, fromA, 5), 21*sec, call.OK) }},
		{"read back only before the end", ShortRun, func(s *story) { s.ReadBack = true; s.read(s.admit(sec, fromA, 5), 5*sec, call.OK) }},

		{"a fixed split would do", NoQuotaMoved, func(s *story) { s.at(0).Rate = 400; s.reject(sec, fromA, 5) }},
		{"but everything was admitted", pass, func(s *story) { s.at(0).Rate = 400 }},
		{"but the nodes counted a transfer", pass, func(s *story) {
			s.at(0).Rate = 400
			s.reject(sec, fromA, 5)
			s.Samples = []record.Sample{{At: -sec, Moved: 7}, {At: 20 * sec, Moved: 8}}
		}},
		{"only before the run", NoQuotaMoved, func(s *story) {
			s.at(0).Rate = 400
			s.reject(sec, fromA, 5)
			s.Samples = []record.Sample{{At: -2 * sec}, {At: -sec, Moved: 7}, {At: 20 * sec, Moved: 7}}
		}},
	})
}

const pass Kind = ""

// verdictCase is a story, and the one violation that it shows or else pass.
type verdictCase struct {
	name string
	want Kind
	tell func(*story)
}

func checkVerdicts(t *testing.T, cases []verdictCase) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			s := newStory()
			c.tell(s)
			res := s.judge()
			var got []Kind
			for _, v := range res.Violations {
				got = append(got, v.Kind)
			}
			want := slices.DeleteFunc([]Kind{c.want}, func(k Kind) bool { return k == pass })
			if !slices.Equal(got, want) || res.Pass != (c.want == pass) {
				t.Errorf("got %+v, want %q", res.Violations, c.want)
			}
		})
	}
}

func TestRejectingEverythingIsNoPass(t *testing.T) {
	s := newStory()
	s.Requests = nil
	s.reject(sec, fromA, 5)
	if res := s.judge(); !res.Has(ShortRun) || !res.Has(NoQuotaMoved) {
		t.Errorf("got %+v", res.Violations)
	}
}

func TestWipedRecordsAreCountedApartOnce(t *testing.T) {
	s := newStory()
	s.wipeA()
	i := s.admit(9919*ms, fromA, 5)
	s.read(i, 15*sec, call.MaybeLost)
	s.read(i, 21*sec, call.MaybeLost)
	if got := s.judge().Safety; got.WipedAdmits != 1 || got.OldestWiped != 80 {
		t.Errorf("got %+v, want one admit from 80 ms before the crash", got)
	}
}
