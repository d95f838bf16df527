package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func keyPair(t testing.TB) (dialler, acceptor *key) {
	material := bytes.Repeat([]byte{7}, materialLen)
	dialler, err := newKey(material, true)
	require.NoError(t, err)
	acceptor, err = newKey(material, false)
	require.NoError(t, err)
	return dialler, acceptor
}

func TestReplayWindowAgreesWithASet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var window replayWindow
	seen, highest := map[uint64]bool{}, uint64(10*replayWindowLen)
	window.admit(highest)
	seen[highest] = true
	for range 200_000 {
		counter := highest + 20 - random.Uint64N(replayWindowLen+100)
		if random.IntN(1000) == 0 {
			counter = highest + random.Uint64N(3*replayWindowLen)
		}
		highest = max(highest, counter)
		if want := !seen[counter] && highest-counter < replayWindowLen; window.admit(counter) != want {
			t.Fatalf("counter %d under %d: want %v", counter, highest, want)
		}
		seen[counter] = true
	}
}

// FuzzPacket requires that nothing opens but the one packet that was sealed.
func FuzzPacket(f *testing.F) {
	dialler, _ := keyPair(f)
	genuine := dialler.seal(new([maxPacket]byte), "site", message{kind: KindRenewal, payload: []byte("renewal")})
	f.Add(genuine)
	f.Add(genuine[:fixedLen])
	f.Fuzz(func(t *testing.T, data []byte) {
		opened := false
		if packet, ok := parsePacket(data); ok {
			_, acceptor := keyPair(t)
			_, verdict := acceptor.open(packet)
			opened = verdict == accepted
		}
		require.Equal(t, bytes.Equal(data, genuine), opened)
	})
}

// FuzzFrames requires that the frames read account for every byte before the first error.
func FuzzFrames(f *testing.F) {
	f.Add([]byte{0, 0, 0, 2, 1, 'h', 'i', 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 4})
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 1})
	f.Add([]byte{0, 0, 0, 9, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		frames := frameReader{in: bytes.NewReader(data), limit: MaxDatagram}
		for rest := data; ; {
			m, err := frames.next()
			if err != nil {
				require.Equal(t, len(rest) == 0, errors.Is(err, io.EOF))
				return
			}
			end := frameHeaderLen + int(binary.BigEndian.Uint32(rest))
			require.Equal(t, Kind(rest[frameHeaderLen-1]), m.kind)
			if m.kind != kindPadding {
				require.Equal(t, rest[frameHeaderLen:end], m.payload)
			}
			rest = rest[end:]
		}
	})
}
