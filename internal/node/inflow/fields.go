package inflow

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"example.com/kestrel/api/kestrelv1"
)

// MaxFields bounds the fields of one request, nested ones included. Two bytes of an empty element
// decode to about a hundred.
const MaxFields = 1 << 18

// ErrTooManyFields refuses a request past [MaxFields].
var ErrTooManyFields = kestrelv1.Failure_INVALID.Status(fmt.Sprintf("the request is over the limit of %d fields", MaxFields)).Err()

var errMalformed = kestrelv1.Failure_INVALID.Status("the request is not a well-formed message").Err()

// What decoding takes besides the bytes themselves.
const (
	fieldBytes   = 16
	messageBytes = 128
	// A packed list can have a number in each byte, and grows as it is decoded.
	packedBytes = 16
	// A request of up to tinyBytes cannot decode to more than its call is charged.
	tinyBytes = 64
)

// weigh estimates the memory that a request decodes to, and refuses one that must not be decoded.
func weigh(data []byte, message proto.Message) (int64, error) {
	// A report has maps, whose entries need checking.
	if _, hasMaps := message.(*kestrelv1.ReportRequest); !hasMaps && len(data) <= tinyBytes {
		return 0, nil
	}
	s := scale{bytes: int64(len(data))}
	err := s.add(data, message.ProtoReflect().Descriptor())
	return s.bytes, err
}

type scale struct{ fields, bytes int64 }

// add refuses whatever it cannot read, because the generated decoders are more lenient and would go on
// uncounted. No message of the API contains itself, so the schema bounds the depth.
func (s *scale) add(data []byte, schema protoreflect.MessageDescriptor) error {
	for len(data) > 0 {
		number, kind, size := protowire.ConsumeField(data)
		if size < 0 {
			return errMalformed
		}
		if s.fields, s.bytes = s.fields+1, s.bytes+fieldBytes; s.fields > MaxFields {
			return ErrTooManyFields
		}
		field := schema.Fields().ByNumber(number)
		switch {
		case field == nil:
		case schema.IsMapEntry() && kind != entryTypes[field.Kind()]:
			return errMalformed
		case kind != protowire.BytesType:
		case field.Message() != nil:
			if !field.IsMap() {
				s.bytes += messageBytes
			}
			_, _, tagSize := protowire.ConsumeTag(data)
			nested, _ := protowire.ConsumeBytes(data[tagSize:])
			if err := s.add(nested, field.Message()); err != nil {
				return err
			}
		case field.IsPacked():
			s.bytes += int64(size) * packedBytes
		}
		data = data[size:]
	}
	return nil
}

// entryTypes are the wire types of what the API's maps hold. The generated decoders ignore the type
// in an entry and let its key run on past its end, so each of many entries could copy the whole request.
var entryTypes = map[protoreflect.Kind]protowire.Type{
	protoreflect.StringKind: protowire.BytesType,
	protoreflect.DoubleKind: protowire.Fixed64Type,
}
