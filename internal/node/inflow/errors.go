package inflow

import (
	"strings"

	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
)

// maxErrorBytes bounds an error's message, which may quote a request of any size. gRPC sends it in
// headers, and clients drop a connection over large ones.
const maxErrorBytes = 2 << 10

// Abridge leaves out the middle of an overlong error message. The code and the reason stay.
func Abridge(err error) error {
	if err == nil || len(err.Error()) <= maxErrorBytes {
		return err
	}
	whole := status.Convert(err)
	message := whole.Message()
	if len(message) > maxErrorBytes {
		message = strings.ToValidUTF8(message[:maxErrorBytes/2]+" ... "+message[len(message)-maxErrorBytes/2:], "")
	}
	for _, detail := range whole.Details() {
		if failure, ok := detail.(*kestrelv1.Failure); ok {
			failure.Message = message
			return failure.Status().Err()
		}
	}
	return status.Error(whole.Code(), message)
}
