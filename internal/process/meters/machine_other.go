//go:build !linux

package meters

import "example.com/kestrel/internal/wire"

func readMachine(*wire.Meters) {}
