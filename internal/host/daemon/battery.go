package daemon

import (
	"context"
	"os"
	"strconv"
	"strings"
	"time"

	"headroom/internal/core/clock"
	"headroom/internal/core/node"
)

// batteryFile gives the seconds that the machine's battery clock shows. Reading it takes no privilege and no device.
const batteryFile = "/sys/class/rtc/rtc0/since_epoch"

func readBattery(path string) (time.Duration, error) {
	const bitsThatFit = 32
	text, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	seconds, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, bitsThatFit)
	return time.Duration(seconds) * time.Second, err
}

// watchBattery reads the battery clock while the plan trusts it. That may take milliseconds, so the node is not locked meanwhile.
func (d *driver) watchBattery(ctx context.Context) {
	warned := false
	for tick := time.Tick(clock.BatteryPeriod); ; {
		var trusted bool
		if d.with(func(n *node.Node) { trusted = n.TrustsBattery() }); trusted {
			asked, _ := now()
			shows, err := readBattery(batteryFile)
			switch {
			case err == nil:
				d.with(func(n *node.Node) { n.ReadBattery(shows, asked.Mono) })
			case !warned:
				d.log.Warn("trust_rtc is set, but the battery clock cannot be read, so it will not measure a loss of power", "cause", err)
			}
			warned = err != nil
		}
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}
