package diameter

import (
	"bytes"
	"net/netip"
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/fiorix/go-diameter/v4/diam/datatype"
)

func FuzzEncodingIsGoDiameters(f *testing.F) {
	for _, text := range []string{"", "a", "ab", "abc", "abcd"} {
		f.Add(uint32(517), uint32(10415*(len(text)%2)), len(text) > 2, text)
	}
	f.Fuzz(func(t *testing.T, code, vendor uint32, mandatory bool, text string) {
		var flags uint8
		if mandatory {
			flags = avp.Mbit
		}
		member, number := diam.NewAVP(code, flags, vendor, datatype.OctetString(text)), diam.NewAVP(1, avp.Mbit, 0, datatype.Unsigned32(code))
		theirs := diam.NewMessage(diam.AA, diam.RequestFlag|diam.RetransmittedFlag, vendor, 1, 2, nil)
		theirs.AddAVP(diam.NewAVP(2, avp.Mbit, 0, &diam.GroupedAVP{AVP: []*diam.AVP{member, member}}))
		theirs.AddAVP(number)
		want, err := theirs.Serialize()
		if err != nil {
			t.Fatal(err)
		}

		a := AVP{Code(vendor)*Vendor + Code(code), mandatory, []byte(text)}
		ours := Message{Header{Request | Retransmitted, AA, vendor, 1, 2}, AVPs{}.With(Group(2, a, a), Number(1, code))}
		if got := ours.AppendTo(nil); !bytes.Equal(got, want) {
			t.Fatalf("got %x, want %x", got, want)
		}
		body := AVPs(want[HeaderBytes:])
		group, _ := body.First(2)
		header, version, length := ReadHeader([HeaderBytes]byte(want))
		if header != ours.Header || version != Version || length != len(want) || group.Members().Text(a.Code) != text || !body.Says(1, code) {
			t.Fatalf("%x is read wrongly", want)
		}
	})
}

func TestAnAddressIsGoDiameters(t *testing.T) {
	for _, text := range []string{"192.0.2.1", "2001:db8::1"} {
		a := netip.MustParseAddr(text)
		if got, want := Address(1, a).Data, datatype.Address(a.AsSlice()).Serialize(); !bytes.Equal(got, want) {
			t.Errorf("got %x, want %x", got, want)
		}
	}
}

func TestEveryCutThroughAnAVPIsAFault(t *testing.T) {
	dictionary := Dictionary(func(code Code) (Definition, bool) { return Definition{Format: Format(code % Vendor)}, true })
	whole := AVPs{}.With(Text(Vendor+Code(Opaque), "five."))
	for length := range len(whole) + 1 {
		damaged := length > 0 && length < vendorHeaderBytes+len("five.")
		for _, list := range []AVPs{whole[:length], AVPs{}.With(AVP{Code: Code(Grouped), Data: whole[:length]})} {
			if fault := dictionary.Check(list); (fault != nil) != damaged || damaged && fault.Result != InvalidAVPLength {
				t.Errorf("%x has the fault %v", list, fault)
			}
		}
	}
}
