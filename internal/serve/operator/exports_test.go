package operator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
)

var lastEvent = call.EventCursor{Stream: 1, Next: 9}.String()

// whileDrained runs a story about an edge that only an export can keep from being retired.
func whileDrained(t *testing.T, story func(t *testing.T, leaving *fakeNode, retire func(want codes.Code, cause string))) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f, p := newFleet(t)
		others := outsiders(p)
		via, leaving := f.nodes[others[0]], f.nodes[others[1]]
		p = must(placement.Survey{}.Drain(p, leaving.id, 2))
		leaving.edge.Plan, leaving.edge.EventCursor = p.Version, lastEvent
		for _, n := range f.nodes {
			n.plan.Store(p)
		}
		f.seatAll(p)
		story(t, leaving, func(want codes.Code, cause string) {
			t.Helper()
			propose(t, via, "admin", must(placement.Retire(p, leaving.id)), want, cause)
			synctest.Wait()
		})
	})
}

func (n *fakeNode) hearOfExport(t *testing.T, name, cursor string, want codes.Code) {
	t.Helper()
	if _, err := n.HearOfExport("admin", &v1.ReportExportRequest{Name: name, Cursor: cursor}); status.Code(err) != want {
		t.Errorf("the report of %q gave %v", name, err)
	}
}

func TestAnEdgeThatFallsSilentWhileAnExportIsAwaitedIsNotRetired(t *testing.T) {
	whileDrained(t, func(t *testing.T, leaving *fakeNode, retire func(codes.Code, string)) {
		leaving.hearOfExport(t, "billing", "", codes.OK)
		retire(codes.FailedPrecondition, "billing")
		leaving.dead = true
		retire(codes.FailedPrecondition, "billing")
		leaving.dead = false
		leaving.hearOfExport(t, "billing", lastEvent, codes.OK)
		retire(codes.OK, "")
	})
}

func TestAnExportThatFindsNoRoomHoldsUpARetirementForAWeek(t *testing.T) {
	whileDrained(t, func(t *testing.T, leaving *fakeNode, retire func(codes.Code, string)) {
		for i := range mostExports {
			leaving.hearOfExport(t, fmt.Sprint("trial", i), lastEvent, codes.OK)
		}
		leaving.hearOfExport(t, "billing", "", codes.ResourceExhausted)
		retire(codes.FailedPrecondition, "further-exports")
		time.Sleep(exportsKeepRoom + time.Second)
		retire(codes.OK, "")
	})
}

func TestAnExportsNameCanBeShownAndPasted(t *testing.T) {
	whileDrained(t, func(t *testing.T, leaving *fakeNode, retire func(codes.Code, string)) {
		for _, name := range []string{"a\x1b[2J", "a\xff"} {
			leaving.hearOfExport(t, name, "", codes.InvalidArgument)
		}
		leaving.hearOfExport(t, "my $state", "", codes.OK)
		retire(codes.FailedPrecondition, `my\ \$state`)
	})
}

func TestASilentEdgeIsAwaitedByANodeThatNeverHeardItsAnswer(t *testing.T) {
	whileDrained(t, func(t *testing.T, leaving *fakeNode, retire func(codes.Code, string)) {
		leaving.fleet.nodes[15].hearOfExport(t, "billing", "", codes.OK)
		leaving.dead = true
		retire(codes.FailedPrecondition, "billing")
	})
}

func TestAnExportThatHasLongBeenAwayIsAwaitedButMakesWayForNewOnes(t *testing.T) {
	whileDrained(t, func(t *testing.T, leaving *fakeNode, retire func(codes.Code, string)) {
		leaving.hearOfExport(t, "monthly", "", codes.OK)
		time.Sleep(30 * 24 * time.Hour)
		retire(codes.FailedPrecondition, "monthly")
		for i := range mostExports {
			leaving.hearOfExport(t, fmt.Sprint("new", i), lastEvent, codes.OK)
		}
	})
}

// shareExports runs until the node has nothing more to do.
func (n *fakeNode) shareExports(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	go n.ShareExports(ctx)
	synctest.Wait()
	stop()
	synctest.Wait()
}

func TestAnExportOutlastsANewDiskInEveryNode(t *testing.T) {
	whileDrained(t, func(t *testing.T, leaving *fakeNode, retire func(codes.Code, string)) {
		first := leaving.fleet.nodes[0]
		first.hearOfExport(t, "billing", "", codes.OK)
		first.shareExports(t)
		for _, n := range leaving.fleet.nodes {
			n.Service = NewService(n, tokenOfItsRole)
			n.shareExports(t)
		}
		retire(codes.FailedPrecondition, "billing")
	})
}

func TestARecordOfExportsThatCannotBeReadIsAwaitedAndKept(t *testing.T) {
	whileDrained(t, func(t *testing.T, leaving *fakeNode, retire func(codes.Code, string)) {
		file := filepath.Join(t.TempDir(), "exports.json")
		if err := os.Symlink(file, file); err != nil { // It can be replaced, but not read.
			t.Fatal(err)
		}
		leaving.KeepExportsIn(file)
		leaving.hearOfExport(t, "trial", lastEvent, codes.Unavailable)
		retire(codes.FailedPrecondition, furtherExports)
		if err := errors.Join(os.Remove(file), os.WriteFile(file, []byte(`{"billing":{}}`), 0o600)); err != nil {
			t.Fatal(err)
		}
		retire(codes.FailedPrecondition, ": billing;")
	})
}

func TestATokenDoesNotReportForAnothersExport(t *testing.T) {
	whileDrained(t, func(t *testing.T, leaving *fakeNode, retire func(codes.Code, string)) {
		leaving.hearOfExport(t, "billing", "", codes.OK)
		must(leaving.HearOfExport("dashboard", &v1.ReportExportRequest{Name: "billing", Cursor: lastEvent}))
		retire(codes.FailedPrecondition, "billing")
	})
}

func TestTokensThatShareANameAreAwaitedApartUntilOneIsRevoked(t *testing.T) {
	p := &plan.Plan{Tokens: []plan.Token{{Name: "old", Role: plan.RoleRead}, {Name: "new", Role: plan.RoleRead}}}
	expect := func(abandoned string, want ...string) {
		t.Helper()
		if got := awaitedExports(p, []exportID{"x", "x\nold", "x\nnew"}, nil, []string{abandoned}); !slices.Equal(got, want) {
			t.Errorf("with %q abandoned, %q are awaited, and not %q", abandoned, got, want)
		}
	}
	expect("", "new@x", "old@x")
	expect("old@x", "new@x")
	expect("x")
	p.Tokens = p.Tokens[1:]
	expect("", "x")
}

func TestAReportSucceedsOnlyOnceAnotherNodeHasTheName(t *testing.T) {
	whileDrained(t, func(t *testing.T, leaving *fakeNode, retire func(codes.Code, string)) {
		for _, want := range []codes.Code{codes.Unavailable, codes.OK} {
			for _, n := range leaving.fleet.nodes {
				n.dead = n != leaving && want != codes.OK
			}
			leaving.hearOfExport(t, "billing", "", want)
		}
		leaving.Service = NewService(leaving, tokenOfItsRole)
		retire(codes.FailedPrecondition, "billing")
	})
}

func TestNoEdgeIsRetiredWhileMostWhoKnowTheExportsAreSilent(t *testing.T) {
	whileDrained(t, func(t *testing.T, leaving *fakeNode, _ func(codes.Code, string)) {
		for _, n := range leaving.fleet.nodes {
			n.dead = n != leaving
		}
		for abandoned, want := range map[string]codes.Code{"trial": codes.FailedPrecondition, furtherExports: codes.OK} {
			if err := leaving.checkExports(t.Context(), leaving.plan.Load(), heard{from: leaving.id}, []string{abandoned}); status.Code(err) != want {
				t.Errorf("with %s abandoned, the check gives %v", abandoned, err)
			}
		}
	})
}

func (n *fakeNode) hearOfRun(t *testing.T, name, cursor string, want codes.Code, run string, earlier ...string) {
	t.Helper()
	if _, err := n.HearOfExport("admin", &v1.ReportExportRequest{Name: name, Cursor: cursor, Run: run, EarlierRuns: earlier}); status.Code(err) != want {
		t.Errorf("the report of the run %q gave %v", run, err)
	}
}

func TestACloneOfAnExportDoesNotReportForItEvenAfterARestart(t *testing.T) {
	whileDrained(t, func(t *testing.T, leaving *fakeNode, retire func(codes.Code, string)) {
		file := filepath.Join(t.TempDir(), "exports.json")
		leaving.KeepExportsIn(file)
		leaving.hearOfRun(t, "billing", "", codes.OK, "first")
		leaving.hearOfRun(t, "billing", "", codes.OK, "original", "first")
		leaving.Service = NewService(leaving, tokenOfItsRole)
		leaving.KeepExportsIn(file)
		leaving.hearOfRun(t, "billing", lastEvent, codes.AlreadyExists, "clone", "first")
		retire(codes.FailedPrecondition, "billing")
		leaving.hearOfRun(t, "billing", lastEvent, codes.OK, "next", "first", "original")
		retire(codes.OK, "")
	})
}

func TestACloneOfAnExportsProcessDoesNotReportForIt(t *testing.T) {
	whileDrained(t, func(t *testing.T, leaving *fakeNode, retire func(codes.Code, string)) {
		report := func(attempt uint64, cursor string, want codes.Code) {
			t.Helper()
			if _, err := leaving.HearOfExport("admin", &v1.ReportExportRequest{Name: "billing", Cursor: cursor, Run: "both", Attempt: attempt}); status.Code(err) != want {
				t.Errorf("attempt %d gave %v", attempt, err)
			}
		}
		report(1, "", codes.OK)
		report(3, "", codes.OK)
		report(2, lastEvent, codes.AlreadyExists)
		report(3, lastEvent, codes.AlreadyExists)
		retire(codes.FailedPrecondition, "billing")
		report(4, lastEvent, codes.OK)
		retire(codes.OK, "")
	})
}

func TestAnExportThatTakesANewNameTakesBackWhatItSaidUnderTheOld(t *testing.T) {
	whileDrained(t, func(t *testing.T, leaving *fakeNode, retire func(codes.Code, string)) {
		leaving.hearOfRun(t, "billing", lastEvent, codes.OK, "clone") // Only other edges have heard the original.
		leaving.hearOfRun(t, "billing+2", lastEvent, codes.OK, "clone")
		retire(codes.FailedPrecondition, ": billing;")
		leaving.hearOfRun(t, "billing", lastEvent, codes.OK, "original")
		retire(codes.OK, "")
	})
}

func TestAReaderThatNamesNoRunSharesItsNameWithNoneThatDoes(t *testing.T) {
	whileDrained(t, func(t *testing.T, leaving *fakeNode, _ func(codes.Code, string)) {
		leaving.hearOfRun(t, "billing", "", codes.OK, "first")
		leaving.hearOfExport(t, "billing", "", codes.OK)
		leaving.hearOfRun(t, "billing", lastEvent, codes.AlreadyExists, "next", "first")
	})
}
