package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// receiver is the reading end of a connection, without the connection.
func receiver(got *[][]byte) *stream {
	t := &Transport{ctx: context.Background()}
	t.Handle(KindGroup, func(_ string, payload []byte) { *got = append(*got, payload) })
	l := &t.peer("a").links[LaneLog]
	l.streams = []*stream{{link: l, confirmed: true, theirs: 7}}
	return l.streams[0]
}

func shardsOf(first int, payloads ...[]byte) (shards [][]byte) {
	var batch []message
	for _, payload := range payloads {
		batch = append(batch, message{kind: KindGroup, payload: payload})
	}
	for payload := range (copyHeader{LaneLog, 7, uint64(first), len(batch), framedLen(batch)}).cut(batch) {
		shards = append(shards, bytes.Clone(payload))
	}
	return shards
}

func numbered(number, size int) []byte {
	payload := make([]byte, size)
	for i := range payload {
		payload[i] = byte(i%251 + number)
	}
	return binary.BigEndian.AppendUint32(payload, uint32(number))
}

func TestACopyOutlivesTheLossOfAnyOneShard(t *testing.T) {
	for _, size := range []int{shardBytes, 8 * shardBytes, 12_000, maxCopyBytes - 9} {
		sent := numbered(0, size)
		for lost := range shardsOf(0, sent) {
			var got [][]byte
			s := receiver(&got)
			for _, payload := range slices.Delete(shardsOf(0, sent), lost, lost+1) {
				require.LessOrEqual(t, len(payload), MaxDatagram)
				s.link.transport.receiveShard(s.link.peer, payload)
			}
			s.link.transport.running.Wait()
			require.Equal(t, [][]byte{sent}, got)
		}
	}
}

func TestMessagesComeOnceAndInOrderHoweverTheirCopiesDo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sent, got, shards [][]byte
		for _, sizes := range rapid.SliceOfN(rapid.SliceOfN(rapid.IntRange(0, 6000), 1, 4), 1, 8).Draw(t, "batches") {
			first := len(sent)
			for _, size := range sizes {
				sent = append(sent, numbered(len(sent), size))
			}
			shards = append(shards, shardsOf(first, sent[first:]...)...)
		}
		s, read := receiver(&got), 0
		// Nil stands for the connection's next message.
		for _, payload := range rapid.Permutation(slices.Concat(shards, make([][]byte, len(sent)))).Draw(t, "order") {
			if payload == nil {
				s.handOn(uint64(read), message{kind: KindGroup, payload: sent[read]})
				read++
				continue
			}
			for range rapid.SampledFrom([]int{1, 1, 1, 2, 0}).Draw(t, "times") {
				s.link.transport.receiveShard(s.link.peer, bytes.Clone(payload))
			}
			if rapid.Bool().Draw(t, "settle") {
				s.link.transport.running.Wait()
			}
		}
		s.link.transport.running.Wait()
		require.Equal(t, sent, got)
		require.Empty(t, s.arrivals.early)
	})
}

func TestCopiesThatCannotBeUsedAreIgnored(t *testing.T) {
	var got [][]byte
	s := receiver(&got)
	receive := func(payload []byte) { s.link.transport.receiveShard(s.link.peer, payload) }
	good := shardsOf(0, []byte("first"))[0]
	for length := range good {
		receive(good[:length])
	}
	// Another lane, connection, length and index.
	for _, at := range []int{0, 8, 19, 20, 21} {
		bad := bytes.Clone(good)
		bad[at] = 0xff
		receive(bad)
	}
	for number := 1; number < 3*maxEarlyCopies; number++ {
		receive(shardsOf(number, []byte("early"))[0])
	}
	require.Len(t, s.arrivals.early, maxEarlyCopies)
	s.arrivals.close()
	receive(good)
	s.link.transport.running.Wait()
	require.Empty(t, got)
}

func TestOnlyALossyPathGetsCopies(t *testing.T) {
	if !hasLargeBuffers() || !HasBBR() {
		t.Skip("the system is not tuned for long links")
	}
	f, network, a, b := farApart(t)
	sent := 0
	sendUntil := func(done func() bool) {
		require.Eventually(t, func() bool {
			a.Send("b", LaneLog, KindGroup, numbered(sent, 3000))
			sent++
			return done()
		}, 2*patience, messageInterval)
	}
	sendUntil(func() bool { return len(b.inbox) >= 100 })
	require.Zero(t, a.traffic(LaneDatagram, kindCopy).sent.messages.Load())
	require.NoError(t, network.SetLoss(0.015))
	sendUntil(func() bool { return b.copiesFirst.Load() >= 50 })
	for number := range sent {
		require.Equal(t, numbered(number, 3000), f.next(b).payload)
	}
	f.pass(a, b, LaneLog, "last")
}
