package limits

import (
	"fmt"
	"hash/crc32"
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
