package scenario

import (
	"errors"
	"strconv"
	"strings"
)

// A Bound is what [expect] asks of one field of the report.
type Bound struct {
	comparison string
	limit      float64
}

// ParseBound reads a bound such as ">= 0.999".
func ParseBound(text string) (Bound, error) {
	text = strings.TrimSpace(text)
	number := strings.TrimLeft(text, "<=>")
	comparison := strings.TrimSuffix(text, number)
	limit, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	switch comparison {
	case "<", "<=", "==", ">=", ">":
		if err == nil {
			return Bound{comparison, limit}, nil
		}
	}
	return Bound{}, errors.New(`must be one of <, <=, ==, >=, > and a number, such as ">= 0.999"`)
}

// Holds reports whether a value is within the bound.
func (b Bound) Holds(value float64) bool {
	return value < b.limit && b.comparison[0] == '<' ||
		value > b.limit && b.comparison[0] == '>' ||
		value == b.limit && strings.HasSuffix(b.comparison, "=")
}
