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

// countingCodec does not decode a message that has too many fields.
type countingCodec struct{ encoding.CodecV2 }

// Unmarshal reports to a *request itself, since gRPC would call any error of a codec internal.
func (c countingCodec) Unmarshal(data mem.BufferSlice, message any) error {
	r, single := message.(*request)
	if single {
		message = r.message
	}
	if data.Len() > 2*MaxFields {
		whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
		defer whole.Free()
		data = mem.BufferSlice{whole}
		if countFields(whole.ReadOnlyData(), message.(proto.Message).ProtoReflect().Descriptor()) > MaxFields {
			if single {
				r.crowded = true
				return nil
			}
			return ErrTooManyFields
		}
	}
	return c.CodecV2.Unmarshal(data, message)
}

// countFields stops once it is past the limit, and leaves what is malformed to the decoder. No
// message of the API contains itself, so the schema bounds the depth.
func countFields(data []byte, schema protoreflect.MessageDescriptor) (count int) {
	for len(data) > 0 && count <= MaxFields {
		number, kind, size := protowire.ConsumeField(data)
		if size < 0 {
			break
		}
		count++
		if field := schema.Fields().ByNumber(number); kind == protowire.BytesType && field != nil && field.Message() != nil {
			_, _, tagSize := protowire.ConsumeTag(data)
			nested, _ := protowire.ConsumeBytes(data[tagSize:])
			count += countFields(nested, field.Message())
		}
		data = data[size:]
	}
	return count
}
