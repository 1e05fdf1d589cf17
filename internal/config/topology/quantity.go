package topology

import (
	"fmt"
	"math"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

var (
	capacityPattern = regexp.MustCompile(`^([0-9]+\.?[0-9]*|\.[0-9]+)[\s\p{Zs}]*([A-Za-z/]*)$`)
	bitsPattern     = regexp.MustCompile(`^([kKmMgGtT]?)(b|bps|b/s|b/sec|(?i:bits?(?:ps|/s|/sec)?))?$`)
	bitsInPrefix    = map[string]int64{"": 1, "k": 1e3, "m": 1e6, "g": 1e9, "t": 1e12}
)

// ParseCapacity reads a bandwidth in decimal bits a second, such as 400Gbps, 2.5 Gbit/s or 400G.
// It refuses a bare number, and any unit that may mean bytes.
func ParseCapacity(s string) (unit.Kbps, error) {
	m := capacityPattern.FindStringSubmatch(strings.TrimSpace(s))
	switch {
	case m == nil && strings.Contains(s, ","):
		return 0, fmt.Errorf("%.40q has a comma, which may mean decimals or thousands; write 2.5Gbps or 2500Mbps", s)
	case m == nil || len(s) > 40:
		return 0, fmt.Errorf("%.40q is not a positive number and a unit, such as 400Gbps", s)
	case m[2] == "":
		return 0, fmt.Errorf("%q has no unit; add kbps, Mbps, Gbps or Tbps", s)
	}
	u := bitsPattern.FindStringSubmatch(m[2])
	// Only "Gb" and its like are surely bits: people type "gb" for gigabytes.
	typedBytes := u != nil && u[2] == "b" && strings.ToLower(m[2]) == m[2]
	if typedBytes || u == nil && (strings.Contains(m[2], "B") || strings.Contains(m[2], "byte")) {
		return 0, fmt.Errorf("%q may mean bytes; give bits a second, as kbps, Mbps, Gbps or Tbps", s)
	}
	if u == nil {
		return 0, fmt.Errorf("%q has an unknown unit; use kbps, Mbps, Gbps or Tbps", s)
	}
	kbps, _ := new(big.Rat).SetString(m[1]) // The pattern admits only decimals.
	kbps.Mul(kbps, big.NewRat(bitsInPrefix[strings.ToLower(u[1])], 1000))
	switch {
	case kbps.Sign() == 0:
		return 0, fmt.Errorf("%q is zero; the least is 1kbps", s)
	case kbps.Cmp(big.NewRat(int64(MaxCapacity), 1)) > 0:
		return 0, fmt.Errorf("%q is above the limit of %s", s, FormatCapacity(MaxCapacity))
	case !kbps.IsInt():
		return 0, fmt.Errorf("%q is not a whole number of kbps", s)
	}
	return unit.Kbps(kbps.Num().Int64()), nil
}

// FormatCapacity writes a bandwidth exactly, in the largest unit that it reaches: 3.2Tbps, 64kbps.
func FormatCapacity(k unit.Kbps) string {
	size, name := unitOf(k)
	return strconv.FormatFloat(float64(k)/float64(size), 'f', -1, 64) + name
}

// RoundCapacity rounds a bandwidth to three significant digits, for people to read.
func RoundCapacity(k unit.Kbps) unit.Kbps {
	step := unit.Kbps(1)
	for k/step >= 1000 {
		step *= 10
	}
	return (k + step/2) / step * step
}

func unitOf(k unit.Kbps) (size unit.Kbps, name string) {
	switch k = max(k, -k); {
	case k >= unit.Tbps:
		return unit.Tbps, "Tbps"
	case k >= unit.Gbps:
		return unit.Gbps, "Gbps"
	case k >= unit.Mbps:
		return unit.Mbps, "Mbps"
	}
	return 1, "kbps"
}

var (
	sizePattern = regexp.MustCompile(`^([0-9]{1,13}(?:\.[0-9]{1,3})?)[\s\p{Zs}]*([A-Za-z]+)$`)
	bytesInUnit = map[string]float64{"b": 1, "kb": 1e3, "mb": 1e6, "gb": 1e9, "tb": 1e12, "kib": 1 << 10, "mib": 1 << 20, "gib": 1 << 30, "tib": 1 << 40}
)

func parseCopySize(s string) (int, error) {
	m := sizePattern.FindStringSubmatch(strings.ToLower(s))
	if m == nil || bytesInUnit[m[2]] == 0 {
		return 0, fmt.Errorf("%.40q is not a number of bytes with a unit, such as 256MiB or 2GB", s)
	}
	size, _ := strconv.ParseFloat(m[1], 64) // The pattern admits only decimals.
	if size *= bytesInUnit[m[2]]; size < MinCopySize || size > MaxCopySize {
		return 0, fmt.Errorf("%q is not between %s and %s", s, FormatSize(MinCopySize), FormatSize(MaxCopySize))
	}
	return int(size), nil
}

// FormatSize writes a number of bytes exactly, in the largest unit that divides it.
func FormatSize(bytes int) string {
	for _, name := range []string{"TiB", "TB", "GiB", "GB", "MiB", "MB", "KiB", "kB"} {
		if size := int(bytesInUnit[strings.ToLower(name)]); bytes%size == 0 {
			return strconv.Itoa(bytes/size) + name
		}
	}
	return strconv.Itoa(bytes) + "B"
}

var sharePattern = regexp.MustCompile(`^([0-9]{1,3}(?:\.[0-9]{0,4})?)[\s\p{Zs}]*%$`)

// ParseShare reads a part of a link, such as 90% or 99.5%. It refuses a bare number, since 0.9 may
// mean 90% or 0.9%.
func ParseShare(s string) (plan.Share, error) {
	m := sharePattern.FindStringSubmatch(s)
	if m == nil {
		return 0, fmt.Errorf("%.40q is not a percentage with at most four decimals, such as 90%% or 99.5%%", s)
	}
	percent, _ := strconv.ParseFloat(m[1], 64) // The pattern admits only decimals.
	if percent > 100 {
		return 0, fmt.Errorf("%q is above 100%%", s)
	}
	return plan.Share(math.Round(percent * float64(plan.Percent))), nil
}

// FormatShare writes a part of a link exactly, as a percentage.
func FormatShare(s plan.Share) string {
	return strconv.FormatFloat(float64(s)/float64(plan.Percent), 'f', -1, 64) + "%"
}

var (
	durationWords = strings.NewReplacer(
		"seconds", "s", "second", "s", "secs", "s", "sec", "s",
		"minutes", "m", "minute", "m", "mins", "m", "min", "m",
		"hours", "h", "hour", "h", "hrs", "h", "hr", "h", "days", "d", "day", "d")
	// A space goes only beside a unit, or "1 30m" would read as 130m.
	spacedUnitPattern = regexp.MustCompile(` *([a-z]+) *`)
	daysPattern       = regexp.MustCompile(`^([0-9]{1,4})d`)
)

// ParseDuration reads a length of time as people type it: 90s, 10 min, 1h30m, 2 days.
func ParseDuration(s string) (time.Duration, error) {
	text := durationWords.Replace(spacedUnitPattern.ReplaceAllString(strings.ToLower(s), "$1"))
	if m := daysPattern.FindStringSubmatch(text); m != nil {
		days, _ := strconv.Atoi(m[1]) // The pattern admits only digits.
		text = strconv.Itoa(24*days) + "h" + text[len(m[0]):]
	}
	d, err := time.ParseDuration(text)
	if err != nil {
		return 0, fmt.Errorf("%.40q is not a duration with a unit, such as 90s, 10m or 4h", s)
	}
	return d, nil
}

// FormatDuration writes a duration without trailing zero units: 4h, not 4h0m0s.
func FormatDuration(d time.Duration) string {
	s := d.String()
	if strings.HasSuffix(s, "m0s") {
		s = strings.TrimSuffix(s, "0s")
	}
	if strings.HasSuffix(s, "h0m") {
		s = strings.TrimSuffix(s, "0m")
	}
	return s
}
