package client_test

import (
	"net"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
)

// agreeableNode acknowledges every write at once.
type agreeableNode struct{ *scriptedNode }

func (agreeableNode) Operate(stream kestrelv1.Ownership_OperateServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		response := &kestrelv1.OperateResponse{}
		for _, o := range request.Operations {
			response.Results = append(response.Results, &kestrelv1.OperationResult{Tag: o.Tag, Versions: []uint64{o.Tag}})
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

// BenchmarkPutAsync measures the CPU time of 1 KiB writes over loopback, the node's gRPC included.
func BenchmarkPutAsync(b *testing.B) {
	for name, inFlight := range map[string]int{"single": 1, "burst": 1000} {
		b.Run(name, func(b *testing.B) {
			lease := benchmarkLease(b)
			slots, value := make(chan struct{}, inFlight), make([]byte, 1024)
			done := func(_ uint64, err error) {
				if err != nil {
					b.Error(err)
				}
				<-slots
			}
			b.ReportAllocs()
			before := processTime(b)
			for b.Loop() {
				slots <- struct{}{}
				lease.PutAsync(value, done)
			}
			for range inFlight {
				slots <- struct{}{}
			}
			b.ReportMetric(float64(processTime(b)-before)/float64(b.N), "cpu-ns/op")
		})
	}
}

func benchmarkLease(b *testing.B) *client.Lease {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	node := agreeableNode{&scriptedNode{sites: map[string]string{}, words: make(chan *kestrelv1.RenewResponse, 1024), events: make(chan *kestrelv1.EventsResponse, 1)}}
	node.events <- &kestrelv1.EventsResponse{Cursor: at(1, 1, 1), Events: []*kestrelv1.SessionEvent{{Grant: &kestrelv1.Grant{Key: key, Fence: 1}}}}
	server := grpc.NewServer(grpc.ForceServerCodecV2(kestrelv1.Codec{}), grpc.StaticStreamWindowSize(4<<20), grpc.StaticConnWindowSize(16<<20))
	kestrelv1.RegisterOwnershipServer(server, node)
	go func() { _ = server.Serve(listener) }()
	b.Cleanup(server.Stop)

	c, err := client.Dial([]string{listener.Addr().String()})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { c.Close() })
	events := make(chan client.Event, 8)
	if _, err := c.Open(b.Context(), client.Controller{Name: "writer", Notify: func(e client.Event) { events <- e }}); err != nil {
		b.Fatal(err)
	}
	return (<-events).Lease
}

func processTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkLeaseErr measures the check that a controller makes before each act.
func BenchmarkLeaseErr(b *testing.B) {
	lease := benchmarkLease(b)
	for b.Loop() {
		_ = lease.Err()
	}
}
