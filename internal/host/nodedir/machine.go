package nodedir

import (
	"cmp"
	"slices"
)

// machine is what tells a machine and its disk from others. An identifier that could not be read is empty.
type machine struct {
	Device    string   `json:"device,omitempty"` // The disk's serial tells a copy of its blocks from the original.
	Firmware  string   `json:"firmware,omitempty"`
	MachineID string   `json:"machineId,omitempty"`
	MACs      []string `json:"macs,omitempty"` // These are the permanent addresses of physical cards.
}

// differ reports whether an identifier was read both times, and has changed.
func differ[T comparable](a, b T) bool {
	var unread T
	return a != unread && b != unread && a != b
}

// changeTo says why now is another machine or disk. It is empty if nothing shows that.
func (m machine) changeTo(now machine) string {
	shared := func(mac string) bool { return slices.Contains(m.MACs, mac) }
	switch {
	case differ(m.Device, now.Device):
		return "the data folder is on a disk with another serial number"
	case differ(m.Firmware, now.Firmware):
		return "the machine has another firmware UUID"
	case differ(m.MachineID, now.MachineID):
		return "the machine has another /etc/machine-id"
	case len(m.MACs) > 0 && len(now.MACs) > 0 && !slices.ContainsFunc(now.MACs, shared):
		return "the machine has none of its earlier network cards"
	}
	return ""
}

// or fills in what could not be read from an earlier reading.
func (m machine) or(earlier machine) machine {
	if len(m.MACs) == 0 {
		m.MACs = earlier.MACs
	}
	return machine{cmp.Or(m.Device, earlier.Device), cmp.Or(m.Firmware, earlier.Firmware), cmp.Or(m.MachineID, earlier.MachineID), m.MACs}
}
