package trail

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/net/auth"
)

// Registrar registers services so that their operators' changes are noted.
type Registrar struct {
	grpc.ServiceRegistrar
	Trail *Trail
	// last is the latest change, with its caller and outcome.
	last atomic.Value
}

// changes reports whether a method can be an operator's change. A new one of Admin or Backup is, until it is listed as a view.
func changes(method string) bool {
	switch method {
	case kestrelv1.Ownership_Revoke_FullMethodName, kestrelv1.Ownership_Drain_FullMethodName:
		return true
	}
	return !strings.HasPrefix(method, "/kestrel.v1.Ownership/") && !auth.Views(method)
}

// RegisterService implements grpc.ServiceRegistrar.
func (r *Registrar) RegisterService(description *grpc.ServiceDesc, service any) {
	noted, prefix := *description, "/"+description.ServiceName+"/"
	noted.Methods, noted.Streams = slices.Clone(noted.Methods), slices.Clone(noted.Streams)
	for i, method := range description.Methods {
		if changes(prefix + method.MethodName) {
			noted.Methods[i].Handler = func(service any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
				return method.Handler(service, ctx, decode, r.intercept)
			}
		}
	}
	for i, method := range description.Streams {
		if changes(prefix + method.StreamName) {
			noted.Streams[i].Handler = func(service any, stream grpc.ServerStream) error {
				r.Trail.Changed(stream.Context(), shortName(prefix+method.StreamName), "begun")
				return method.Handler(service, stream)
			}
		}
	}
	r.ServiceRegistrar.RegisterService(&noted, service)
}

func shortName(method string) string { return strings.TrimPrefix(method, "/kestrel.v1.") }

func (r *Registrar) intercept(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	response, err := handler(ctx, request)
	if !auth.From(ctx).IsOperator() || routine(request) {
		return response, err
	}
	action, outcome := shortName(info.FullMethod)+fields(request.(proto.Message).ProtoReflect()), outcomeOf(response, err)
	// A command repeats its call until the change is done, and a restore sends many pages. Only a revoke does something new each time.
	call := [...]string{addressOf(ctx), action, outcome}
	if r.last.Swap(call) != call || info.FullMethod == kestrelv1.Ownership_Revoke_FullMethodName {
		r.Trail.Changed(ctx, action, outcome)
	}
	return response, err
}

// Changed notes a change by the operator whose call this is.
func (t *Trail) Changed(ctx context.Context, action, outcome string) {
	if caller := auth.From(ctx); caller.IsOperator() {
		t.Note(Change, caller.String(), addressOf(ctx), func() (string, string) { return action, outcome })
	}
}

func addressOf(ctx context.Context) string {
	if from, known := peer.FromContext(ctx); known {
		return from.Addr.String()
	}
	return ""
}

// routine reports whether a request only looks, or does no more than a controller may.
func routine(request any) bool {
	if drain, is := request.(*kestrelv1.DrainRequest); is && drain.Session != "" {
		return true
	}
	if watching, can := request.(interface{ GetWatch() bool }); can && watching.GetWatch() {
		return true
	}
	trying, can := request.(interface{ GetDryRun() bool })
	return can && trying.GetDryRun()
}

func outcomeOf(response any, err error) string {
	if err != nil {
		return fmt.Sprintf("%v: %s", status.Code(err), status.Convert(err).Message())
	}
	if applied, is := response.(*kestrelv1.ApplyTopologyResponse); is {
		return strings.Join(append([]string{"ok"}, applied.Changes...), "; ")
	}
	return "ok"
}

// fields lists what a request names. It leaves out all that could be a value or a secret: bytes, a backup's pages, and a session's token.
func fields(message protoreflect.Message) string {
	var text strings.Builder
	all := message.Descriptor().Fields()
	for i := range all.Len() {
		field := all.Get(i)
		switch value := message.Get(field); {
		case !message.Has(field), field.Kind() == protoreflect.BytesKind, field.Name() == "session":
		case field.Name() == "quota":
			text.WriteString(fields(value.Message()))
		case field.Kind() == protoreflect.MessageKind:
		case field.IsList():
			for j := range min(value.List().Len(), maxTextRunes) {
				fmt.Fprintf(&text, " %s=%s", field.Name(), abridge(value.List().Get(j).String()))
			}
		default:
			fmt.Fprintf(&text, " %s=%s", field.Name(), abridge(value.String()))
		}
	}
	return text.String()
}
