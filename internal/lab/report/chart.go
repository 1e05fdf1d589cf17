package report

import (
	"fmt"
	"html"
	"math"
	"strconv"
	"strings"

	"headroom/internal/lab/judge"
)

// The size of a chart and the edges of its plot area, in SVG units.
const (
	chartWidth, chartHeight = 900.0, 300.0
	plotLeft, plotRight     = 60.0, 884.0
	plotTop, plotBottom     = 70.0, 270.0
)

type point struct{ x, y float64 }

// style is how a series is drawn.
type style uint8

const (
	solid style = iota
	dashed
	filled // down to the axis; a later series covers an earlier one
)

type series struct {
	name, colour string
	style        style
	points       []point
}

// chart is some series over the seconds of a run.
type chart struct {
	title       string
	unit        string  // follows each number on the vertical axis
	bottom, top float64 // of the vertical axis; it grows to fit the series
	series      []series
}

// canvas writes one chart as SVG. It uses no style sheet, so the result stands alone.
type canvas struct {
	strings.Builder
	chart
	duration float64
}

func (c chart) svg(res *judge.Result) string {
	v := &canvas{chart: c, duration: max(float64(res.Duration), 1)}
	for _, s := range c.series {
		for _, p := range s.points {
			v.top = max(v.top, p.y)
		}
	}
	step := tickStep(v.top - v.bottom)
	v.bottom, v.top = math.Floor(v.bottom/step)*step, math.Ceil(v.top/step-1e-9)*step

	v.printf(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %g %g" role="img" font-family="system-ui,sans-serif" font-size="12" fill="#444">`, chartWidth, chartHeight)
	v.printf(`<title>%s</title><rect width="100%%" height="100%%" fill="#fff"/>`, escape(c.title))
	v.text(plotLeft, 18, `font-size="15" font-weight="600" fill="#111"`, c.title)
	for _, s := range c.series {
		v.draw(s)
	}
	v.axes(step)
	v.legend()
	v.events(res.Events)
	v.printf(`</svg>`)
	return v.String()
}

// tickStep is a round number that cuts a span into about five.
func tickStep(span float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(span/5)))
	for _, m := range []float64{1, 2, 5} {
		if span/(m*power) <= 6 {
			return m * power
		}
	}
	return 10 * power
}

func escape(s string) string { return html.EscapeString(Printable(s)) }

func (v *canvas) printf(format string, args ...any) { _, _ = fmt.Fprintf(v, format+"\n", args...) }

func (v *canvas) text(x, y float64, attributes, s string) {
	v.printf(`<text x="%.1f" y="%.1f" %s>%s</text>`, x, y, attributes, escape(s))
}

func (v *canvas) x(at float64) float64 {
	return plotLeft + (plotRight-plotLeft)*min(max(at/v.duration, 0), 1)
}

func (v *canvas) y(value float64) float64 {
	return plotBottom - (plotBottom-plotTop)*max(value-v.bottom, 0)/(v.top-v.bottom)
}

func (s series) paint() string {
	switch s.style {
	case filled:
		return fmt.Sprintf(`fill="%s"`, s.colour)
	case dashed:
		return fmt.Sprintf(`fill="none" stroke="%s" stroke-width="1.5" stroke-dasharray="5 3"`, s.colour)
	}
	return fmt.Sprintf(`fill="none" stroke="%s" stroke-width="2" stroke-linejoin="round"`, s.colour)
}

func (v *canvas) draw(s series) {
	if len(s.points) == 0 {
		return
	}
	points := s.points
	if s.style == filled {
		points = append([]point{{points[len(points)-1].x, v.bottom}, {points[0].x, v.bottom}}, points...)
	}
	var path []byte
	for _, p := range points {
		path = fmt.Appendf(path, "%.1f,%.1f ", v.x(p.x), v.y(p.y))
	}
	v.printf(`<polyline points="%s" %s/>`, path, s.paint())
}

func (v *canvas) axes(step float64) {
	label := func(n float64) string {
		if n >= 1000 {
			return Count(int64(n + 0.5))
		}
		return strconv.FormatFloat(n, 'g', 4, 64)
	}
	for value := v.bottom; value < v.top+step/2; value += step {
		v.printf(`<path d="M%g %.1fH%g" stroke="#000" stroke-opacity=".12"/>`, plotLeft, v.y(value), plotRight)
		v.text(plotLeft-6, v.y(value)+4, `text-anchor="end"`, label(value)+v.unit)
	}
	for at := 0.0; at <= v.duration; at += tickStep(v.duration) {
		v.text(v.x(at), plotBottom+18, `text-anchor="middle"`, label(at)+" s")
	}
}

// textWidth is a generous guess, since SVG cannot lay text out.
func textWidth(s string) float64 { return 6.6 * float64(len(s)) }

func (v *canvas) legend() {
	x := plotLeft
	for _, s := range v.series {
		if s.style == filled {
			v.printf(`<rect x="%.1f" y="29" width="16" height="11" stroke="#999" stroke-width=".5" %s/>`, x, s.paint())
		} else {
			v.printf(`<path d="M%.1f 35h16" %s/>`, x, s.paint())
		}
		v.text(x+21, 39, "", s.name)
		x += 36 + textWidth(s.name)
	}
}

// events marks every event, and names those that there is room for.
func (v *canvas) events(events []judge.Event) {
	free := 0.0
	for _, e := range events {
		x, name := v.x(float64(e.At)), string(e.Action)+" "+e.Target
		if e.Action == "shift" {
			name = e.Target
		}
		v.printf(`<path d="M%.1f %gV%g" stroke="#555" stroke-dasharray="2 3"><title>%s</title></path>`, x, plotTop-16, plotBottom, escape(name))
		if x >= free && x+textWidth(name) < chartWidth {
			v.text(x+4, plotTop-7, `font-size="11"`, name)
			free = x + textWidth(name)
		}
	}
}
