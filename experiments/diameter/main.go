// Diameter times reading an AA-Request and writing its answer, with go-diameter and with Headroom's own framing.
// GODEBUG=inittrace=1 also shows what importing the library costs at the start. See journal/diameter-rx.md.
package main

import (
	"bytes"
	"fmt"
	"log"
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/fiorix/go-diameter/v4/diam/datatype"
	"github.com/fiorix/go-diameter/v4/diam/dict"

	"headroom/internal/lab/rxpeer"
	"headroom/internal/serve/diameter"
)

func withLibrary(frame []byte) (downward uint32, answer []byte) {
	m, err := diam.ReadMessage(bytes.NewReader(frame), dict.Default)
	check(err)
	for _, a := range m.AVP {
		if a.Code != avp.MediaComponentDescription {
			continue
		}
		for _, member := range a.Data.(*diam.GroupedAVP).AVP {
			if member.Code == avp.MaxRequestedBandwidthDL {
				downward += uint32(member.Data.(datatype.Unsigned32))
			}
		}
	}
	reply := m.Answer(diam.Success)
	reply.InsertAVP(m.AVP[0])
	answer, err = reply.Serialize()
	check(err)
	return downward, answer
}

const tgpp = 10415 * diameter.Vendor

var dictionary diameter.Dictionary = func(code diameter.Code) (d diameter.Definition, known bool) {
	if code == tgpp|avp.MediaComponentDescription || code == tgpp|avp.MediaSubComponent {
		d.Format = diameter.Grouped
	}
	return d, true
}

func withOwn(frame []byte) (downward uint32, answer []byte) {
	header, _, _ := diameter.ReadHeader([diameter.HeaderBytes]byte(frame))
	body := diameter.AVPs(frame[diameter.HeaderBytes:])
	if fault := dictionary.Check(body); fault != nil {
		log.Fatal(fault.Why)
	}
	for component := range body.Each(tgpp | avp.MediaComponentDescription) {
		rate, _ := component.Members().Number(tgpp | avp.MaxRequestedBandwidthDL)
		downward += rate
	}
	header.Flags &= diameter.Proxiable
	id, _ := body.First(avp.SessionID)
	return downward, diameter.Message{Header: header, Body: diameter.AVPs{}.With(id, diameter.Number(avp.ResultCode, diam.Success))}.AppendTo(nil)
}

func main() {
	flows := []*diam.AVP{rxpeer.Flow(1), rxpeer.Flow(2, rxpeer.Number(avp.FlowUsage, 1))}
	request := rxpeer.Host("pcscf.example.net").AAR("pcscf.example.net;1;1", rxpeer.Subscriber("10.1.0.7"), rxpeer.Media(1, 80, 80, flows...), rxpeer.Media(2, 500, 900, flows...))
	frame, err := request.Serialize()
	check(err)
	if a, b := fmt.Sprint(withLibrary(frame)), fmt.Sprint(withOwn(frame)); a != b {
		log.Fatalf("they disagree:\n%s\n%s", a, b)
	}
	for name, serve := range map[string]func([]byte) (uint32, []byte){"go-diameter": withLibrary, "own": withOwn} {
		r := testing.Benchmark(func(b *testing.B) {
			for b.Loop() {
				serve(frame)
			}
		})
		fmt.Printf("%-12s %6d ns %4d allocations\n", name, r.NsPerOp(), r.AllocsPerOp())
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
