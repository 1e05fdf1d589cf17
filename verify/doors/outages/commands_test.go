package outages

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

func TestOutagesAddUpAndOutlastAnApply(t *testing.T) {
	t.Parallel()
	c := start(t)
	_, noc := c.token("noc", "operate")
	_, viewer := c.token("viewer", "read")
	c.prints("EAST/east", "reserve", "film", "--edge", "e1", "--path", "vod", "--rate", "500Mbps", "--ttl", "10m")
	routed := rig.WriteFile(t, "topology.yaml", c.saved("topology"))

	c.refuses("needs the role operate", "outage", "add", "river", "--credential", viewer)
	c.refuses("no circuit, duct or node is named", "outage", "add", "River")
	c.refuses("not after its start", "outage", "add", "river", "--from", "2h", "--until", "1h")
	c.Headroom("outage", "add", "river", "--credential", noc)
	c.prints("has this outage already", "outage", "add", "duct:river")
	c.prints("CROSS/east", "get", "film", "--edge", "e1")

	c.prints("LAST/east   all    500Mbps  300Mbps", "outage", "add", "CROSS", "--dry-run", "--credential", noc)
	c.await("CROSS", 0, firing)
	c.Headroom("outage", "add", "CROSS")
	c.prints("paths avoid them: duct river, circuit CROSS", "status")
	c.refuses("the cluster has outages", "apply", routed, "--yes")
	c.prints("already has this topology", "apply", rig.WriteFile(t, "now.yaml", c.saved("topology")))
	wider := strings.NewReplacer("300Mbps", "600Mbps", "id: CROSS,", "id: BRIDGE, was: CROSS,").Replace(inventory)
	c.Headroom("apply", rig.WriteFile(t, "wider.yaml", wider))
	c.prints("LAST/east", "get", "film", "--edge", "e1")
	c.await("river", 1, func(o *v1.Outage) bool { return o.Author == "noc" && o.Kind == "duct" && o.InForce })
	c.await("BRIDGE", 1, firing)

	c.prints("No circuits are left for some paths of e1, e2", "outage", "add", "LAST")
	c.prints("down", "reserve", "--edge", "e2", "--path", "vod", "--rate", "1Mbps", "--ttl", "1m")
	c.prints("river", "status")
	c.Headroom("outage", "end", "river", "--credential", noc)
	c.prints("EAST/east", "get", "film", "--edge", "e1")
	c.prints("noc    remove outage duct:river", "history")

	c.Headroom("outage", "add", "LAST", "--from", "1h")
	c.Headroom("outage", "end", "LAST")
	c.prints("nothing was changed. To call off a planned one", "outage", "end", "LAST")
	c.await("LAST", 1, func(o *v1.Outage) bool { return !o.InForce })
	planned := c.outages()[1]
	c.Headroom("outage", "end", "LAST", "--from", planned.From.AsTime().Format(time.RFC3339))
	c.await("LAST", 0, firing)
}

func TestStatusSaysThatTheOutageOfARenamedDuctCoversNothing(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.Headroom("outage", "add", "river")
	c.Headroom("apply", "--yes", rig.WriteFile(t, "renamed.yaml", strings.Replace(inventory, "[river]", "[rhine]", 1)))
	c.prints("no longer has duct river", "status")
	if out := c.Headroom("status"); strings.Contains(out, "paths avoid them") {
		t.Errorf("the paths avoid nothing, but the status is:\n%s", out)
	}
}

func TestARoutedCutShowsInStatusAndIsNotUndoneUnasked(t *testing.T) {
	t.Parallel()
	file := rig.WriteFile(t, "inventory.yaml", inventory)
	route := func(flags ...string) string {
		out, err := rig.Run(rig.Binary, append([]string{"route", file}, flags...)...)
		rig.Check(t, err)
		return out
	}
	c := cluster{rig.StartCluster(t, route()), t}
	c.refuses("no inventory", "outage", "add", "river")
	c.Headroom("apply", rig.WriteFile(t, "first.yaml", route("--down", "river")))
	c.prints("taken them out of the paths: EAST/east, EAST/head", "status")
	for _, undoing := range []string{route("--down", "A3"), route(), inventory} {
		c.refuses("It puts EAST/east, EAST/head back in service", "apply", rig.WriteFile(t, "second.yaml", undoing))
	}
	c.Headroom("apply", rig.WriteFile(t, "both.yaml", route("--down", "river", "--down", "A3")))
	c.Headroom("apply", "--yes", rig.WriteFile(t, "mended.yaml", route()))
	c.Headroom("apply", file)
	c.refuses("in place of 'route --down'", "apply", "--yes", rig.WriteFile(t, "first.yaml", route("--down", "river")))
	c.refuses("forgets its inventory", "apply", rig.WriteFile(t, "plain.yaml", strings.Replace(route(), "300Mbps", "400Mbps", 1)))
	c.Headroom("outage", "add", "river")
}

// WEST has 1 Gbps, and the dead edge's film takes 600 Mbps of that once EAST is out.
func TestADeadEdgesTrafficIsCountedOnTheWayRound(t *testing.T) {
	t.Parallel()
	c := start(t)
	reserve := func(id, edge, rate string) []string {
		return []string{"reserve", id, "--edge", edge, "--path", "vod", "--rate", rate, "--ttl", "10m", "--wait", "1s"}
	}
	c.prints("EAST/east", reserve("film", "e1", "600Mbps")...)
	c.Do(workload.Kill, "e1")
	c.prints("have not confirmed the change", "outage", "add", "river")
	if out := c.Headroom("status"); !strings.Contains(out, "have not heard of a reroute: e1") || !strings.Contains(out, "may now take CROSS/east, WEST/west") {
		t.Errorf("just after the reroute, the status is:\n%s", out)
	}
	c.prints("\ne1 ", "link", "WEST/west")
	c.refuses("WEST/west", reserve("large", "w1", "500Mbps")...)
	c.Do(workload.Restart, "e1")
	c.prints("WEST/west", "get", "film", "--edge", "e1")
	c.prints("EXPIRES", reserve("rest", "w1", "350Mbps")...)

	c.Headroom("release", "rest", "--edge", "w1")
	c.Do(workload.Kill, "e1")
	c.Headroom("outage", "add", "CROSS")
	c.refuses("LAST/east", reserve("small", "e2", "100Mbps")...)
	c.prints("freed", "fence", "end", "e1", "--yes", "--never-again")
	c.prints("EXPIRES", reserve("small", "e2", "100Mbps")...)
}

func TestADeadEdgesTrafficIsCountedWhereAnApplySendsIt(t *testing.T) {
	t.Parallel()
	c := start(t)
	reserve := func(id, edge, rate string) []string {
		return []string{"reserve", id, "--edge", edge, "--path", "vod", "--rate", rate, "--ttl", "10m", "--wait", "1s"}
	}
	c.prints("EAST/east", reserve("film", "e1", "600Mbps")...)
	c.Do(workload.Kill, "e1")
	costlier := rig.WriteFile(t, "costlier.yaml", strings.Replace(inventory, "ducts: [river]", "ducts: [river], metric: 9", 1))
	c.Headroom("apply", "--yes", costlier)
	c.refuses("WEST/west", reserve("large", "w1", "500Mbps")...)
	c.prints("have not heard of a reroute: e1", "status")
	c.prints("already has this topology", "apply", costlier)
	c.Do(workload.Restart, "e1")
	c.prints("WEST/west", "get", "film", "--edge", "e1")
	c.prints("EXPIRES", reserve("rest", "w1", "350Mbps")...)
}

func TestRankPutsTheWorstFailureFirst(t *testing.T) {
	t.Parallel()
	c := start(t)
	_, noc := c.token("noc", "operate")
	c.prints("EAST/east", "reserve", "film", "--edge", "e1", "--path", "vod", "--rate", "1200Mbps", "--ttl", "10m")
	c.prints("EAST/east", "reserve", "show", "--edge", "e2", "--path", "vod", "--rate", "100Mbps", "--ttl", "10m")
	var ranked struct {
		Failures []struct {
			Name         string
			StrandedKbps int
		}
	}
	rig.Check(t, json.Unmarshal([]byte(c.saved("outage", "rank", "--json", "--credential", noc)), &ranked))
	want := "[{head 1300000} {east 1300000} {A1 1200000} {e1 1200000} {EAST 300000} {river 300000} {A2 100000} {e2 100000} " +
		"{w1 0} {west 0} {A3 0} {B3 0} {CROSS 0} {LAST 0} {WEST 0}]"
	if got := fmt.Sprint(ranked.Failures); got != want {
		t.Errorf("the failures are %s", got)
	}
	c.prints("river    duct     300Mbps", "outage", "rank")
}

func TestLinkDownReroutes(t *testing.T) {
	t.Parallel()
	c := start(t)
	_, noc := c.token("noc", "operate")
	c.prints("EAST/east", "reserve", "film", "--edge", "e1", "--path", "vod", "--rate", "5Mbps", "--ttl", "10m")
	c.Headroom("link-down", "EAST/east", "EAST/head", "--credential", noc)
	if all := c.outages(); len(all) != 2 || all[0].Name != "EAST" || all[0].Link == all[1].Link || all[0].Author != "noc" {
		t.Errorf("once link-down has returned, the outages are %v", all)
	}
	c.prints("CROSS/east", "get", "film", "--edge", "e1")
	c.prints("still keeps paths off EAST/east", "link-up", "EAST/east")
	c.Headroom("link-up", "EAST/head")
	c.await("EAST", 0, firing)
	c.prints("EAST/east", "get", "film", "--edge", "e1")

	c.Headroom("link-down", "EAST/east", "EAST/head")
	if out := c.Headroom("link-up", "EAST/east", "EAST/head"); !strings.Contains(out, "The paths have followed") {
		t.Errorf("link-up of both directions says: %s", out)
	}

	c.Headroom("link-down", "EAST/east")
	c.prints("CROSS/east", "get", "film", "--edge", "e1")
	c.Headroom("outage", "end", "EAST", "--credential", noc)
	c.prints("EAST/east", "get", "film", "--edge", "e1")
	c.prints("EAST/east", "reserve", "second", "--edge", "e2", "--path", "vod", "--rate", "5Mbps", "--ttl", "10m")
}

// Nobody tells the steward that orders changes of this link, so it must find it by itself.
func TestALinkThatWasDownBeforeTheInventoryIsRoutedAround(t *testing.T) {
	t.Parallel()
	file := rig.WriteFile(t, "inventory.yaml", inventory)
	plain, err := rig.Run(rig.Binary, "route", file)
	rig.Check(t, err)
	c := cluster{rig.StartCluster(t, plain), t}
	c.prints("EAST/east", "reserve", "film", "--edge", "e1", "--path", "vod", "--rate", "5Mbps", "--ttl", "10m")
	c.Headroom("link-down", "EAST/east")
	c.Headroom("apply", "--yes", file)
	c.prints("CROSS/east", "get", "film", "--edge", "e1")
}

func TestOutagesOutlastARestartOfEveryNode(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.Headroom("outage", "add", "river")
	c.Headroom("outage", "add", "A3", "--from", "3s")
	c.Do(workload.Kill, "all")
	c.Do(workload.Restart, "all")
	c.prints("CROSS/east", "reserve", "film", "--edge", "e1", "--path", "vod", "--rate", "5Mbps", "--ttl", "10m")
	c.await("A3", 1, (*v1.Outage).GetInForce)
}

func TestACircuitIsDownUntilItsLastAlarmHasClearedForAWhile(t *testing.T) {
	t.Parallel()
	c := start(t)
	alarms := c.startAlertmanager(10 * time.Minute)
	c.prints("EAST/east", "reserve", "film", "--edge", "e1", "--path", "vod", "--rate", "5Mbps", "--ttl", "10m")
	alarms.set("DiskFull", "", true)
	alarms.set("LossOfLight", "EAST", true)
	alarms.set("AdjacencyDown", "EAST", true)
	c.await("EAST", 2, func(o *v1.Outage) bool { return firing(o) && o.Author == "alarms" })
	c.prints("CROSS/east", "get", "film", "--edge", "e1")

	alarms.set("LossOfLight", "EAST", false)
	c.await("EAST", 1, firing)
	alarms.set("LossOfLight", "EAST", true)
	c.await("EAST", 2, firing)
	alarms.set("LossOfLight", "EAST", false)
	alarms.set("AdjacencyDown", "EAST", false)
	c.await("EAST", 0, firing)
	c.await("EAST", 1, func(o *v1.Outage) bool { return o.Flaps == 1 && time.Until(o.Until.AsTime()) > 15*time.Minute })
	c.prints("held down", "status")
	c.prints("CROSS/east", "get", "film", "--edge", "e1")
	c.Headroom("outage", "end", "EAST")
	c.prints("EAST/east", "get", "film", "--edge", "e1")
}

func TestTheWebhookRefusesWhatItCannotTake(t *testing.T) {
	t.Parallel()
	c := start(t)
	noc, _ := c.token("noc", "operate")
	viewer, _ := c.token("viewer", "read")
	url := c.StartGateway().URL + "/alerts"
	alert := func(circuit string) string {
		return `{"status":"firing","fingerprint":"1","labels":{"headroom_outage":"` + circuit + `"}}`
	}
	unmarked := func(circuit string) string { return strings.Replace(alert(circuit), `"fingerprint":"1",`, "", 1) }
	storm := strings.Repeat(`{"status":"firing","annotations":{"description":"`+strings.Repeat("x", 1000)+`"}},`, 3000)
	for _, try := range []struct {
		token, query, body string
		want               int
	}{
		{"", "", `{"alerts":[` + alert("EAST") + `]}`, http.StatusUnauthorized},
		{"wrong", "", `{"alerts":[]}`, http.StatusUnauthorized},
		{viewer, "", `{"alerts":[` + alert("EAST") + `]}`, http.StatusForbidden},
		{noc, "?hold=soon", `{"alerts":[` + alert("EAST") + `]}`, http.StatusBadRequest},
		{noc, "", `{}`, http.StatusBadRequest},
		{noc, "", `{"alerts":[` + alert("NOWHERE") + `,` + alert("A3") + `]}`, http.StatusBadRequest},
		{noc, "", `{"alerts":[` + storm + alert("CROSS") + `]}`, http.StatusNoContent},
		{noc, "", `{"alerts":[` + unmarked("A3") + `,` + unmarked("NOWHERE") + `]}`, http.StatusBadRequest},
	} {
		needsLeader := try.token == noc && try.query == "" && strings.Contains(try.body, "headroom_outage")
		rig.Eventually(t, func() error {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+try.query, strings.NewReader(try.body))
			rig.Check(t, err)
			request.Header.Set("Content-Type", "application/json")
			if try.token != "" {
				request.Header.Set("Authorization", "Bearer "+try.token)
			}
			answer, err := http.DefaultClient.Do(request)
			rig.Check(t, err)
			why, err := io.ReadAll(answer.Body)
			rig.Check(t, errors.Join(err, answer.Body.Close()))
			if needsLeader && answer.StatusCode == http.StatusServiceUnavailable { // An election gives this, and Alertmanager repeats the notification.
				return fmt.Errorf("%s%.200s gets %s", try.query, try.body, why)
			}
			if answer.StatusCode != try.want {
				t.Errorf("%s%.200s gets %s, and not %d", try.query, try.body, answer.Status, try.want)
			}
			return nil
		})
	}
	if all := c.outages(); len(all) != 3 || all[0].Name != "A3" || all[1].Name != "CROSS" || all[2].Name != "A3" {
		t.Errorf("the outages are %v", all)
	}
}
