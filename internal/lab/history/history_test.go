package history

import (
	"bytes"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
)

func encode(t testing.TB, ops ...Op) []byte {
	var file bytes.Buffer
	writer := NewWriter(&file)
	for _, op := range ops {
		writer.Add(op)
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

var samples = []Op{
	{Kind: Read, Controller: Nobody, Flags: Final},
	{
		Kind: Write, Outcome: Unknown, Due: Now(), Start: Now() + 1, End: Now() + 9, Record: math.MaxUint32,
		Controller: 7, Sequence: 3, Fence: 1 << 52, Version: 4, Value: math.MaxUint64,
	},
}

func TestOnlyAWholeHistoryIsRead(t *testing.T) {
	file := encode(t, samples...)
	var got []Op
	if err := Scan(bytes.NewReader(file), func(op Op) { got = append(got, op) }); err != nil || !slices.Equal(got, samples) {
		t.Fatalf("read %v, %v", got, err)
	}
	for length := range file {
		if Scan(bytes.NewReader(file[:length]), func(Op) {}) == nil {
			t.Errorf("the first %d of %d bytes passed for a history", length, len(file))
		}
	}
}

func FuzzScan(f *testing.F) {
	f.Add(encode(f, samples...))
	f.Fuzz(func(t *testing.T, file []byte) {
		_ = Scan(bytes.NewReader(file), func(op Op) {
			if op.String() == "" {
				t.Error("an operation has no text")
			}
		})
	})
}

func TestExchangeGivesEachPeerAllOfItsRecords(t *testing.T) {
	const machines, records = 3, 9000
	var (
		listeners []net.Listener
		peers     []string
		ops       []Op
		running   sync.WaitGroup
	)
	for range machines {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners, peers = append(listeners, listener), append(peers, listener.Addr().String())
	}
	for record := range uint32(records) {
		ops = append(ops, Op{Record: record})
	}
	path := filepath.Join(t.TempDir(), "history")
	if err := os.WriteFile(path, encode(t, ops...), 0o600); err != nil {
		t.Fatal(err)
	}
	for shard, listener := range listeners {
		running.Go(func() {
			got, err := Exchange(t.Context(), listener, peers, []string{path})
			foreign := slices.ContainsFunc(got, func(op Op) bool { return int(op.Record)%machines != shard })
			if err != nil || len(got) != records || foreign {
				t.Errorf("shard %d: %d operations, foreign %v, error %v", shard, len(got), foreign, err)
			}
		})
	}
	running.Wait()
}
