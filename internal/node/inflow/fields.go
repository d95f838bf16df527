package inflow

import (
	"fmt"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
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

// countingCodec does not decode a message that has too many fields.
type countingCodec struct{ encoding.CodecV2 }

// Unmarshal reports to a *request itself, since gRPC would call any error of a codec internal.
func (c countingCodec) Unmarshal(data mem.BufferSlice, message any) error {
	r, single := message.(*request)
	if single {
		message = r.message
	}
	// A small request cannot have too many fields, but a report has maps, whose entries need checking.
	if _, hasMaps := message.(*kestrelv1.ReportRequest); hasMaps || data.Len() > 2*MaxFields {
		whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
		defer whole.Free()
		data = mem.BufferSlice{whole}
		left := MaxFields
		if err := checkFields(whole.ReadOnlyData(), message.(proto.Message).ProtoReflect().Descriptor(), &left); err != nil {
			if single {
				r.invalid = err
				return nil
			}
			return err
		}
	}
	return c.CodecV2.Unmarshal(data, message)
}

// checkFields takes a message's fields from those that are left. It refuses whatever it cannot read,
// because the generated decoders are more lenient and would go on uncounted. No message of the API
// contains itself, so the schema bounds the depth.
func checkFields(data []byte, schema protoreflect.MessageDescriptor, left *int) error {
	for len(data) > 0 {
		number, kind, size := protowire.ConsumeField(data)
		if size < 0 {
			return errMalformed
		}
		if *left--; *left < 0 {
			return ErrTooManyFields
		}
		field := schema.Fields().ByNumber(number)
		switch {
		case field == nil:
		case schema.IsMapEntry() && kind != entryTypes[field.Kind()]:
			return errMalformed
		case kind == protowire.BytesType && field.Message() != nil:
			_, _, tagSize := protowire.ConsumeTag(data)
			nested, _ := protowire.ConsumeBytes(data[tagSize:])
			if err := checkFields(nested, field.Message(), left); err != nil {
				return err
			}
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
