package nodedir

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestAPartitionHasItsDisksSerial(t *testing.T) {
	sys := t.TempDir()
	disk := filepath.Join(sys, "devices/nvme0n1")
	check(os.MkdirAll(filepath.Join(disk, "p1"), 0o700))
	check(os.WriteFile(filepath.Join(disk, "p1/partition"), []byte("1\n"), 0o600))
	check(os.WriteFile(filepath.Join(disk, "wwid"), []byte("eui.01\n"), 0o600))
	check(os.Symlink(disk, filepath.Join(sys, "259:0")))
	check(os.Symlink(filepath.Join(disk, "p1"), filepath.Join(sys, "259:1")))
	for number, want := range map[string]string{"259:0": "eui.01", "259:1": "eui.01", "0:40": ""} {
		if got := serialAt(filepath.Join(sys, number)); got != want {
			t.Errorf("device %s has the serial %q, want %q", number, got, want)
		}
	}
}

func writeAll(dir string, files map[string]string) string {
	for name, text := range files {
		check(save(filepath.Join(dir, filepath.Dir(name)), file{filepath.Base(name), public, []byte(text + "\n")}))
	}
	return dir
}

func TestASerialThatFailsToReadIsNotReplacedByAnother(t *testing.T) {
	// A folder in place of wwid fails to read.
	if got := serialAt(writeAll(t.TempDir(), map[string]string{"wwid/x": "", "serial": "S1"})); got != "" {
		t.Errorf("the serial is %q", got)
	}
}

func TestOnlyPermanentAddressesOfPhysicalCardsCount(t *testing.T) {
	c := cards{dir: writeAll(t.TempDir(), map[string]string{
		"eth0/device/id": "", "eth0/addr_assign_type": "0", "eth0/address": "own",
		"eth1/device/id": "", "eth1/addr_assign_type": "3", "eth1/address": "bond's", "eth1/bonding_slave/perm_hwaddr": "bonded",
		"eth2/device/id": "", "eth2/addr_assign_type": "1", "eth2/address": "random",
		"eth3/device/physfn": "", "eth3/addr_assign_type": "0", "eth3/address": "virtual",
		"lo/addr_assign_type": "0", "lo/address": "00:00:00:00:00:00",
	})}
	if got := c.read(); !slices.Equal(got, []string{"own", "bonded"}) {
		t.Errorf("the addresses are %q", got)
	}
	writeAll(c.dir, map[string]string{"eth0/address": "replaced"})
	if got := c.read(); !slices.Equal(got, []string{"replaced", "bonded"}) {
		t.Errorf("with a new card, the addresses are %q", got)
	}
}

func TestAnIDIsReadInOneFormOrNotAtAll(t *testing.T) {
	const id = "4c4c4544-0042-3510-8052-b4c04f4d3232"
	dir := writeAll(t.TempDir(), map[string]string{"capitals": "4C4C4544-0042-3510-8052-B4C04F4D3232", "unset": "uninitialized"})
	for name, want := range map[string]string{"capitals": id, "unset": "", "missing": ""} {
		if got := hexID(filepath.Join(dir, name)); got != want {
			t.Errorf("%s: the id is %q", name, got)
		}
	}
}
