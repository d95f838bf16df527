package limits

import (
	"fmt"
	"hash/crc32"
	"strings"
)

// A key space is SpaceHomes homes, each named by the space, the separator and a number. Keys depend
// on both constants, so neither may ever change.
const (
	SpaceHomes     = 64
	SpaceSeparator = "."
)

// SpaceHome names one home of a key space.
func SpaceHome(space string, number uint32) string {
	return fmt.Sprintf("%s%s%02d", space, SpaceSeparator, number)
}

// SpaceKey is the key of an ID in a key space.
func SpaceKey(space, id string) string {
	return SpaceHome(space, crc32.ChecksumIEEE([]byte(id))%SpaceHomes) + "/" + id
}

// inSpace reports whether a home is one of a key space, given as its name and the separator.
func inSpace(prefix, home string) bool {
	number, begins := strings.CutPrefix(home, prefix)
	if !begins || len(number) != 2 {
		return false
	}
	// A byte that is no digit gives ten or more.
	tens, ones := int(number[0]-'0'), int(number[1]-'0')
	return ones < 10 && 10*tens+ones < SpaceHomes
}
