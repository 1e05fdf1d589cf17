package rx

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/fiorix/go-diameter/v4/diam/datatype"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/rxpeer"
	"headroom/internal/serve/diameter"
)

func encoded(m *diam.Message) []byte {
	frame, err := m.Serialize()
	if err != nil {
		panic(err)
	}
	return frame
}

func TestOnlyListedPeersAreServed(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		w.gateway().dial(proxy, "192.0.2.1").isDropped()
		g := w.gateway(listing("PCSCF.test = 192.0.2.1", "other.test=2001:db8::/64"))
		g.dial(proxy, "192.0.2.2").isDropped()
		g.dial(proxy, "127.0.0.1").isDropped()
		for _, c := range []struct {
			from    string
			request *diam.Message
			want    diameter.Result
		}{
			{"::ffff:192.0.2.1", proxy.CER(rxpeer.Rx), diam.Success},
			{"2001:db8::9", rxpeer.Host("Other.Test").CER(rxpeer.Rx), diam.Success},
			{"2001:db8::9", proxy.CER(rxpeer.Rx), diam.UnknownPeer},
			{"192.0.2.1", proxy.CER(4), diam.NoCommonApplication},
			{"192.0.2.1", proxy.CER(4, base(avp.AcctApplicationID, datatype.Unsigned32(rxpeer.Relay))), diam.Success},
			{"192.0.2.1", proxy.CER(rxpeer.Rx, base(avp.InbandSecurityID, datatype.Unsigned64(0))), diam.InvalidAVPLenght},
			{"192.0.2.1", proxy.CER(rxpeer.Rx, base(avp.InbandSecurityID, datatype.Unsigned32(1))), diam.NoCommonSecurity},
			{"192.0.2.1", rxpeer.Host("a;b").CER(rxpeer.Rx), diam.InvalidAVPValue},
		} {
			p := g.dial(proxy, c.from)
			if a := p.gets(c.want, c.request); rxpeer.Text(a.Message, avp.ProductName) == "" {
				w.Errorf("the answer has no capabilities: %v", a)
			}
			if c.want != diam.Success {
				p.isDropped()
			}
		}
		if a, err := g.dial(proxy, "192.0.2.1").Ask(proxy.AAR(theCall, home)); err == nil {
			w.Errorf("with no exchange of capabilities, the answer is %v", a)
		}
		w.holds(0, 0)
	})
}

func TestASecondProgramGetsAPeersNameOnlyOnceThatIsSilent(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		g := w.gateway(listing("pcscf.test=127.0.0.1", "pool.test=127.0.0.0/31"))
		p, other := g.call(), g.dial(proxy, "127.0.0.1")
		greeting := other.Send(other.CER(rxpeer.Rx))
		w.check(p.Reply(p.hears(diam.DeviceWatchdog), diam.Success))
		other.awaits(diam.UnableToComply, greeting)
		other.isDropped()
		p.gets(diam.Success, p.AAR(theCall))

		restarted := g.connect(proxy)
		p.hears(diam.DeviceWatchdog)
		p.isDropped()
		restarted.gets(diam.Success, p.STR(theCall))

		first := g.connect("pool.test")
		g.connect("pool.test")
		first.hearsNothing()
	})
}

func TestOneAddressGetsOnlySoManyConnections(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		g := w.gateway()
		for range maxConnectionsPerAddress {
			g.dial(proxy, "127.0.0.2").hearsNothing()
		}
		g.dial(proxy, "127.0.0.2").isDropped()
		g.call()
		w.pass(greetingSpread + greetingTime)
		g.dial(proxy, "127.0.0.2").gets(diam.Success, proxy.CER(rxpeer.Rx))
	})
}

func TestPeersHaveTheirOwnSessions(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		g := w.gateway()
		g.call()
		other := g.connect("other.test")
		other.gets(diam.AuthorizationRejected, proxy.STR(theCall))
		other.gets(diam.UnknownSessionID, other.AAR(theCall, media(1, 5, 5)))
		other.gets(diam.Success, other.AAR(theCall, home, media(1, 5, 5)))
		w.holds(85, 85)
		other.gets(diam.Success, other.STR(theCall))
		w.holds(80, 80)
	})
}

func TestAKeyGivesBackItsPeerAndSessionID(t *testing.T) {
	for _, id := range []string{"p;1", "p", ";1", "/p;1", "pp;1", "P;1", "q;1", "p;1/up", "é \x00"} {
		k, d, ok := keyIn(keyOf("p", id).id(down))
		if peer, got := k.split(); !ok || d != down || peer != "p" || got != id {
			t.Errorf("%q came back as %q of %q", id, got, peer)
		}
	}
	for _, id := range []string{"tv1/up", "rx/up", "rx/p/up", "rx/p;1", "rx/p/p;1/up"} {
		if k, _, ok := keyIn(id); ok {
			t.Errorf("%q was taken for the session %q", id, k)
		}
	}
}

func TestAnAgentSpeaksForTheHostsListedAtItsAddress(t *testing.T) {
	note := func(state string) *diam.AVP {
		return grouped(avp.ProxyInfo, base(avp.ProxyHost, datatype.DiameterIdentity("dra.test")), base(avp.ProxyState, datatype.OctetString(state)))
	}
	for application, marks := range map[uint32]avps{rxpeer.Relay: nil, rxpeer.Rx: {base(avp.RouteRecord, datatype.DiameterIdentity(proxy))}} {
		inWorld(t, 1, func(w *world) {
			agent := w.gateway(listing("dra.test=192.0.2.1", "pcscf.test=192.0.2.1", "other.test=192.0.2.2")).dial("dra.test", "192.0.2.1")
			agent.gets(diam.Success, agent.CER(application))
			notes := avps{note("first"), note("second")}
			request := proxy.AAR(theCall, slices.Concat(avps{home}, notes, marks)...)
			request.Header.EndToEndID = 0
			a := agent.gets(diam.Success, request)
			if fmt.Sprint(a.AVP[len(a.AVP)-2:]) != fmt.Sprint(notes) || a.Header.EndToEndID != 0 || a.Header.CommandFlags != diam.ProxiableFlag || a.AVP[0].Code != avp.SessionID {
				w.Errorf("the answer is %v", a)
			}
			agent.gets(diam.AuthorizationRejected, rxpeer.Host("other.test").AAR(theCall, append(marks, home)...))
			w.edge.happen(v1.Kind_KIND_STRANDED, upID)
			agent.hearsAbort()
		})
	}
}

func TestAPeerIsToldToTryAnotherGateway(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		const tryAgain = datatype.Enumerated(1)
		a := w.gateway().connect(proxy).gets(diam.Success, proxy.AAR(theCall, home))
		if rxpeer.Text(a.Message, avp.SessionServerFailover) != string(tryAgain.Serialize()) {
			w.Errorf("the answer is %v", a)
		}
	})
}

func TestABadRequestGetsItsErrorAndHoldsNothing(t *testing.T) {
	aar := func(body ...*diam.AVP) *diam.Message { return proxy.AAR(theCall, append(body, home)...) }
	without := func(code uint32) *diam.Message {
		m := aar()
		m.DeleteAVP(code, 0)
		return m
	}
	components := func(n uint32) (all avps) {
		for i := range n {
			all = append(all, media(i, 100, 100))
		}
		return all
	}
	nested := rxpeer.Component(1)
	for range diameter.MaxDepth {
		nested = rxpeer.Component(1, nested)
	}
	flagged, most := aar(), rxpeer.Number(avp.ExtendedMaxRequestedBWUL, 1<<32-1)
	unknown := datatype.OctetString("unknown")
	flagged.Header.CommandFlags |= diam.ErrorFlag
	inWorld(t, 1, func(w *world) {
		p := w.gateway().connect(proxy)
		for _, c := range []struct {
			request *diam.Message
			code    diameter.Result
			why     string
		}{
			{without(avp.SessionID), diam.MissingAVP, "no Session-Id"},
			{without(avp.OriginHost), diam.MissingAVP, "no Origin-Host"},
			{without(avp.OriginRealm), diam.MissingAVP, "no Origin-Realm"},
			{proxy.AAR("\xff", home), diam.InvalidAVPValue, "not UTF-8"},
			{proxy.AAR("pcscf.test;"+strings.Repeat("1", 110), home), diam.InvalidAVPValue, "120 bytes"},
			{proxy.AAR(theCall, base(avp.FramedIPAddress, datatype.OctetString("10.0.0.7"))), diam.InvalidAVPValue, "four bytes"},
			{aar(base(avp.FramedIPv6Prefix, datatype.OctetString("\x00\x40\x20\x01"))), diam.InvalidAVPValue, "Framed-IPv6-Prefix"},
			{aar(rxpeer.TGPP(avp.MediaComponentDescription, rxpeer.Group())), diam.MissingAVP, "Media-Component-Number"},
			{aar(rxpeer.Component(1, rxpeer.TGPP(avp.MaxRequestedBandwidthUL, datatype.Unsigned64(1)))), diam.InvalidAVPLenght, "Max-Requested-Bandwidth-UL"},
			{aar(rxpeer.Component(1, rxpeer.Number(avp.MediaType, video))), invalidServiceInformation, "no Max-Requested-Bandwidth"},
			{aar(media(1, 1, 1), media(1, 2, 2)), invalidServiceInformation, "twice"},
			{aar(rxpeer.Component(1, most), media(2, 80, 80)), invalidServiceInformation, "4294967295 kbps"},
			{aar(components(30)...), invalidServiceInformation, "30 media components are too many"},
			{aar(components(65)...), invalidServiceInformation, "64 media components"},
			{aar(media(1, 1, 1, rxpeer.TGPP(avp.MediaSubComponent, rxpeer.Group()))), diam.MissingAVP, "Flow-Number"},
			{aar(media(1, 1, 1, rxpeer.Flow(1), rxpeer.Flow(1))), invalidServiceInformation, "flow 1 of media component 1 is described twice"},
			{aar(media(1, 1, 1, rxpeer.Number(avp.MaxRequestedBandwidthDL, 9000))), diam.AVPOccursTooManyTimes, "Max-Requested-Bandwidth-DL"},
			{aar(rxpeer.Subscriber("10.0.0.8")), diam.AVPOccursTooManyTimes, "Framed-IP-Address"},
			{aar(base(99_999, unknown)), diam.AVPUnsupported, "AVP 99999 of vendor 0"},
			{aar(media(1, 1, 1, rxpeer.TGPP(99_999, unknown))), diam.AVPUnsupported, "AVP 99999 of vendor 10415"},
			{aar(nested), diam.InvalidAVPValue, "too many groups"},
			{flagged, diam.InvalidHDRBits, "E bit"},
			{proxy.Request(diam.ReAuth, rxpeer.Rx), diam.CommandUnsupported, "command 258"},
			{proxy.Request(999, 0), diam.CommandUnsupported, "command 999"},
			{proxy.Request(diam.CreditControl, 4, base(avp.CCRequestNumber, datatype.Unsigned32(0))), diam.ApplicationUnsupported, "only Rx"},
		} {
			if why := p.gets(c.code, c.request).Why(); !strings.Contains(why, c.why) {
				w.Errorf("the reason is %q, want %q", why, c.why)
			}
			w.holds(0, 0)
		}
		p.gets(diam.Success, proxy.AAR("pcscf.test;"+strings.Repeat("1", 109), home, diam.NewAVP(99_999, 0, 0, unknown)))
	})
}

func TestABadHeaderIsAnsweredAndEndsTheConnection(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		g := w.gateway()
		for start, code := range map[uint32]diameter.Result{
			2<<24 | 20: diam.UnsupportedVersion, 1<<24 | 16: diam.InvalidMessageLength, 1<<24 | 21: diam.InvalidMessageLength, 1<<24 | (maxMessageBytes + 4): diam.InvalidMessageLength,
		} {
			p, header := g.connect(proxy), encoded(proxy.AAR(theCall, home))[:diam.HeaderLength]
			binary.BigEndian.PutUint32(header, start)
			p.awaits(code, p.SendBytes(header))
			p.isDropped()
		}
	})
}

func TestEveryDamagedRequestIsAnswered(t *testing.T) {
	whole := encoded(proxy.AAR(theCall, home, rxpeer.Subscriber("2001:db8::1"), base(avp.HostIPAddress, datatype.Address{10, 0, 0, 1}),
		grouped(avp.ProxyInfo, base(avp.ProxyState, datatype.OctetString("x"))),
		media(1, 80, 80, rxpeer.Flow(1, rxpeer.Number(avp.FlowUsage, 0)))))
	inWorld(t, 1, func(w *world) {
		p, random := w.gateway().connect(proxy), rand.New(rand.NewPCG(1, 2))
		for range 20_000 {
			frame := slices.Clone(whole)
			for range 1 + random.IntN(3) {
				frame[diam.HeaderLength+random.IntN(len(frame)-diam.HeaderLength)] = byte(random.IntN(256) >> random.IntN(8))
			}
			if _, err := p.SendBytes(frame)(); err != nil {
				w.Fatalf("%x: %v", frame, err)
			}
		}
	})
}

func TestARequestMayArriveSlowly(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		pipe := w.gateway().pipe("127.0.0.1")
		go func() { _, _ = io.Copy(io.Discard, pipe) }()
		for part := range slices.Chunk(append(encoded(proxy.CER(rxpeer.Rx)), encoded(proxy.AAR(theCall, home, media(1, 80, 80)))...), 15) {
			_, err := pipe.Write(part)
			w.check(err)
			w.pass(tick * 9 / 10)
		}
		w.holds(80, 80)
	})
}

func TestTheWatchdog(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway().call()
		w.pass(watchdogTime - tick)
		p.gets(diam.Success, p.Request(diam.DeviceWatchdog, 0))
		w.pass(watchdogTime - tick)
		p.hearsNothing()
		w.pass(tick)
		w.check(p.Reply(p.hears(diam.DeviceWatchdog), diam.Success))
		w.pass(3*watchdogTime - tick)
		p.hears(diam.DeviceWatchdog)
		p.hearsNothing()
		w.pass(tick)
		p.isDropped()
		w.holds(80, 80)
	})
}

func TestEitherSideLeavesOnlyOnceAllIsAnswered(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		g := w.gateway()
		w.edges[1].become(hung)
		p := g.call()
		slow := p.Send(p.AAR("slow", rxpeer.Subscriber("10.1.0.7")))
		p.gets(diam.Success, p.Request(diam.DisconnectPeer, 0))
		p.Close()
		p.awaits(diam.UnableToComply, slow)

		p = g.connect(proxy)
		slow = p.Send(p.AAR("slow too", rxpeer.Subscriber("10.1.0.7")))
		w.pass(0)
		go g.stop()
		p.hearsNothing()
		p.awaits(diam.UnableToComply, slow)
		w.pass(stoppingTick)
		farewell := p.hears(diam.DisconnectPeer)
		p.gets(diam.TooBusy, p.AAR("too late", home))
		w.check(p.Reply(farewell, diam.Success))
		p.isDropped()
		w.holds(80, 80)
	})
}

func TestAGatewayThatIsStoppingFindsTheCallsThatAnotherAdmits(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		g, other := w.gateway(), w.gateway()
		w.edges[1].become(hung)
		p := g.connect(proxy)
		slow := p.Send(p.AAR("slow", rxpeer.Subscriber("10.1.0.7")))
		w.pass(0)
		go g.stop()
		w.pass(tick)
		other.call()
		p.gets(diam.Success, p.AAR(theCall, media(1, 5, 5)))
		w.holds(5, 5)
		p.gets(diam.Success, p.STR(theCall))
		w.holds(0, 0)
		p.awaits(diam.UnableToComply, slow)
		w.pass(stoppingTick)
		w.check(p.Reply(p.hears(diam.DisconnectPeer), diam.Success))
		p.isDropped()
	})
}

func TestAGatewayThatIsStoppingCarriesOutEveryTermination(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		g := w.gateway()
		w.edges[1].become(hung)
		p := g.call()
		slow := p.Send(p.AAR("slow", rxpeer.Subscriber("10.1.0.7")))
		w.pass(0)
		go g.stop()
		w.pass(tick)
		p.gets(diam.Success, p.AAR("new", home, media(1, 5, 5)))
		p.gets(diam.Success, p.STR(theCall))
		w.holds(5, 5)
		p.awaits(diam.UnableToComply, slow)
		w.pass(stoppingTick)
		farewell := p.hears(diam.DisconnectPeer)
		p.gets(diam.Success, p.STR("new"))
		w.check(p.Reply(farewell, diam.Success))
		p.isDropped()
		w.holds(0, 0)
	})
}

func TestAPeerThatReadsNothingIsDropped(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		pipe := w.gateway().pipe("127.0.0.1")
		sent, err := pipe.Write(encoded(proxy.CER(rxpeer.Rx)))
		echoed := encoded(proxy.Request(diam.DeviceWatchdog, 0, base(avp.SessionID, datatype.UTF8String(fmt.Sprintf("%50000s", "")))))
		for ; err == nil && sent < 2*maxUnsentBytes; sent += len(echoed) {
			_, err = pipe.Write(echoed)
		}
		if err == nil {
			w.Errorf("the gateway keeps the answers to %d bytes", sent)
		}
	})
}
