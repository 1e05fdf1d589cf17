package outages

import (
	"net/http"
	"strings"
	"testing"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/verify/doors/rig"
)

func TestOutagesAddUpAndOutlastAnApply(t *testing.T) {
	t.Parallel()
	c := start(t)
	_, noc := c.token("noc", "operate")
	_, viewer := c.token("viewer", "read")
	c.prints("EAST/east", "reserve", "film", "--edge", "e1", "--path", "vod", "--rate", "500Mbps", "--ttl", "10m")
	routed := rig.WriteFile(t, "topology.yaml", c.Saved("topology"))

	c.refuses("needs the role operate", "outage", "add", "river", "--credential", viewer)
	c.refuses("no circuit, duct or node is named", "outage", "add", "River")
	c.refuses("not after its start", "outage", "add", "river", "--from", "2h", "--until", "1h")
	c.Headroom("outage", "add", "river", "--credential", noc)
	c.prints("has this outage already", "outage", "add", "duct:river")
	c.prints("CROSS/east", "get", "film", "--edge", "e1")

	c.prints("LAST/east   all    500Mbps  300Mbps", "outage", "add", "CROSS", "--dry-run", "--credential", noc)
	c.await("CROSS", 0, firing)
	c.Headroom("outage", "add", "CROSS")
	c.prints("Reservations are stranded on these links", "status")
	c.refuses("the cluster has outages", "apply", routed, "--yes")
	c.prints("already has this topology", "apply", rig.WriteFile(t, "now.yaml", c.Saved("topology")))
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
	c.await("LAST", 1, func(o *v1.Outage) bool { return !o.InForce })
	c.Headroom("outage", "end", "LAST")
	c.await("LAST", 0, firing)
}

func TestASecondRoutedCutAsksBeforeItUndoesTheFirst(t *testing.T) {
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
	c.refuses("It puts traffic back on EAST/east", "apply", rig.WriteFile(t, "second.yaml", route("--down", "A3")))
	c.refuses("It puts traffic back on EAST/east", "apply", file)
	c.Headroom("apply", rig.WriteFile(t, "both.yaml", route("--down", "river", "--down", "A3")))
	c.Headroom("apply", rig.WriteFile(t, "mended.yaml", route()))
	c.Headroom("apply", file)
	c.Headroom("outage", "add", "river")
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
	for _, try := range []struct {
		token, query, body string
		want               int
	}{
		{"", "", `{"alerts":[` + alert("EAST") + `]}`, http.StatusUnauthorized},
		{viewer, "", `{"alerts":[` + alert("EAST") + `]}`, http.StatusForbidden},
		{noc, "?hold=soon", `{"alerts":[` + alert("EAST") + `]}`, http.StatusBadRequest},
		{noc, "", `{}`, http.StatusBadRequest},
		{noc, "", `{"alerts":[` + alert("NOWHERE") + `,` + alert("A3") + `]}`, http.StatusBadRequest},
		{noc, "", `{"alerts":[` + alert("CROSS") + `]}`, http.StatusNoContent},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+try.query, strings.NewReader(try.body))
		rig.Check(t, err)
		request.Header.Set("Content-Type", "application/json")
		if try.token != "" {
			request.Header.Set("Authorization", "Bearer "+try.token)
		}
		answer, err := http.DefaultClient.Do(request)
		rig.Check(t, err)
		rig.Check(t, answer.Body.Close())
		if answer.StatusCode != try.want {
			t.Errorf("%s%s gets %s, and not %d", try.query, try.body, answer.Status, try.want)
		}
	}
	if all := c.outages(); len(all) != 2 || all[0].Name != "A3" || all[1].Name != "CROSS" {
		t.Errorf("the outages are %v", all)
	}
}
