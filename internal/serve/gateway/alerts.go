package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"net/http"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/config/placement"
	"headroom/internal/core/fair"
	"headroom/internal/serve/access"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/uplink"
)

// This file turns Alertmanager's webhook into outages. The cluster counts the alarms and holds them down,
// so any gateway may take any notification, and take it twice.

const (
	alertsPath = access.Alerts
	// outageLabel on an alert names the circuit, duct or node that is down.
	outageLabel = "headroom_outage"
	// These name whoever says that it is down, or up again. Alertmanager also resolves an alert whose sender has fallen silent,
	// and its notification does not show that. So the end of an alert with either label says nothing.
	downLabel, upLabel = "headroom_down", "headroom_up"

	defaultHold = 30 * time.Second

	// Alertmanager repeats a notification that gets a status of 500 or more, and gives up on any other.
	alertPatience = 8 * time.Second
	alertPause    = 50 * time.Millisecond

	// Alertmanager writes over 170 bytes for an alert, so its largest notification has fewer.
	maxAlerts  = 200_000
	alertBytes = 768 // One takes about so much memory once it is decoded, however short it is.
)

// notification is the part of the webhook's body that matters here.
type notification struct {
	TruncatedAlerts int     `json:"truncatedAlerts"`
	Alerts          []alert `json:"alerts"`
}

type alert struct {
	Status      string           `json:"status"`
	Labels      map[label]string `json:"labels"`
	Fingerprint string           `json:"fingerprint"`
}

// label is the name of one that matters here. All others share the empty name, so that any number of them take no memory.
type label string

func (l *label) UnmarshalText(name []byte) error {
	if *l = ""; slices.Contains([]string{outageLabel, downLabel, upLabel, "alertname"}, string(name)) {
		*l = label(name)
	}
	return nil
}

// alertCount counts the alerts of a notification without keeping any, even if it has several lists.
type alertCount int

func (n *alertCount) UnmarshalJSON(list []byte) error {
	var alerts []struct{}
	err := json.Unmarshal(list, &alerts)
	*n += alertCount(len(alerts))
	return err
}

// takeRoomForAlerts counts what a notification will take once it is decoded, or refuses it.
func (t *trip) takeRoomForAlerts(body []byte) error {
	var n struct {
		Alerts alertCount `json:"alerts"`
	}
	if err := json.Unmarshal(body, &n); err != nil {
		return reason.InvalidRequest.New(notAlerts(body).Error())
	}
	if n.Alerts > maxAlerts {
		return reason.TooLarge.Errorf("the notification has %d alerts; the limit is %d", n.Alerts, maxAlerts)
	}
	ps, bytes := &t.g.parties, int64(n.Alerts)*alertBytes
	if !fair.Allows(int(t.party.held.Load()), int(ps.limit-ps.held.Load()-bytes)) { // Its body has been let onto its link already.
		return errBusy
	}
	t.hold(bytes)
	return nil
}

func notAlerts(body []byte) error {
	return fmt.Errorf("the body is not JSON with a list of alerts, as Alertmanager's webhook sends it: %.80q", body)
}

func (g *gateway) serveAlerts(w http.ResponseWriter, r *http.Request) {
	if err := g.takeAlerts(r); err != nil {
		g.counts.failed(err)
		writeError(w, r, err)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func (g *gateway) takeAlerts(r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), alertPatience)
	defer cancel()
	to, err := g.anySpeaker(ctx, route{authorization: r.Header.Get("Authorization")})
	if err != nil {
		return err
	}
	defer g.working(ctx)()
	g.vet(ctx, to)
	t, err := g.begin(intake.FromContext(ctx), to, callBytes)
	if err != nil {
		return err
	}
	defer t.end()
	// Only a token that may order outages has a body read, which can be large.
	if err := t.post(ctx, v1.AdminService_GetOutages_FullMethodName, &v1.GetOutagesRequest{}, &v1.GetOutagesResponse{}); err != nil {
		return err
	}
	body, err := t.readBody(r, make([]byte, 0, usualBytes))
	if err == nil {
		err = t.takeRoomForAlerts(body)
	}
	if err != nil {
		return err
	}
	orders, faults, err := ordersOf(body, r.URL.Query().Get("hold"))
	if err != nil {
		return reason.InvalidRequest.New(err.Error())
	}
	for some := range slices.Chunk(orders, placement.MaxOutages) {
		refused, err := t.changeOutages(ctx, some)
		if err != nil {
			return err
		}
		faults = append(faults, refused...)
	}
	if len(faults) > 0 { // Alertmanager logs and counts this.
		return reason.InvalidRequest.Errorf("the other alerts were taken, but: %s", placement.SomeOf(faults))
	}
	return nil
}

// ordersOf passes over the alerts that have no outageLabel. The faults do not stop the other alerts.
func ordersOf(body []byte, givenHold string) (orders []*v1.OutageOrder, faults []string, err error) {
	hold := defaultHold
	if givenHold != "" {
		if hold, err = time.ParseDuration(givenHold); err != nil || hold < 0 || hold > placement.MaxHold {
			return nil, nil, fmt.Errorf("hold is %.40q, but must be from 0s to 1h", givenHold)
		}
	}
	var n notification
	if err := json.Unmarshal(body, &n); err != nil || n.Alerts == nil {
		return nil, nil, notAlerts(body)
	}
	if n.TruncatedAlerts > 0 {
		faults = append(faults, fmt.Sprintf("max_alerts has cut %d off, so leave that setting out", n.TruncatedAlerts))
	}
	down := map[string]bool{}
	for _, a := range n.Alerts {
		order, witnessed := &v1.OutageOrder{Name: a.Labels[outageLabel], Alarm: a.alarm()}, a.witness() != ""
		switch {
		case order.Name == "", witnessed && a.Status == "resolved":
		case a.Status != "firing" && a.Status != "resolved":
			faults = append(faults, fmt.Sprintf("alert %.60q is neither firing nor resolved", order.Alarm))
		case a.Labels[downLabel] != "" && a.Labels[upLabel] != "":
			faults = append(faults, fmt.Sprintf("alert %.60q has both %s and %s", order.Alarm, downLabel, upLabel))
		case a.Status == "resolved", a.Labels[upLabel] != "":
			order.End, order.Hold = true, durationpb.New(hold)
			orders = append(orders, order)
		default:
			orders = append(orders, order)
			if witnessed {
				down[order.Alarm] = true
			}
		}
	}
	// Of two words that both fire, one is from a sender that has stopped, and Alertmanager will soon resolve it.
	return slices.DeleteFunc(orders, func(o *v1.OutageOrder) bool { return o.End && down[o.Alarm] }), faults, nil
}

func (a alert) witness() string { return cmp.Or(a.Labels[downLabel], a.Labels[upLabel]) }

// alarm is the same for a witness's two words about one name.
func (a alert) alarm() string {
	name := a.Labels[outageLabel]
	if witness := a.witness(); witness != "" {
		sum := sha256.Sum256([]byte(name + "\x00" + witness))
		return fmt.Sprintf("%.24s/%x", witness, sum[:8])
	}
	// A script may send no fingerprint, and its alarms about two circuits are still two.
	return fmt.Sprintf("%.24s/%s", a.Labels["alertname"], cmp.Or(a.Fingerprint, fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(name)))))
}

// changeOutages names the state that it has seen, so that a notification which was given up cannot land after a later one.
func (t *trip) changeOutages(ctx context.Context, orders []*v1.OutageOrder) (refused []string, _ error) {
	for ; ctx.Err() == nil; time.Sleep(alertPause) {
		var seen v1.GetOutagesResponse
		if err := t.post(ctx, v1.AdminService_GetOutages_FullMethodName, &v1.GetOutagesRequest{}, &seen); err != nil {
			return nil, err
		}
		var made v1.ChangeOutagesResponse
		err := t.post(ctx, v1.AdminService_ChangeOutages_FullMethodName, &v1.ChangeOutagesRequest{Orders: orders, Basis: seen.Basis}, &made)
		if status.Code(err) != codes.Aborted {
			return made.Refused, err
		}
	}
	return nil, reason.Unavailable.New("other changes to the cluster kept coming first")
}

// post is Invoke for AdminService, which is not served as gRPC.
func (t *trip) post(ctx context.Context, method string, request, reply proto.Message) error {
	body, err := proto.Marshal(request)
	if err != nil {
		return reason.InvalidRequest.New(err.Error())
	}
	head := append(t.head(nil, http.MethodPost, method), uplink.Field{Name: "content-type", Value: "application/proto"})
	response, err := t.exchange(ctx, method, head, body)
	if err == nil {
		err = statusOf(response)
	}
	if err == nil && proto.Unmarshal(response.Body, reply) != nil {
		return reason.Internal.Errorf("the answer of %s cannot be read", t.node.ID)
	}
	return err
}
