package quantity

import (
	"fmt"
	"math/big"
	"strings"
)

// idDigits is the length from which digits are an ID, since no counter of 63 bits has so many.
const idDigits = 20

// ParseValue reads a host's value that may be a number or text. The error says that it may be meant either way.
//
// 1b is text, like 1a and 1c. So is 89990000111222333442, which as a number would equal its neighbours.
func ParseValue(text string) (_ Quantity, isNumber bool, _ error) {
	number, isNumber := Parse(text)
	_, lacksB := Parse(text + "B")
	bare, isBare := Parse(strings.TrimSuffix(text, "b"))
	switch {
	case lacksB && strings.HasSuffix(text, "i"):
		return Quantity{}, false, fmt.Errorf("%s is no size: write %sB", text, text)
	case !isNumber, isBare && bare.Unit != number.Unit:
		return Quantity{}, false, nil
	}
	whole, isWhole := new(big.Int).SetString(text, 10)
	switch {
	case !isWhole || whole.CmpAbs(big.NewInt(1<<53)) <= 0:
		return number, true, nil
	case len(text) >= idDigits:
		return Quantity{}, false, nil
	}
	return Quantity{}, false, fmt.Errorf("%s has more digits than a number keeps: write %g to have it rounded", text, number.Value)
}

// UnitOf is the unit of an attribute that the agent measures, or of a capacity for the same thing. It is [Plain] for any other name.
func UnitOf(name string) Unit {
	switch name {
	case "cpu":
		return Percent
	case "ram_free", "ram_total", "ram_capacity", "ram_left", "disk_free", "disk_total", "disk_capacity", "disk_left":
		return Bytes
	}
	return Plain
}
