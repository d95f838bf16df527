package server_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"strings"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	"example.com/kestrel/internal/net/pki"
)

// trespasses has, by the name of a field, a value that aims a request at what belongs to somebody else.
var trespasses = map[protoreflect.Name]any{
	"key": "r0-s0/theirs/a", "alias": "r0-s0/theirs/a", "prefix": "r0-s0/theirs/", "id": "their-host", "to": "them",
	"session": "a token of no open session", "fence": uint64(1), "request_id": uint64(1), "sequence": uint64(1),
}

// trespass fills a request, and takes the choice-th member of each oneof. It returns how many choices there are.
func trespass(message protoreflect.Message, choice int) (choices int) {
	choices = 1
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		if oneof := field.ContainingOneof(); oneof != nil && !oneof.IsSynthetic() {
			choices = max(choices, oneof.Fields().Len())
			if oneof.Fields().Get(choice%oneof.Fields().Len()) == field && field.Message() != nil {
				trespass(message.Mutable(field).Message(), choice)
			}
			continue
		}
		if slices.Contains([]protoreflect.Name{"operations", "mutations", "hosts"}, field.Name()) && field.IsList() {
			choices = max(choices, trespass(message.Mutable(field).List().AppendMutable().Message(), choice))
		} else if value, known := trespasses[field.Name()]; known {
			message.Set(field, protoreflect.ValueOf(value))
		}
	}
	return choices
}

// denies makes a call of any shape, and reports whether it or its first answer is a denial.
func (s secured) denies(conn *grpc.ClientConn, method protoreflect.MethodDescriptor, request proto.Message) (denied bool, outcome string) {
	ctx, cancel := context.WithTimeout(s.Context(), patience)
	defer cancel()
	shape := &grpc.StreamDesc{ClientStreams: method.IsStreamingClient(), ServerStreams: method.IsStreamingServer()}
	stream, err := conn.NewStream(ctx, shape, fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name()))
	require.NoError(s, err)
	_ = stream.SendMsg(request) // The answer has the error.
	answer := dynamicpb.NewMessage(method.Output())
	if err := stream.RecvMsg(answer); err != nil {
		return status.Code(err) == codes.PermissionDenied, err.Error()
	}
	return strings.Contains(prototext.Format(answer), "DENIED"), prototext.Format(answer)
}

// The methods come from the schema, so a new one must be guarded, or be listed here.
func everyMethodIsGuarded(s secured) {
	var methods []protoreflect.MethodDescriptor
	protoregistry.GlobalFiles.RangeFilesByPackage("kestrel.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			for j := range file.Services().Get(i).Methods().Len() {
				methods = append(methods, file.Services().Get(i).Methods().Get(j))
			}
		}
		return true
	})
	require.NotEmpty(s, methods)
	issue := func(identity string, flags ...string) *tls.Config {
		_, config := s.issue(identity, flags...)
		return config
	}
	node, err := pki.ClientConfig(s.Files.Site("r0-s1"))
	require.NoError(s, err)
	// These reach only the caller's own session, and what that holds.
	const controls = "Search OpenSession Renew KeepAlive Events CloseSession Drain"
	for role, caller := range map[string]struct {
		config *tls.Config
		may    string
	}{
		"node":                 {node, ""},
		"agent":                {issue("agent/own-host"), ""},
		"viewer":               {issue("viewer/v", "--read-prefix", "r0-s0/mine/"), "Search Status Failovers Controllers"},
		"controller":           {issue("controller/writes", "--prefix", "r0-s0/mine/"), controls + " Peers"},
		"read-only controller": {issue("controller/reads", "--read-prefix", "r0-s0/theirs/"), controls + " Get Resolve List Watch Feed Locate"},
	} {
		conn, err := grpc.NewClient(s.Sites[0].Addr, grpc.WithTransportCredentials(credentials.NewTLS(caller.config)))
		require.NoError(s, err)
		defer conn.Close()
		may := strings.Fields(caller.may)
		for _, method := range methods {
			for choice, choices := 0, 1; choice < choices && !slices.Contains(may, string(method.Name())); choice++ {
				request := dynamicpb.NewMessage(method.Input())
				choices = trespass(request, choice)
				if slices.Contains(may, "Get") && strings.Contains(prototext.Format(request), "get:") {
					continue
				}
				denied, outcome := s.denies(conn, method, request)
				assert.True(s, denied, "a %s called %s with %v, and got %s", role, method.Name(), request, outcome)
			}
		}
	}
}

func expiryCutsALiveCall(s secured) {
	_, config := s.issue("operator/brief", "--lifetime", "15s")
	ctx, cancel := context.WithTimeout(s.Context(), 2*patience)
	defer cancel()
	watch, err := s.health(config).Watch(ctx, &healthpb.HealthCheckRequest{})
	require.NoError(s, err)
	_, err = watch.Recv()
	require.NoError(s, err)
	for err == nil {
		_, err = watch.Recv()
	}
	require.Equal(s, codes.Unavailable, status.Code(err))
}
