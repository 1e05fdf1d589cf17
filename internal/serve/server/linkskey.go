package server

import (
	"strconv"
	"strings"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// A links key is the links' numbers in the plan, which no rename changes.

const linksKeySeparator = "."

// linksKey is nil for a reservation on a path.
func linksKey(links []unit.LinkID) *string {
	if len(links) == 0 {
		return nil
	}
	numbers := make([]string, len(links))
	for i, l := range links {
		numbers[i] = strconv.FormatUint(uint64(l), 10)
	}
	return new(strings.Join(numbers, linksKeySeparator))
}

// withLinksKey adds a key, which may be empty, to a request that has its links.
func withLinksKey(r *call.Request, key string) flaw {
	const foreign = "linksKey is not one that came with these links"
	if key == "" {
		return ""
	}
	if len(r.Links) > call.MaxLinks || strings.Count(key, linksKeySeparator)+1 != len(r.Links) {
		return foreign
	}
	for text := range strings.SplitSeq(key, linksKeySeparator) {
		number, err := strconv.ParseUint(text, 10, 31)
		if err != nil {
			return foreign
		}
		r.LinkIDs = append(r.LinkIDs, unit.LinkID(number))
	}
	return ""
}
