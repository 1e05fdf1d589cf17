package report

import (
	"fmt"
	"io"
	"sort"

	"headroom/internal/core/wire"
	"headroom/internal/lab/judge"
)

// Colours that people with the common kinds of colour blindness can tell apart.
const (
	blue   = "#2f74b5"
	sky    = "#a9d0ee"
	orange = "#e69f00"
	red    = "#d55e00"
	green  = "#009e73"
	purple = "#cc79a7"
	pale   = "#ececec"
	grey   = "#888"
	black  = "#111"
)

var plots = []struct {
	name string
	draw func(*judge.Result) chart
}{
	{"link", linkPlot}, {"demand", demandPlot}, {"false-rejects", falseRejectPlot},
	{"fairness", fairnessPlot}, {"latency", latencyPlot}, {"messages", messagePlot},
}

// Plots lists the names that SVG takes.
func Plots() []string {
	var names []string
	for _, p := range plots {
		names = append(names, p.name)
	}
	return names
}

// SVG writes one plot as a file of its own.
func SVG(w io.Writer, res *judge.Result, name string) error {
	for _, p := range plots {
		if p.name == name {
			_, err := io.WriteString(w, p.draw(res).svg(res))
			return err
		}
	}
	return fmt.Errorf("there is no plot named %q", name)
}

func linkPlot(res *judge.Result) chart {
	f := res.Focus
	c := chart{title: fmt.Sprintf("%s: %g Gbps shared by %d edges", f.Link, f.CapacityGbps, f.Sharers), unit: "%", bottom: 90, top: 100}
	var all, fenced, quota, live, ideal []point
	anyFenced := false
	for _, p := range f.Fill {
		x, books := float64(p.At), booksAt(f.Books, p.At)
		// The books are sampled more rarely than the fill, and are older. Those of a link that became
		// the focus by refusing most begin only then.
		if held := max(p.Live, 1-books.Pool-books.Fenced); len(f.Books) > 0 && p.At+1 >= f.Books[0].At {
			all, fenced, quota = append(all, point{x, 100}), append(fenced, point{x, 100 * min(1, held+books.Fenced)}), append(quota, point{x, 100 * held})
		}
		live, ideal = append(live, point{x, 100 * p.Live}), append(ideal, point{x, 100 * p.Ideal})
		c.bottom, anyFenced = min(c.bottom, max(0, 100*min(p.Live, p.Ideal)-10)), anyFenced || books.Fenced > 0
	}
	if len(f.Books) > 0 {
		c.series = append(c.series, series{"pool", pale, filled, all})
		if anyFenced {
			c.series = append(c.series, series{"fenced", purple, filled, fenced})
		}
		c.series = append(c.series, series{"slack at the edges", sky, filled, quota})
	}
	c.series = append(c.series, series{"reserved", blue, filled, live}, series{"ideal broker", black, dashed, ideal},
		series{"95%", red, dashed, []point{{0, 95}, {float64(res.Duration), 95}}})
	return c
}

// booksAt interpolates between samples.
func booksAt(books []judge.BookPoint, at judge.Seconds) judge.BookPoint {
	if len(books) == 0 {
		return judge.BookPoint{}
	}
	i := sort.Search(len(books), func(i int) bool { return books[i].At > at })
	a, b := books[max(i-1, 0)], books[min(i, len(books)-1)]
	if b.At > a.At {
		part := float64((at - a.At) / (b.At - a.At))
		a.Pool, a.Fenced = a.Pool+part*(b.Pool-a.Pool), a.Fenced+part*(b.Fenced-a.Fenced)
	}
	return a
}

// perSecond gives each second a level step. A negative value leaves the second out.
func perSecond[T any](seconds []T, value func(T) float64) []point {
	var points []point
	for i, s := range seconds {
		if y := value(s); y >= 0 {
			points = append(points, point{float64(i), y}, point{float64(i + 1), y})
		}
	}
	return points
}

// noValue is what perSecond leaves out.
const noValue = -1

func demandPlot(res *judge.Result) chart {
	gbps := func(pick func(judge.Second) int64) []point {
		return perSecond(res.Timeline, func(s judge.Second) float64 { return float64(pick(s)) / 1e6 })
	}
	return chart{title: fmt.Sprintf("New bandwidth on %s, in Gbps a second", res.Focus.Link), top: 0.01, series: []series{
		{res.Focus.HotEdge + " asked for", orange, filled, gbps(func(s judge.Second) int64 { return s.Hot.Of })},
		{"and was admitted", blue, filled, gbps(func(s judge.Second) int64 { return s.Hot.N })},
		{"by the ideal broker", black, dashed, gbps(func(s judge.Second) int64 { return s.IdealHot.N })},
		{"all other edges asked for", green, solid, gbps(func(s judge.Second) int64 { return s.Others.Of })},
	}}
}

func falseRejectPlot(res *judge.Result) chart {
	return chart{title: "False rejects a second, on all links", top: 5, series: []series{
		{"on thin links", orange, filled, perSecond(res.Timeline, func(s judge.Second) float64 { return float64(s.False) })},
		{"on other links", red, filled, perSecond(res.Timeline, func(s judge.Second) float64 { return float64(s.False - s.FalseThin) })},
	}}
}

func fairnessPlot(res *judge.Result) chart {
	admitted := func(pick func(judge.Second) judge.Ratio) []point {
		return perSecond(res.Timeline, func(s judge.Second) float64 {
			if r := pick(s); r.Of > 0 {
				return 100 * r.Share()
			}
			return noValue
		})
	}
	return chart{title: "Admitted share of demand on " + res.Focus.Link, unit: "%", top: 100, series: []series{
		{res.Focus.HotEdge, blue, solid, admitted(func(s judge.Second) judge.Ratio { return s.Hot })},
		{"ideal", blue, dashed, admitted(func(s judge.Second) judge.Ratio { return s.IdealHot })},
		{"all other edges", orange, solid, admitted(func(s judge.Second) judge.Ratio { return s.Others })},
		{"ideal", orange, dashed, admitted(func(s judge.Second) judge.Ratio { return s.IdealOthers })},
	}}
}

func latencyPlot(res *judge.Result) chart {
	return chart{title: "Latency across the fleet", unit: " ms", top: 5, series: []series{
		{"p99", red, solid, perSecond(res.Timeline, func(s judge.Second) float64 { return float64(s.P99) })},
		{"p50", blue, solid, perSecond(res.Timeline, func(s judge.Second) float64 { return float64(s.P50) })},
	}}
}

func messagePlot(res *judge.Result) chart {
	c := chart{title: "Messages between nodes a second, by their own counters", top: 5, series: []series{
		{"requests, for scale", black, dashed, perSecond(res.Timeline, func(s judge.Second) float64 { return float64(s.Requests) })},
	}}
	if res.Counters == nil {
		return c
	}
	colours := [wire.Classes]string{blue, grey, orange, green}
	for class := range wire.Classes {
		rates := perSecond(res.Counters.Rates, func(r judge.MessageRate) float64 { return r[class.String()] })
		c.series = append(c.series, series{class.String(), colours[class], solid, rates})
	}
	return c
}
