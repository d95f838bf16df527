package lease

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// A leader skims every command that it takes for these fields.
const (
	operationsField                                 = 1              // Of a Command.
	attachField, detachField, drainField, moveField = 10, 11, 13, 15 // Of an Operation.
	touchField                                      = 60             // Of an Operation.
)

// Incidental reports whether a command does no more than attach, touch, drain or detach sessions, or move a home.
func (s *State) Incidental(encoded []byte) bool {
	always := func([]byte) bool { return true }
	substantial := func(operation []byte) bool {
		return !slices.ContainsFunc([]protowire.Number{attachField, detachField, drainField, moveField, touchField}, func(kind protowire.Number) bool {
			return anyField(operation, kind, protowire.BytesType, always)
		})
	}
	return anyField(encoded, operationsField, protowire.BytesType, always) && !anyField(encoded, operationsField, protowire.BytesType, substantial)
}

// anyField reports whether some occurrence of a field in an encoded message matches, or may.
func anyField(message []byte, number protowire.Number, kind protowire.Type, matches func(value []byte) bool) bool {
	for len(message) > 0 {
		found, foundKind, length := protowire.ConsumeField(message)
		if length < 0 {
			// The full decoder may be more lenient.
			return true
		}
		if found == number && foundKind == kind {
			_, _, tag := protowire.ConsumeTag(message)
			value := message[tag:length]
			if kind == protowire.BytesType {
				value, _ = protowire.ConsumeBytes(value)
			}
			if matches(value) {
				return true
			}
		}
		message = message[length:]
	}
	return false
}
