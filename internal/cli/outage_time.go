package cli

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"
)

const aboutOutageTimes = `TIME is such as 2030-05-01T02:00:00Z or "2030-05-01 04:00 +02:00". Without a zone it is in this machine's.
It may also be a time from now, such as 90m.`

// timeFlag reads a TIME.
type timeFlag struct{ into **timestamppb.Timestamp }

func (*timeFlag) Type() string   { return "TIME" }
func (*timeFlag) String() string { return "" }

func (f *timeFlag) Set(text string) error {
	at, err := parseOutageTime(text, time.Now())
	if err == nil {
		*f.into = timestamppb.New(at)
	}
	return err
}

// Names of zones are left out, since several zones share names such as CST and IST.
var typedTime = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)(?:T| +)(\d\d?:\d\d)(:\d\d(?:\.\d+)?)? *(Z|UTC|GMT|[+-]\d\d:?\d\d)?$`)

// parseOutageTime takes a time without a zone to be in that of now.
func parseOutageTime(text string, now time.Time) (time.Time, error) {
	text = strings.TrimSpace(text)
	if wait, err := time.ParseDuration(text); err == nil {
		return now.Add(wait), nil
	}
	parts := typedTime.FindStringSubmatch(strings.ToUpper(text))
	if parts == nil {
		return time.Time{}, errors.New("it is neither a time such as 2030-05-01T02:00:00Z or 2030-05-01T04:00+02:00, nor a time from now such as 90m")
	}
	reading, zone := parts[1]+" "+parts[2]+cmp.Or(parts[3], ":00"), parts[4]
	switch zone {
	case "":
		return localTime(reading, now.Location())
	case "Z", "UTC", "GMT":
		return time.Parse(time.DateTime, reading)
	}
	return time.Parse(time.DateTime+"-0700", reading+strings.Replace(zone, ":", "", 1))
}

// localTime refuses a reading that a zone's clocks show twice or never. Planned work is often in just those hours.
func localTime(reading string, zone *time.Location) (time.Time, error) {
	asUTC, err := time.Parse(time.DateTime, reading)
	if err != nil {
		return time.Time{}, err
	}
	var meanings []time.Time
	for _, side := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		_, offset := asUTC.Add(side).In(zone).Zone()
		at := asUTC.Add(-time.Duration(offset) * time.Second).In(zone)
		if _, then := at.Zone(); then == offset {
			meanings = append(meanings, at)
		}
	}
	switch {
	case len(meanings) == 0:
		return time.Time{}, errors.New("this machine's time zone skips that time, since its clocks go forward then; give the time with a zone, such as Z or +02:00")
	case !meanings[0].Equal(meanings[len(meanings)-1]):
		return time.Time{}, fmt.Errorf("this machine's time zone has that time twice, since its clocks go back then; write %s or %s",
			meanings[0].Format(time.RFC3339), meanings[1].Format(time.RFC3339))
	}
	return meanings[0], nil
}
