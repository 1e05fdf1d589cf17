package report

import (
	_ "embed"
	"html/template"
	"io"

	"headroom/internal/lab/judge"
)

//go:embed report.html
var pageSource string

var page = template.Must(template.New("report").Parse(pageSource))

// HTML writes a page that needs no other file and runs no script.
func HTML(w io.Writer, res *judge.Result) error {
	const linksShown = 20
	var drawn []template.HTML
	for _, p := range plots {
		drawn = append(drawn, template.HTML(p.draw(res).svg(res))) //nolint:gosec // charts escape their text
	}
	return page.Execute(w, map[string]any{
		"Result": res, "Headline": headline(res), "Verdict": verdict(res), "Upgrade": upgrade(res),
		"Sections": summarise(res, linksShown, len(res.PerLink)), "Plots": drawn,
		"Tiles": []line{
			{"false rejects in the whole run" + withHabits(res.Habits), perMillion(res.FalseRejects.Whole.All)},
			{"p99 latency across the fleet", formatMillis(res.Latency.Fleet.P99)},
			{"peak fill of " + res.Focus.Link, percent(res.Focus.PeakFill)},
			{"of the ideal broker's bandwidth", percent(res.Ideal.Carried)},
		},
	})
}
