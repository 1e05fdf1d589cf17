package daemon

import (
	"context"
	"errors"
	"os"
	"strconv"
	"strings"
	"time"

	"headroom/internal/core/clock"
	"headroom/internal/core/node"
	"headroom/internal/core/unit"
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

// battery returns the way to read the battery clock. The nodes of a local cluster share one machine, whose power
// stays on through their faults, so its wall clock stands in.
func (c Config) battery() func() (time.Duration, error) {
	if c.TetherIn != nil {
		return func() (time.Duration, error) { return time.Duration(time.Now().Unix()) * time.Second, nil }
	}
	return func() (time.Duration, error) { return readBattery(batteryFile) }
}

var errBatteryStands = errors.New("it stands still")

// nextSecond waits until a clock that shows whole seconds begins another. That happened after the time that it returns.
func nextSecond(read func() (time.Duration, error)) (shows time.Duration, after unit.Mono, err error) {
	began, _ := now()
	first, err := read()
	for after = began.Mono; err == nil; {
		time.Sleep(clock.BatteryPoll)
		asked, _ := now()
		switch shows, err = read(); {
		case err != nil || shows != first:
			return shows, after, err
		case asked.Mono.Sub(began.Mono) > 2*time.Second:
			err = errBatteryStands
		}
		after = asked.Mono
	}
	return 0, 0, err
}

// watchBattery reads the battery clock while the plan trusts it. That may take milliseconds, so the node is not locked meanwhile.
func (d *driver) watchBattery(ctx context.Context, read func() (time.Duration, error)) {
	for warned := false; ; {
		var trusted bool
		if d.with(func(n *node.Node) { trusted = n.TrustsBattery() }); trusted {
			shows, after, err := nextSecond(read)
			switch {
			case err == nil:
				d.with(func(n *node.Node) { n.ReadBattery(shows, after) })
			case !warned:
				d.log.Warn("trust_rtc is set, but the battery clock cannot be read, so it will not measure a loss of power", "cause", err)
			}
			warned = err != nil
		}
		select {
		case <-time.After(clock.BatteryPeriod - 3*clock.BatteryPoll): // The next second is then about to begin.
		case <-ctx.Done():
			return
		}
	}
}
