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
	// restoring is the connection and the action of the latest page of a restore, or step of a revert.
	restoring atomic.Value
}

// changes reports whether a method can be an operator's change. A new one of Admin or Backup is, until it is listed as a view.
func changes(method string) bool {
	switch method {
	case kestrelv1.Ownership_Revoke_FullMethodName, kestrelv1.Ownership_Drain_FullMethodName, kestrelv1.Ownership_CloseSession_FullMethodName:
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
		if prefix+method.StreamName == kestrelv1.Admin_Rebalance_FullMethodName {
			noted.Streams[i].Handler = r.rebalance
		} else if changes(prefix + method.StreamName) {
			noted.Streams[i].Handler = func(service any, stream grpc.ServerStream) error {
				r.Trail.Changed(stream.Context(), shortName(prefix+method.StreamName), "begun")
				return method.Handler(service, stream)
			}
		}
	}
	r.ServiceRegistrar.RegisterService(&noted, service)
}

// rebalance notes the stream as a call with one answer, so that the trail has its pool and its outcome.
func (r *Registrar) rebalance(service any, stream grpc.ServerStream) error {
	request := &kestrelv1.RebalanceRequest{}
	if err := stream.RecvMsg(request); err != nil {
		return err
	}
	info := &grpc.UnaryServerInfo{FullMethod: kestrelv1.Admin_Rebalance_FullMethodName}
	_, err := r.intercept(stream.Context(), request, info, func(context.Context, any) (any, error) {
		reports := &grpc.GenericServerStream[kestrelv1.RebalanceRequest, kestrelv1.RebalanceProgress]{ServerStream: stream}
		return nil, service.(kestrelv1.AdminServer).Rebalance(request, reports)
	})
	return err
}

func shortName(method string) string { return strings.TrimPrefix(method, "/kestrel.v1.") }

// intercept writes one line before the call, since the node may die in it, and one with its outcome. The two count as one event.
func (r *Registrar) intercept(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	caller, kind := auth.From(ctx), kindOf(request)
	// In a development cluster every controller is an operator, with no certificate.
	if !caller.IsOperator() || onlyLooks(request) || kind == Record && caller.Withdrawn == nil {
		return handler(ctx, request)
	}
	from, action := addressOf(ctx), shortName(info.FullMethod)+fields(request.(proto.Message).ProtoReflect())
	page, restores := [...]string{from, action}, inSteps(info.FullMethod)
	// The first page of a restore, or step of a revert, stands for those that follow it, for as long as they succeed.
	follows := restores && r.restoring.Swap(page) == page
	written := !follows && r.Trail.Note(kind, caller.String(), from, func() (string, string) { return action, "begun" })
	response, err := handler(ctx, request)
	if written {
		r.Trail.tell(kind, caller.String(), from, action, outcomeOf(response, err))
	}
	if restores && err != nil {
		r.restoring.Store([2]string{})
	}
	if follows && err != nil {
		r.Trail.Changed(ctx, action, outcomeOf(response, err))
	}
	return response, err
}

func inSteps(method string) bool {
	return method == kestrelv1.Backup_RestorePage_FullMethodName || method == kestrelv1.Backup_Revert_FullMethodName
}

// kindOf tells a call on the caller's own session, which any controller may make, from a change.
func kindOf(request any) Kind {
	if own, can := request.(interface{ GetSession() string }); can && own.GetSession() != "" {
		return Record
	}
	return Change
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

func onlyLooks(request any) bool {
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
			for j := range value.List().Len() {
				fmt.Fprintf(&text, " %s=%s", field.Name(), value.List().Get(j))
			}
		default:
			fmt.Fprintf(&text, " %s=%s", field.Name(), value)
		}
	}
	return text.String()
}
