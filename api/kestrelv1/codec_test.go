package kestrelv1

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSmallOperationDoesNotKeepItsMessage(t *testing.T) {
	write := func(bytes int) *Operation {
		return &Operation{Kind: &Operation_Batch{Batch: &BatchRequest{Mutations: []*Mutation{{Key: "home/key", Value: make([]byte, bytes)}}}}}
	}
	const padding, messages = 8 << 20, 16
	data, err := Codec{}.Marshal(&OperateRequest{Operations: []*Operation{write(1), write(padding)}})
	require.NoError(t, err)
	var waiting []*Operation
	for range messages {
		request := &OperateRequest{}
		require.NoError(t, Codec{}.Unmarshal(data, request))
		waiting = append(waiting, request.Operations[0])
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	require.Less(t, memory.HeapAlloc, uint64(messages*padding/4))
	runtime.KeepAlive(waiting)
}
