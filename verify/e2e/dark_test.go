package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/workload"
)

// darkSite has the victim hold a tenth of the link in films, and half of it in sessions that nobody renews.
func darkSite(t *testing.T, disks string) *site {
	s := startSite(t, 3, disks+"\nshort_ttl: 5s\nlease: 5s")
	s.admit(victim, 10)
	time.Sleep(3 * time.Second) // Its allowance settles.
	for n := range 5 {
		session := &v1.ReserveRequest{Id: fmt.Sprint("session-", n), Path: "p", Kbps: 10 * viewerKbps, Ttl: durationpb.New(5 * time.Second)}
		eventually(t, func() error {
			answer, err := reserveOnce(t.Context(), s.clients[victim], session)
			return unless(answer.GetAdmitted() != nil, "a session is answered %v, %v", answer, err)
		})
	}
	return s
}

// says waits until a command prints some text.
func (s *site) says(text string, args ...string) {
	s.t.Helper()
	eventually(s.t, func() error {
		out, _ := headroom(append(args, "--dir", s.dir)...) // status exits with an error while it has a problem to show.
		return unless(strings.Contains(out, text), "%v does not say %q:\n%s", args, text, out)
	})
}

func TestADarkCabinetsRoomReturnsAtItsShortDeadline(t *testing.T) {
	s := darkSite(t, trusted)
	s.do(workload.PowerOff, victim)
	s.says("The slack and the room of short sessions return by themselves soon after", "status")
	s.says("slack and short sessions return", "status")
	s.says(", the rest ", "link", "shared")
	s.fillsUp(rival)
	s.says("It returns by itself soon after", "status")

	s.restart(victim)
	s.press(victim, rival)
	s.nothingLost()
}

func TestAFenceShrinksAtItsShortDeadline(t *testing.T) {
	s := darkSite(t, untrusted)
	s.do(workload.PowerOff, victim)
	s.restart(victim)
	s.says("Its fence shrinks to what its long reservations could use at", "status", victim)
	s.admit(rival, 75) // The films may count twice.
	s.press(victim, rival)
	s.nothingDenied()
	if !s.fenced(victim) {
		t.Error("the whole fence has gone")
	}
}
