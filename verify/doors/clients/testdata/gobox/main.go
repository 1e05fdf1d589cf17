// A box that does what each line of its input says, and prints each status. box_test.go has the forms.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"log"
	"net/netip"
	"os"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/client"
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func say(fields map[string]any) {
	fields["at"] = float64(time.Now().UnixMicro()) / 1000
	check(json.NewEncoder(os.Stdout).Encode(fields))
}

func why(err error) string {
	if rejected, ok := errors.AsType[*client.RejectedError](err); ok {
		return rejected.Reason.String()
	}
	if _, ok := errors.AsType[*client.OutdatedError](err); ok {
		return "OUTDATED"
	}
	if errors.Is(err, client.ErrNotHeld) {
		return "NOT_HELD"
	}
	return reason.Of(err).String()
}

func show(s client.SoftStatus) {
	fields := map[string]any{"playing": s.Playing.GetGroup(), "kbps": s.Reservation.GetKbps(), "error": why(s.Err), "trying": s.Trying}
	if s.Advice != nil {
		fields["advice"] = s.Advice.Reason.String()
	}
	say(fields)
}

func read[M proto.Message](text []byte, m M) M {
	check(protojson.Unmarshal(text, m))
	return m
}

func answer(m proto.Message, err error) {
	if err != nil {
		say(map[string]any{"answer": map[string]string{"failed": why(err)}})
		return
	}
	text, err := protojson.Marshal(m)
	check(err)
	say(map[string]any{"answer": json.RawMessage(text)})
}

func main() {
	var settings struct {
		Addresses      []string
		Credential, ID string
		Subscriber     netip.Addr
		TTLMs          time.Duration
	}
	check(json.Unmarshal([]byte(os.Args[1]), &settings))
	options := client.Options{Subscriber: settings.Subscriber, Standby: append(settings.Addresses, "")[1]}
	if settings.Credential != "" {
		var credential struct{ Token, CA string }
		text, err := os.ReadFile(settings.Credential)
		check(errors.Join(err, json.Unmarshal(text, &credential)))
		options.Token, options.TLS = credential.Token, &tls.Config{RootCAs: x509.NewCertPool()}
		options.TLS.RootCAs.AppendCertsFromPEM([]byte(credential.CA))
	}
	c, err := client.New(settings.Addresses[0], options)
	check(err)
	session := c.NewSoftSession(settings.ID, show, client.SoftOptions{TTL: settings.TTLMs * time.Millisecond})
	var order struct {
		Do      string
		Request json.RawMessage
	}
	for ctx, orders := context.Background(), json.NewDecoder(os.Stdin); orders.Decode(&order) == nil; {
		switch r := order.Request; order.Do {
		case "tune":
			session.Tune(read(r, new(v1.EnsureRequest)))
		case "off":
			session.Release()
			answer(new(v1.ReleaseResponse), nil)
		case "ensure":
			answer(c.Admission.Ensure(ctx, read(r, new(v1.EnsureRequest))))
		case "reserve":
			answer(c.Admission.Reserve(ctx, read(r, new(v1.ReserveRequest))))
		case "extend":
			answer(c.Admission.Extend(ctx, read(r, new(v1.ExtendRequest))))
		case "modify":
			answer(c.Admission.Modify(ctx, read(r, new(v1.ModifyRequest))))
		case "get":
			answer(c.Admission.Get(ctx, read(r, new(v1.GetRequest))))
		case "release":
			answer(c.Admission.Release(ctx, read(r, new(v1.ReleaseRequest))))
		case "hint":
			answer(c.Admission.Hint(ctx, read(r, new(v1.HintRequest))))
		}
	}
}
