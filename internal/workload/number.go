package workload

import (
	"errors"
	"math"
	"regexp"
	"strconv"
	"strings"
)

// numbers reads the numbers of one file. Where commas do not separate fields they may mark
// decimals, and then 1,234 and 1.234 each have two meanings until another number settles it.
type numbers struct {
	decimal byte // '.', ',' or zero while unknown
}

func numbersSeparatedBy(separator rune) numbers {
	if separator == ',' {
		return numbers{decimal: '.'}
	}
	return numbers{}
}

var mayBeThousands = regexp.MustCompile(`^[-+]?[1-9][0-9]{0,2}[.,][0-9]{3}$`)

// maxScaled leaves room to add a time and a hold without overflow.
const maxScaled = 1 << 60

func (n *numbers) parse(s string, scale float64) (int64, error) {
	if n.decimal != '.' {
		var err error
		if s, err = n.withDecimalPoint(s); err != nil {
			return 0, err
		}
	}
	f, err := strconv.ParseFloat(s, 64)
	switch {
	case s == "":
		return 0, errors.New("is empty")
	case err != nil || math.IsNaN(f):
		return 0, errors.New("is not a plain number, with no unit or thousands separator")
	case math.Abs(f*scale) > maxScaled:
		return 0, errors.New("is too large")
	}
	return int64(math.Round(f * scale)), nil
}

func (n *numbers) withDecimalPoint(s string) (string, error) {
	i := strings.LastIndexAny(s, ".,")
	switch {
	case i < 0:
		return s, nil
	case n.decimal == 0 && mayBeThousands.MatchString(s):
		return "", errors.New("may have decimals or thousands; save numbers with no thousands separator, in a file separated by commas")
	case n.decimal == 0:
		n.decimal = s[i]
	case n.decimal != s[i]:
		return "", errors.New("has a point, but earlier numbers have a decimal comma; remove any thousands separator")
	}
	return s[:i] + "." + s[i+1:], nil
}
