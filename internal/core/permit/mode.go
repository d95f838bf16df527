package permit

import "fmt"

// Mode says how far a node goes by this package, and not by the relays of package liveness. All nodes must have the same.
type Mode uint8

const (
	// Off sends no touch and asks no sponsor.
	Off Mode = iota
	// Shadow runs both, obeys the relays, and counts where the two differ.
	Shadow
	// Obeyed runs only this package.
	Obeyed
)

// ParseMode reads a mode's name. The empty one is Off.
func ParseMode(name string) (Mode, error) {
	mode, known := map[string]Mode{"": Off, "off": Off, "shadow": Shadow, "obeyed": Obeyed}[name]
	if !known {
		return Off, fmt.Errorf("%q is none of off, shadow and obeyed", name)
	}
	return mode, nil
}
