//go:build ignore

// The scene of after-on-operate-follows-refused-write. Usage: operate [control] ADDR
package main

import (
	"context"
	"fmt"
	"os"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"example.com/kestrel/api/kestrelv1"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	const key = "r0-s0/radio"
	ctx := context.Background()
	api := kestrelv1.NewOwnershipClient(must(grpc.NewClient(os.Args[2], grpc.WithTransportCredentials(insecure.NewCredentials()))))
	session := must(api.OpenSession(ctx, &kestrelv1.OpenSessionRequest{Name: "pipeliner", TtlMs: 10000})).Session
	fence := must(api.Acquire(ctx, &kestrelv1.AcquireRequest{Session: session, Key: key, RequestId: 1})).Grant.Fence
	var operations []*kestrelv1.Operation
	for _, m := range []*kestrelv1.Mutation{
		{Key: key, Fence: fence, Value: []byte("first"), Sequence: 1, ExpectedVersion: new(uint64(7))},
		{Key: key, Fence: fence, Value: []byte("second"), Sequence: 2, After: 1},
	} {
		batch := &kestrelv1.BatchRequest{Mutations: []*kestrelv1.Mutation{m}}
		operations = append(operations, &kestrelv1.Operation{Tag: m.Sequence, Kind: &kestrelv1.Operation_Batch{Batch: batch}})
	}
	if os.Args[1] == "control" {
		operations = operations[1:]
	}
	stream := must(api.Operate(ctx))
	must(0, stream.Send(&kestrelv1.OperateRequest{Session: session, Operations: operations}))
	for left := len(operations); left > 0; {
		for _, result := range must(stream.Recv()).Results {
			fmt.Println("write", result.Tag, "failed with:", result.Failure)
			left--
		}
	}
	value := string(must(api.Get(ctx, &kestrelv1.GetRequest{Key: key})).Record.Value)
	fmt.Printf("after a write that never applied, the record reads %q\n", value)
	if value == "second" {
		os.Exit(1)
	}
}
