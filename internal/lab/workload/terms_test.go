package workload

import (
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

const termsTrace = `at_ms,edge,path,kbps,ttl_s,hold_s,class,group,fallback,renew_s
1,a,tv,8000,90,600,TV,"Première, 1",call:64 4000 Call,30
2,a,tv,8000,90,600,,,,
3,a,tv,8000,90,600,tv,"Première, 1",CALL:64  4000 call:,30.0
4,b,tv,8000,90,600,,007
`

func loadTerms(t *testing.T, trace, events string) (*Workload, error) {
	t.Helper()
	network := sampleTopology + "classes: [{id: call}, {id: tv, up_to: 90%}]\n"
	return Load(folder(t, map[string]string{topologyFile: network, traceFile: trace, eventsFile: events}))
}

func TestTermsAreReadSharedAndWritten(t *testing.T) {
	w, err := loadTerms(t, termsTrace, "at_ms,action,target\n1,Link Down,CORE\n2,power_off,a\n3,wipe,a\n")
	if err != nil {
		t.Fatal(err)
	}
	want := TermsTable{
		{Class: "tv", Group: "Première, 1", Fallbacks: []Fallback{{"call", 64}, {Rate: 4000}, {Path: "call"}}, Renew: 30 * time.Second},
		{Group: "007"},
	}
	rows := rowsOf(t, w)
	if !reflect.DeepEqual(w.Terms, want) || rows[0].Terms != 1 || rows[1].Terms != 0 || rows[2].Terms != 1 || rows[3].Terms != 2 {
		t.Errorf("got %+v and %+v", w.Terms, rows)
	}
	if ev := w.Events[0]; ev.Action != LinkDown || ev.Target != "core" || ev.Edges != nil || w.EventsAndRepairs()[3].Action != Restart {
		t.Errorf("got %+v", w.EventsAndRepairs())
	}
	dir := filepath.Join(t.TempDir(), "new")
	if err := w.Write(t.Context(), dir); err != nil {
		t.Fatal(err)
	}
	again, err := Load(dir)
	if err != nil || !reflect.DeepEqual(again.Terms, want) || !reflect.DeepEqual(rowsOf(t, again), rows) || !reflect.DeepEqual(again.Events, w.Events) {
		t.Errorf("the folder that was written differs (%v)", err)
	}
}

func TestBadTermsAreNamed(t *testing.T) {
	for fields, want := range map[string]string{
		"gold,,,":                             `line 2: class "gold" is not among`,
		"," + strings.Repeat("x", 129) + ",,": "longer than 128 bytes",
		",Premi\xe8re,,":                      "save the file as CSV UTF-8",
		",,fax,":                              `fallback "fax" is neither`,
		",,8Mbps,":                            `fallback "8Mbps" is neither`,
		",,\"8000,4000\",":                    "put spaces between fallbacks",
		",,call:0,":                           "not a whole number from 1",
		",,1 2 3 4 5 6 7 8,":                  "at most 7 fallbacks",
		",,,90":                               "below ttl_s",
	} {
		header, _, _ := strings.Cut(termsTrace, "\n")
		if _, err := loadTerms(t, header+"\n1,a,tv,8000,90,600,"+fields+"\n", ""); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", fields, err, want)
		}
	}
	for rows, want := range map[string]string{"1,link-down,a": `link "a" is not in the topology`, "1,stop,a\n2,unfence,a": "restarted first"} {
		if _, err := loadTerms(t, termsTrace, "at_ms,action,target\n"+rows); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", rows, err, want)
		}
	}
}
